//! One node's time as one shard's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::alarms::Alarms;
use super::attempts::Attempts;
use super::backup::Cuts;
use super::capacity::Capacity;
use super::channel::Channels;
use super::clock_survey::ClockSurvey;
use super::directory::StraySlots;
use super::failed::FailedIndex;
use super::held_mail::MailReview;
use super::input_gate::InputGate;
use super::layout::{Edit, Typed};
use super::mail::Whereabouts;
use super::moves::Chases;
use super::object::Objects;
use super::output_gate::{OutputGate, disown};
use super::precopy::Transfer;
use super::run_queue::Queue;
use crate::background::Job;
use crate::codec::MAX_FRAME_BYTES;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId, SiteId, Term, Version};
use crate::shard::{Leader, Shards};
use crate::storage::{Patch, Space};
use crate::time::{Instant, Now, Timestamp};

/// An entry travels whole, so one that outgrew a frame would stop its shard for good. The rest of
/// the frame is for the turn or record that passes this, which may hold a result twice.
const FULL_ENTRY_BYTES: usize = MAX_FRAME_BYTES / 4;

/// Chores such as evicting idle objects have no timer, and are done by a flush this often at least,
/// if there is one.
const CHORES_EVERY: Duration = Duration::from_millis(5);

/// All that a leader holds beyond the shard's rows. None of it is needed to take over.
pub(super) struct Tenure {
    pub term: Term,
    pub objects: Objects,
    pub input: InputGate,
    pub output: OutputGate,
    pub attempts: Attempts,
    pub alarms: Alarms,
    pub survey: ClockSurvey,
    pub channels: Channels,
    pub transfers: BTreeMap<ObjectKey, Transfer>,
    pub whereabouts: Whereabouts,
    pub chases: Chases,
    pub held_mail: MailReview,
    pub failed: FailedIndex,
    pub stray_slots: StraySlots,
    pub cuts: Cuts,
    pub version_floor: Version,
    /// As last seen, to notice that it has been set back.
    last_wall: Timestamp,
    /// Something may have happened that the last flush did not see.
    unflushed: bool,
    /// When that flush was, and what it saw of the log.
    flushed: Option<(Instant, LogState)>,
    /// No turn starts until the log has room again.
    pub log_full: bool,
}

/// What opens the gates.
#[derive(Clone, Copy, PartialEq)]
struct LogState {
    committed: LogIndex,
    synced: LogIndex,
    is_leased: bool,
    has_room: bool,
}

impl LogState {
    fn of(log: &Leader<'_>, now: Instant) -> Self {
        let (committed, synced) = (log.committed(), log.synced());
        Self { committed, synced, is_leased: log.holds_lease(now), has_room: log.has_room() }
    }
}

impl Tenure {
    pub fn new(term: Term, now: Now) -> Self {
        Self {
            term,
            objects: Objects::default(),
            input: InputGate::default(),
            output: OutputGate::default(),
            attempts: Attempts::default(),
            alarms: Alarms::default(),
            survey: ClockSurvey::default(),
            channels: Channels::default(),
            transfers: BTreeMap::new(),
            whereabouts: Whereabouts::default(),
            chases: Chases::default(),
            held_mail: MailReview::due(now.instant),
            failed: FailedIndex::default(),
            stray_slots: StraySlots::default(),
            cuts: Cuts::default(),
            version_floor: Version::default(),
            last_wall: now.wall,
            unflushed: true,
            flushed: None,
            log_full: false,
        }
    }

    pub fn has_turns(&self, queue: Queue, now: Now) -> bool {
        let would_ring = queue == Queue::Alarms && self.alarms.is_due(now.wall);
        !self.log_full && (would_ring || !self.objects.queues.is_empty(queue))
    }

    pub fn needs_flush(&self, cx: &Context, log: &Leader<'_>) -> bool {
        let now = cx.now;
        let Some((at, seen)) = self.flushed.filter(|_| !self.unflushed) else { return true };
        now.instant - at >= CHORES_EVERY
            || seen != LogState::of(log, now.instant)
            || self.wake_at(cx).is_some_and(|at| at <= now.instant)
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let now = cx.now;
        if self.unflushed || self.has_turns(Queue::Foreground, now) {
            return Some(now.instant);
        }
        let alarm = self.alarms.next().map(|at| now.instant + at.since(now.wall));
        let queued = |queue| self.has_turns(queue, now).then_some(now.instant);
        let reviews = [self.survey.wake_at(), self.held_mail.wake_at(), self.failed.wake_at()];
        let background = [
            (Job::Alarms, queued(Queue::Alarms).or(alarm)),
            (Job::Backups, queued(Queue::Imports)),
            (Job::Reviews, reviews.into_iter().flatten().min()),
        ];
        let background =
            background.into_iter().filter_map(|(job, at)| Some(at?.max(cx.pacer.ready_at(job))));
        let transfers = self.transfers.values().map(Transfer::wake_at);
        // While the log is full, the commit that makes room is itself an input.
        let writes = transfers.chain(background).filter(|_| !self.log_full);
        writes.chain(self.channels.wake_at()).min()
    }

