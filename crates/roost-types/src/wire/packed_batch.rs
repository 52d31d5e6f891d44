//! A stream's batch, or a holder's news, as one string of bytes, which only its two ends read.
//!
//! A distributor, and the driver of each node on the way, pass it on for the cost of a copy.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::compression::{join_parts, put_part};
use super::snapshot::{Delta, News, ObjectNews, SnapshotMessage, StreamBatch, StreamMessage};
use crate::codec::encode_into;
use crate::ids::{NodeId, ObjectKey, ShardId};
use crate::rows::PackedPatch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedBatch {
    pub shard: ShardId,
    pub holder: NodeId,
    pub is_urgent: bool,
    pub is_bulk: bool,
    /// The seal, and then each entry: itself without its deltas, their number, and each of them.
    /// It is compressed in parts, and no part has two tenants' entries.
    pub body: Bytes,
}

/// From a holder to one subscriber.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedNews {
    pub is_bulk: bool,
    /// One entry, as in a compressed batch.
    pub body: Bytes,
}

impl StreamBatch {
    pub fn pack(self) -> StreamMessage {
        let (is_bulk, mut body) = (self.is_bulk(), OpenBody::default());
        let Self { shard, holder, mut entries, seal, is_urgent } = self;
        encode_into(&seal, &mut body.plain);
        entries.sort_by(|one, other| one.object.cmp(&other.object));
        for of_tenant in
            entries.chunk_by_mut(|one, next| one.object.tenant() == next.object.tenant())
        {
            of_tenant.iter_mut().for_each(|entry| body.put_entry(entry));
            body.end_part();
        }
        let packed = PackedBatch { shard, holder, is_urgent, is_bulk, body: body.finish() };
        StreamMessage::Compressed(packed)
    }
}

impl StreamMessage {
    /// `None` if it is no batch, or is malformed.
    pub fn unpack(&self) -> Option<StreamBatch> {
        let Self::Compressed(PackedBatch { shard, holder, is_urgent, body, .. }) = self else {
            return None;
        };
        let (shard, holder, is_urgent, plain) = (*shard, *holder, *is_urgent, join_parts(body)?);
        let rest = &mut &plain[..];
        let (seal, mut entries) = (take(rest)?, Vec::new());
        while !rest.is_empty() {
            entries.push(take_entry(rest)?);
        }
        Some(StreamBatch { shard, holder, entries, seal, is_urgent })
    }
}

impl SnapshotMessage {
    pub fn news(object: ObjectKey, news: News) -> Self {
        let (is_bulk, mut body) = (news.is_bulk(), OpenBody::default());
        body.put_entry(&mut ObjectNews { object, news, is_shared: false });
        Self::PackedNews(PackedNews { is_bulk, body: body.finish() })
    }
}

impl PackedNews {
    /// `None` if it is malformed.
    pub fn unpack(&self) -> Option<ObjectNews> {
        take_entry(&mut &join_parts(&self.body)?[..])
    }
}

#[derive(Default)]
struct OpenBody {
    /// Compressed.
    parts: Vec<u8>,
    /// What follows those.
    plain: Vec<u8>,
}

impl OpenBody {
    /// The entry loses its deltas.
    fn put_entry(&mut self, entry: &mut ObjectNews) {
        let deltas = deltas_of(entry).map(std::mem::take).unwrap_or_default();
        encode_into(&(entry, deltas.len()), &mut self.plain);
        deltas.iter().for_each(|delta| self.put_delta(delta));
    }

    fn put_delta(&mut self, delta: &Delta) {
        let put = |plain: &mut Vec<u8>| {
            encode_into(&(delta.from, delta.to, delta.bytes), plain);
            delta.changes.put_whole(plain);
        };
        if delta.bytes >= Delta::LARGE_BYTES {
            self.end_part();
            return self.parts.extend_from_slice(delta.compressed.get_or_init(|| {
                let (mut plain, mut part) = (Vec::new(), Vec::new());
                put(&mut plain);
                put_part(&plain, &mut part);
                part
            }));
        }
        put(&mut self.plain);
    }

    fn end_part(&mut self) {
        if !self.plain.is_empty() {
            put_part(&self.plain, &mut self.parts);
            self.plain.clear();
        }
    }

    fn finish(mut self) -> Bytes {
        self.end_part();
        self.parts.into()
    }
}

fn take_entry(bytes: &mut &[u8]) -> Option<ObjectNews> {
    let (mut entry, count): (ObjectNews, usize) = take(bytes)?;
    for _ in 0..count {
        let ((from, to, size), changes) = (take(bytes)?, PackedPatch::take_whole(bytes)?);
        let compressed = OnceLock::new();
        deltas_of(&mut entry)?.push(Arc::new(Delta { from, to, changes, bytes: size, compressed }));
    }
    Some(entry)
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
    use crate::ids::{MoveNumber, SiteId, Version};
    use crate::request::Location;
    use crate::rows::Patch;
    use crate::time::Instant;
    use crate::wire::snapshot::{Head, Proof, Seal, Stamp, Update};

    fn batch() -> StreamBatch {
        let patches = [
            Patch::default().clear("a").put("b", vec![7; Delta::LARGE_BYTES]),
            Patch::default().remove("c"),
        ];
        let delta = |(patch, from): (&Patch, u64)| {
            let (from, to) = (Version(from), Version(from + 1));
            Arc::new(Delta::new(from, to, patch.into()))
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
        for batch in [batch(), StreamBatch { entries: Vec::new(), ..batch() }] {
            assert_eq!(encode(&batch.clone().pack().unpack().unwrap()), encode(&batch));
        }
    }

    #[test]
    fn one_that_is_cut_within_an_entry_is_refused() {
        let StreamMessage::Compressed(whole) = batch().pack() else { unreachable!() };
        let plain = join_parts(&whole.body).unwrap();
        let cut = |end| {
            let mut body = Vec::new();
            put_part(&plain[..end], &mut body);
            StreamMessage::Compressed(PackedBatch { body: body.into(), ..whole })
        };
        let entries = (0..plain.len()).filter_map(|end| Some(cut(end).unpack()?.entries.len()));
        assert_eq!(Vec::from_iter(entries), [0, 1]);
    }

    #[test]
    fn the_size_of_a_batch_does_not_show_what_two_tenants_have_in_common() {
        let size = |second_tenant, seeds: [u64; 2]| {
            let entry = |(tenant, seed)| {
                let mut random = fastrand::Rng::with_seed(seed);
                let id = String::from_iter((0..200).map(|_| random.alphanumeric()));
                let object = ObjectKey::new(tenant, "c", &id).unwrap();
                ObjectNews { object, news: News::Unborn, is_shared: true }
            };
            let entries = ["a", second_tenant].into_iter().zip(seeds).map(entry).collect();
            StreamBatch { entries, ..batch() }.pack().bytes()
        };
        assert_eq!(size("b", [1, 1]), size("b", [1, 2]));
        assert!(size("a", [1, 1]) + 150 < size("a", [1, 2]));
    }
}
