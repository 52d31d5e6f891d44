//! The leader's side of a copy.

use std::time::Duration;

use roost_storage::copier::{Copier, Limits, Pass};
use roost_storage::{ReadTask, Storage};
use roost_types::Context;
use roost_types::ids::LogIndex;
use roost_types::time::Instant;
use roost_types::wire::raft::{CopyCursor, Piece};

use super::source::PieceReader;
use crate::log::{Log, PersistentState};

const ACK_WAIT: Duration = Duration::from_millis(500);

/// Its pages are read on another thread, so a copy goes at this many times the pace. At any more, the
/// receiver's checkpoints would only fall behind.
const SPEED: usize = 2;

/// However near the receiver is, a stream may use this part of the copier's window.
const LEAST_WINDOW_SHARE: usize = 16;

/// How long a short round trip is remembered. Longer ones meanwhile are taken for queues.
const ROUND_TRIP_LIFE: Duration = Duration::from_secs(2);

/// A copy brings the log that is kept for a backup, if that is at most this part of a backlog.
const KEPT_LOG_SHARE: usize = 4;

/// A member may refuse so early a start, as one with a tombstone that 0.3.0 wrote does. After this
/// many refusals it goes without the kept log, since a repair matters more than the backup.
const EARLY_STARTS: u32 = 5;

/// A copy on its way to one follower.
pub struct CopySender {
    copier: Copier<Piece>,
    /// `None` while it is paused, so that a view of the rows is not held for a member that is gone.
    source: Option<PieceReader>,
    /// The follower needs the log after this entry.
    applied: LogIndex,
    /// The shortest of late, and when it was timed.
    round_trip: Option<(Duration, Instant)>,
    refused_starts: u32,
}

impl CopySender {
    pub fn new(
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        has: Option<&CopyCursor>,
    ) -> Self {
        let copier = Copier::new(cx.now.instant, ACK_WAIT).at_speed(SPEED);
        let mut copy = Self {
            copier,
            source: None,
            applied: LogIndex::default(),
            round_trip: None,
            refused_starts: 0,
        };
        copy.begin(cx, state, storage, has);
        copy
    }

    /// Goes on from what the follower has, if the log reaches back to that.
    fn begin(
        &mut self,
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        has: Option<&CopyCursor>,
    ) {
        let has = has.filter(|it| state.log().position(it.applied.index) == Some(it.applied));
        match has {
            Some(_) => cx.counters.copies_resumed += 1,
            None => cx.counters.copies_begun += 1,
        }
        let most_bytes = (cx.scheduler.limits.backlog_bytes / KEPT_LOG_SHARE) as u64;
        let kept = state.kept_for_backup(storage, most_bytes);
        let early = kept.filter(|_| self.refused_starts < EARLY_STARTS);
        let base = early.map_or(state.commit(), |kept| kept.min(state.commit()));
        let source = self.source.insert(PieceReader::new(state, storage, has, base));
        self.applied = source.read_through();
        self.copier.clear();
    }

    /// Returns the size of the pieces that the follower has newly taken.
    pub fn on_ack(
        &mut self,
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        has: Option<&CopyCursor>,
        missed: Option<Pass>,
    ) -> usize {
        let now = cx.now.instant;
        let taken = self.copier.acknowledge(now, |piece| has.is_some_and(|it| it.has(piece)));
        self.applied = self.applied.max(has.map_or(self.applied, |it| it.applied.index));
        let has_gone_back = missed.is_some_and(|pass| self.copier.go_back(pass));
        let fits = has.zip(self.copier.oldest()).is_some_and(|(it, piece)| it.may_take(piece));
        self.refused_starts += u32::from(has_gone_back && !fits);
        if self.source.is_none() || (has_gone_back && !fits) {
            self.begin(cx, state, storage, has);
        }
        taken
    }

    /// An ack has come for a message that was sent at `asked_at`.
    pub fn time_round_trip(&mut self, now: Instant, asked_at: Instant) {
        let latest = now - asked_at;
        self.round_trip.take_if(|(least, at)| latest <= *least || now - *at > ROUND_TRIP_LIFE);
        self.round_trip.get_or_insert((latest, now));
    }

    /// Twice what the pace needs in flight. A node that is being filled takes a stream for each of its
    /// shards, and the copier's whole window from each would hold its requests up.
    fn window_bytes(&self, limits: Limits) -> usize {
        let round_trip = self.round_trip.map_or(Duration::ZERO, |(least, _)| least);
        (2 * SPEED * limits.bytes_in(round_trip)).max(limits.window_bytes / LEAST_WINDOW_SHARE)
    }

    /// Sends nothing until the next ack.
    pub fn pause(&mut self) {
        if self.source.take().is_some() {
            self.copier.clear();
        }
    }

    pub fn poll(&mut self, cx: &mut Context) -> Option<(Pass, Piece)> {
        let has_room = self.copier.bytes_in_flight() < self.window_bytes(cx.scheduler.limits);
        let source = self.source.as_mut()?;
        let read = (source.has_piece() && has_room).then_some(|_| source.take_piece());
        self.copier.poll(cx.now.instant, &mut cx.scheduler, read)
    }

    /// Call it once [`Self::poll`] has nothing, and poll again when the task has run.
    pub fn read_ahead(
        &mut self,
        cx: &Context,
        state: &PersistentState,
        storage: &Storage,
    ) -> Option<ReadTask> {
        self.source.as_mut()?.read_ahead(state, storage, cx.scheduler.limits)
    }

    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    /// Whether the log has been trimmed of entries that the follower needs.
    pub fn is_left_behind(&self, log: &Log) -> bool {
        let read = self.source.as_ref().map_or(self.applied, PieceReader::read_through);
        read < log.base_index()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.copier.wake_at()
    }
}
