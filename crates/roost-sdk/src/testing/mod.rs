//! Tests classes with no cluster. Time moves only when the test moves it, messages arrive before
//! the call that sent them returns, and effects wait for the test to answer them.

mod asker;
mod host;
mod kept;
mod live;
mod request;
mod visits;

use std::marker::PhantomData;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;

pub use self::asker::StartedCall;
use self::host::Host;
use self::kept::WaitingEffect;
pub use self::live::{Attendance, Listener};
pub use self::request::{StartedRequest, problem_of, require_valid_id};
use crate::edge::Arrival;
use crate::effect::encode_output;
use crate::failed::{Cause, Kind};
use crate::runtime::{self, Address};
use crate::shape::{Carried, Gaps, Misfit};
use crate::{App, Call, Caller, Claims, Class, Effect, Failure, Outcome, Timestamp};

/// An app's objects in memory, called as a server unless [`World::user`] says otherwise.
///
/// Work that fails is kept and tried again, as in a cluster. If a timer or a callback is still
/// failing at the end, and [`World::failed`] never showed it, dropping the world panics.
pub struct World {
    host: Arc<Mutex<Host>>,
    caller: Caller,
    arrival: Arrival,
}

impl World {
    pub fn new(app: App) -> Self {
        let (host, caller) = (Arc::new(Mutex::new(Host::new(app))), Caller::Server("test".into()));
        Self { host, caller, arrival: Arrival::default() }
    }

    /// For an app that a cluster deploys, as against one that is compiled in.
    #[doc(hidden)]
    pub fn of_releases(app: App) -> Self {
        let world = Self::new(app);
        world.host().keeps_longer_spans = true;
        world.host().set_schedules();
        world
    }

    /// The same world, as the user `name` sees it.
    pub fn user(&self, name: &str) -> Self {
        self.user_with_claims(name, serde_json::json!({}))
    }

    /// The same, for a user whose token says this, such as `json!({"roles": ["gate"]})`.
    pub fn user_with_claims(&self, name: &str, claims: serde_json::Value) -> Self {
        let serde_json::Value::Object(claims) = claims else { panic!("claims are a JSON object") };
        let arrival = Arrival { claims: claims.into(), ..self.arrival.clone() };
        Self { host: Arc::clone(&self.host), caller: Caller::User(name.into()), arrival }
    }

    /// The same world, as someone with no token sees it.
    pub fn visitor(&self) -> Self {
        self.user("")
    }

    /// For the tests of Roost's own objects, whose methods are all internal.
    #[doc(hidden)]
    pub fn itself(&self) -> Self {
        Self { caller: Caller::Itself, ..self.visitor() }
    }

    fn asker(&self) -> (&Caller, &Claims) {
        (&self.caller, &self.arrival.claims)
    }

    /// The same world, whose routes see this site and client address. They are `test` and 127.0.0.1 otherwise.
    pub fn arriving(&self, site: &str, client_address: std::net::IpAddr) -> Self {
        let arrival = Arrival { site: site.into(), client_address, ..self.arrival.clone() };
        Self { host: Arc::clone(&self.host), caller: self.caller.clone(), arrival }
    }

    pub fn call<C: Class, R: DeserializeOwned>(&self, id: &str, call: Call<C, R>) -> Outcome<R> {
        let json = self.host().call(&address(C::NAME, id), &call.untyped, self.asker())?;
        Ok(serde_json::from_slice(&json).expect("the result reads back as its own type"))
    }

    /// For a call that is answered only once the test has ended an effect, or mended failed work.
    pub fn start<C: Class, R>(&self, id: &str, call: Call<C, R>) -> StartedCall<R> {
        self.start_in(C::NAME, id, &call.untyped)
    }

    #[doc(hidden)]
    pub fn start_in<R>(&self, class: &str, id: &str, call: &runtime::Call) -> StartedCall<R> {
        let slot = self.host().start(&address(class, id), call, self.asker());
        StartedCall { slot, result: PhantomData }
    }

    /// A call as it arrives over HTTP, for input that the types would not allow.
    pub fn call_json(&self, class: &str, id: &str, method: &str, args: &str) -> Outcome<String> {
        let call = runtime::Call { method: method.into(), args: args.to_owned().into() };
        let json = self.host().call(&address(class, id), &call, self.asker())?;
        Ok(String::from_utf8_lossy(&json).into_owned())
    }

    pub fn now(&self) -> Timestamp {
        self.host().now()
    }

    /// Moves the clock on, running each timer and expiry at its own time. One that would erase an
    /// object waits for the callbacks that it is owed, and calls are refused as `unavailable` meanwhile.
    pub fn advance(&self, span: Duration) {
        self.host().advance(span);
    }

    /// Removes and returns the oldest waiting effect of type `E`. One that `E` would misread is
    /// passed over, and kept as [failed work](Self::failed).
    pub fn take_effect<E: Effect>(&self) -> Option<StartedEffect<E>> {
        self.take_effect_by(E::NAME, |args, gaps| {
            Carried::effect::<E>().check_effect(E::NAME, args, gaps)?;
            serde_json::from_slice(args).map_err(|error| Failure::BadArguments(error.to_string()))
        })
    }

