//! What the shards that one node leads have to share: time for turns, moves and reservations.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::inspect::{HotObject, hottest};
use super::precopy::Setback;
use super::reservation::Allowance;
use super::residents::Bulletins;
use super::tenure::Tenure;
use crate::context::Context;
use crate::ids::{ObjectKey, ShardId};
use crate::time::Instant;

/// Moves in flight from one node, not counting those that a person asked for.
const MAX_TRANSFERS: usize = 32;

/// Turns a second from which a node sheds objects to its siblings. One that has less than half as
/// many takes them.
const BUSY: u32 = 20_000;

/// A node looks at one object that is out of its lane in this time at most.
const REBALANCE_PACE: Duration = Duration::from_millis(20);

const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Capacity {
    transfers: usize,
    /// The last few objects whose latest move was given up, oldest first.
    setbacks: VecDeque<(ObjectKey, Setback)>,
    rebalance_at: Instant,
    pub bulletins: Bulletins,
    reservations: Allowance,
    turns: u32,
    /// Turns a second, as of the last review.
    load: u32,
    reviewed_at: Instant,
}

impl Capacity {
    pub fn count_turn(&mut self) {
        self.turns += 1;
    }

    pub fn count_transfer(&mut self) {
        self.transfers += 1;
    }

    pub fn has_room_for_transfer(&self) -> bool {
        self.transfers < MAX_TRANSFERS
    }

    pub fn may_rebalance(&self, now: Instant) -> bool {
        self.rebalance_at <= now
    }

    pub fn count_rebalance(&mut self, now: Instant) {
        self.rebalance_at = now + REBALANCE_PACE;
    }

    pub fn allows_reservation(&mut self, now: Instant) -> bool {
        self.reservations.spend(now)
    }

    pub fn welcomes_load(&self) -> bool {
        self.load < BUSY / 2
    }

    /// Records how the object's move ended: with `None`, well.
    pub fn note_setback(&mut self, key: &ObjectKey, setback: Option<Setback>) {
        self.setbacks.retain(|(object, _)| object != key);
        self.setbacks.extend(setback.map(|setback| (key.clone(), setback)));
        self.setbacks.drain(..self.setbacks.len().saturating_sub(MAX_TRANSFERS));
    }

    pub fn setback(&self, key: &ObjectKey) -> Option<Setback> {
        self.setbacks.iter().find(|(object, _)| object == key).map(|&(_, setback)| setback)
    }

    /// Now and then, if the node is too busy, the objects that should leave it.
    ///
    /// The busiest always stays, since it would only overload its next node. So an object that
    /// makes a node busy by itself ends up having the node to itself.
    pub fn review(
        &mut self,
        cx: &Context,
        tenures: &BTreeMap<ShardId, Tenure>,
    ) -> Option<Vec<HotObject>> {
        self.transfers = tenures.values().map(|tenure| tenure.transfers.len()).sum();
        let elapsed = cx.now.instant - self.reviewed_at;
        if elapsed < REVIEW_EVERY {
            return None;
        }
        self.reviewed_at = cx.now.instant;
        self.load = (f64::from(std::mem::take(&mut self.turns)) / elapsed.as_secs_f64()) as u32;
        if self.load < BUSY || cx.map.site(cx.site()).nodes.len() < 2 {
            return None;
        }
        let mut excess = i64::from(self.load - BUSY / 2);
        let leaving = hottest(tenures, cx.now.instant, MAX_TRANSFERS).into_iter().skip(1);
        let leaving = leaving.take_while(|hot| {
            let is_needed = excess > 0;
            excess -= i64::from(hot.turns_per_second);
            is_needed
        });
        Some(leaving.collect())
    }
}
