//! What a member keeps of a shard across restarts.
//!
//! Every change is a [`StateChange`], which is logged and then applied by the same code that
//! replays it after a crash.

use std::collections::VecDeque;

use roost_storage::{RecordSeq, Storage, WriteSet};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::time::{Instant, TimeNote, Timestamp};
use roost_types::wire::raft::{
    CopyCursor, Holding, LogBase, LogEntry, LogPosition, Payload, QUORUM, RowKey,
};
use serde::{Deserialize, Serialize};

use super::Log;
use super::attester::{AttestedStops, StopReceipts};

/// How much of the applied log a checkpoint keeps. Without it, a follower that was a moment behind
/// at a power cut would need a whole copy.
const SAVED_TAIL_BYTES: u64 = 256 << 10;

/// Or up to this much, if that is all that a continuous backup has yet to ship and the disk has room.
/// The member may be the next to lead.
const SAVED_FOR_BACKUP_BYTES: u64 = 16 << 20;

/// A trim is logged once it has freed this part of a backlog.
const UNLOGGED_TRIM_SHARE: usize = 256;

#[derive(Serialize, Deserialize)]
pub enum StateChange {
    Term(Term),
    /// Replaces whatever follows `after`.
    Entries {
        after: LogIndex,
        entries: Vec<LogEntry>,
        commit: LogIndex,
    },
    Commit(LogIndex),
    /// Drops the log and all rows.
    Reset {
        base: LogBase,
        holding: Holding,
    },
    /// Part of a copy that cannot be resumed. Only disks of format 1 have these.
    Chunk {
        rows: WriteSet,
        is_last: bool,
    },
    /// Entries that follow the commit and join it, and rows as of the last. They complete the copy up
    /// to `next`, or else all of it.
    Piece {
        entries: Vec<LogEntry>,
        rows: WriteSet,
        next: Option<RowKey>,
    },
    /// A member with part of a copy becomes a stand-in. Only releases before 0.3.0 wrote this.
    TakeLog,
    /// Follows all that an incarnation logged, if it stopped cleanly.
    Stopped(StopReceipts),
    /// Sets or clears [`PersistentState::was_emptied`]. Only since disk format 4.
    Emptied(bool),
    /// The log through this committed entry has been forgotten, so replay need not hold it either. Only
    /// since disk format 5.
    Trimmed(LogIndex),
    /// Entries that lead up to an empty log, and are not applied. Only since disk format 6.
    Earlier {
        base: LogBase,
        entries: Vec<LogEntry>,
    },
}

/// What the shards put in the write-ahead log.
#[derive(Serialize, Deserialize)]
pub enum Logged<R = StateChange> {
    Shard(ShardId, R),
    /// Shards with lower ids are never to be founded on this disk again.
    KnownShards(u32),
    /// As the first builds of disk format 4 noted the time. It is only read.
    BareTime(Timestamp),
    /// The cluster's time, which a later start must not fall below.
    Time(TimeNote),
}

/// A persistent state in a checkpoint, beside rows that are applied through `commit`.
#[derive(Serialize, Deserialize)]
pub struct SavedState {
    term: Term,
    holding: SavedHolding,
    base: LogBase,
    entries: Vec<LogEntry>,
    commit: LogIndex,
}

/// Encodes as [`Holding`] does, but for a copy that can be resumed.
#[derive(Serialize, Deserialize)]
enum SavedHolding {
    Blank,
    Partial,
    Whole,
    Tombstone,
    PartialUpTo(CopyCursor),
    LogOnly(CopyCursor),
    /// Only since disk format 4.
    Emptied(Box<SavedHolding>),
}

impl SavedHolding {
    fn restore(self) -> (Holding, Option<CopyCursor>) {
        match self {
            Self::Blank => (Holding::Blank, None),
            Self::Partial => (Holding::Partial, None),
            Self::PartialUpTo(cursor) => (Holding::Partial, Some(cursor)),
            Self::LogOnly(cursor) => (Holding::LogOnly, Some(cursor)),
            Self::Whole => (Holding::Whole, None),
            Self::Tombstone => (Holding::Tombstone, None),
            Self::Emptied(holding) => holding.restore(),
        }
    }
}

pub struct PersistentState {
    pub shard: ShardId,
    /// Votes are not kept: a member that has restarted takes this term's vote as spent.
    term: Term,
    holding: Holding,
    was_emptied: bool,
    /// Only while rows are missing. It stands at `commit`.
    cursor: Option<CopyCursor>,
    log: Log,
    /// Also the last entry applied. Between the log's base and its end.
    commit: LogIndex,
    /// The log is synced through here.
    durable: LogIndex,
    /// What `durable` becomes as each record is synced. Both parts rise.
    syncing: VecDeque<(RecordSeq, LogIndex)>,
    /// What has been trimmed since a trim was last logged, and whether that goes with the next entries.
    unlogged_trim: (u64, bool),
    /// Of this disk's last clean stop. Empty once the rows have been dropped.
    receipts: StopReceipts,
    /// Not kept across restarts. It sees every membership that the log takes, or else is emptied.
    pub attested: AttestedStops,
}

