//! Asks whether an object is really in the lost shard that its requests wait for.
//!
//! A hint to a lost shard cannot be corrected by that shard, and may be right. So the requests stay
//! parked and unsent, while an inspection of the object goes by other ways. Only an owner answers it.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

/// An answer may take this long, and an object is not asked for again sooner.
const LIFETIME: Duration = Duration::from_millis(1200);

/// Most requests that wait are for objects that really are lost, so asking must stay cheap. A
/// recheck that a request is owed goes beyond this, and costs about what sending the request would.
const MAX_OPEN: usize = 1024;

#[derive(Default)]
pub(super) struct Rechecks {
    /// The object of each, by the name of its tries.
    open: Map<u64, ObjectKey>,
    /// The requests that wait for each of those objects. Some may have ended.
    parked: Map<ObjectKey, Vec<u64>>,
    /// Oldest first.
    ends: VecDeque<(Instant, u64)>,
}

impl Rechecks {
    /// Makes the request wait for a recheck of its object. Says whether that is a new one, which
    /// the caller must send under the name `fresh`.
    pub fn join(
        &mut self,
        now: Instant,
        object: &ObjectKey,
        request: u64,
        fresh: u64,
        is_owed: bool,
    ) -> bool {
        while let Some((_, id)) = self.ends.pop_front_if(|(end, _)| *end <= now) {
            self.close(id);
        }
        if let Some(requests) = self.parked.get_mut(object) {
            requests.push(request);
            return false;
        }
        let has_room = is_owed || self.ends.len() < MAX_OPEN;
        if has_room {
            self.open.insert(fresh, object.clone());
            self.parked.insert(object.clone(), vec![request]);
            self.ends.push_back((now + LIFETIME, fresh));
        }
        has_room
    }

    /// The recheck's object and the requests that waited, unless it has ended.
    pub fn close(&mut self, id: u64) -> Option<(ObjectKey, Vec<u64>)> {
        self.parked.remove_entry(&self.open.remove(&id)?)
    }

    pub fn validate(&self) {
        assert_eq!(self.open.len(), self.parked.len());
        assert!(self.open.len() <= self.ends.len(), "a recheck would never end");
    }
}
