//! How a member rejoins a shard that may have recovered without it.
//!
//! If too many of the disks that remained were old, that recovery lost entries which this member has
//! applied. Its rows then fit the shard's log no more, and may be the only copy of acknowledged
//! writes. So it has *forked*: it takes nothing and drops nothing, and its node sets its data aside.
//!
//! Entries that it has not applied may have been committed too, though they seldom were. It drops
//! those, but first hands them to its node to keep.

use roost_types::Context;
use roost_types::cluster::Waiver;
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{AppendKind, LogEntry, LogPosition, Payload};

use super::Member;
use crate::host::{AbandonedWrites, Host, ReplicaOutput};

impl Member {
    pub fn has_forked(&self) -> bool {
        self.has_forked
    }

    /// Whether it may act on this from the leader of its term.
    pub fn may_take(&mut self, cx: &Context, host: &mut Host<'_>, append: &AppendKind) -> bool {
        if !self.state.is_left_behind() {
            return true;
        }
        let may_take = match append {
            AppendKind::Heartbeat | AppendKind::Commit | AppendKind::StandIn(_) => true,
            _ if !self.hand_over_tail(cx, host) => false,
            AppendKind::Entries { prev, entries } => self.agrees_with(*prev, entries),
            AppendKind::Copy(_, piece) => {
                self.agrees_with(piece.prev, &piece.entries) && self.may_drop_data(cx)
            }
        };
        may_take && !self.has_forked
    }

    /// Gives its node the entries that no witness of the recovery had. False while it cannot yet tell
    /// which those are.
    pub(super) fn hand_over_tail(&mut self, cx: &Context, host: &mut Host<'_>) -> bool {
        let log = self.state.log();
        let (last, generation) = (log.last(), self.state.term().generation());
        if generation <= self.tail_reviewed_in.max(last.term.generation()) {
            return true;
        }
        if !self.has_heard_of_waivers(cx) && last.index > log.base_index() {
            return false;
        }
        if let Some(writes) = self.abandoned_writes(cx) {
            host.outbox.push(ReplicaOutput::Abandoned(writes.into()));
        }
        self.tail_reviewed_in = generation;
        true
    }

    /// As far as it has heard of the waivers.
    pub fn abandoned_writes(&self, cx: &Context) -> Option<AbandonedWrites> {
        let (shard, log, last) = (self.state.shard, self.state.log(), self.state.log().last());
        let best_of_witnesses = self.waivers_missed_after(cx, last).next()?.shards[&shard];
        let abandoned = |index| match log.entry(index)? {
            LogEntry { term, payload: Payload::Writes(writes) } => {
                ((*term, index) > best_of_witnesses).then(|| writes.clone())
            }
            LogEntry { payload: Payload::Members(_), .. } => None,
        };
        let indexes = (log.base_index().0 + 1..=last.index.0).map(LogIndex);
        let entries = Vec::from_iter(indexes.filter_map(abandoned));
        let base = log.position(log.base_index());
        let is_cut_short = base.is_some_and(|it| (it.term, it.index) > best_of_witnesses);
        (is_cut_short || !entries.is_empty()).then_some(AbandonedWrites {
            shard,
            last,
            entries,
            is_cut_short,
        })
    }

    fn waivers_missed_after<'a>(
        &self,
        cx: &'a Context,
        entry: LogPosition,
    ) -> impl Iterator<Item = &'a Waiver> + use<'a> {
        let waivers = cx.map.waivers_of(self.state.shard);
        waivers.filter(move |it| it.first_term > entry.term && !it.witnesses.contains_key(&cx.me))
    }

    fn has_heard_of_waivers(&self, cx: &Context) -> bool {
        cx.map.least_term(self.state.shard).generation() >= self.state.term().generation()
    }

    /// The shard's log may no longer reach back to this member's, so it goes by what the waivers say
    /// that the others had. It waits until it has heard of them.
    pub(super) fn may_drop_data(&mut self, cx: &Context) -> bool {
        let (shard, applied) = (self.state.shard, self.state.committed());
        if !self.state.is_left_behind() || applied == LogPosition::default() {
            return true;
        }
        self.has_forked |= self
            .waivers_missed_after(cx, applied)
            .any(|waiver| waiver.shards[&shard] < (applied.term, applied.index));
        self.has_heard_of_waivers(cx) && !self.has_forked
    }

    /// Whether `prev` and the entries after it fit all that this member has applied.
    fn agrees_with(&mut self, prev: LogPosition, entries: &[LogEntry]) -> bool {
        let (log, applied) = (self.state.log(), self.state.committed());
        let terms = std::iter::once(prev.term).chain(entries.iter().map(|entry| entry.term));
        self.has_forked |= (prev.index.0..=applied.index.0).zip(terms).any(|(index, term)| {
            term > applied.term || log.position(LogIndex(index)).is_some_and(|own| own.term != term)
        });
        !self.has_forked
    }
}
