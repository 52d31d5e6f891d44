//! What a member stores: the [`Log`] as it is held in memory, and the [`PersistentState`] around
//! it. Nothing here sends a message or reads a clock.

mod attester;
mod checkpoint;
mod state;
mod unsendable;

use std::collections::VecDeque;
use std::sync::Arc;

use roost_storage::{Patch, Space};
use roost_types::ids::{LogIndex, Term};
use roost_types::wire::raft::{LogBase, LogEntry, LogPosition, Membership, Payload};

pub use self::attester::{StopReceipts, vouchers_needed};
pub use self::checkpoint::{founding_preamble, preamble, restore};
pub use self::state::{Logged, PersistentState, StateChange};

#[derive(Default)]
pub struct Log {
    base: LogBase,
    /// The entries after `base`, each with the total size of the log up to and including it.
    entries: VecDeque<(LogEntry, u64)>,
    /// The total size of the log up to `base`.
    base_bytes: u64,
    /// The memberships among `entries`.
    memberships: VecDeque<(LogIndex, Arc<Membership>)>,
}

impl Log {
    pub fn after(base: LogBase) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn base_index(&self) -> LogIndex {
        self.base.position.index
    }

    pub fn last_index(&self) -> LogIndex {
        LogIndex(self.base_index().0 + self.entries.len() as u64)
    }

    /// What each entry after `index` does to the space, if the log reaches back so far.
    pub fn changes_after(&self, index: LogIndex, space: &Space) -> Option<Vec<Patch>> {
        self.position(index)?;
        let entries = self.entries_after(index, u64::MAX).into_iter();
        let patches = entries.filter_map(|entry| match entry.payload {
            Payload::Writes(writes) => writes.patch_of(space),
            Payload::Members(_) => None,
        });
        Some(patches.collect())
    }

    pub fn last(&self) -> LogPosition {
        self.position(self.last_index()).expect("the last entry is in the log")
    }

    /// `None` before the base and after the end.
    pub fn position(&self, index: LogIndex) -> Option<LogPosition> {
        if index == self.base_index() {
            return Some(self.base.position);
        }
        self.entry(index).map(|entry| LogPosition { term: entry.term, index })
    }

    /// Whether the entry is here, or is old enough to have been committed and trimmed.
    pub fn contains(&self, position: LogPosition) -> bool {
        position.index < self.base_index() || self.position(position.index) == Some(position)
    }

    pub fn entry(&self, index: LogIndex) -> Option<&LogEntry> {
        let offset = index.0.checked_sub(self.base_index().0 + 1)?;
        self.entries.get(offset as usize).map(|(entry, _)| entry)
    }

    /// The entries that follow `index`, up to the first that reaches `max_bytes`.
    pub fn entries_after(&self, index: LogIndex, max_bytes: u64) -> Vec<LogEntry> {
        let last = self.index_reaching(index, max_bytes);
        let range = self.count_through(index)..self.count_through(last);
        self.entries.range(range).map(|(entry, _)| entry.clone()).collect()
    }

    /// The size of the entries after `from`, through `to`, that are still here.
    pub fn bytes_between(&self, from: LogIndex, to: LogIndex) -> u64 {
        self.bytes_through(to).saturating_sub(self.bytes_through(from))
    }

    /// The lowest index from which at most `bytes` lead up to `to`.
    pub fn index_within(&self, bytes: u64, to: LogIndex) -> LogIndex {
        let start = self.bytes_through(to).saturating_sub(bytes);
        if start <= self.base_bytes {
            return self.base_index();
        }
        let count = self.entries.partition_point(|&(_, through)| through < start) + 1;
        LogIndex(self.base_index().0 + count as u64)
    }

    /// The first entry at which the log after `from` reaches `bytes`, or else the last.
    pub fn index_reaching(&self, from: LogIndex, bytes: u64) -> LogIndex {
        let end = self.bytes_through(from).saturating_add(bytes);
        let count = self.entries.partition_point(|&(_, through)| through < end) + 1;
        LogIndex(self.base_index().0 + count.min(self.entries.len()) as u64)
    }

    /// How far the log already has these entries, which follow `prev`.
    pub fn agrees_through(&self, prev: LogIndex, entries: &[LogEntry]) -> LogIndex {
        let positions = (prev.0 + 1..).zip(entries);
        let known = positions
            .map(|(index, entry)| LogPosition { term: entry.term, index: LogIndex(index) })
            .take_while(|&position| self.contains(position));
        LogIndex(prev.0 + known.count() as u64)
    }

    /// The last index before any entry of the term.
    pub fn index_before(&self, term: Term) -> LogIndex {
        let count = self.entries.partition_point(|(entry, _)| entry.term < term);
        LogIndex(self.base_index().0 + count as u64)
    }

    /// The membership in force.
    pub fn membership(&self) -> &Arc<Membership> {
        self.memberships.back().map_or(&self.base.membership, |(_, membership)| membership)
    }

    /// At or before this index, [`Self::membership`] took effect.
    pub fn membership_index(&self) -> LogIndex {
        self.memberships.back().map_or(self.base_index(), |&(index, _)| index)
    }

    pub fn membership_at(&self, index: LogIndex) -> &Arc<Membership> {
        let latest = self.memberships.iter().rfind(|(since, _)| *since <= index);
        latest.map_or(&self.base.membership, |(_, membership)| membership)
    }

    /// The membership at `index`, and every later one.
    pub fn memberships_from(&self, index: LogIndex) -> impl Iterator<Item = &Arc<Membership>> {
        let later = self.memberships.iter().filter(move |(since, _)| *since > index);
        std::iter::once(self.membership_at(index)).chain(later.map(|(_, membership)| membership))
    }

    pub fn base_at(&self, index: LogIndex) -> LogBase {
        let position = self.position(index).expect("a base lies within the log");
        LogBase { position, membership: self.membership_at(index).clone() }
    }

    pub fn push(&mut self, entry: LogEntry) {
        assert!(entry.term >= self.last().term, "terms never fall along a log");
        if let Payload::Members(membership) = &entry.payload {
            self.memberships.push_back((self.last_index().next(), membership.clone()));
        }
        let through = self.bytes_through(self.last_index()) + entry.bytes();
        self.entries.push_back((entry, through));
    }

    /// Drops the entries after `index`.
    pub fn truncate(&mut self, index: LogIndex) {
        self.entries.truncate(self.count_through(index));
        while self.memberships.pop_back_if(|(since, _)| *since > index).is_some() {}
    }

    /// Drops the entries through `index`, which are committed.
    pub fn trim(&mut self, index: LogIndex) {
        if index <= self.base_index() {
            return;
        }
        let (base, base_bytes) = (self.base_at(index), self.bytes_through(index));
        self.entries.drain(..self.count_through(index));
        while self.memberships.pop_front_if(|(since, _)| *since <= index).is_some() {}
        (self.base, self.base_bytes) = (base, base_bytes);
    }

    pub fn validate(&self) {
        for (index, membership) in &self.memberships {
            let logged = self.entry(*index).map(|entry| &entry.payload);
            assert!(matches!(logged, Some(Payload::Members(it)) if it == membership));
        }
    }

    fn count_through(&self, index: LogIndex) -> usize {
        (index.0.saturating_sub(self.base_index().0) as usize).min(self.entries.len())
    }

    fn bytes_through(&self, index: LogIndex) -> u64 {
        let last = self.count_through(index).checked_sub(1);
        last.map_or(self.base_bytes, |offset| self.entries[offset].1)
    }
}
