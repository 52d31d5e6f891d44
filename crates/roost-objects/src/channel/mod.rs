//! The channel from one shard to another: each record is acted on exactly once, in order.
//!
//! A record is written in the sender's log with whatever caused it, sent once that commits, and
//! kept until the receiver has committed both its effects and its number. So anything handed over
//! in a record, an object above all, is at every moment in exactly one place. That rests on no
//! committed entry being lost, so a shard that may have lost some makes an `audit`.

mod audit;
mod clearance;
mod inherited;
mod numbers;
pub mod passwords;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_storage::Patch;
use roost_types::codec;
use roost_types::collections::SendWindow;
use roost_types::ids::{ChannelSeq, LogIndex, ShardId};
use roost_types::request::Via;
use roost_types::time::Instant;
use roost_types::wire::objects::ChannelCounts;

use self::audit::ChannelAudit;
pub use self::audit::WITNESS_ROW;
pub use self::numbers::{
    CountsByPeer, committed_counts, has_received, last_received, last_sent, logged_counts,
    outbox_position, outbox_row,
};
use self::numbers::{RECEIVED, SENT, last_received_from, last_sent_to, peer_row};
use crate::messages::{ChannelRecord, Epoch, OwnerMessage, OwnerPayload};
use crate::rows::{CHANNELS, OUTBOX, ROWS_PER_PAGE, decode};
use crate::txn::Txn;

/// Beyond this in a shard's outbox, nothing that can wait is added to it.
const OUTBOX_BYTES: usize = 64 << 20;

/// So many in a row take about 4 s.
const TIMEOUTS_TO_BE_LOST: u32 = 10;

/// Unacknowledged bytes in flight to one shard.
const WINDOW_BYTES: usize = 4 << 20;

const MESSAGE_BYTES: usize = 128 << 10;
const LONGEST_RESEND: Duration = Duration::from_millis(500);

/// Acknowledged records are removed by an entry that is made anyway, unless none is for this long.
const TRIM_AFTER: Duration = Duration::from_secs(10);

/// How long an acknowledgement shows that its shard can commit. A lease says as much for as long.
const ANSWER_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Channels {
    pub audit: ChannelAudit,
    /// Only shards with unacknowledged records.
    outbound: BTreeMap<ShardId, Outbound>,
    bytes: usize,
    /// When each shard last acknowledged a record, and which.
    answered: BTreeMap<ShardId, (Instant, ChannelSeq)>,
    /// Rows of acknowledged records, and when the first was acknowledged.
    spent: Option<(Instant, Patch)>,
    /// Messages that came before their predecessors, by sender and first number.
    ahead: BTreeMap<(ShardId, ChannelSeq), Vec<Bytes>>,
    ahead_bytes: usize,
    /// When the next page is read, while any channel has unread records.
    read_at: Option<Instant>,
}

#[derive(Default)]
struct Outbound {
    /// Consecutive numbers, never empty.
    window: SendWindow<OutboxEntry>,
    /// While unread records of earlier terms may follow the window: those of this term, which come after.
    behind_unread: Option<Vec<OutboxEntry>>,
    bytes: usize,
    resend_at: Option<Instant>,
    /// In a row. After one, a single message at a time probes for the receiver.
    timeouts: u32,
}

struct OutboxEntry {
    seq: ChannelSeq,
    index: LogIndex,
    record: Bytes,
}

impl Channels {
    /// What waits for a lost shard does not count. Next to nothing is added to that, and it must not
    /// stop the traffic with all the others.
    pub fn is_full(&self) -> bool {
        let for_lost_shards = || -> usize {
            self.outbound
                .values()
                .filter(|it| it.timeouts >= TIMEOUTS_TO_BE_LOST)
                .map(|it| it.bytes)
                .sum()
        };
        self.bytes > OUTBOX_BYTES && self.bytes - for_lost_shards() > OUTBOX_BYTES
    }

    /// Whether the shard has lately failed to acknowledge in time.
    pub fn is_stalled(&self, peer: ShardId) -> bool {
        self.is_full()
            || self.audit.bars(peer)
            || self.outbound.get(&peer).is_some_and(|outbound| outbound.timeouts > 0)
    }

    /// Whether the shard has committed a record a moment ago, and failed to acknowledge none since.
    pub fn has_just_answered(&self, peer: ShardId, now: Instant) -> bool {
        let is_recent = self.answered.get(&peer).is_some_and(|&(at, _)| now - at < ANSWER_LASTS);
        is_recent && !self.is_stalled(peer)
    }

    pub fn is_acknowledged(&self, peer: ShardId, seq: ChannelSeq) -> bool {
        self.oldest_for(peer).is_none_or(|oldest| oldest > seq)
    }

