//! Idempotency keys that cost an object one record for each write in flight, not for each write.
//!
//! A write borrows a key that no other write of this client to the same object is using, and takes
//! a sequence number above every earlier one. The object keeps only each key's latest answer.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};

use foldhash::HashMap;

use crate::call::ObjectKey;

pub(crate) struct Keys {
    client: String,
    lent: Mutex<Lent>,
}

#[derive(Default)]
struct Lent {
    last_sequence: u64,
    /// Only objects with a write in flight.
    objects: HashMap<ObjectKey, Slots>,
}

#[derive(Default)]
struct Slots {
    issued: usize,
    returned: Vec<usize>,
}

/// A key on loan to one write, for all its attempts.
pub(crate) struct KeyLoan<'a> {
    keys: &'a Keys,
    object: ObjectKey,
    slot: usize,
    pub sequence: u64,
}

impl Keys {
    pub fn new() -> Self {
        // `RandomState` is seeded by the system, so clients started together still differ.
        let [high, low] = [0, 1].map(|half| RandomState::new().hash_one(half));
        Self { client: format!("{high:016x}{:08x}", low as u32), lent: Mutex::default() }
    }

    pub fn lend(&self, object: ObjectKey) -> KeyLoan<'_> {
        let mut lent = self.lent();
        lent.last_sequence += 1;
        let slots = lent.objects.entry(object).or_default();
        let slot = slots.returned.pop().unwrap_or_else(|| {
            slots.issued += 1;
            slots.issued
        });
        KeyLoan { keys: self, object, slot, sequence: lent.last_sequence }
    }

    /// A key for one write only, when the client cannot tell which object it is for.
    pub fn unique(&self) -> String {
        let mut lent = self.lent();
        lent.last_sequence += 1;
        format!("{}.{}", self.client, lent.last_sequence)
    }

    fn lent(&self) -> MutexGuard<'_, Lent> {
        self.lent.lock().expect("nothing panics under this lock")
    }
}

impl KeyLoan<'_> {
    pub fn key(&self) -> String {
        format!("{}-{}", self.keys.client, self.slot)
    }
}

impl Drop for KeyLoan<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.keys.lent().objects.entry(self.object) {
            let slots = entry.get_mut();
            if slots.returned.len() + 1 == slots.issued {
                entry.remove();
            } else {
                slots.returned.push(self.slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_in_flight_get_different_keys_and_later_writes_reuse_them() {
        let (keys, hall) = (Keys::new(), ObjectKey::new("seatmap", "hall"));
        let (first, second) = (keys.lend(hall), keys.lend(hall));
        assert_ne!(first.key(), second.key());

        let returned = first.key();
        drop(first);
        let third = keys.lend(hall);
        assert_eq!(third.key(), returned);
        assert!(third.sequence > second.sequence);

        drop((second, third));
        assert!(keys.lent().objects.is_empty());
    }
}
