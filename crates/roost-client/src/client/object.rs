//! Everything that a client can ask of one object.

use std::collections::BTreeMap;

use http::Method;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::retry::{Repeat, Retries};
use super::session::Floor;
use crate::call::{
    Call, Mode, ObjectKey, RawReply, add_query_of_read, encode, path_of, version_of,
};
use crate::gateways::Gateway;
use crate::transport::ATTEMPT_TIMEOUT;
use crate::transport::http::REQUEST_ID;
use crate::transport::provenance::Form;
use crate::{Attendance, Client, Entries, Error, Listener, Reply, Watch};

/// One object, as seen by one client. Arguments are anything that serializes as a JSON object, or
/// `()` for none.
#[derive(Clone, Copy)]
pub struct Object<'a> {
    client: &'a Client,
    class: &'a str,
    id: &'a str,
    key: ObjectKey,
    birth_site: Option<&'a str>,
    trace: Option<&'a str>,
}

/// Where an object should be. What is left as `None` stays as it is.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Placement {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pin: Option<bool>,
    /// The only sites that may hold a copy. An empty list lifts the limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confine: Option<Vec<String>>,
}

impl<'a> Object<'a> {
    pub(crate) fn new(client: &'a Client, class: &'a str, id: &'a str) -> Self {
        Self { client, class, id, key: ObjectKey::new(class, id), birth_site: None, trace: None }
    }

    /// Asks that the object be born in `site`, should a call through this handle create it.
    pub fn born_in(self, site: &'a str) -> Self {
        Self { birth_site: Some(site), ..self }
    }

    /// Names the calls through this handle in the nodes' logs, such as by a `traceparent`. Only the
    /// first 64 bytes are sent, up to any that is not printable ASCII. A watch has no trace.
    pub fn traced(self, id: &'a str) -> Self {
        let length = id.bytes().take(64).take_while(|byte| matches!(byte, b' '..=b'~')).count();
        Self { trace: Some(id[..length].trim()).filter(|id| !id.is_empty()), ..self }
    }