    /// The last record for each shard that has yet to acknowledge some.
    pub fn last_unacknowledged(&self, txn: &Txn<'_>) -> Vec<(ShardId, ChannelSeq)> {
        self.outbound.keys().map(|&peer| (peer, last_sent_to(txn, peer))).collect()
    }

    fn oldest_for(&self, peer: ShardId) -> Option<ChannelSeq> {
        Some(self.outbound.get(&peer)?.window.items().front()?.0.seq)
    }

    pub fn acknowledged_in_this_term(&self, peer: ShardId) -> ChannelSeq {
        self.answered.get(&peer).map(|&(_, seq)| seq).unwrap_or_default()
    }

    /// For the audit of `peer`. They may be told once the entry has committed, which shows that this
    /// leader had not been deposed.
    pub fn counts_for_audit(
        &mut self,
        txn: &mut Txn<'_>,
        peer: ShardId,
    ) -> (LogIndex, ChannelCounts) {
        // These are not counted, and the peer may have forgotten them.
        while self.take_ahead(peer, ChannelSeq(u64::MAX)).is_some() {}
        let (sent, received) = (last_sent_to(txn, peer), last_received_from(txn, peer));
        let acknowledged = self.oldest_for(peer).map_or(sent, |oldest| ChannelSeq(oldest.0 - 1));
        let counts = ChannelCounts { sent, acknowledged, received };
        // No record has this number, so the entry changes nothing.
        (txn.remove(&OUTBOX, outbox_row(peer, ChannelSeq(0))), counts)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let open = self.outbound.iter().filter(|it| !self.audit.bars(*it.0));
        let resends = open.filter_map(|(_, outbound)| outbound.resend_at);
        resends.chain(self.audit.wake_at()).chain(self.read_at).min()
    }

    fn enqueue(&mut self, peer: ShardId, queued: OutboxEntry) {
        let bytes = queued.record.len();
        self.bytes += bytes;
        let outbound = self.outbound.entry(peer).or_default();
        outbound.bytes += bytes;
        match &mut outbound.behind_unread {
            Some(behind) => behind.push(queued),
            None => outbound.window.push(queued, bytes),
        }
    }

    /// Detours reorder messages. Keeping a few saves waiting for them to be sent again.
    fn keep_ahead(&mut self, peer: ShardId, first: ChannelSeq, records: Vec<Bytes>) {
        if self.ahead_bytes < WINDOW_BYTES && !self.ahead.contains_key(&(peer, first)) {
            self.ahead_bytes += records.iter().map(Bytes::len).sum::<usize>();
            self.ahead.insert((peer, first), records);
        }
    }

    /// A kept message that starts at or before `next`.
    fn take_ahead(&mut self, peer: ShardId, next: ChannelSeq) -> Option<(ChannelSeq, Vec<Bytes>)> {
        let (&key, _) = self.ahead.range((peer, ChannelSeq(0))..=(peer, next)).next()?;
        let records = self.ahead.remove(&key)?;
        self.ahead_bytes -= records.iter().map(Bytes::len).sum::<usize>();
        Some((key.1, records))
    }

    pub fn send_record(&mut self, txn: &mut Txn<'_>, peer: ShardId, record: &ChannelRecord) -> Via {
        if let Some(deploy) = txn.take_untold_deploy(peer) {
            self.send_record(txn, peer, &ChannelRecord::Deploy(deploy));
        }
        let seq = last_sent_to(txn, peer).next();
        txn.put(&CHANNELS, peer_row(SENT, peer), &seq);
        let record = codec::encode(record);
        let rows = [(outbox_row(peer, seq), Some(record.clone()))].into();
        let index = txn.write(&OUTBOX, Patch { rows, ..Patch::default() });
        self.enqueue(peer, OutboxEntry { seq, index, record });
        Via { from: txn.shard, seq }
    }

    pub fn flush(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        let (now, committed) = (txn.cx.now.instant, txn.log().committed());
        self.go_on_reading(txn);
        for (&peer, outbound) in self.outbound.iter_mut().filter(|it| !self.audit.bars(*it.0)) {
            if outbound.resend_at.take_if(|at| *at <= now).is_some() {
                outbound.window.rewind();
                outbound.timeouts += 1;
            }
            while let Some(body) = outbound.next_message(committed) {
                let body = passwords::attach(txn, peer, body);
                let message = OwnerMessage { from: txn.shard, epoch, body };
                txn.outputs.tell_leader(peer, message);
            }
            if outbound.window.sent_bytes().is_some() && outbound.resend_at.is_none() {
                let timeout = txn.resend_timeout(peer) * (outbound.timeouts + 1);
                let longest = LONGEST_RESEND + txn.cx.map.longest_wide_commit(peer);
                outbound.resend_at = Some(now + timeout.min(longest));
            }
        }
        let is_due = |(since, _): &mut (Instant, _)| {
            txn.log().open_bytes() > 0 || now - *since >= TRIM_AFTER
        };
        if let Some((_, patch)) = self.spent.take_if(is_due) {
            txn.write(&OUTBOX, patch);
        }
    }

