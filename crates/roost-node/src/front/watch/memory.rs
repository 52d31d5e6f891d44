//! Bounds the memory of updates: 128 MiB for the latest of all watches, and as much for older ones.
//!
//! An update is counted once, however many it is sent to. A latest one that does not fit is dropped.
//! An older one lasts only while slow clients are still reading it, and when those take too much,
//! the readers of the oldest lose their connections.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_core::ids::Version;

use super::Update;
use crate::hub::budget::{Budget, Share};

const LIMIT_BYTES: usize = 128 << 20;

pub struct UpdateMemory {
    limit_bytes: usize,
    latest: Budget,
    superseded: Mutex<Superseded>,
}

pub struct Latest {
    pub update: Arc<Update>,
    _share: Share,
}

#[derive(Default)]
struct Superseded {
    /// Oldest first, each with its size. Most have been sent by now, and are gone.
    updates: VecDeque<(Weak<Update>, usize)>,
    /// The sum of the sizes.
    bytes: usize,
}

impl Default for UpdateMemory {
    fn default() -> Self {
        Self::new(LIMIT_BYTES)
    }
}

impl UpdateMemory {
    fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, latest: Budget::new(limit_bytes), superseded: Mutex::default() }
    }

    /// `None` if there is no room for `new`.
    pub fn replace(&self, old: Option<Latest>, new: Update) -> Option<Latest> {
        self.release(old);
        Some(Latest { _share: self.latest.take(new.bytes())?, update: Arc::new(new) })
    }

    /// The latest update under `version`. That may take a few digits more than its share.
    pub fn restate(&self, latest: &mut Latest, version: Version) -> Arc<Update> {
        if latest.update.version != version {
            let new = Arc::new(latest.update.at(version));
            self.supersede(std::mem::replace(&mut latest.update, new));
        }
        Arc::clone(&latest.update)
    }

    pub fn release(&self, latest: Option<Latest>) {
        latest.into_iter().for_each(|latest| self.supersede(latest.update));
    }

    fn supersede(&self, update: Arc<Update>) {
        if !update.is_large() {
            return;
        }
        let Superseded { updates, bytes } = &mut *self.superseded.lock();
        *bytes += update.bytes();
        updates.push_back((Arc::downgrade(&update), update.bytes()));
        drop(update);
        if *bytes <= self.limit_bytes {
            return;
        }
        updates.retain(|(update, _)| update.strong_count() > 0);
        *bytes = updates.iter().map(|(_, size)| size).sum();
        // Well under the limit, so that the search above is rare.
        while *bytes > self.limit_bytes / 4 * 3
            && let Some((oldest, size)) = updates.pop_front()
        {
            *bytes -= size;
            oldest.upgrade().inspect(|update| update.close_readers());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use roost_core::request::Answer;

    use super::*;
    use crate::front::client::Connections;

    fn update(result_bytes: usize) -> Update {
        Update::new(Answer { result: Ok(vec![b'1'; result_bytes].into()), version: Version(1) })
    }

    #[test]
    fn a_latest_update_that_does_not_fit_is_dropped_until_another_makes_room() {
        let memory = UpdateMemory::new(100_000);
        let first = memory.replace(None, update(60_000));
        assert!(memory.replace(None, update(60_000)).is_none());
        let second = memory.replace(first, update(60_000));
        assert!(second.is_some());
        memory.release(second);
        assert!(memory.replace(None, update(60_000)).is_some());
    }

    #[test]
    fn the_readers_of_the_oldest_updates_make_way_and_those_who_keep_up_stay() {
        let (memory, connections) = (UpdateMemory::new(100_000), Connections::new(10));
        let [quick, slow @ ..] = [(); 5].map(|()| connections.admit().unwrap());
        let (mut latest, mut unread) = (None, Vec::new());
        for version in 0..100 {
            latest = memory.replace(latest, update(30_000));
            let update = &latest.as_ref().unwrap().update;
            drop(update.event(&quick));
            unread.extend(slow.get(version).map(|place| update.event(place)));
        }
        let is_lost = |place: &crate::front::client::Place| place.lost().now_or_never().is_some();
        assert!(!is_lost(&quick));
        assert_eq!(slow.each_ref().map(is_lost), [true, true, false, false]);
    }
}
