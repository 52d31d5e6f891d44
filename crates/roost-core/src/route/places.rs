//! Counts a gateway's calls in flight to each shard, and shares out the places that pass a full window.
//!
//! Calls can be stuck behind their own object's timers for seconds, while the window shrinks under them. So
//! the first few passing calls of an object depend only on how many other objects have some, and not on how
//! many those have. Calls of a high priority are counted apart, so that neither a crowd nor they can take the
//! other's places.

use roost_types::collections::Map;
use roost_types::ids::ShardId;
use roost_types::request::{Rank, Request};

/// There is a passing place of each kind for so many of a window's own.
const PLACES_PER_PASSING_CALL: u32 = 4;
/// A window that stuck calls fill, or one among hundreds of gateways, may have a single place.
const LEAST_PASSING: [u32; 2] = [4, 8];
/// What a quiet object needs.
const FEW_CALLS: u32 = 2;

#[derive(Default, PartialEq)]
pub(super) struct Places {
    by_shard: Vec<Taken>,
    /// By shard, the hash of the object, and kind. None is zero.
    passing_by_object: Map<(ShardId, u64, usize), u32>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Taken {
    in_flight: u32,
    /// Those of them that passed a full window or were resumed, by kind.
    passing: [u32; 2],
    /// How many objects those are for.
    objects: [u32; 2],
}

impl Places {
    pub fn in_flight(&self, shard: ShardId) -> u32 {
        self.taken(shard).in_flight
    }

    pub fn passing(&self, shard: ShardId) -> u32 {
        self.taken(shard).passing.iter().sum()
    }

    /// Whether the request may pass a full window of so many places.
    pub fn lets_pass(&self, shard: ShardId, window: u32, request: &Request) -> bool {
        let all = (window / PLACES_PER_PASSING_CALL).max(LEAST_PASSING[kind(request)]);
        let Taken { passing, objects, .. } = self.taken(shard);
        match self.passing_by_object.get(&key(shard, request)) {
            None => objects[kind(request)] < all,
            Some(&own) => own < all.saturating_sub(passing[kind(request)]).max(FEW_CALLS),
        }
    }

    pub fn take(&mut self, shard: ShardId, request: &Request, is_passing: bool) {
        let index = shard.0 as usize;
        if self.by_shard.len() <= index {
            self.by_shard.resize(index + 1, Taken::default());
        }
        self.by_shard[index].in_flight += 1;
        if is_passing {
            self.by_shard[index].passing[kind(request)] += 1;
            let count = self.passing_by_object.entry(key(shard, request)).or_default();
            self.by_shard[index].objects[kind(request)] += u32::from(*count == 0);
            *count += 1;
        }
    }

    pub fn give_back(&mut self, shard: ShardId, request: &Request, is_passing: bool) {
        let taken = &mut self.by_shard[shard.0 as usize];
        taken.in_flight -= 1;
        if is_passing {
            taken.passing[kind(request)] -= 1;
            let count =
                self.passing_by_object.get_mut(&key(shard, request)).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                taken.objects[kind(request)] -= 1;
                self.passing_by_object.remove(&key(shard, request));
            }
        }
    }

    /// For as many shards, with no place taken.
    pub fn emptied(&self) -> Self {
        Self { by_shard: vec![Taken::default(); self.by_shard.len()], ..Self::default() }
    }

    fn taken(&self, shard: ShardId) -> Taken {
        self.by_shard.get(shard.0 as usize).copied().unwrap_or_default()
    }
}

fn kind(request: &Request) -> usize {
    usize::from(request.rank >= Rank::High)
}

fn key(shard: ShardId, request: &Request) -> (ShardId, u64, usize) {
    (shard, request.object.stable_hash(), kind(request))
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Caller;
    use roost_types::ids::ObjectKey;
    use roost_types::request::Operation;

    use super::*;

    /// How many of the object's calls pass, if none ends.
    fn passed(places: &mut Places, window: u32, id: &str, rank: Rank) -> u32 {
        let (object, shard) = (ObjectKey::new("t", "hall", id).unwrap(), ShardId(0));
        let request = Request { rank, ..Request::new(object, Operation::Delete, Caller::Itself) };
        let before = places.passing(shard);
        while places.lets_pass(shard, window, &request) {
            places.take(shard, &request, true);
        }
        places.passing(shard) - before
    }

    #[test]
    fn stuck_calls_leave_places_for_a_few_other_objects_though_the_window_shrinks() {
        let places = &mut Places::default();
        assert_eq!(passed(places, 800, "hot", Rank::New), 100);
        assert_eq!(passed(places, 800, "hot", Rank::High), 100);
        assert_eq!(["a", "b", "c", "d"].map(|id| passed(places, 1, id, Rank::New)), [2, 2, 2, 0]);
        assert_eq!(passed(places, 1, "payer", Rank::High), 2);
    }

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_stuck_calls_of_four_objects_leave_a_place_for_a_fifth() {
        let places = &mut Places::default();
        let [.., quiet] = ["a", "b", "c", "d", "quiet"].map(|id| passed(places, 1, id, Rank::New));
        assert!(quiet > 0, "KNOWN BUG: a gateway cannot tell them from a flood over many objects");
    }
}
