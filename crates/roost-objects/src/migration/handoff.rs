//! The last step of a move. One log entry takes the object out of its shard and puts it into a
//! channel record, so a crash at any step leaves exactly one holder.

use std::collections::VecDeque;
use std::time::Duration;

use roost_storage::Patch;
use roost_types::cluster::Slot;
use roost_types::ids::{ObjectKey, ShardId, SiteId, Version};
use roost_types::request::{Delivery, Location};
use roost_types::time::{Instant, Timestamp};
use serde::{Deserialize, Serialize};

use super::confinement::{count_confinement, set_confinement};
use super::{Destination, Migrations};
use crate::dedup::note_ages_of_keys;
use crate::directory::{announce, announce_retirement, unlist_resident};
use crate::messages::{ChannelRecord, Handoff, MigrationChunk, MoveReason, TransferId};
use crate::object::{Life, Object, disarm, receipts};
use crate::placement::{Evidence, Hysteresis};
use crate::rows::{
    Floor, HEADER_ROW, Header, HeaderRow, LAST_WRITE_ROW, PAST_MOVES_ROW, PatchExt, RowsExt,
    is_copied_by_move,
};

/// For this long, a gateway with a stale cache is forwarded without a trip to the registrar.
const POINTER_LIFETIME: Duration = Duration::from_secs(60);

/// An object of less than this may move in one record.
const SMALL_BYTES: usize = 16 << 10;

/// Or than this, if it follows its users. A rush adds that much before it is known where it is from.
const SMALL_TO_FOLLOW_BYTES: usize = 64 << 10;

/// A large rush adds more. No copy could leave less for the last record than a round trip's writes,
/// so the object goes at once if it is no larger than those would be, up to a limit.
const BYTES_OF_A_WRITE: f32 = 512.0;
const MOST_BYTES_IN_A_RUSH: usize = 1 << 20;

/// A request that has been forwarded this often is chasing a moving object. The first forward may
/// be just the registrar's.
const CHASING_FORWARDS: u8 = 2;

/// Long enough for an object to cross the world and come back.
const CHASE_LASTS: Duration = Duration::from_secs(1);
const MAX_CHASES: usize = 64;

const PAST_MOVES_KEPT: usize = 16;

/// The objects that chasing requests have lately missed at this shard, the latest last.
#[derive(Default)]
pub struct RecentMisses(VecDeque<(ObjectKey, Instant)>);

impl RecentMisses {
    pub fn note(&mut self, now: Instant, delivery: &Delivery) {
        if delivery.forwards >= CHASING_FORWARDS {
            let object = &delivery.request.object;
            self.0.retain(|(other, until)| other != object && now < *until);
            if self.0.len() == MAX_CHASES {
                self.0.pop_front();
            }
            self.0.push_back((object.clone(), now + CHASE_LASTS));
        }
    }

    fn is_on(&self, now: Instant, object: &ObjectKey) -> bool {
        self.0.iter().any(|(other, until)| other == object && now < *until)
    }
}

/// One move, as `roost inspect` shows it.
#[derive(Serialize, Deserialize)]
pub struct PastMove {
    pub at: Timestamp,
    pub from: ShardId,
    pub to: ShardId,
    pub reason: MoveReason,
}

impl Migrations<'_, '_> {
    /// Whether an object may go to its shard in some site with no invitation. One that is sent to a
    /// shard which cannot commit is out of everybody's reach until it can. `vouched` is the site, if
    /// any, in which a request has just seen the object's shard hold a lease.
    pub(super) fn is_seen_to_commit(&self, shard: ShardId, vouched: Option<SiteId>) -> bool {
        let is_vouched_for = vouched == Some(self.txn.cx.map.shard_site(shard));
        (is_vouched_for && !self.channels.is_stalled(shard))
            || self.channels.has_just_answered(shard, self.txn.cx.now.instant)
    }

    /// Moves an object that was born in this entry, and so is small, with no copy beforehand.
    pub(super) fn depart_newborn(&mut self, object: &mut Object, destination: Destination) {
        let rows = self.txn.space(&object.space).under(b"", None, usize::MAX);
        self.attempts.finish_reading(self.txn);
        let attempts = self.attempts.of(&object.key, None).collect();
        let chunk = MigrationChunk { patch: Patch::of_rows(rows), attempts };
        self.depart_whole(object, destination, chunk);
    }

