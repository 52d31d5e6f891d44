//! What the shards that one node leads have to share: moves and reservations.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::keys::LogAges;
use super::precopy::Setback;
use super::reservation::Allowance;
use super::residents::Bulletins;
use super::tenure::Tenure;
use crate::ids::{ObjectKey, ShardId};
use crate::placement::Loads;
use crate::time::Instant;

/// Moves in flight from one node, not counting those that a person asked for.
const MAX_TRANSFERS: usize = 32;

/// A node looks at one object that is out of its lane in this time at most.
const REBALANCE_PACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Capacity {
    transfers: usize,
    /// The last few objects whose latest move was given up, oldest first.
    setbacks: VecDeque<(ObjectKey, Setback)>,
    rebalance_at: Instant,
    pub bulletins: Bulletins,
    pub loads: Loads,
    pub log_ages: LogAges,
    reservations: Allowance,
}

impl Capacity {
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

    /// Records how the object's move ended: with `None`, well.
    pub fn note_setback(&mut self, key: &ObjectKey, setback: Option<Setback>) {
        self.setbacks.retain(|(object, _)| object != key);
        self.setbacks.extend(setback.map(|setback| (key.clone(), setback)));
        self.setbacks.drain(..self.setbacks.len().saturating_sub(MAX_TRANSFERS));
    }

    pub fn setback(&self, key: &ObjectKey) -> Option<Setback> {
        self.setbacks.iter().find(|(object, _)| object == key).map(|&(_, setback)| setback)
    }

    pub fn recount_transfers(&mut self, tenures: &BTreeMap<ShardId, Tenure>) {
        self.transfers = tenures.values().map(|tenure| tenure.transfers.len()).sum();
    }
}