    /// For an effect of the app's that has no Rust type. Its arguments are JSON.
    #[doc(hidden)]
    pub fn take_effect_named(&self, name: &str) -> Option<StartedEffect<Bytes>> {
        let app = self.host().app();
        self.take_effect_by(name, |args, gaps| {
            app.check_effect(gaps, name, args).map(|()| args.clone())
        })
    }

    fn take_effect_by<E>(
        &self,
        name: &str,
        read: impl Fn(&Bytes, &Gaps) -> Outcome<E>,
    ) -> Option<StartedEffect<E>> {
        let (waiting, args) = self.host().take_effect(name, read)?;
        Some(StartedEffect { args, waiting, host: Arc::clone(&self.host) })
    }

    /// The work whose last try failed, oldest first, as `roost failed list` shows it.
    pub fn failed(&self) -> Vec<FailedWork> {
        let mut host = self.host();
        let reports = host.kept.all.iter_mut().map(|(&number, kept)| {
            kept.is_seen = true;
            FailedWork {
                class: kept.object.class.clone(),
                id: kept.object.id.clone(),
                kind: kept.work.kind(),
                name: kept.work.name().to_owned(),
                cause: kept.history.cause,
                error: kept.history.error.clone(),
                tries: kept.history.tries,
                number,
            }
        });
        reports.collect()
    }

    /// Tries it now. An effect waits to be taken again.
    ///
    /// # Panics
    /// If it has ended since it was listed.
    pub fn retry(&self, work: &FailedWork) {
        self.host().retry(work.number);
    }

    /// Drops it for good. The callback of a message hears the refusal `discarded`.
    ///
    /// # Panics
    /// If it has ended since it was listed.
    pub fn discard(&self, work: &FailedWork) {
        self.host().discard(work.number);
    }

    /// Whether the object has been written, and not deleted since.
    pub fn exists<C: Class>(&self, id: &str) -> bool {
        self.exists_in(C::NAME, id)
    }

    #[doc(hidden)]
    pub fn exists_in(&self, class: &str, id: &str) -> bool {
        self.host().exists(&address(class, id))
    }

    /// Deletes the object, as a server can over HTTP. Its effects still report to it.
    pub fn delete<C: Class>(&self, id: &str) {
        self.delete_in(C::NAME, id);
    }

    #[doc(hidden)]
    pub fn delete_in(&self, class: &str, id: &str) {
        self.host().delete(&address(class, id));
    }

    /// Replaces the code and keeps the objects, to test a migration.
    ///
    /// # Panics
    /// If a cluster that had run the earlier builds would refuse this one.
    #[track_caller]
    pub fn deploy(&self, app: App) {
        if let Err(misfit) = self.try_deploy(app) {
            panic!("{misfit}");
        }
    }

    /// Like [`deploy`](Self::deploy), but returns the refusal. The earlier build then stays.
    pub fn try_deploy(&self, app: App) -> Result<(), Misfit> {
        self.host().deploy(app)
    }

    /// Lets later builds leave out a class, a field or a member, as `roost retire` does.
    ///
    /// # Panics
    /// If no build has had it.
    #[track_caller]
    pub fn retire(&self, path: &str) {
        let exists = self.host().retire(path);
        assert!(exists, "no build has had `{path}`");
    }

    fn host(&self) -> MutexGuard<'_, Host> {
        lock(&self.host)
    }
}

/// A message, a timer, a callback or an effect whose last try failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedWork {
    /// Of the object that has the work. For a message, that is its receiver.
    pub class: String,
    pub id: String,
    pub kind: Kind,
    /// Of the method or the effect.
    pub name: String,
    pub cause: Cause,
    pub error: String,
    pub tries: u32,
    number: u64,
}

/// An effect whose result the test decides.
pub struct StartedEffect<E> {
    pub args: E,
    waiting: WaitingEffect,
    host: Arc<Mutex<Host>>,
}

impl<E: Effect> StartedEffect<E> {
    /// # Panics
    /// If a cluster would not take the output.
    pub fn succeed(self, output: E::Output) {
        let output = encode_output(&output, self.waiting.1.then.is_some())
            .unwrap_or_else(|why| panic!("{}: {why}", E::NAME));
        self.finish(Ok(output));
    }
}

impl<E> StartedEffect<E> {
    /// Ends the effect as if all of its attempts had failed. With no callback to tell, it is kept.
    pub fn give_up(self) {
        self.finish(Err(Failure::effect_failed("the test gave up on it")));
    }

    /// The effect's name, if a callback takes its output.
    #[doc(hidden)]
    pub fn name_if_awaited(&self) -> Option<&str> {
        let effect = &self.waiting.1;
        effect.then.as_ref().map(|_| &effect.name[..])
    }

    /// An output is JSON.
    #[doc(hidden)]
    pub fn finish(self, outcome: Outcome<Bytes>) {
        lock(&self.host).finish_effect(self.waiting, outcome);
    }
}

fn lock(host: &Mutex<Host>) -> MutexGuard<'_, Host> {
    host.lock().expect("an earlier step of the test panicked")
}

fn address(class: &str, id: &str) -> Address {
    Address { class: class.into(), id: id.into() }
}
