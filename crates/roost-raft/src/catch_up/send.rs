//! The leader's side of a copy.

use std::time::Duration;

use roost_storage::copier::{Copier, Pass};
use roost_storage::{ReadTask, Storage};
use roost_types::Context;
use roost_types::ids::LogIndex;
use roost_types::time::Instant;
use roost_types::wire::raft::{CopyCursor, Piece};

use super::source::PieceReader;
use crate::log::{Log, PersistentState};

const ACK_WAIT: Duration = Duration::from_millis(500);

/// A copy on its way to one follower.
pub struct CopySender {
    copier: Copier<Piece>,
    /// `None` while it is paused, so that a view of the rows is not held for a member that is gone.
    source: Option<PieceReader>,
    /// The follower needs the log after this entry.
    applied: LogIndex,
}

impl CopySender {
    pub fn new(
        cx: &mut Context,
        state: &PersistentState,
        storage: &Storage,
        has: Option<&CopyCursor>,
    ) -> Self {
        let copier = Copier::new(cx.now.instant, ACK_WAIT);
        let mut copy = Self { copier, source: None, applied: LogIndex::default() };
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
        let source = self.source.insert(PieceReader::new(state, storage, has));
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
        if self.source.is_none() || (has_gone_back && !fits) {
            self.begin(cx, state, storage, has);
        }
        taken
    }

    /// Sends nothing until the next ack.
    pub fn pause(&mut self) {
        if self.source.take().is_some() {
            self.copier.clear();
        }
    }

    pub fn poll(&mut self, cx: &mut Context) -> Option<(Pass, Piece)> {
        let source = self.source.as_mut()?;
        let read = source.has_piece().then_some(|_| source.take_piece());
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
