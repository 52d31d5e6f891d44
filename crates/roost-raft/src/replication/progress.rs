//! What a leader knows of one follower, and what it has sent it.

use std::time::Duration;

use roost_storage::Storage;
use roost_storage::copier::{Backpressure, Limits};
use roost_types::Context;
use roost_types::ids::{Incarnation, LogIndex, NodeId};
use roost_types::time::{Instant, Liveness, RetryTimer};
use roost_types::wire::raft::{
    AppendReject, AppendReply, FollowerHas, Holding, LeaseGrant, SenderInfo,
};

use crate::catch_up::CopySender;
use crate::log::{Log, PersistentState};
use crate::timing::{REPAIR_GRACE, SILENCE};

/// The most that may be sent and not yet acknowledged.
const WINDOW_BYTES: u64 = 2 << 20;

/// A follower that lacks less than this can soon be counted on.
const CAUGHT_UP_BYTES: u64 = 2 * WINDOW_BYTES;

/// The first wait for an ack before asking whether entries arrived. It doubles up to [`SILENCE`].
const FIRST_RETRY: Duration = Duration::from_millis(40);

/// All of it is about one incarnation, and starts afresh when another answers.
pub struct FollowerProgress {
    pub node: NodeId,
    /// The last ack's sender. `None` until there is one.
    latest: Option<SenderInfo>,
    /// Its acks. The start of the leader's wait counts as one.
    pub heard: Liveness<{ SILENCE.as_millis() }>,
    /// The follower made its latest promise after this moment.
    pub(super) promised: Option<Instant>,
    /// Of all its promises, the one that lasts longest.
    grant: Option<LeaseGrant>,
    pub confirmed: bool,
    pub draining: bool,
    pub limping: bool,
    pub is_short_of_room: bool,
    pub(super) is_out_of_room: bool,
    /// It is sent no entries, since they could fill its disk.
    pub is_spared: bool,
    /// Synced by the follower. Never falls.
    pub matched: LogIndex,
    /// As of the last ack.
    pub holding: Holding,
    /// The next append follows this index. At least `matched`.
    pub(super) sent: LogIndex,
    /// Where and when sending last began again. Rejections of earlier appends are out of date.
    resumed: (LogIndex, Instant),
    /// An unacknowledged entry and when it was sent, to time the follower.
    timed: Option<(LogIndex, Instant)>,
    last_sent_at: Instant,
    /// When to ask, if anything is still unacknowledged by then.
    retry: RetryTimer,
    /// The commit index that it was last told, and when.
    pub(super) told_commit: LogIndex,
    pub(super) told_at: Instant,
    /// It was last told that it is not heard.
    pub(super) told_unheard: bool,
    /// When it was last sent something that it must acknowledge.
    pub(super) asked_at: Instant,
    pub(super) copy: Option<CopySender>,
    /// Where and when its last copy ended. Its log may have no earlier entry.
    pub copied: Option<(LogIndex, Instant)>,
    /// Holds the shard's writers back while the follower answers but cannot catch up.
    backpressure: Backpressure,
    /// Since when it could have taken over the lead.
    pub able_since: Option<Instant>,
    /// The same, unless it limps.
    pub eligible_since: Option<Instant>,
}

impl FollowerProgress {
    /// Supposes that the follower has the log through `sent`. It will say if it does not.
    pub fn new(node: NodeId, sent: LogIndex, now: Instant) -> Self {
        Self {
            node,
            latest: None,
            heard: Liveness::heard_at(now),
            promised: None,
            grant: None,
            confirmed: false,
            draining: false,
            limping: false,
            is_short_of_room: false,
            is_out_of_room: false,
            is_spared: false,
            matched: LogIndex::default(),
            holding: Holding::Blank,
            sent,
            resumed: (sent, Instant::default()),
            timed: None,
            last_sent_at: now,
            retry: RetryTimer::new(now, FIRST_RETRY, SILENCE),
            told_commit: LogIndex::default(),
            told_at: now,
            told_unheard: false,
            asked_at: Instant::default(),
            copy: None,
            copied: None,
            backpressure: Backpressure::default(),
            able_since: None,
            eligible_since: None,
        }
    }

