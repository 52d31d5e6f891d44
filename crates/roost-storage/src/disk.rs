//! What storage asks of the driver's disk, and what it hears back.

use std::sync::Arc;

use bytes::Bytes;
use roost_types::codec;

use super::checkpoint::Summary;
use super::wal::Wal;
use super::{
    Checkpoint, DiskSpace, LogSegment, OpenReads, OwedBytes, ReadTask, RecordSeq, StoreView,
};

/// What a node finds on its disk at start. All of it must be durable.
pub struct Disk {
    pub store: StoreView,
    /// Of this view of the store and all later ones.
    pub reads: Arc<OpenReads>,
    pub owed: OwedBytes,
    /// By their numbers.
    pub segments: Vec<LogSegment>,
    /// About how much log, or memory for changed rows, makes a checkpoint due.
    pub checkpoint_bytes: usize,
}

impl Disk {
    /// Whether the checkpoint with this summary has records that neither the store nor the log has.
    pub fn lacks_records_of(&self, summary: &Bytes) -> Result<bool, Damage> {
        let Ok(Summary { log: other, .. }) = codec::decode(summary) else { return Ok(false) };
        let start = Summary::read(&self.store)?.map(|own| own.log);
        if start.is_some_and(|own| other.after <= own.after) {
            return Ok(false);
        }
        let (log, _) = Wal::open(self.segments.clone(), start, other.tag)?;
        Ok(log.synced() < other.after)
    }
}

/// The disk cannot be trusted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

/// At most one append and one checkpoint are in flight, and either may finish first.
pub enum DiskTask {
    /// Ends with [`DiskEvent::Synced`].
    Append(Append),
    /// Ends with [`DiskEvent::Checkpointed`].
    Checkpoint(Checkpoint),
    /// Ends with [`DiskEvent::Read`].
    Read(ReadTask),
    /// Memory that would stall requests if their thread freed it. Ends with no event.
    Discard(Box<dyn Send>),
}

/// Bytes to write over part of a log segment, which is created or grown as needed, and to sync.
#[derive(Clone)]
pub struct Append {
    pub segment: usize,
    pub offset: u64,
    pub bytes: Bytes,
    /// The last record in the bytes.
    pub last: RecordSeq,
}

/// The disk has finished some work, and what it wrote is durable.
pub enum DiskEvent {
    Synced,
    Checkpointed(StoreView),
    Read,
    /// The same rows as in the last view, in a form that is smaller or faster to read. No task asks for this.
    Merged(StoreView),
    /// No task asks for this either.
    Measured(DiskSpace),
}
