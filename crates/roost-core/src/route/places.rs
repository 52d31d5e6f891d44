//! Counts a gateway's calls in flight to each shard, and shares out the places that pass a full window.
//!
//! Only a few objects may have passing calls. But one that is called ten times as often as another counts
//! against that one as a tenth. So a crowd's objects shut out only each other, however early they came and
//! however long their calls are stuck, and a flood over many objects still gets few places.
//!
//! Calls of a high priority are counted apart, so that neither a crowd nor they can take the other's places.

use std::collections::BTreeMap;

use roost_types::ids::ShardId;
use roost_types::request::{Rank, Request};

use super::recent_calls::RecentCalls;

/// There is a passing place of each kind for so many of a window's own.
const PLACES_PER_PASSING_CALL: u32 = 4;
/// A window that stuck calls fill, or one among hundreds of gateways, may have a single place.
const LEAST_PASSING: [u32; 2] = [4, 8];
/// What a quiet object needs.
const FEW_CALLS: u32 = 2;
/// So many of the objects that have passing calls stand for all, which keeps a refusal cheap.
const SAMPLE: usize = 16;

#[derive(Default, PartialEq)]
pub(super) struct Places {
    by_shard: Vec<Taken>,
}

#[derive(Clone, Default, PartialEq)]
struct Taken {
    in_flight: u32,
    /// Those of them that passed a full window or were resumed, by kind.
    passing: [PassingCalls; 2],
}

#[derive(Clone, Default, PartialEq)]
struct PassingCalls {
    calls: u32,
    /// By the hash of the object. None is zero.
    by_object: BTreeMap<u64, u32>,
}

impl Places {
    pub fn in_flight(&self, shard: ShardId) -> u32 {
        self.taken(shard).map_or(0, |it| it.in_flight)
    }

    pub fn passing(&self, shard: ShardId) -> u32 {
        self.taken(shard).map_or(0, |it| it.passing.iter().map(|it| it.calls).sum())
    }

    /// Whether the request may pass a full window of so many places.
    pub fn lets_pass(
        &self,
        shard: ShardId,
        window: u32,
        recent: &RecentCalls,
        request: &Request,
    ) -> bool {
        let Some(taken) = self.taken(shard) else { return true };
        let all = (window / PLACES_PER_PASSING_CALL).max(LEAST_PASSING[kind(request)]);
        let (passing, object) = (&taken.passing[kind(request)], request.object.stable_hash());
        match passing.by_object.get(&object) {
            None => passing.rivals_of(object, recent) < all as f32,
            Some(&own) => own < all.saturating_sub(passing.calls).max(FEW_CALLS),
        }
    }

    pub fn take(&mut self, shard: ShardId, request: &Request, is_passing: bool) {
        let index = shard.0 as usize;
        if self.by_shard.len() <= index {
            self.by_shard.resize(index + 1, Taken::default());
        }
        self.by_shard[index].in_flight += 1;
        if is_passing {
            let passing = &mut self.by_shard[index].passing[kind(request)];
            passing.calls += 1;
            *passing.by_object.entry(request.object.stable_hash()).or_default() += 1;
        }
    }

    pub fn give_back(&mut self, shard: ShardId, request: &Request, is_passing: bool) {
        let taken = &mut self.by_shard[shard.0 as usize];
        taken.in_flight -= 1;
        if is_passing {
            let (passing, object) =
                (&mut taken.passing[kind(request)], request.object.stable_hash());
            passing.calls -= 1;
            let count = passing.by_object.get_mut(&object).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                passing.by_object.remove(&object);
            }
        }
    }

    /// For as many shards, with no place taken.
    pub fn emptied(&self) -> Self {
        Self { by_shard: vec![Taken::default(); self.by_shard.len()] }
    }

    fn taken(&self, shard: ShardId) -> Option<&Taken> {
        self.by_shard.get(shard.0 as usize)
    }
}

impl PassingCalls {
    /// How many objects have passing calls, where a busier one than this counts for less.
    fn rivals_of(&self, object: u64, recent: &RecentCalls) -> f32 {
        let (sample, all) = (self.by_object.keys().take(SAMPLE), self.by_object.len());
        let weight: f32 = sample.map(|&other| recent.share(object, other)).sum();
        weight * all.max(SAMPLE) as f32 / SAMPLE as f32
    }
}

fn kind(request: &Request) -> usize {
    usize::from(request.rank >= Rank::High)
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Caller;
    use roost_types::ids::ObjectKey;
    use roost_types::request::Operation;
    use roost_types::time::Instant;

    use super::*;

    #[derive(Default)]
    struct Bed {
        places: Places,
        recent: RecentCalls,
    }

    impl Bed {
        /// How many of so many calls of the object pass, if none ends.
        fn passed(&mut self, window: u32, id: &str, rank: Rank, calls: u32) -> u32 {
            let (object, shard) = (ObjectKey::new("t", "hall", id).unwrap(), ShardId(0));
            let request =
                Request { rank, ..Request::new(object, Operation::Delete, Caller::Itself) };
            let before = self.places.passing(shard);
            for _ in 0..calls {
                self.recent.count(Instant::default(), request.object.stable_hash());
                if self.places.lets_pass(shard, window, &self.recent, &request) {
                    self.places.take(shard, &request, true);
                }
            }
            self.places.passing(shard) - before
        }

        /// The same for so many objects, one after another, and a window of one place.
        fn passed_of_many(&mut self, objects: u32, calls: u32) -> u32 {
            (0..objects).map(|id| self.passed(1, &id.to_string(), Rank::New, calls)).sum()
        }
    }

    #[test]
    fn stuck_calls_leave_places_for_a_few_other_objects_though_the_window_shrinks() {
        let bed = &mut Bed::default();
        assert_eq!(bed.passed(800, "hot", Rank::New, 500), 100);
        assert_eq!(bed.passed(800, "hot", Rank::High, 500), 100);
        assert_eq!(["a", "b", "c"].map(|id| bed.passed(1, id, Rank::New, 3)), [2, 2, 2]);
        assert_eq!(bed.passed(1, "payer", Rank::High, 3), 2);
    }

    #[test]
    fn stuck_calls_of_dozens_of_crowded_objects_leave_a_place_for_a_quiet_one() {
        let bed = &mut Bed::default();
        assert_eq!(bed.passed_of_many(24, 100), 48);
        assert_eq!(bed.passed(1, "quiet", Rank::New, 2), 2);
    }

    #[test]
    fn a_flood_over_many_objects_gets_few_places_even_if_it_comes_in_bursts() {
        assert_eq!([1, 8].map(|calls| Bed::default().passed_of_many(1000, calls)), [4, 64]);
    }

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_slow_calls_of_four_quiet_objects_leave_a_place_for_a_fifth() {
        let bed = &mut Bed::default();
        bed.passed_of_many(4, 1);
        let quiet = bed.passed(1, "quiet", Rank::New, 1);
        assert!(quiet > 0, "KNOWN BUG: a gateway cannot tell them from a flood over many objects");
    }
}
