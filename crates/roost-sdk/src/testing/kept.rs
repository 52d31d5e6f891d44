//! The work of a test's world that has failed, kept by a cluster's rules.

use std::collections::BTreeMap;

use super::asker::Asker;
use crate::failed::{Cause, History, Kind, NEVER};
use crate::runtime::{Address, Call, Effect, Message};
use crate::{Failure, Timestamp};

/// With the object that started it.
pub type WaitingEffect = (Address, Effect, Asker);

/// A timer that has come due, by its place among all that have been set.
#[derive(Clone, Copy, PartialEq)]
pub struct Ringing {
    pub number: u64,
    pub due: Timestamp,
}

pub enum Work {
    Message { from: Address, message: Message, asker: Asker, came: Timestamp },
    Timer { name: String, call: Call, ringing: Ringing },
    Callback(Call, Asker),
    Effect(Effect, Asker),
}

impl Work {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Message { .. } => Kind::Message,
            Self::Timer { .. } => Kind::Timer,
            Self::Callback(..) => Kind::Callback,
            Self::Effect(..) => Kind::Effect,
        }
    }

    /// Only a refusal that a callback will hear is not kept.
    pub fn ends_with(&self, failure: &Failure) -> bool {
        matches!(self, Self::Message { message, .. } if message.reply.is_some())
            && failure.refusal().is_some()
    }

    /// Of the method or the effect.
    pub fn name(&self) -> &str {
        match self {
            Self::Message { message: Message { call, .. }, .. }
            | Self::Timer { call, .. }
            | Self::Callback(call, _) => &call.method,
            Self::Effect(effect, _) => &effect.name,
        }
    }
}

pub struct Kept {
    pub object: Address,
    pub work: Work,
    pub history: History,
    pub due: Timestamp,
    /// The test has looked at it, so it is no surprise.
    pub is_seen: bool,
}

impl Kept {
    pub fn is_refused_send(&self) -> bool {
        self.history.is_of_refused_send(self.work.kind())
    }
}

/// By number, which is the order of their first failures.
#[derive(Default)]
pub struct KeptWork {
    pub all: BTreeMap<u64, Kept>,
    last_number: u64,
}

impl KeptWork {
    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Until an operator retries it, or a deploy if `cause` blames the build.
    pub fn keep_effect(
        &mut self,
        (object, effect, asker): WaitingEffect,
        cause: Cause,
        why: &Failure,
        now: Timestamp,
    ) {
        let history = History { cause, ..History::after(None, why, now) };
        let kept =
            Kept { object, work: Work::Effect(effect, asker), history, due: NEVER, is_seen: false };
        let number = self.next_number();
        self.all.insert(number, kept);
    }

    /// Those whose message to `receiver` has failed, and holds up their later ones.
    pub fn senders_to(&self, receiver: &Address) -> impl Iterator<Item = &Address> {
        self.all.values().filter_map(move |kept| match &kept.work {
            Work::Message { from, .. } if kept.object == *receiver && !kept.is_refused_send() => {
                Some(from)
            }
            _ => None,
        })
    }

    /// The object is closing no longer.
    pub fn release_held(&mut self, object: &Address, now: Timestamp) {
        let kept = self.all.values_mut().filter(|kept| kept.object == *object);
        kept.filter(|kept| kept.history.cause == Cause::Closing).for_each(|kept| kept.due = now);
    }

    pub fn cancel_timers(&mut self, of: &Address, is_cancelled: impl Fn(&String) -> bool) {
        self.all.retain(|_, Kept { object, work, .. }| {
            !(object == of && matches!(work, Work::Timer { name, .. } if is_cancelled(name)))
        });
    }

    /// Makes due what a new build may be able to run.
    pub fn review(&mut self, now: Timestamp) {
        let curable = self.all.values_mut().filter(|kept| kept.history.cause.blames_the_build());
        curable.for_each(|kept| kept.due = now);
    }
}

/// Nobody waits for a timer or a callback, so a test would not otherwise notice that one failed.
impl Drop for KeptWork {
    fn drop(&mut self) {
        let is_own = |kept: &&Kept| matches!(kept.work.kind(), Kind::Timer | Kind::Callback);
        if let Some(kept) = self.all.values().filter(is_own).find(|kept| !kept.is_seen)
            && !std::thread::panicking()
        {
            let Address { class, id } = &kept.object;
            panic!("{class}/{id}/{} failed: {}", kept.work.name(), kept.history.error);
        }
    }
}