    /// Calls any method, and applies it at most once however often it is retried.
    pub async fn call<R: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
    ) -> Result<Reply<R>, Error> {
        let loan = self.client.0.keys.lend(self.key);
        let (key, sequence) = (&loan.key(), Some(loan.sequence));
        self.send(method, args, Mode::Write { key, sequence, birth_site: self.birth_site }).await
    }

    /// Calls a method under the caller's own idempotency key, such as an order number, so that
    /// the call stays once-only when another process repeats it.
    pub async fn call_once<R: DeserializeOwned>(
        &self,
        key: &str,
        method: &str,
        args: &impl Serialize,
    ) -> Result<Reply<R>, Error> {
        let mode = Mode::Write { key, sequence: None, birth_site: self.birth_site };
        self.send(method, args, mode).await.map_err(Error::among_keyed_attempts)
    }

    /// Calls a read-only method at the owner. The result is linearizable.
    pub async fn read<R: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
    ) -> Result<Reply<R>, Error> {
        self.send(method, args, Mode::Read).await
    }

    /// Calls a read-only method on a nearby copy. The result is at most 2 s stale, and never older
    /// than anything that this client has seen of the object.
    pub async fn snapshot<R: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
    ) -> Result<Reply<R>, Error> {
        let mode = match self.client.session().floor(self.key, Instant::now().into_std()) {
            Floor::Any => Mode::Snapshot { min_version: None },
            Floor::Version(version) => Mode::Snapshot { min_version: Some(version) },
            Floor::Forgotten => Mode::Read,
        };
        self.send(method, args, mode).await
    }

    /// Follows a read-only method's result as it changes.
    pub fn watch<R: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
    ) -> Result<Watch<R>, Error> {
        Ok(Watch::new(self.client.clone(), [self.class, self.id, method], encode(args)?))
    }

    /// Follows a list from a position, through a method that returns its pages. A negative `from`
    /// counts back from the end. `args` are the method's other arguments.
    pub fn follow<T: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
        from: i64,
    ) -> Result<Entries<T>, Error> {
        let names =
            encode(args)?.map(|it| serde_json::from_str::<BTreeMap<String, IgnoredAny>>(it.get()));
        if names.is_some_and(|it| it.ok().is_none_or(|names| names.contains_key("from"))) {
            return Err(Error::Invalid(
                "`follow` takes an object of arguments other than `from`".into(),
            ));
        }
        Ok(Entries::new(self.watch(method, args)?, from))
    }

    /// Listens to a topic. It returns once events that are broadcast from then on will be sent here.
    pub async fn listen<T: DeserializeOwned>(&self, topic: &str) -> Result<Listener<T>, Error> {
        Listener::start(self.watch(topic, &())?.without_versions()).await
    }

    /// Joins through a method that has `on_leave`. It returns once the visitor is present.
    pub async fn attend(&self, method: &str, args: &impl Serialize) -> Result<Attendance, Error> {
        Attendance::start(self.watch(method, args)?.without_versions()).await
    }

    /// Deletes the object, and returns the version at which it is gone.
    pub async fn delete(&self) -> Result<u64, Error> {
        self.order(Method::DELETE, ("/v1/objects", ""), None).await
    }

    /// Moves, pins or confines the object, and returns once that is done. A move that keeps advancing
    /// may take longer than the client's patience.
    pub async fn place(&self, placement: &Placement) -> Result<(), Error> {
        self.place_with(placement, "").await
    }

    /// As [`Self::place`], which refuses with `old_bytes` to confine an object that has data: files
    /// outside the sites keep its bytes until they are overwritten.
    pub async fn place_accepting_old_bytes(&self, placement: &Placement) -> Result<(), Error> {
        self.place_with(placement, "?accept=old-bytes").await
    }

    async fn place_with(&self, placement: &Placement, query: &str) -> Result<(), Error> {
        self.order(Method::PUT, ("/v1/placement", query), encode(placement)?.as_deref())
            .await
            .map(drop)
    }

    /// The object's owner, size, timers, demand and moves. Needs an admin token.
    pub async fn inspect<R: DeserializeOwned>(&self) -> Result<R, Error> {
        let mut path = path_of("/v1/admin/objects", &[self.class, self.id]);
        add_query_of_read(&mut path, None);
        let reply: Reply<R> = self.client.request(Method::GET, &path, &()).await?;
        Ok(reply.result)
    }

    /// Goes under a key, or a copy that a stalled gateway ran late could undo a later order.
    async fn order(
        &self,
        method: Method,
        (prefix, query): (&str, &str),
        body: Option<&RawValue>,
    ) -> Result<u64, Error> {
        let (http, loan) = (&self.client.0.http, &self.client.0.keys.lend(self.key));
        let mut path = path_of(prefix, &[self.class, self.id]);
        path.push_str(query);
        let (method, path) = (&method, &path);
        let attempt = |gateway| async move {
            let Gateway { endpoint, .. }: &Gateway = gateway;
            let (key, sequence) = (&loan.key(), Some(loan.sequence));
            let head =
                http.write_head(method.clone(), endpoint, path.clone(), Some(key), sequence, None);
            let request = head.with_changing(&REQUEST_ID, self.trace).finish(body)?;
            http.exchange(endpoint, request, Form::Call).await
        };
        let lane = self.client.0.lanes.of(self.class, self.id);
        let retries = Retries::new(&self.client.0, lane, Repeat::Harmless);
        let retries = if method == Method::DELETE { retries } else { retries.held() };
        let answer = self.client.retrying_by(retries, ATTEMPT_TIMEOUT, attempt).await;
        Ok(self.finish::<IgnoredAny>(parse(answer))?.version)
    }

    async fn send<R: DeserializeOwned>(
        &self,
        method: &str,
        args: &impl Serialize,
        mode: Mode<'_>,
    ) -> Result<Reply<R>, Error> {
        let args = encode(args)?;
        let call = Call {
            class: self.class,
            id: self.id,
            method,
            args: args.as_deref(),
            mode,
            trace: self.trace,
        };
        {
            let (reply, version) = parse(self.client.call(&call).await);
            // A proxy may have dropped the header that names the least version.
            let is_too_old = matches!((mode, version),
                (Mode::Snapshot { min_version: Some(least) }, Some(version)) if version < least);
            if !is_too_old {
                return self.finish((reply, version));
            }
        }
        self.finish(parse(Box::pin(self.client.call(&Call { mode: Mode::Read, ..call })).await))
    }

    /// Notes an answer's version in the session.
    fn finish<R>(&self, (reply, version): Parsed<R>) -> Result<Reply<R>, Error> {
        if let Some(version) = version {
            self.client.observe(self.key, version);
        }
        reply
    }
}

/// A reply, and the version that it shows even if it is an error.
type Parsed<R> = (Result<Reply<R>, Error>, Option<u64>);

fn parse<R: DeserializeOwned>(answer: Result<RawReply, Error>) -> Parsed<R> {
    let reply = answer.as_ref().map_err(Error::clone).and_then(RawReply::parse);
    // A write whose result is of another type has happened all the same.
    let version = reply.as_ref().map_or_else(|_| version_of(&answer), |it| Some(it.version));
    (reply, version)
}
