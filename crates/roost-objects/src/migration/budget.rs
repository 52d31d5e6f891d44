//! Limits on the moves and reservations of all the shards that one node leads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;

use super::precopy::AbortReason;
use super::ration::Ration;
use crate::object::Allowance;
use crate::placement::{HotSpots, Loads};

/// Moves in flight from one node, not counting those that a person asked for.
const MAX_TRANSFERS: usize = 32;

/// A node looks at one object that is out of its lane in this time at most.
const REBALANCE_PACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct MigrationBudget {
    transfers: BTreeMap<ShardId, usize>,
    /// The last few objects whose latest move was given up, oldest first.
    aborts: VecDeque<(ObjectKey, AbortReason)>,
    rebalance_at: Instant,
    pub loads: Loads,
    pub hot_spots: HotSpots,
    pub(super) ration: Ration,
    reservations: Allowance,
}

impl MigrationBudget {
    pub fn count_transfer(&mut self, shard: ShardId) {
        *self.transfers.entry(shard).or_default() += 1;
    }

    pub fn has_room_for_transfer(&self) -> bool {
        self.transfers.values().sum::<usize>() < MAX_TRANSFERS
    }

    /// An object that has proved too large must not use up the ration again.
    pub fn admits_rationed(&mut self, now: Instant, key: &ObjectKey) -> bool {
        self.abort_reason(key) != Some(AbortReason::TooCostly) && self.ration.admits(now)
    }

    /// The same for a hot object, which cannot wait for the last move to be paid off: it only grows.
    pub fn admits_hot(&mut self, now: Instant, key: &ObjectKey, is_rationed: bool) -> bool {
        match self.abort_reason(key) {
            Some(AbortReason::Outrun) => false,
            Some(AbortReason::TooCostly) => !is_rationed,
            _ => !is_rationed || self.ration.admits_on_credit(now),
        }
    }

    pub fn admits_rebalance(&mut self, now: Instant) -> bool {
        let is_due = self.rebalance_at <= now;
        if is_due {
            self.rebalance_at = now + REBALANCE_PACE;
        }
        is_due
    }

    pub fn allows_reservation(&mut self, now: Instant) -> bool {
        self.reservations.spend(now)
    }

    /// Records why the object's move was given up, or with `None` that it succeeded.
    pub fn note_outcome(&mut self, key: &ObjectKey, why: Option<AbortReason>) {
        self.aborts.retain(|(object, _)| object != key);
        self.aborts.extend(why.map(|why| (key.clone(), why)));
        self.aborts.drain(..self.aborts.len().saturating_sub(MAX_TRANSFERS));
    }

    pub fn abort_reason(&self, key: &ObjectKey) -> Option<AbortReason> {
        self.aborts.iter().find(|(object, _)| object == key).map(|&(_, why)| why)
    }

    pub fn recount_transfers(&mut self, shard: ShardId, transfers: usize) {
        match transfers {
            0 => self.transfers.remove(&shard),
            _ => self.transfers.insert(shard, transfers),
        };
    }
}
