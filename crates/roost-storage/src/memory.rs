//! A disk in memory, for tests and the simulator to tear and corrupt.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, KeyRange, Rows};
use roost_types::rows::Span;
use xxhash_rust::xxh3::xxh3_64;

use super::{Append, Change, Checkpoint, CowMap, Disk, DiskEvent, DiskTask};

/// Far smaller than a sector, so that even short frames tear.
const TEAR_BYTES: usize = 32;

/// What a disk rewrites in order to change any byte of it.
const SECTOR_BYTES: usize = 4096;

/// Holds only what is durable, so a clone is a backup. The default is an empty disk.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    store: Arc<SharedRows>,
    segments: Vec<Vec<u8>>,
}

impl MemoryDisk {
    /// Small, so that short tests cross many checkpoints.
    const CHECKPOINT_BYTES: usize = 64 << 10;

    pub fn founded(preamble: Bytes) -> Self {
        let mut disk = Self::default();
        let log_tag = xxh3_64(&preamble);
        disk.write_checkpoint(&Checkpoint::founding(preamble, log_tag));
        disk
    }

    pub fn open(&self) -> Disk {
        Disk {
            store: self.store.clone(),
            reads: Default::default(),
            owed: Default::default(),
            segments: self.segments.iter().cloned().map(Into::into).collect(),
            checkpoint_bytes: Self::CHECKPOINT_BYTES,
        }
    }

    /// Carries a task out in full.
    pub fn finish(&mut self, task: DiskTask) -> Option<DiskEvent> {
        match task {
            DiskTask::Append(append) => {
                self.target(&append).copy_from_slice(&append.bytes);
                Some(DiskEvent::Synced)
            }
            DiskTask::Read(task) => {
                task.run();
                Some(DiskEvent::Read)
            }
            DiskTask::Checkpoint(checkpoint) => {
                self.write_checkpoint(&checkpoint);
                Some(DiskEvent::Checkpointed(self.store.clone()))
            }
            DiskTask::Discard(_) => None,
        }
    }

    /// Loses power during a task. Any parts of an append may have been written, and any sector
    /// that it touches may be left as noise, whatever else that held.
    pub fn tear(&mut self, task: DiskTask, random: &mut Rng) {
        match task {
            DiskTask::Append(append) => {
                let written_share = random.f32();
                let parts = self.target(&append).chunks_mut(TEAR_BYTES);
                for (part, bytes) in parts.zip(append.bytes.chunks(TEAR_BYTES)) {
                    if random.f32() < written_share {
                        part.copy_from_slice(bytes);
                    }
                }
                let (start, end) =
                    (append.offset as usize, append.offset as usize + append.bytes.len());
                let sectors = self.segments[append.segment].chunks_mut(SECTOR_BYTES);
                let touched = sectors.take(end.div_ceil(SECTOR_BYTES)).skip(start / SECTOR_BYTES);
                for sector in touched {
                    if random.bool() {
                        random.fill(sector);
                    }
                }
            }
            whole_or_nothing if random.bool() => drop(self.finish(whole_or_nothing)),
            _ => {}
        }
    }

    /// Flips one bit of the log, if there is any log.
    pub fn flip_bit(&mut self, random: &mut Rng) {
        let written: Vec<_> = self.segments.iter_mut().filter(|bytes| !bytes.is_empty()).collect();
        if let Some(segment) = random.choice(written) {
            // The zeros between frames are never read, so a flip there would test nothing.
            let from = random.usize(..segment.len());
            let position = from + segment[from..].iter().position(|&byte| byte != 0).unwrap_or(0);
            segment[position] ^= 1 << random.u8(..8);
        }
    }

    fn target(&mut self, append: &Append) -> &mut [u8] {
        self.segments.resize(self.segments.len().max(append.segment + 1), Vec::new());
        let segment = &mut self.segments[append.segment];
        let (start, end) = (append.offset as usize, append.offset as usize + append.bytes.len());
        segment.resize(segment.len().max(end), 0);
        &mut segment[start..end]
    }

    fn write_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let changes: Vec<_> = checkpoint.changes().collect();
        assert!(changes.is_sorted_by(|(one, _), (next, _)| one < next), "keys must rise");
        let SharedRows(rows) = Arc::make_mut(&mut self.store);
        for span in checkpoint.cleared() {
            rows.remove_range(span.bounds());
        }
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            }
        }
    }
}

/// Rows in memory. A clone shares what has not changed, so a write does not copy the rows that views hold.
#[derive(Clone, Default)]
pub struct SharedRows(pub CowMap);

impl SharedRows {
    /// In rising order of keys.
    pub fn starting_at<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let rows = self.0.range((Bound::Included(key), Bound::Unbounded), Direction::Ascending);
        rows.filter_map(|row| Some((row.key(), row.value()?)))
    }
}

thread_local! {
    static ROWS_SCANNED: Cell<usize> = const { Cell::new(0) };
}

impl SharedRows {
    /// How many rows all scans on this thread have taken, so that a test can bound a step's work.
    pub fn scanned() -> usize {
        ROWS_SCANNED.get()
    }
}

impl Rows for SharedRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)?.owned_value()
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.range(range, direction).take(limit);
        let rows = rows.inspect(|_| ROWS_SCANNED.set(ROWS_SCANNED.get() + 1));
        rows.filter_map(|row| Some((row.owned_key(), row.owned_value()?))).collect()
    }
}

/// Rows in a plain map. As in any store, a range whose bounds cross is empty.
#[derive(Clone, Default)]
pub struct MemoryStore(pub BTreeMap<Bytes, Bytes>);

impl MemoryStore {
    pub fn clear(&mut self, span: &Span) {
        let rows = self.0.range::<[u8], _>(span.bounds());
        let removals: Vec<_> = rows.map(|(key, _)| (key.clone(), None)).collect();
        self.apply(removals);
    }

    pub fn apply(&mut self, changes: impl IntoIterator<Item = Change>) {
        for (key, value) in changes {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
    }
}

impl Rows for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.0.scan(Span::of(range).bounds(), direction, limit)
    }
}
