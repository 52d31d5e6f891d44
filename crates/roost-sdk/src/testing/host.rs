//! The smallest host that keeps a cluster's rules for turns, timers, messages and expiry.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{InvalidId, is_valid_id};
use crate::runtime::{Address, Call, Changes, Classes, Effect, Invocation, Message, Timer};
use crate::shape::{Misfit, Record};
use crate::{App, Caller, Failure, Outcome, Timestamp};

/// 2027-01-01, so that dates in tests look like real ones.
const START: Timestamp = Timestamp(1_798_761_600_000);

pub struct Host {
    app: Arc<App>,
    pub shapes: Record,
    now: Timestamp,
    objects: BTreeMap<Address, Object>,
    /// They outlast their objects.
    versions: BTreeMap<Address, u64>,
    /// Each with its sender.
    messages: VecDeque<(Address, Message)>,
    effects: Vec<(Address, Effect)>,
    minted_ids: u64,
}

#[derive(Default)]
struct Object {
    schema: u32,
    rows: Arc<BTreeMap<Bytes, Bytes>>,
    timers: BTreeMap<String, Timer>,
    expires: Option<Timestamp>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    Timer(String),
    Expiry,
}

impl Host {
    pub fn new(app: App) -> Self {
        let (objects, versions, messages, effects) = Default::default();
        let mut shapes = Record::default();
        shapes.admit(&app.manifest()).expect("any build may be the first");
        let app = Arc::new(app);
        Self { app, shapes, now: START, objects, versions, messages, effects, minted_ids: 0 }
    }

    pub fn app(&self) -> Arc<App> {
        Arc::clone(&self.app)
    }

    pub fn deploy(&mut self, app: App) -> Result<(), Misfit> {
        self.shapes.admit(&app.manifest())?;
        self.app = Arc::new(app);
        Ok(())
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn exists(&self, object: &Address) -> bool {
        self.objects.contains_key(object)
    }

    pub fn delete(&mut self, object: &Address) {
        self.objects.remove(object);
    }

    pub fn writes(&self, class: &str, method: &str) -> bool {
        self.app.class(class).and_then(|class| class.method(method)).is_some_and(|it| !it.read_only)
    }

    pub fn mint_id(&mut self) -> String {
        self.minted_ids += 1;
        format!("{}@test", self.minted_ids)
    }

    pub fn call(&mut self, object: &Address, call: &Call, caller: &Caller) -> Outcome<Bytes> {
        let outcome = self.turn(object, call, caller);
        self.advance(Duration::ZERO);
        outcome
    }

    pub fn take_effect(&mut self, name: &str) -> Option<(Address, Effect)> {
        let oldest = self.effects.iter().position(|(_, effect)| effect.name == name)?;
        Some(self.effects.remove(oldest))
    }

    pub fn finish_effect(&mut self, origin: &Address, callback: &Call) {
        self.own_turn(origin, callback);
        self.advance(Duration::ZERO);
    }

    pub fn advance(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            if let Some(due) = self.next_alarm().filter(|(at, ..)| *at <= self.now) {
                self.ring(&due.1, due.2);
            } else if let Some((sender, message)) = self.messages.pop_front() {
                self.deliver(&sender, &message);
            } else if self.now < end {
                self.now = self.next_alarm().map_or(end, |(at, ..)| at.min(end));
            } else {
                return;
            }
        }
    }

    fn next_alarm(&self) -> Option<(Timestamp, Address, Alarm)> {
        let alarms = self.objects.iter().flat_map(|(address, object)| {
            let timers = object.timers.iter();
            let timers = timers.map(|(name, timer)| (timer.at, Alarm::Timer(name.clone())));
            let expiry = object.expires.map(|at| (at, Alarm::Expiry));
            timers.chain(expiry).map(move |(at, alarm)| (at, address, alarm))
        });
        alarms.min().map(|(at, address, alarm)| (at, address.clone(), alarm))
    }

    fn ring(&mut self, address: &Address, alarm: Alarm) {
        let Alarm::Timer(name) = alarm else { return self.delete(address) };
        let timer = self.objects.get_mut(address).and_then(|object| object.timers.remove(&name));
        self.own_turn(address, &timer.expect("the alarm came from this timer").call);
    }

    fn deliver(&mut self, sender: &Address, message: &Message) {
        let outcome = match is_valid_id(&message.to.id) {
            true => self.turn(&message.to, &message.call, &Caller::Object(sender.clone())),
            false => Err(Failure::BadArguments(InvalidId.to_string())),
        };
        if let Some(reply) = &message.reply {
            self.own_turn(sender, &reply.call(outcome.as_deref()));
        }
    }

    fn own_turn(&mut self, object: &Address, call: &Call) {
        if let Err(failure) = self.turn(object, call, &Caller::Itself) {
            panic!("{}/{}/{} failed: {failure:?}", object.class, object.id, call.method);
        }
    }

    fn turn(&mut self, address: &Address, call: &Call, caller: &Caller) -> Outcome<Bytes> {
        let object = self.objects.get(address);
        let completion = self.app.invoke(Invocation {
            class: &address.class,
            id: &address.id,
            call,
            caller,
            time: self.now,
            version: self.versions.get(address).copied().unwrap_or_default(),
            schema: object.map(|object| object.schema),
            rows: object.map(|object| Arc::clone(&object.rows)).unwrap_or_default(),
        })?;
        if completion.changes != Changes::default() {
            self.commit(address, completion.changes);
        }
        Ok(completion.result)
    }

    fn commit(&mut self, address: &Address, changes: Changes) {
        *self.versions.entry(address.clone()).or_default() += 1;
        let fills = changes.fills();
        self.messages.extend(changes.messages.into_iter().map(|sent| (address.clone(), sent)));
        self.effects.extend(changes.effects.into_iter().map(|started| (address.clone(), started)));
        if changes.delete {
            self.delete(address);
        }
        if !self.exists(address) && !fills {
            return;
        }
        let class = self.app.class(&address.class).expect("a turn of this class has just run");
        let object = self.objects.entry(address.clone()).or_default();
        object.schema = class.schema;
        object.expires = class.expire_after.map(|span| self.now + span);
        overwrite(Arc::make_mut(&mut object.rows), changes.rows);
        overwrite(&mut object.timers, changes.timers);
    }
}

fn overwrite<K: Ord, V>(map: &mut BTreeMap<K, V>, changes: BTreeMap<K, Option<V>>) {
    for (key, change) in changes {
        match change {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
    }
}
