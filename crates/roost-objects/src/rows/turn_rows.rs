//! What a turn on an object's owner can read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_types::codec;
use roost_types::ids::{ClusterId, Incarnation, ObjectKey};
use xxhash_rust::xxh3::xxh3_64;

use super::{FileId, RECEIPTS, RowsExt, TenantRows, lives};

/// The tenant's rows, and where they come from. Few turns ask that, so it is found only then.
pub struct TurnRows {
    pub rows: TenantRows,
    pub cluster: ClusterId,
    /// No other cluster has it.
    pub node: Incarnation,
    pub object: ObjectKey,
    pub recoveries: u64,
    /// The last receipt of an id that is unborn, and so has none among its rows.
    pub retired_receipt: Option<FileId>,
    /// Shared with the request, if it may write.
    pub has_read_time: Option<Arc<AtomicBool>>,
}

impl Rows for TurnRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.rows.scan(range, direction, limit)
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        self.rows.stride(range, limit)
    }

    fn note_time_read(&self) {
        self.has_read_time.iter().for_each(|it| it.store(true, Relaxed));
    }

    fn tenant(&self) -> &str {
        self.object.tenant()
    }

    fn nonce(&self) -> u64 {
        xxh3_64(&codec::encode(&(self.node, &self.object)))
    }

    fn lives(&self) -> Vec<u64> {
        let name = |life: u64| xxh3_64(&codec::encode(&(life, &self.object)));
        lives::of(&self.rows.0, self.cluster).into_iter().map(name).collect()
    }

    fn is_restored_since_0_4(&self) -> bool {
        lives::is_restored_since_0_4(&lives::of(&self.rows.0, self.cluster))
    }

    fn recoveries(&self) -> u64 {
        self.recoveries
    }

    fn is_put_back(&self) -> bool {
        lives::is_put_back(&lives::of(&self.rows.0, self.cluster))
    }

    fn restored_from(&self) -> Option<u64> {
        let own = || self.rows.0.read::<Vec<FileId>>(RECEIPTS)?.pop();
        self.retired_receipt.or_else(own).map(|file| file.0)
    }
}