    /// Comes before all else, since a turn may be the first to see a clock that has been set.
    fn watch_clock(&mut self, now: Now) {
        if now.wall < std::mem::replace(&mut self.last_wall, now.wall) {
            self.alarms.rewind();
        }
    }

    /// Tells every waiting request what is known of it.
    pub fn end(
        self,
        cx: &mut Context,
        shard: ShardId,
        committed: LogIndex,
        leader: Option<NodeId>,
    ) {
        self.output.close(cx, shard, committed, leader);
        let orders = self.transfers.into_values().flat_map(|transfer| transfer.orders);
        for delivery in self.objects.into_waiting().chain(self.input.into_early()).chain(orders) {
            disown(cx, shard, leader, delivery.reply_to);
        }
    }
}

/// A leader at work on its shard. The modules beside this one each add their part.
pub(super) struct Owner<'a> {
    pub cx: &'a mut Context,
    pub log: Leader<'a>,
    pub shard: ShardId,
    pub tenure: &'a mut Tenure,
    pub capacity: &'a mut Capacity,
}

impl<'a> Owner<'a> {
    pub fn new(
        cx: &'a mut Context,
        shards: &'a mut Shards,
        shard: ShardId,
        tenure: &'a mut Tenure,
        capacity: &'a mut Capacity,
    ) -> Option<Self> {
        let log = shards.leader(shard).filter(|log| log.term() == tenure.term)?;
        tenure.unflushed = true;
        tenure.watch_clock(cx.now);
        Some(Self { cx, log, shard, tenure, capacity })
    }

    pub fn begin_tenure(&mut self) {
        self.tenure.attempts = Attempts::load(&self.log);
        self.load_backup_state();
        self.tenure.survey = ClockSurvey::load(&self.log);
        self.load_channels();
        self.load_failed_index();
        self.inherit_transfers();
        self.publish_confinement();
        self.record_log_age();
    }

    pub fn flush(&mut self) {
        self.review_cuts();
        self.tenure.log_full = !self.log.has_room();
        if !self.tenure.log_full {
            self.survey_clocks();
            self.advance_transfers();
            self.send_stray_slot();
            self.review_held_mail();
            self.wake_failing_objects();
        }
        self.announce_era();
        self.expire_early_requests();
        self.flush_channels();
        self.evict_idle_objects();
        let leased = self.log.holds_lease(self.cx.now.instant);
        let (log, me, output) = (&mut self.log, self.cx.me, &mut self.tenure.output);
        output.take_shortcuts(|index, gateway| log.try_shortcut(self.cx, index, gateway));
        let condition = |index, gateway| log.condition(me, index, gateway);
        output.send_provisional(self.cx, log.synced().max(log.committed()), leased, condition);
        output.release(self.cx, log.committed(), leased);
        self.tenure.unflushed = false;
        let now = self.cx.now.instant;
        let seen = LogState { has_room: !self.tenure.log_full, ..LogState::of(&self.log, now) };
        self.tenure.flushed = Some((now, seen));
    }

    /// Any number of records and slow turns can come in one batch, whether the log has room or not.
    pub fn is_entry_full(&self) -> bool {
        self.log.open_bytes() + self.tenure.attempts.open_bytes() >= FULL_ENTRY_BYTES
    }

    pub fn site(&self) -> SiteId {
        self.cx.map.shard_site(self.shard)
    }

    /// Zero if this node's map is too old to know the shard.
    pub fn round_trip_to(&self, peer: ShardId) -> Duration {
        let map = &self.cx.map;
        let round_trip = map.has_shard(peer).then(|| map.rtt(self.site(), map.shard_site(peer)));
        round_trip.unwrap_or_default()
    }

    /// How long to wait for another shard to commit and answer before sending again.
    pub fn resend_timeout(&self, peer: ShardId) -> Duration {
        self.round_trip_to(peer).mul_f32(1.5) + Duration::from_millis(100)
    }

    pub fn read<T: DeserializeOwned>(&self, space: &Space, row: &[u8]) -> Option<T> {
        self.log.space(space).read(row)
    }

    pub fn put(&mut self, space: &Space, row: bytes::Bytes, value: &impl Serialize) -> LogIndex {
        self.log.write(space, Patch::default().with(row, value))
    }

    pub fn remove(&mut self, space: &Space, row: bytes::Bytes) -> LogIndex {
        self.log.write(space, Patch::default().remove(row))
    }
}