impl PersistentState {
    pub fn blank(shard: ShardId) -> Self {
        Self {
            shard,
            term: Term::default(),
            holding: Holding::Blank,
            was_emptied: false,
            cursor: None,
            log: Log::default(),
            commit: LogIndex::default(),
            durable: LogIndex::default(),
            syncing: VecDeque::new(),
            unlogged_trim: (0, false),
            receipts: StopReceipts::new(),
            attested: AttestedStops::default(),
        }
    }

    pub fn restore(shard: ShardId, saved: SavedState) -> Self {
        let SavedState { term, holding, base, entries, commit } = saved;
        let mut log = Log::after(base);
        entries.into_iter().for_each(|entry| log.push(entry));
        let was_emptied = matches!(holding, SavedHolding::Emptied(_));
        let (holding, cursor) = holding.restore();
        let (durable, blank) = (log.last_index(), Self::blank(shard));
        Self { term, holding, was_emptied, cursor, commit, durable, log, ..blank }
    }

    pub fn save(&self, storage: &Storage) -> SavedState {
        let from = self.log.index_within(SAVED_TAIL_BYTES, self.commit);
        let kept = self.kept_for_backup(storage, SAVED_FOR_BACKUP_BYTES);
        let has_room = |kept| storage.reserve_for_backlog(self.log.bytes_between(kept, from));
        let from = kept.filter(|&kept| kept < from && has_room(kept)).unwrap_or(from);
        let holding = match (self.holding, self.cursor.clone()) {
            (Holding::Blank, _) => SavedHolding::Blank,
            (Holding::Partial, None) => SavedHolding::Partial,
            (Holding::Partial, Some(cursor)) => SavedHolding::PartialUpTo(cursor),
            (Holding::LogOnly, _) => unreachable!("a stand-in is emptied once it is replayed"),
            (Holding::Whole, _) => SavedHolding::Whole,
            (Holding::Tombstone, _) => SavedHolding::Tombstone,
        };
        SavedState {
            term: self.term,
            holding: if self.was_emptied { SavedHolding::Emptied(holding.into()) } else { holding },
            base: self.log.base_at(from),
            entries: self.log.entries_after(from, u64::MAX),
            commit: self.commit,
        }
    }

