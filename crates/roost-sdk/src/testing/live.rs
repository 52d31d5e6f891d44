//! A test's listeners and visitors.

use std::marker::PhantomData;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;

use super::visits::OpenVisit;
use super::{World, address};
use crate::presence::{Lease, Step};
use crate::runtime::{self, Address, Classes, MethodKind};
use crate::{Call, Class, Events, Failure, Outcome};

/// A world has no gateway that could die.
const LEASE: Lease = Lease { name: 0, lasts: Duration::from_secs(u32::MAX as u64) };

pub struct Listener<T>(Receiver<Bytes>, PhantomData<fn() -> T>);

impl<T: DeserializeOwned> Listener<T> {
    /// The events that have come since the last call, oldest first.
    pub fn take(&self) -> Vec<T> {
        let read = |json: Bytes| serde_json::from_slice(&json).expect("it is of the topic's type");
        self.0.try_iter().map(read).collect()
    }
}

/// One connection of a visitor. To drop it does not end it.
pub struct Attendance {
    world: World,
    object: Address,
    visit: u64,
}

impl Attendance {
    pub fn leave(self) {
        self.world.host().visits.open.remove(&self.visit);
        let exit = Step::Exit { lease: LEASE.name, visit: self.visit }.call();
        let exited = self.world.host().call(&self.object, &exit, self.world.asker());
        exited.expect("the build still has the visitor's class");
    }
}

impl World {
    pub fn listen<C: Class, T>(&self, id: &str, topic: Call<C, Events<T>>) -> Outcome<Listener<T>> {
        self.listen_in(C::NAME, id, &topic.untyped)
    }

    #[doc(hidden)]
    pub fn listen_in<T>(
        &self,
        class: &str,
        id: &str,
        topic: &runtime::Call,
    ) -> Outcome<Listener<T>> {
        self.admit(class, id, topic, |kind| kind == MethodKind::Topic)?;
        let (sender, events) = channel();
        self.host().listeners.push((address(class, id), topic.method.clone(), sender));
        Ok(Listener(events, PhantomData))
    }

    /// Connects a visitor through a method that has `on_leave`.
    pub fn attend<C: Class, R>(&self, id: &str, join: Call<C, R>) -> Outcome<Attendance> {
        self.attend_in(C::NAME, id, &join.untyped)
    }

    #[doc(hidden)]
    pub fn attend_in(&self, class: &str, id: &str, join: &runtime::Call) -> Outcome<Attendance> {
        self.admit(class, id, join, |kind| matches!(kind, MethodKind::Join { .. }))?;
        let (object, mut host) = (address(class, id), self.host());
        host.visits.last_number += 1;
        let (visit, caller) = (host.visits.last_number, self.caller.clone());
        let entry = Step::enter(LEASE, visit, join).call();
        host.call(&object, &entry, self.asker())?;
        let claims = self.arrival.claims.clone();
        let open = OpenVisit { object: object.clone(), entry, caller, claims, enters_at: None };
        host.visits.open.insert(visit, open);
        let world = Self {
            host: self.host.clone(),
            caller: self.caller.clone(),
            arrival: self.arrival.clone(),
        };
        Ok(Attendance { world, object, visit })
    }

    /// As a gateway would.
    fn admit(
        &self,
        class: &str,
        id: &str,
        call: &runtime::Call,
        is_right_kind: fn(MethodKind) -> bool,
    ) -> Outcome<()> {
        let app = self.host().app();
        let method = app.class(class).and_then(|class| class.method(&call.method));
        method.filter(|it| is_right_kind(it.kind)).ok_or(Failure::NoSuchMethod)?;
        app.authorize(class, id, call, self.asker())
    }
}
