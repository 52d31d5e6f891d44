//! The calls that wait at a gateway for a place in one shard's window, by their ids.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::collections::{FairLines, Line};
use roost_types::request::{Flow, Rank, Request};
use roost_types::time::Instant;

/// One place in this many goes to the ranks in turn and not to the highest, so that none starves.
const SHARED_ONE_IN: usize = 8;
/// A call of a high priority that waits here delays no other, and its retry would come no sooner.
const HIGH_CALLS_WAIT: Duration = Duration::from_millis(700);

/// By the hash of their object and then by flow, each with when it came.
type Lines = FairLines<u64, FairLines<Flow, VecDeque<(Instant, u64)>>>;

#[derive(Default)]
pub(super) struct HeldCalls {
    by_rank: [Lines; Rank::ALL.len()],
    released: usize,
}

impl HeldCalls {
    pub fn is_empty(&self) -> bool {
        self.by_rank.iter().all(Line::is_empty)
    }

    /// Whether a call to the same object waits, of its rank or above.
    pub fn has_any_ahead_of(&self, request: &Request) -> bool {
        let object = request.object.stable_hash();
        self.by_rank[request.rank as usize..].iter().any(|lines| lines.has_line(&object))
    }

    pub fn push(&mut self, now: Instant, id: u64, request: &Request) {
        let of_object = self.by_rank[request.rank as usize].join(request.object.stable_hash());
        of_object.join(request.flow()).push_back((now, id));
    }

    pub fn pop(&mut self) -> Option<u64> {
        let waiting = self.by_rank.iter().filter(|lines| !lines.is_empty()).count();
        self.released += usize::from(waiting > 0);
        let passed_over = match self.released.is_multiple_of(SHARED_ONE_IN) {
            true => (self.released / SHARED_ONE_IN).checked_rem(waiting)?,
            false => 0,
        };
        let mut from_highest = self.by_rank.iter_mut().rev().filter(|lines| !lines.is_empty());
        from_highest.nth(passed_over)?.pop().map(|(_, id)| id)
    }

    /// Moves to `late` those that have waited for longer than their rank allows, and than `least`.
    pub fn take_late(&mut self, now: Instant, least: Duration, late: &mut Vec<u64>) {
        let mut taken = Vec::new();
        for (rank, lines) in Rank::ALL.into_iter().zip(&mut self.by_rank) {
            let allowed = if rank >= Rank::High { HIGH_CALLS_WAIT } else { rank.allowed_wait() };
            let allowed = allowed.max(least);
            lines.take_late(&|&(since, _)| now - since > allowed, &mut taken);
        }
        late.extend(taken.into_iter().map(|(_, id)| id));
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        let flows = self.by_rank.iter().flat_map(FairLines::lines).flat_map(FairLines::lines);
        flows.flatten().map(|&(_, id)| id)
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Caller;
    use roost_types::ids::ObjectKey;
    use roost_types::request::Operation;

    use super::*;

    /// A call's id is the number of its rank.
    fn held(ranks: &[Rank], each: usize) -> HeldCalls {
        let (mut held, object) = (HeldCalls::default(), ObjectKey::new("t", "hall", "h").unwrap());
        for &rank in ranks.iter().cycle().take(each * ranks.len()) {
            let plain = Request::new(object.clone(), Operation::Delete, Caller::Itself);
            held.push(Instant(0), rank as u64, &Request { rank, ..plain });
        }
        held
    }

    #[test]
    fn the_highest_rank_gets_most_places_and_each_other_gets_some() {
        let (mut held, mut places) = (held(&[Rank::Low, Rank::New, Rank::High], 240), [0; 5]);
        (0..240).for_each(|_| places[held.pop().unwrap() as usize] += 1);
        assert_eq!(places, [10, 10, 0, 220, 0]);
    }

    #[test]
    fn lower_ranks_are_shed_sooner() {
        let (mut held, mut late) = (held(&Rank::ALL, 1), Vec::new());
        held.take_late(Instant(0) + Rank::UnderWay.allowed_wait(), Duration::ZERO, &mut late);
        assert_eq!((late, Vec::from_iter(held.ids())), (vec![0, 1], vec![2, 3, 4]));
    }
}
