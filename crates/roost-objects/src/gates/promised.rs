//! The tries that wait at their object for a callback to answer them.
//!
//! They are here only to be answered sooner: a try that is forgotten is repeated by its gateway, and
//! finds the answer in its record.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::{ReplyTo, Timing, Verdict};
use roost_types::time::Instant;

use crate::rows::PromiseId;
use crate::txn::OwnerOutputs;

/// By then its gateway has given up.
const TRY_LIFETIME: Duration = Duration::from_secs(5);

pub struct PromisedTry {
    pub to: ReplyTo,
    pub timing: Timing,
    pub since: Instant,
}

#[derive(Default)]
pub struct PromisedTries {
    /// No map or list is empty.
    tries: BTreeMap<ObjectKey, BTreeMap<PromiseId, Vec<PromisedTry>>>,
    swept: Instant,
}

impl PromisedTries {
    pub fn add(&mut self, object: &ObjectKey, promise: PromiseId, waiting: PromisedTry) {
        if waiting.since >= self.swept + TRY_LIFETIME {
            self.sweep(waiting.since);
        }
        self.tries.entry(object.clone()).or_default().entry(promise).or_default().push(waiting);
    }

    pub fn take(&mut self, object: &ObjectKey, promise: PromiseId) -> Vec<PromisedTry> {
        let Some(promises) = self.tries.get_mut(object) else { return Vec::new() };
        let tries = promises.remove(&promise).unwrap_or_default();
        if promises.is_empty() {
            self.tries.remove(object);
        }
        tries
    }

    /// Has their gateways ask the object's next owner.
    pub fn on_departure(&mut self, out: &mut OwnerOutputs, shard: ShardId, object: &ObjectKey) {
        let tries = self.tries.remove_entry(object).into_iter().collect();
        Self { tries, swept: self.swept }.close(out, shard);
    }

    /// Their calls have changed something, so none may be told that it was not applied.
    pub fn close(self, out: &mut OwnerOutputs, shard: ShardId) {
        for waiting in self.tries.into_values().flat_map(BTreeMap::into_values).flatten() {
            out.post_verdict(waiting.to, Verdict::Unknown { shard });
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.swept = now;
        self.tries.retain(|_, promises| {
            promises.retain(|_, tries| {
                tries.retain(|waiting| waiting.since + TRY_LIFETIME > now);
                !tries.is_empty()
            });
            !promises.is_empty()
        });
    }
}
