//! The rest that an object takes after a move, before any but one that follows its users or obeys an order.
//!
//! It doubles with each such move in a row, whatever its reason. So rules that disagree about an object,
//! or nodes that know different things, soon stop passing it round.

use std::time::Duration;

use roost_types::ids::ObjectKey;
use roost_types::time::{Timestamp, age, backoff};

use super::{Migrations, PastMove};
use crate::messages::MoveReason;
use crate::object::Object;
use crate::placement::Evidence;
use crate::rows::PAST_MOVES_ROW;

/// Long enough for its new owner to find out that it is hot.
const FIRST_REST: Duration = Duration::from_millis(100);
/// Earlier moves are not held against it.
const MEMORY: Duration = Duration::from_mins(2);

impl Migrations<'_, '_> {
    pub(super) fn has_rested(&self, object: &Object) -> bool {
        has_rested(&self.past_moves(&object.key), self.txn.cx.now.wall)
    }

    /// The latest last.
    pub(super) fn past_moves(&self, key: &ObjectKey) -> Vec<PastMove> {
        self.txn.read(&key.into(), PAST_MOVES_ROW).unwrap_or_default()
    }
}

/// The moves since it last followed its users or obeyed an order, the latest first.
pub(super) fn of_its_own_accord(moves: &[PastMove]) -> impl Iterator<Item = &PastMove> {
    moves.iter().rev().take_while(|it| match it.reason {
        MoveReason::Overload | MoveReason::Rebalance => true,
        MoveReason::Demand(Evidence { follows, .. }) => !follows,
        MoveReason::Birth | MoveReason::Order => false,
    })
}

fn has_rested(moves: &[PastMove], now: Timestamp) -> bool {
    let recent = of_its_own_accord(moves).filter(|it| age(it.at, now) < MEMORY);
    let rest = backoff(FIRST_REST, recent.count() as u32, MEMORY);
    moves.last().is_none_or(|last| age(last.at, now) >= rest)
}

#[cfg(test)]
mod tests {
    use roost_types::ids::ShardId;

    use super::*;

    const START: Timestamp = Timestamp(1 << 40);

    fn moved(at: Timestamp, reason: MoveReason) -> PastMove {
        PastMove { at, from: ShardId(0), to: ShardId(1), reason }
    }

    /// Of an object that moves whenever it may.
    fn restless_moves(seconds: u64) -> Vec<PastMove> {
        let mut moves = Vec::new();
        for now in (0..seconds * 100).map(|tick| START + Duration::from_millis(tick * 10)) {
            if has_rested(&moves, now) {
                moves.push(moved(
                    now,
                    [MoveReason::Overload, MoveReason::Rebalance][moves.len() % 2],
                ));
            }
        }
        moves
    }

    #[test]
    fn an_object_that_rules_fight_over_moves_ever_less_often() {
        assert_eq!([1, 10, 100].map(|seconds| restless_moves(seconds).len()), [3, 6, 9]);
    }

    #[test]
    fn an_order_or_a_clock_that_is_set_back_ends_a_long_rest() {
        let (mut moves, now) = (restless_moves(60), START + Duration::from_mins(1));
        assert!(!has_rested(&moves, now) && has_rested(&moves, START));
        moves.push(moved(now, MoveReason::Order));
        assert!(has_rested(&moves, now + FIRST_REST));
    }
}