    /// Moves the object with no copy beforehand, and says so, if one small record holds it.
    ///
    /// The target cannot refuse it, so a confined object never goes this way. Nor does one that a
    /// chasing request has caught up with, or has lately missed here: the object is as quick as the
    /// request, and might leave it behind at every stop. But a rush takes hundreds of answers to begin.
    pub(super) fn depart_if_small(
        &mut self,
        object: &mut Object,
        destination: &Destination,
    ) -> bool {
        let (map, now) = (&self.txn.cx.map, self.txn.cx.now);
        let follows =
            matches!(destination.reason, MoveReason::Demand(Evidence { follows: true, .. }));
        let round_trip = map.rtt(self.txn.site(), map.shard_site(destination.shard));
        let is_chased = || {
            object.waiting.iter().any(|it| it.delivery.forwards >= CHASING_FORWARDS)
                || self.state.misses.is_on(now.instant, &object.key)
        };
        let small_bytes = match object.demand.writes_of_rush(round_trip, now.wall) {
            Some(writes) if follows => ((writes * BYTES_OF_A_WRITE) as usize)
                .clamp(SMALL_TO_FOLLOW_BYTES, MOST_BYTES_IN_A_RUSH),
            _ if is_chased() => return false,
            _ if follows => SMALL_TO_FOLLOW_BYTES,
            _ => SMALL_BYTES,
        };
        let page = self.txn.space(&object.space).page(b"", None, small_bytes);
        let mut chunk = MigrationChunk { patch: Patch::of_rows(page.rows), attempts: Vec::new() };
        let mut bytes = chunk.bytes();
        self.attempts.finish_reading(self.txn);
        chunk.attempts.extend(self.attempts.of(&object.key, None).take_while(|attempt| {
            bytes += attempt.bytes();
            bytes < small_bytes
        }));
        let is_small = page.more_after.is_none() && bytes < small_bytes;
        let goes = is_small && destination.confined_to.is_empty();
        if goes {
            self.supersede_transfer(&object.key, destination.shard);
            self.depart_whole(object, destination.clone(), chunk);
        }
        goes
    }

    fn depart_whole(&mut self, object: &mut Object, to: Destination, mut chunk: MigrationChunk) {
        chunk.patch.rows.retain(|row, _| is_copied_by_move(row));
        self.depart(object, to, None, chunk);
    }

    pub(super) fn depart(
        &mut self,
        object: &mut Object,
        destination: Destination,
        transfer: Option<TransferId>,
        mut chunk: MigrationChunk,
    ) {
        let Destination { shard, reason, pinned, confined_to } = destination;
        self.txn.cx.counters.moves += u64::from(reason != MoveReason::Birth);
        disarm(self.txn, object);
        note_ages_of_keys(self.txn, self.log_ages, object);
        // The next owner runs it on from here, even if its own time is earlier.
        object.header.time = object.time(self.txn.cx.now.wall);
        let move_number = object.header.move_number.next();
        // The target may have joined since the last restore, and so lack its floor.
        let version = object.header.version.max(self.txn.version_floor());
        let header = Header { version, move_number, pinned, confined_to, ..object.header.clone() };
        // Another version would make the row void, and a deployed object would then never expire.
        if object.may_expire()
            && let Some(row) = object.last_write.row_to_save(&header)
        {
            chunk.patch = chunk.patch.with(LAST_WRITE_ROW.into(), row);
        }
        let horizon = self.attempts.horizon();
        let handoff =
            Handoff { object: object.key.clone(), header, transfer, chunk, horizon, reason };
        let via =
            self.channels.send_record(self.txn, shard, &ChannelRecord::Arrive(Box::new(handoff)));
        self.linger(&object.key, &object.header.confined_to, Some((shard, via.seq)));
        let location = Location { shard, move_number, via: Some(via) };
        announce(self.txn, self.channels, object.key.clone(), location);
        // A newborn leaves from its registrar, whose entry is all the pointer that it needs.
        let leaves_pointer = reason != MoveReason::Birth
            || transfer.is_some()
            || !self.txn.holds_slot(Slot::of(&object.key));
        self.vacate(object, location, leaves_pointer);
        if reason != MoveReason::Birth {
            self.hand_on_demand(object, location, reason);
        }
    }