    /// The entry after which a continuous backup has yet to ship the log, unless that is too much.
    pub fn kept_for_backup(&self, storage: &Storage, most_bytes: u64) -> Option<LogIndex> {
        let kept = storage.log_kept_after(self.shard)?.max(self.log.base_index());
        (kept >= self.log.index_within(most_bytes, self.commit)).then_some(kept)
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn holding(&self) -> Holding {
        self.holding
    }

    /// It had no log when a leader called, and has not been confirmed since.
    pub fn was_emptied(&self) -> bool {
        self.was_emptied
    }

    pub fn cursor(&self) -> Option<&CopyCursor> {
        self.cursor.as_ref()
    }

    pub fn is_whole(&self) -> bool {
        self.holding == Holding::Whole
    }

    pub fn receipts(&self) -> &StopReceipts {
        &self.receipts
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn commit(&self) -> LogIndex {
        self.commit
    }

    /// Whether the membership in force is committed.
    pub fn is_settled(&self) -> bool {
        self.log.membership_index() <= self.commit
    }

    pub fn committed(&self) -> LogPosition {
        self.log.position(self.commit).expect("the commit is in the log")
    }

    /// Whether it has applied nothing of its term's generation. The shard may then have recovered
    /// without it.
    pub fn is_left_behind(&self) -> bool {
        self.term.generation() > self.committed().term.generation()
    }

    pub fn committed_base(&self) -> LogBase {
        self.log.base_at(self.commit)
    }

    pub fn durable(&self) -> LogIndex {
        if Bug::ReplyBeforeSync.is_planted() { self.log.last_index() } else { self.durable }
    }

    /// The record that will make this entry of a whole log durable, unless it is already.
    pub fn unsynced_record_of(&self, index: LogIndex) -> Option<RecordSeq> {
        (self.durable() < index).then(|| {
            let found = self.syncing.iter().find(|&&(_, through)| through >= index);
            found.expect("every entry is durable or being synced").0
        })
    }

    /// Whom a recovery must hear from: the voters of the committed membership and of every later
    /// one.
    pub fn electorate(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.sides().flatten().copied().collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// The sets of five that make up the electorate.
    pub fn sides(&self) -> impl Iterator<Item = &[NodeId]> {
        self.log.memberships_from(self.commit).flat_map(|membership| membership.sides())
    }

    /// Whether a committed entry may have been on none but the disks that are gone.
    pub fn has_lost_too_much(&self, is_gone: impl Fn(NodeId) -> bool) -> bool {
        self.sides().any(|side| side.iter().filter(|&&node| is_gone(node)).count() >= QUORUM)
    }

    /// Logs the change and applies it.
    pub fn record(&mut self, storage: &mut Storage, record: StateChange) -> RecordSeq {
        self.record_by(storage, record, Instant::default())
    }

    /// As [`Self::record`], for one that need not be durable before it is `wanted`.
    pub fn record_by(
        &mut self,
        storage: &mut Storage,
        record: StateChange,
        wanted: Instant,
    ) -> RecordSeq {
        let extends_log = matches!(record, StateChange::Entries { .. } | StateChange::Piece { .. });
        if extends_log && let (_, true) = self.unlogged_trim {
            self.unlogged_trim = (0, false);
            let trimmed = StateChange::Trimmed(self.log.base_index());
            storage.log_by(&Logged::Shard(self.shard, trimmed), wanted);
        }
        let seq = storage.log_by(&Logged::Shard(self.shard, &record), wanted);
        self.apply(storage, record);
        if extends_log && self.is_whole() {
            self.syncing.push_back((seq, self.log.last_index()));
        }
        seq
    }

    pub fn replay(&mut self, storage: &mut Storage, record: StateChange) {
        self.apply(storage, record);
        self.durable = self.log.last_index();
    }

    /// Releases before 0.3.0 let a *stand-in* vote with the log but not the rows. Such a member starts
    /// as one whose disk was lost, so that nothing relies on what it acknowledged. Returns whether this
    /// was one.
    pub fn empty_if_stand_in(&mut self, storage: &mut Storage) -> bool {
        let is_stand_in = self.holding == Holding::LogOnly;
        if is_stand_in {
            tracing::warn!(shard = %self.shard, "dropping a log that came without its rows");
            let base = LogBase { position: LogPosition::default(), ..self.committed_base() };
            self.record(storage, StateChange::Reset { base, holding: Holding::Blank });
        }
        is_stand_in
    }

    pub fn on_synced(&mut self, synced: RecordSeq) {
        while let Some((_, index)) = self.syncing.pop_front_if(|(seq, _)| *seq <= synced) {
            self.durable = index;
        }
    }

    /// Adds a leader's entries, which follow `prev`, in place of any that differ from them.
    pub fn merge(&mut self, storage: &mut Storage, prev: LogIndex, mut entries: Vec<LogEntry>) {
        let after = self.log.agrees_through(prev, &entries);
        entries.drain(..(after.0 - prev.0) as usize);
        if !entries.is_empty() {
            self.record(storage, StateChange::Entries { after, entries, commit: self.commit });
        }
    }

    /// Gives an empty log the entries that lead up to it, for a continuous backup.
    pub fn put_before_log(&mut self, storage: &mut Storage, earlier: &Log) {
        let from = earlier.base_index();
        let (base, entries) = (earlier.base_at(from), earlier.entries_after(from, u64::MAX));
        let change = StateChange::Earlier { base, entries };
        self.record(storage, change);
    }

    /// Applies the log through `index`. Returns whether a membership was among the entries.
    pub fn commit_through(&mut self, storage: &mut Storage, index: LogIndex) -> bool {
        let has_members = self.apply_through(storage, index);
        if has_members {
            // Or a recovery might wait for a member whose removal it did not know to be committed.
            self.record(storage, StateChange::Commit(index));
        }
        has_members
    }

    /// Forgets applied entries through `floor`, and those beyond a `share` of the backlog. Entries
    /// after `needed` stay until they are a whole backlog old.
    pub fn trim(&mut self, cx: &Context, floor: LogIndex, needed: Option<LogIndex>, share: usize) {
        let backlog = cx.scheduler.limits.backlog_bytes;
        let within = |bytes| self.log.index_within(bytes as u64, self.commit);
        let spared = needed.map_or(self.commit, |needed| needed.max(within(backlog)));
        let through = floor.max(within(backlog / share)).min(spared).min(self.commit);
        let bytes = self.unlogged_trim.0 + self.log.bytes_between(self.log.base_index(), through);
        let is_due = bytes > (backlog / UNLOGGED_TRIM_SHARE) as u64;
        self.unlogged_trim = (bytes, is_due);
        self.log.trim(through);
    }

    pub fn validate(&self) {
        self.log.validate();
        let (base, last) = (self.log.base_index(), self.log.last_index());
        assert!([base, self.commit, last].is_sorted(), "shard {}", self.shard);
        assert!(self.log.last().term <= self.term, "its log is ahead of its term");
        let syncing = self.syncing.iter().map(|&(_, index)| index);
        assert!([self.durable].into_iter().chain(syncing).chain([last]).is_sorted());
        match (self.holding, &self.cursor) {
            (Holding::Partial, Some(it)) => {
                assert_eq!(it.applied.index, self.commit)
            }
            (Holding::LogOnly, _) | (_, Some(_)) => {
                panic!("{:?} has the wrong cursor", self.holding)
            }
            (_, None) => {}
        }
    }

    fn apply(&mut self, storage: &mut Storage, record: StateChange) {
        match record {
            StateChange::Term(term) => self.term = term,
            StateChange::Entries { after, entries, commit } => {
                self.truncate(after);
                self.extend(entries);
                self.apply_through(storage, commit);
            }
            StateChange::Commit(index) => drop(self.apply_through(storage, index)),
            StateChange::Reset { base, holding } => {
                storage.clear_shard(self.shard);
                let cursor =
                    (holding == Holding::Partial).then(|| CopyCursor::start(base.position));
                let (term, commit, log) = (self.term, base.position.index, Log::after(base));
                let (was_emptied, blank) = (self.was_emptied, Self::blank(self.shard));
                *self = Self { term, holding, was_emptied, cursor, commit, log, ..blank };
            }
            StateChange::Chunk { rows, is_last } => {
                self.cursor = None;
                self.install(storage, &rows, is_last);
            }
            StateChange::Piece { entries, rows, next } => {
                let cursor = self.cursor.take().expect("a piece continues a copy");
                let last = LogIndex(self.commit.0 + entries.len() as u64);
                self.extend(entries);
                self.apply_through(storage, last);
                self.install(storage, &rows, next.is_none());
                let (since, applied) = (cursor.since, self.committed_base().position);
                self.cursor =
                    next.map(|next| CopyCursor { since, applied, next: next.max(cursor.next) });
            }
            StateChange::TakeLog => {
                assert!(self.cursor.is_some(), "only a member that lacks rows stands in");
                self.holding = Holding::LogOnly;
            }
            StateChange::Stopped(receipts) => self.receipts = receipts,
            StateChange::Emptied(was_emptied) => self.was_emptied = was_emptied,
            StateChange::Earlier { base, entries } => {
                let empty = std::mem::replace(&mut self.log, Log::after(base));
                entries.into_iter().for_each(|entry| self.log.push(entry));
                assert_eq!(self.log.last(), empty.last(), "they end where the log begins");
            }
            StateChange::Trimmed(index) => {
                self.apply_through(storage, index);
                // As much stays as a checkpoint would keep.
                self.log.trim(self.log.index_within(SAVED_TAIL_BYTES, self.commit).min(index));
            }
        }
    }

    fn extend(&mut self, entries: Vec<LogEntry>) {
        for entry in entries {
            if let Payload::Members(membership) = &entry.payload {
                self.attested.observe(membership);
            }
            self.log.push(entry);
        }
    }

    fn install(&mut self, storage: &mut Storage, rows: &WriteSet, is_last: bool) {
        assert!(matches!(self.holding, Holding::Partial | Holding::LogOnly));
        storage.install(self.shard, self.commit, rows);
        if is_last {
            // It acknowledges nothing as a whole member before these rows are synced.
            (self.holding, self.durable) = (Holding::Whole, LogIndex::default());
            self.syncing.clear();
        }
    }

    fn truncate(&mut self, after: LogIndex) {
        assert!(after >= self.commit, "shard {} would lose committed entries", self.shard);
        if after < self.log.last_index() {
            self.log.truncate(after);
            self.durable = self.durable.min(after);
            self.syncing.iter_mut().for_each(|(_, index)| *index = after.min(*index));
        }
    }

    fn apply_through(&mut self, storage: &mut Storage, index: LogIndex) -> bool {
        let mut has_members = false;
        while self.commit < index {
            self.commit = self.commit.next();
            match &self.log.entry(self.commit).expect("only logged entries commit").payload {
                Payload::Writes(writes) if self.is_whole() => {
                    storage.apply(self.shard, self.commit, writes)
                }
                Payload::Writes(writes) => storage.install(self.shard, self.commit, writes),
                Payload::Members(_) => has_members = true,
            }
        }
        if let Some(cursor) = &mut self.cursor {
            cursor.applied = self.log.position(self.commit).expect("the commit is in the log");
        }
        has_members
    }
}
