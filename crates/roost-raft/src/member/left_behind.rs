//! How a member rejoins a shard that may have recovered without it.
//!
//! If too many of the disks that remained were old, that recovery lost entries which this member has
//! applied. Its rows then fit the shard's log no more, and may be the only copy of acknowledged
//! writes. So it has *forked*: it takes nothing and drops nothing, and its node sets its data aside.

use roost_types::Context;
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{AppendKind, LogEntry, LogPosition};

use super::Member;

impl Member {
    pub fn has_forked(&self) -> bool {
        self.has_forked
    }

    /// Whether it may act on this from the leader of its term.
    pub fn may_take(&mut self, cx: &Context, append: &AppendKind) -> bool {
        if !self.state.is_left_behind() {
            return true;
        }
        let may_take = match append {
            AppendKind::Heartbeat | AppendKind::Commit => true,
            AppendKind::Entries { prev, entries } => self.agrees_with(*prev, entries),
            AppendKind::Copy(_, piece) => {
                self.agrees_with(piece.prev, &piece.entries) && self.may_drop_data(cx)
            }
            AppendKind::StandIn(_) => self.may_drop_data(cx),
        };
        may_take && !self.has_forked
    }

    /// The shard's log may no longer reach back to this member's, so it goes by what the waivers say
    /// that the others had. It waits until it has heard of them.
    pub(super) fn may_drop_data(&mut self, cx: &Context) -> bool {
        let (shard, applied) = (self.state.shard, self.state.committed());
        if !self.state.is_left_behind() || applied == LogPosition::default() {
            return true;
        }
        self.has_forked |= cx.map.waivers_of(shard).any(|waiver| {
            let was_missed =
                waiver.first_term > applied.term && !waiver.witnesses.contains_key(&cx.me);
            was_missed && waiver.shards[&shard] < (applied.term, applied.index)
        });
        let is_informed = cx.map.least_term(shard).generation() >= self.state.term().generation();
        is_informed && !self.has_forked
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