    /// Sends what is left of an empty object, its numbers, to its registrar.
    pub fn retire(&mut self, object: &mut Object) {
        self.abort_transfer(&object.key);
        disarm(self.txn, object);
        let registrar = self.txn.cx.map.registrar(Slot::of(&object.key));
        let move_number = object.header.move_number.next();
        let version = object.header.version.max(Version(object.header.serial));
        let floor = Floor { version, move_number };
        self.attempts.finish_reading(self.txn);
        let newest = self.attempts.of(&object.key, None).last().map(|attempt| attempt.id.stamp);
        let horizon = self.attempts.horizon().max(newest.unwrap_or_default());
        let receipts = receipts(self.txn, object);
        let record = ChannelRecord::Retire { object: object.key.clone(), floor, horizon, receipts };
        let via = self.channels.send_record(self.txn, registrar, &record);
        announce_retirement(self.txn, &object.key);
        self.vacate(object, Location { shard: registrar, move_number, via: Some(via) }, true);
    }

    fn vacate(&mut self, object: &mut Object, location: Location, leaves_pointer: bool) {
        set_confinement(self.txn, object, Vec::new());
        unlist_resident(self.txn, &object.key);
        self.unqueue_newborn(&object.key);
        object.life = Life::Left(location);
        let mut patch = Patch::clearing(b"");
        if leaves_pointer {
            patch = patch.with(HEADER_ROW.into(), &HeaderRow::<Header>::Left(location));
            self.alarms.set_alarm(self.txn, self.txn.cx.now.wall + POINTER_LIFETIME, &object.key);
        }
        self.note_last_changes(object);
        self.txn.write(&object.space, patch);
    }

    /// Drops a forwarding pointer that has expired. It stays only while the registrar may not know
    /// better.
    pub fn drop_pointer(&mut self, key: &ObjectKey) {
        if self.channels.is_stalled(self.txn.cx.map.registrar(Slot::of(key))) {
            self.alarms.set_alarm(self.txn, self.txn.cx.now.wall + POINTER_LIFETIME, key);
        } else {
            self.txn.remove(&key.into(), HEADER_ROW.into());
        }
    }

    /// Stores an arriving object's rows. Returns its header, and what to save with that.
    pub fn on_arrival(&mut self, from: ShardId, handoff: Handoff) -> (Header, Patch) {
        let Handoff { object: key, mut header, transfer, chunk, horizon, reason } = handoff;
        match transfer {
            Some(transfer) => self.accept_staged_copy(&key, transfer),
            None => self.discard_staged_copy(&key),
        }
        self.store_chunk(&key, chunk);
        self.attempts.raise_horizon(horizon);
        let now = self.txn.cx.now.wall;
        header.keys.on_arrival(now, self.txn.log().committed());
        header.hysteresis = match reason {
            MoveReason::Demand(evidence) => header.hysteresis.after(evidence, now),
            MoveReason::Order => Hysteresis::after_order(now),
            MoveReason::Birth | MoveReason::Overload | MoveReason::Rebalance => header.hysteresis,
        };
        if let MoveReason::Demand(Evidence { follows: true, .. }) = reason {
            header.set_up_from = None; // Its users have come, so the setting up is over.
        }
        count_confinement(self.txn, &header.confined_to, 1);
        self.state.exposures.begin(self.txn.cx.now.instant, &key, &header);
        let mut patch = Patch::default();
        if reason != MoveReason::Birth {
            let mut past_moves: Vec<PastMove> =
                self.txn.read(&(&key).into(), PAST_MOVES_ROW).unwrap_or_default();
            past_moves.push(PastMove { at: now, from, to: self.txn.shard, reason });
            past_moves.drain(..past_moves.len().saturating_sub(PAST_MOVES_KEPT));
            patch = patch.with(PAST_MOVES_ROW.into(), &past_moves);
        }
        (header, patch)
    }

    pub(super) fn store_chunk(&mut self, key: &ObjectKey, chunk: MigrationChunk) {
        self.txn.write(&key.into(), chunk.patch);
        for attempt in chunk.attempts {
            self.attempts.remember(self.txn, attempt);
        }
    }
}
