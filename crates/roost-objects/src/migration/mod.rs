//! Moves an object to another shard while it serves.
//!
//! `birth`, `place` and `spread` decide where it goes, and `rest` how soon. The source copies its rows ahead (`precopy`), the
//! target keeps them (`staging`), and one channel record then carries the object itself
//! (`handoff`). No object goes to a shard that has not just been seen to commit (`newborns`), or
//! whose time is another (`times`).

mod birth;
mod bookmark;
mod budget;
mod claim;
mod confinement;
mod exposure;
mod handoff;
mod last_changes;
mod lingering;
mod newborns;
mod pages;
mod place;
mod precopy;
mod ration;
mod reader;
mod rest;
mod spread;
mod staging;
mod times;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roost_raft::Leader;
use roost_storage::{Patch, Space, SpaceView};
use roost_types::ids::{LogIndex, ObjectKey, ShardId, SiteId};
use roost_types::request::{Delivery, Operation, Request};
use roost_types::time::Instant;

pub use self::birth::BirthHints;
pub use self::budget::MigrationBudget;
pub use self::claim::{Claim, ClaimPlaced, NO_PLACE, has_room};
pub use self::confinement::{BACKED_UP_ELSEWHERE, publish_confinement, set_confinement};
use self::exposure::Exposures;
pub use self::exposure::former_holders;
pub use self::handoff::PastMove;
use self::handoff::RecentMisses;
use self::lingering::Lingering;
pub use self::lingering::lingering_sites;
pub use self::newborns::NewbornStep;
use self::newborns::Newborns;
pub use self::place::shard_in;
use self::precopy::Transfer;
pub use self::times::site_on_time;
use crate::channel::Channels;
use crate::dedup::{Attempts, LogAges};
use crate::gates::OutputGate;
use crate::messages::MoveReason;
use crate::object::{Alarms, Object, save};
use crate::rows::{Header, Presence, RowsExt, TRANSFERS};
use crate::txn::Txn;

/// Where an object is to go and why, with the pin and confinement that hold once it is there.
#[derive(Clone, Debug, PartialEq)]
pub struct Destination {
    pub shard: ShardId,
    pub reason: MoveReason,
    pub pinned: bool,
    pub confined_to: Vec<SiteId>,
}

impl Destination {
    /// Keeps the object's pin and confinement.
    pub fn new(shard: ShardId, reason: MoveReason, header: &Header) -> Self {
        Self { shard, reason, pinned: header.pinned, confined_to: header.confined_to.clone() }
    }
}

/// What a leader keeps in memory of the objects that are leaving its shard, or have just come.
pub struct MigrationState {
    /// Each has a row among [`TRANSFERS`].
    transfers: BTreeMap<ObjectKey, Transfer>,
    misses: RecentMisses,
    newborns: Newborns,
    lingering: Lingering,
    pub exposures: Exposures,
}

impl MigrationState {
    pub fn load(log: &Leader<'_>, now: Instant) -> Self {
        let (transfers, misses, newborns) = Default::default();
        Self {
            transfers,
            misses,
            newborns,
            lingering: Lingering::load(log, now),
            exposures: Exposures::new(now),
        }
    }

    pub fn transfer(&self, key: &ObjectKey) -> Option<&Transfer> {
        self.transfers.get(key)
    }

    /// The objects that are being copied.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &ObjectKey> {
        self.transfers.keys()
    }

    /// Whether the request must be declined, so that its object's move can catch up.
    pub fn throttles(&self, request: &Request) -> bool {
        self.transfer(&request.object).is_some_and(Transfer::is_slowing)
            && matches!(request.operation, Operation::Write(_))
    }

    /// The request has found its object gone.
    pub fn on_miss(&mut self, now: Instant, delivery: &Delivery) {
        self.misses.note(now, delivery);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.transfers
            .values()
            .map(Transfer::wake_at)
            .chain(self.newborns.wake_at())
            .chain(self.lingering.wake_at())
            .min()
    }

    /// The requests that wait for a move to end.
    pub fn into_orders(self) -> impl Iterator<Item = Delivery> {
        self.transfers.into_values().flat_map(|transfer| transfer.orders)
    }

    pub fn validate(&self, view: impl Fn(&Space) -> SpaceView) {
        let stored = view(&TRANSFERS).under(b"", None, usize::MAX);
        assert!(
            stored.iter().map(|(row, _)| row).eq(self.keys().map(ObjectKey::as_bytes)),
            "a new leader would find other transfers"
        );
        for key in self.keys() {
            let is_here = matches!(Presence::of(&view(&key.into())), Presence::Here(_));
            assert!(is_here, "{key:?} left, and its transfer goes on");
        }
    }
}

/// A shard's migrations, with all that they may touch.
pub struct Migrations<'a, 't> {
    pub state: &'a mut MigrationState,
    pub budget: &'a Mutex<MigrationBudget>,
    pub log_ages: &'a Mutex<LogAges>,
    pub txn: &'a mut Txn<'t>,
    pub alarms: &'a mut Alarms,
    pub attempts: &'a mut Attempts,
    pub channels: &'a mut Channels,
    pub output: &'a mut OutputGate,
}

impl Migrations<'_, '_> {
    fn save(&mut self, object: &mut Object, patch: Patch) -> LogIndex {
        save(self.txn, self.alarms, object, patch)
    }
}