    pub fn has_answered(&self) -> bool {
        self.latest.is_some()
    }

    pub fn is_being_copied(&self) -> bool {
        self.copy.is_some()
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.latest.map(|sender| sender.incarnation)
    }

    /// Whether a newer ack has overtaken this one. Incarnations have no order, but the leader's own
    /// time, which both echo, tells which of two was there later.
    pub fn is_stale(&self, from: SenderInfo, ack: &AppendReply) -> bool {
        self.latest.is_some_and(|latest| match latest.incarnation == from.incarnation {
            true => from.sent < latest.sent,
            false => Some(ack.grant.asked_at) <= self.promised,
        })
    }

    /// Returns how long the follower took to sync an entry, if this ack ends a timing.
    pub fn on_reply(
        &mut self,
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        from: SenderInfo,
        ack: &AppendReply,
    ) -> Option<Duration> {
        let now = cx.now.instant;
        self.follow_copy(cx, state, storage, ack);
        if ack.grant.lease_until(cx.clock.paused_at()) >= self.lease_until(cx) {
            self.grant = Some(ack.grant);
        }
        if self.is_silent(now) {
            self.retry = RetryTimer::new(now, FIRST_RETRY, SILENCE);
        }
        self.latest = Some(from);
        self.heard.hear(now);
        (self.confirmed, self.draining, self.limping) = (ack.confirmed, ack.draining, ack.limping);
        self.promised = self.promised.max(Some(ack.grant.asked_at));

        self.holding = ack.has.holding();
        let FollowerHas::Log(index) = ack.has else { return None };
        if index > self.matched {
            (self.matched, self.sent) = (index, self.sent.max(index));
            self.retry.reset(now);
        }
        let (_, sent_at) = self.timed.take_if(|(timed, _)| *timed <= index)?;
        self.timed = (self.sent > index).then_some((self.sent, self.last_sent_at));
        Some(from.arrived - sent_at)
    }

    /// Begins, advances or ends the follower's copy, and credits its writers with what it has
    /// taken.
    fn follow_copy(
        &mut self,
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        ack: &AppendReply,
    ) {
        let (now, log) = (cx.now.instant, state.log());
        let cursor = ack.has.cursor();
        let taken = match (&ack.has, &mut self.copy) {
            (&FollowerHas::Log(index), None) => log.bytes_between(self.matched, index) as usize,
            (&FollowerHas::Log(index), Some(_)) if index >= log.base_index() => {
                (self.copy, self.matched) = (None, self.matched.max(index));
                self.copied = Some((index, now));
                self.resume_after(now, index);
                0
            }
            (_, Some(copy)) => copy.on_ack(cx, state, storage, cursor, ack.missed),
            (_, None) => {
                self.copy = Some(CopySender::new(cx, state, storage, cursor));
                0
            }
        };
        self.copy.iter_mut().for_each(|copy| copy.time_round_trip(now, ack.grant.asked_at));
        self.backpressure.on_taken(now, taken);
    }

    /// The log grows by an entry of this size. A follower that has yet to answer a new leader
    /// counts as behind, or writers who had waited could outrun the backlog within its round trip.
    pub fn on_written(&mut self, now: Instant, limits: Limits, log: &Log, bytes: usize) {
        if self.keeps_up(now, log) && self.copy.is_none() {
            self.backpressure = Backpressure::default();
        } else if self.is_silent(now) || self.is_short_of_room {
            self.backpressure.waive(limits);
        } else {
            self.backpressure.on_written(now, limits, bytes);
        }
    }

    /// If it holds the shard's writers back: how much they may still write, and until when they
    /// must wait if they must.
    pub fn hold(
        &self,
        now: Instant,
        limits: Limits,
        log: &Log,
    ) -> Option<(usize, Option<Instant>)> {
        let headroom =
            self.backpressure.headroom_bytes(now, limits).filter(|_| !self.is_short_of_room)?;
        let until =
            self.backpressure.closed_until(now, limits).min(Some(self.heard.last()? + SILENCE));
        (!self.is_silent(now) && !self.is_up_to_date(now, log)).then_some((headroom, until))
    }

