//! How many records a shard has sent to each other shard and received from it, as its rows say.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_raft::Shards;
use roost_storage::{ShardView, SpaceView};
use roost_types::ids::{ChannelSeq, ShardId};
use roost_types::request::Via;
use roost_types::wire::objects::ChannelCounts;

use crate::rows::{CHANNELS, OUTBOX, RowsExt, decode, number, row};
use crate::txn::Txn;

pub const RECEIVED: &[u8] = b"r";
pub const SENT: &[u8] = b"s";

/// By the shard at the other end.
pub type CountsByPeer = BTreeMap<ShardId, ChannelCounts>;

pub fn peer_row(prefix: &[u8], peer: ShardId) -> Bytes {
    row(&[prefix, &peer.0.to_be_bytes()])
}

fn peer_of(row: &[u8]) -> ShardId {
    ShardId(u32::from_be_bytes(*row.last_chunk().expect("it ends with a shard")))
}

pub fn outbox_row(peer: ShardId, seq: ChannelSeq) -> Bytes {
    row(&[&outbox_prefix(peer), &seq.0.to_be_bytes()])
}

pub fn outbox_prefix(peer: ShardId) -> [u8; 8] {
    u64::from(peer.0).to_be_bytes()
}

/// The receiver and the number of the record in this row of the outbox.
pub fn outbox_position(row: &[u8]) -> (ShardId, ChannelSeq) {
    (ShardId(number(row) as u32), ChannelSeq(number(&row[8..])))
}

pub fn numbers_under(channels: &SpaceView, prefix: &[u8]) -> BTreeMap<ShardId, ChannelSeq> {
    let rows = channels.under(prefix, None, usize::MAX);
    rows.iter().map(|(row, last)| (peer_of(row), decode(last))).collect()
}

/// The last record that the shard has acted on, from each that has sent it any.
pub fn last_received(shard: &ShardView) -> BTreeMap<ShardId, ChannelSeq> {
    numbers_under(&shard.space(&CHANNELS), RECEIVED)
}

pub fn last_sent(shard: &ShardView) -> BTreeMap<ShardId, ChannelSeq> {
    numbers_under(&shard.space(&CHANNELS), SENT)
}

/// Whether the shard has acted on that record.
pub fn has_received(txn: &Txn<'_>, via: Via) -> bool {
    last_received_from(txn, via.from) >= via.seq
}

pub fn last_received_from(txn: &Txn<'_>, peer: ShardId) -> ChannelSeq {
    txn.read(&CHANNELS, &peer_row(RECEIVED, peer)).unwrap_or_default()
}

pub fn last_sent_to(txn: &Txn<'_>, peer: ShardId) -> ChannelSeq {
    txn.read(&CHANNELS, &peer_row(SENT, peer)).unwrap_or_default()
}

pub fn committed_counts(view: &ShardView) -> CountsByPeer {
    let (mut counts, outbox) = (CountsByPeer::new(), view.space(&OUTBOX));
    for (peer, sent) in last_sent(view) {
        let oldest = outbox.under(&outbox_prefix(peer), None, 1).pop();
        let acknowledged =
            oldest.map_or(sent, |(row, _)| ChannelSeq(outbox_position(&row).1.0 - 1));
        counts.insert(peer, ChannelCounts { sent, acknowledged, ..Default::default() });
    }
    for (peer, received) in last_received(view) {
        counts.entry(peer).or_default().received = received;
    }
    counts
}

/// What the shard would have sent and received if it recovered from this node's log.
pub fn logged_counts(shards: &Shards, shard: ShardId) -> CountsByPeer {
    // In this order, since a leader's thread may commit meanwhile.
    let patches = shards.unapplied_changes(shard, &CHANNELS);
    let mut counts = committed_counts(&shards.storage().shard_view(shard));
    for (row, value) in patches.iter().flat_map(|patch| &patch.rows) {
        let count = match &row[..1] {
            SENT => &mut counts.entry(peer_of(row)).or_default().sent,
            RECEIVED => &mut counts.entry(peer_of(row)).or_default().received,
            _ => continue,
        };
        *count = value.as_deref().map_or(*count, decode).max(*count);
    }
    counts
}