    pub fn on_received(&mut self, txn: &mut Txn<'_>, peer: ShardId, through: ChannelSeq) {
        if through > last_sent_to(txn, peer) {
            // A forgotten record outlasted an audit that set no password.
            return self.audit.on_forgotten_record(txn, peer);
        }
        let now = txn.cx.now.instant;
        let Some(outbound) = self.outbound.get_mut(&peer) else { return };
        while let Some(OutboxEntry { seq, record, .. }) =
            outbound.window.pop_if(|queued| queued.seq <= through)
        {
            self.bytes -= record.len();
            outbound.bytes -= record.len();
            self.answered.insert(peer, (now, seq));
            (outbound.resend_at, outbound.timeouts) = (None, 0);
            let (_, spent) = self.spent.get_or_insert_with(|| (now, Patch::default()));
            spent.rows.insert(outbox_row(peer, seq), None);
        }
        if outbound.window.items().is_empty() {
            let (_, last) = self.answered[&peer];
            self.bytes += outbound.read_after(txn.log(), peer, last, ROWS_PER_PAGE);
        }
        if outbound.window.items().is_empty() {
            self.outbound.remove(&peer);
        }
    }

    /// Returns the records for [`Self::next_record`], or keeps them if their predecessors are
    /// missing.
    pub fn on_records(
        &mut self,
        txn: &Txn<'_>,
        peer: ShardId,
        first: ChannelSeq,
        records: Vec<Bytes>,
    ) -> Option<InboundRecords> {
        let last = last_received_from(txn, peer);
        if first > last.next() {
            self.keep_ahead(peer, first, records);
            return None;
        }
        Some(InboundRecords { peer, first, records, last })
    }

    /// Marks the next new record as received, so the caller must act on it in the same entry.
    /// While the entry is full or the leader not ready they are dropped, and the sender sends them again.
    pub fn next_record(
        &mut self,
        txn: &mut Txn<'_>,
        inbound: &mut InboundRecords,
    ) -> Option<(Via, ChannelRecord)> {
        let (from, seq) = (inbound.peer, inbound.last.next());
        loop {
            let record = inbound.records.get((seq.0 - inbound.first.0) as usize);
            if let Some(record) =
                record.filter(|_| !txn.is_entry_full() && !txn.log().is_taking_over())
            {
                inbound.last = seq;
                txn.put(&CHANNELS, peer_row(RECEIVED, from), &seq);
                return Some((Via { from, seq }, decode(record)));
            }
            (inbound.first, inbound.records) = self.take_ahead(from, seq)?;
        }
    }

    pub fn validate(&self) {
        let mut bytes = 0;
        for outbound in self.outbound.values() {
            let entries = || outbound.window.items().iter().map(|(entry, _)| entry);
            assert!(entries().next().is_some(), "an idle channel is kept");
            assert!(entries().is_sorted_by(|a, b| a.seq.next() == b.seq && a.index <= b.index));
            let all = entries().chain(outbound.behind_unread.iter().flatten());
            assert_eq!(outbound.bytes, all.map(|entry| entry.record.len()).sum::<usize>());
            bytes += outbound.bytes;
        }
        assert_eq!(self.bytes, bytes);
        assert_eq!(self.ahead_bytes, self.ahead.values().flatten().map(Bytes::len).sum::<usize>());
    }
}

impl Outbound {
    /// The next committed records that the window allows.
    fn next_message(&mut self, committed: LogIndex) -> Option<OwnerPayload> {
        let limit = if self.timeouts == 0 { WINDOW_BYTES } else { 1 };
        let first = self.window.unsent().filter(|_| self.window.sent_bytes() < Some(limit))?.seq;
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some((queued, size)) =
            self.window.send_if(|it| it.index <= committed && bytes < MESSAGE_BYTES)
        {
            bytes += size;
            records.push(queued.record.clone());
        }
        (!records.is_empty()).then_some(OwnerPayload::Records { first, records })
    }
}

/// Records from one shard that are being acted on.
pub struct InboundRecords {
    peer: ShardId,
    /// The number of `records[0]`, which is at most one after `last`.
    first: ChannelSeq,
    records: Vec<Bytes>,
    /// The last that has been acted on.
    pub last: ChannelSeq,
}