    pub fn on_sent(&mut self, now: Instant, through: LogIndex) {
        if self.sent == self.matched || self.sent == self.resumed.0 {
            self.retry.reset(now);
        }
        (self.sent, self.last_sent_at) = (through, now);
        self.timed.get_or_insert((through, now));
    }

    /// Whether an append that was sent later, or an ack, has made the rejection out of date.
    pub fn ignores(&self, reject: AppendReject) -> bool {
        reject.sent < self.resumed.1 || reject.prev <= self.matched || !self.takes_entries()
    }

    pub fn resume_after(&mut self, now: Instant, index: LogIndex) {
        self.sent = index.max(self.matched);
        (self.resumed, self.timed) = ((self.sent, now), None);
    }

    /// When to ask whether what was sent has arrived.
    pub fn retry_at(&self) -> Option<Instant> {
        (self.matched < self.sent && self.takes_entries()).then_some(self.retry.at())
    }

    /// Whether it is time to ask. If so, the next wait is longer.
    pub fn take_retry(&mut self, now: Instant) -> bool {
        let is_due = self.retry_at().is_some_and(|at| at <= now);
        if is_due {
            self.retry.back_off(now);
        }
        is_due
    }

    /// How long the entry that is being timed has gone unacknowledged.
    pub fn waited(&self, now: Instant) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, sent_at)| now - sent_at)
    }

    /// How long a lease may rest on its promises.
    pub fn lease_until(&self, cx: &Context) -> Instant {
        self.grant.map_or(Instant::default(), |grant| grant.lease_until(cx.clock.paused_at()))
    }

    /// A new leader gives it no credit, or a mute node would look well again after each election.
    pub(super) fn is_heard(&self, now: Instant) -> bool {
        self.has_answered() && !self.is_silent(now)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.heard.is_silent(now)
    }

    /// Whether it is sent appends. A copy brings its own entries.
    pub fn takes_entries(&self) -> bool {
        self.copy.is_none()
    }

    /// Whether more entries may be sent now.
    pub fn is_open(&self, now: Instant, log: &Log) -> bool {
        let in_flight = log.bytes_between(self.matched.max(self.resumed.0), self.sent);
        self.takes_entries() && !self.is_silent(now) && !self.is_spared && in_flight < WINDOW_BYTES
    }

    /// Whether its next ack may let more entries go.
    pub fn is_held_back(&self, now: Instant, log: &Log) -> bool {
        !self.is_open(now, log) && !self.is_silent(now)
    }

    /// The entry after which the log should be kept for it. A copy is dear, so the log is kept for
    /// one through any silence.
    pub fn needs_log_after(&self, now: Instant) -> Option<LogIndex> {
        let may_return = self.heard.quiet_for(now) < REPAIR_GRACE;
        self.copy.as_ref().map(CopySender::applied).or(may_return.then_some(self.matched))
    }

    pub(super) fn lacks_little(&self, log: &Log) -> bool {
        self.matched >= log.base_index()
            && log.bytes_between(self.matched, log.last_index()) < CAUGHT_UP_BYTES
    }

    /// Whether its ack of a new entry would count, and come soon.
    pub fn keeps_up(&self, now: Instant, log: &Log) -> bool {
        let is_fed = self.takes_entries() && !self.is_spared;
        self.confirmed && self.lacks_little(log) && is_fed && !self.is_silent(now)
    }

    /// Whether it keeps up and is whole, so that it holds a current copy and could lead.
    pub fn is_up_to_date(&self, now: Instant, log: &Log) -> bool {
        self.holding == Holding::Whole && self.keeps_up(now, log)
    }

    pub fn validate(&self, log: &Log) {
        let indexes = [self.matched, self.sent, log.last_index()];
        assert!(indexes.is_sorted(), "follower {} is at {indexes:?}", self.node);
    }
}
