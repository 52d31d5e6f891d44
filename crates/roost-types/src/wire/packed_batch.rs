//! A stream's batch as one string of bytes, which only its two ends read.
//!
//! A distributor, and the driver of each node on the way, pass it on for the cost of a copy.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::snapshot::{Delta, News, ObjectNews, StreamBatch};
use crate::codec::encode_into;
use crate::ids::{NodeId, ShardId};
use crate::rows::PackedPatch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedBatch {
    pub shard: ShardId,
    pub holder: NodeId,
    pub is_urgent: bool,
    pub is_bulk: bool,
    /// The seal, and then each entry: itself without its deltas, their number, and each of them.
    pub body: Bytes,
}

impl From<StreamBatch> for PackedBatch {
    fn from(batch: StreamBatch) -> Self {
        let (is_bulk, mut body) = (batch.is_bulk(), Vec::new());
        let StreamBatch { shard, holder, entries, seal, is_urgent } = batch;
        encode_into(&seal, &mut body);
        for mut entry in entries {
            let deltas = deltas_of(&mut entry).map(std::mem::take).unwrap_or_default();
            encode_into(&(entry, deltas.len()), &mut body);
            for delta in deltas {
                encode_into(&(delta.from, delta.to, delta.bytes), &mut body);
                delta.changes.put_whole(&mut body);
            }
        }
        Self { shard, holder, is_urgent, is_bulk, body: body.into() }
    }
}

impl PackedBatch {
    /// `None` if it is malformed.
    pub fn unpack(&self) -> Option<StreamBatch> {
        let (&Self { shard, holder, is_urgent, .. }, rest) = (self, &mut &self.body[..]);
        let (seal, mut entries) = (take(rest)?, Vec::new());
        while !rest.is_empty() {
            let (mut entry, count): (ObjectNews, usize) = take(rest)?;
            for _ in 0..count {
                let ((from, to, bytes), changes) = (take(rest)?, PackedPatch::take_whole(rest)?);
                deltas_of(&mut entry)?.push(Arc::new(Delta { from, to, changes, bytes }));
            }
            entries.push(entry);
        }
        Some(StreamBatch { shard, holder, entries, seal, is_urgent })
    }
}

fn deltas_of(entry: &mut ObjectNews) -> Option<&mut Vec<Arc<Delta>>> {
    let News::Rows(update) = &mut entry.news else { return None };
    Some(&mut update.deltas)
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::codec::encode;
    use crate::ids::{MoveNumber, ObjectKey, SiteId, Version};
    use crate::request::Location;
    use crate::rows::Patch;
    use crate::time::Instant;
    use crate::wire::snapshot::{Head, Proof, Seal, Stamp, Update};

    fn batch() -> StreamBatch {
        let patches =
            [Patch::default().clear("a").put("b", vec![7; 300]), Patch::default().remove("c")];
        let delta = |(patch, from): (&Patch, u64)| {
            let (from, to) = (Version(from), Version(from + 1));
            Arc::new(Delta { from, to, changes: patch.into(), bytes: patch.size() })
        };
        let location = Location { shard: ShardId(1), move_number: MoveNumber(2), via: None };
        let update = Update {
            head: Head {
                version: Version(7),
                schema: Some(1),
                confined_to: Vec::new(),
                location,
                owner: SiteId(3),
            },
            deltas: patches.iter().zip(5..).map(delta).collect(),
            unread: None,
            page: None,
            kept: Vec::new(),
            proof: Proof {
                stamp: Stamp { start: 9, at: Instant(8) },
                fresh_for: Duration::from_secs(1),
            },
        };
        let object = ObjectKey::new("t", "c", "i").unwrap();
        let entry = |news| ObjectNews { object: object.clone(), news, is_shared: true };
        let entries = [News::Rows(update.into()), News::Unborn].map(entry).into();
        StreamBatch {
            shard: ShardId(1),
            holder: NodeId(4),
            entries,
            seal: Seal::SendInventory,
            is_urgent: true,
        }
    }

    #[test]
    fn a_batch_is_unpacked_as_it_was() {
        assert_eq!(encode(&PackedBatch::from(batch()).unpack().unwrap()), encode(&batch()));
    }

    #[test]
    fn one_that_is_cut_within_an_entry_is_refused() {
        let whole = PackedBatch::from(batch());
        let cut = |end| PackedBatch { body: whole.body.slice(..end), ..whole }.unpack();
        let entries = (0..whole.body.len()).filter_map(cut).map(|it| it.entries.len());
        assert_eq!(Vec::from_iter(entries), [0, 1]);
    }
}
