//! Keeps new writes out of a shard from just before its cut, so that no clock decides what is in it.
//!
//! An export raises a barrier in every shard, and only then has any of them cut. So a write that
//! begins after something has happened beyond one shard's cut lies beyond its own shard's too.
//!
//! A barrier is only in its leader's memory, and falls by itself. So the export checks that each
//! shard cut behind the very barrier that it saw raised, and otherwise takes another cut.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_types::request::Delivery;
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use crate::messages::{EffectTicket, Epoch};

/// Leaves a write time to commit before its gateway gives up.
pub const LONGEST_BARRIER: Duration = Duration::from_millis(3600);

/// Further writes are shed.
const MAX_WAITING: usize = 1 << 16;

/// Far more than there can be cuts.
const PAST_CUTS_KEPT: usize = 64;

/// Random, so a barrier that fell and was raised again, by any leader, has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierId(pub(super) u64);

/// What could bring a shard news of another's state by way of the outside world.
pub(crate) enum Barred {
    Write(Box<Delivery>),
    EffectResult(EffectTicket, Result<Bytes, Failure>),
}

#[derive(Default)]
pub(crate) struct Barrier {
    /// When it falls. Exports that overlap share this, so they cannot keep it up between them.
    until: Option<Instant>,
    /// The cuts that it is up for. All are above the shard's epoch.
    awaited: BTreeMap<Epoch, BarrierId>,
    /// The last cuts that were made behind it.
    past: BTreeMap<Epoch, BarrierId>,
    waiting: Vec<Barred>,
}

impl Barrier {
    pub(super) fn raise(&mut self, epoch: Epoch, id: BarrierId, now: Instant, span: Duration) {
        self.until.get_or_insert(now + span.min(LONGEST_BARRIER));
        self.awaited.entry(epoch).or_insert(id);
    }

    /// The shard has cut for `epoch`, and passed all below it.
    pub(super) fn on_cut(&mut self, epoch: Epoch) {
        self.past.extend(self.awaited.remove_entry(&epoch));
        if self.past.len() > PAST_CUTS_KEPT {
            self.past.pop_first();
        }
        self.awaited.retain(|&awaited, _| awaited > epoch);
    }

    pub(super) fn ids(&self) -> Vec<(Epoch, BarrierId)> {
        self.past.iter().chain(&self.awaited).map(|(&epoch, &id)| (epoch, id)).collect()
    }

    pub fn is_up(&self) -> bool {
        self.until.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING
    }

    pub fn keep(&mut self, barred: Barred) {
        self.waiting.push(barred);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.until
    }

    /// Returns what has waited, if no cut is awaited any more or the time is up.
    pub fn lower_if_due(&mut self, now: Instant) -> Vec<Barred> {
        if self.until.take_if(|until| *until <= now || self.awaited.is_empty()).is_none() {
            return Vec::new();
        }
        self.awaited.clear();
        std::mem::take(&mut self.waiting)
    }

    /// A later leader runs the effects again.
    pub fn into_writes(self) -> impl Iterator<Item = Delivery> {
        self.waiting.into_iter().filter_map(|barred| match barred {
            Barred::Write(delivery) => Some(*delivery),
            Barred::EffectResult(..) => None,
        })
    }
}
