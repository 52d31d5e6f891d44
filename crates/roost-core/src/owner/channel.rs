//! The channel from one shard to another: each record is acted on exactly once, in order.
//!
//! A record is written in the sender's log with whatever caused it, sent once that commits, and
//! kept until the receiver has committed both its effects and its number. So anything handed over
//! in a record, an object above all, is at every moment in exactly one place.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::layout::{CHANNELS, OUTBOX, Typed, decode, number, row};
use super::letters::{Body, Record};
use super::output_gate::Held;
use super::tenure::Owner;
use crate::codec;
use crate::collections::SendWindow;
use crate::ids::{ChannelSeq, LogIndex, ShardId};
use crate::io::{Address, Letter};
use crate::request::Via;
use crate::storage::{Patch, ShardView};
use crate::time::Instant;

/// Beyond this in a shard's outbox, nothing that can wait is added to it.
const OUTBOX_BYTES: usize = 64 << 20;

/// Unacknowledged bytes in flight to one shard.
const WINDOW_BYTES: usize = 4 << 20;

const LETTER_BYTES: usize = 128 << 10;
const LONGEST_RESEND: Duration = Duration::from_millis(500);

/// Acknowledged records are removed by an entry that is made anyway, unless none is for this long.
const TRIM_AFTER: Duration = Duration::from_secs(10);

const RECEIVED: &[u8] = b"r";

#[derive(Default)]
pub(super) struct Channels {
    /// Only shards with unacknowledged records.
    outbound: BTreeMap<ShardId, Outbound>,
    bytes: usize,
    /// Rows of acknowledged records, and when the first was acknowledged.
    spent: Option<(Instant, Patch)>,
    /// Letters that came before their predecessors, by sender and first number.
    ahead: BTreeMap<(ShardId, ChannelSeq), Vec<Bytes>>,
    ahead_bytes: usize,
}

#[derive(Default)]
struct Outbound {
    /// Consecutive numbers, never empty.
    window: SendWindow<Queued>,
    resend_at: Option<Instant>,
    /// In a row. After one, a single letter at a time probes for the receiver.
    timeouts: u32,
}

struct Queued {
    seq: ChannelSeq,
    index: LogIndex,
    record: Bytes,
}

impl Channels {
    pub fn is_full(&self) -> bool {
        self.bytes > OUTBOX_BYTES
    }

    /// Whether the shard has lately failed to acknowledge in time.
    pub fn is_stalled(&self, peer: ShardId) -> bool {
        self.is_full() || self.outbound.get(&peer).is_some_and(|outbound| outbound.timeouts > 0)
    }

    pub fn is_acknowledged(&self, peer: ShardId, seq: ChannelSeq) -> bool {
        let oldest = self.outbound.get(&peer).and_then(|outbound| outbound.window.items().front());
        oldest.is_none_or(|(oldest, _)| oldest.seq > seq)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.outbound.values().filter_map(|outbound| outbound.resend_at).min()
    }

    fn enqueue(&mut self, peer: ShardId, queued: Queued) {
        let bytes = queued.record.len();
        self.bytes += bytes;
        self.outbound.entry(peer).or_default().window.push(queued, bytes);
    }
}

impl Outbound {
    /// The next committed records that the window allows.
    fn next_letter(&mut self, committed: LogIndex) -> Option<Body> {
        let limit = if self.timeouts == 0 { WINDOW_BYTES } else { 1 };
        let first = self.window.unsent().filter(|_| self.window.sent_bytes() < Some(limit))?.seq;
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some((queued, size)) =
            self.window.send_if(|it| it.index <= committed && bytes < LETTER_BYTES)
        {
            bytes += size;
            records.push(queued.record.clone());
        }
        (!records.is_empty()).then_some(Body::Records { first, records })
    }
}

fn outbox_row(peer: ShardId, seq: ChannelSeq) -> Bytes {
    row(&[&u64::from(peer.0).to_be_bytes(), &seq.0.to_be_bytes()])
}

/// The receiver and the number of the record in this row of the outbox.
pub(super) fn outbox_position(row: &[u8]) -> (ShardId, ChannelSeq) {
    (ShardId(number(row) as u32), ChannelSeq(number(&row[8..])))
}

/// The last record that the shard has acted on, from each that has sent it any.
pub(super) fn last_received(shard: &ShardView) -> BTreeMap<ShardId, ChannelSeq> {
    let peer = |row: &[u8]| u32::from_be_bytes(*row.last_chunk().expect("it ends with a shard"));
    let rows = shard.space(&CHANNELS).under(RECEIVED, None, usize::MAX);
    rows.iter().map(|(row, last)| (ShardId(peer(row)), decode(last))).collect()
}

fn sent_row(peer: ShardId) -> Bytes {
    row(&[b"s", &peer.0.to_be_bytes()])
}

fn received_row(peer: ShardId) -> Bytes {
    row(&[RECEIVED, &peer.0.to_be_bytes()])
}

impl Owner<'_> {
    pub fn load_channels(&mut self) {
        for (row, record) in self.log.space(&OUTBOX).under(b"", None, usize::MAX) {
            let (peer, seq) = outbox_position(&row);
            self.tenure.channels.enqueue(peer, Queued { seq, index: LogIndex(0), record });
        }
    }

    pub fn send_record(&mut self, peer: ShardId, record: &Record) -> Via {
        let seq = self.read::<ChannelSeq>(&CHANNELS, &sent_row(peer)).unwrap_or_default().next();
        self.put(&CHANNELS, sent_row(peer), &seq);
        let record = codec::encode(record);
        let rows = [(outbox_row(peer, seq), Some(record.clone()))].into();
        let index = self.log.write(&OUTBOX, Patch { rows, ..Patch::default() });
        self.tenure.channels.enqueue(peer, Queued { seq, index, record });
        Via { from: self.shard, seq }
    }

    pub fn flush_channels(&mut self) {
        let (now, committed) = (self.cx.now.instant, self.log.committed());
        let mut outbound = std::mem::take(&mut self.tenure.channels.outbound);
        for (&peer, outbound) in &mut outbound {
            if outbound.resend_at.take_if(|at| *at <= now).is_some() {
                outbound.window.rewind();
                outbound.timeouts += 1;
            }
            while let Some(body) = outbound.next_letter(committed) {
                self.cx.post(Address::Shard(peer), Letter::Shard(self.letter(body)));
            }
            if outbound.window.sent_bytes().is_some() && outbound.resend_at.is_none() {
                let timeout = self.resend_timeout(peer) * (outbound.timeouts + 1);
                outbound.resend_at = Some(now + timeout.min(LONGEST_RESEND));
            }
        }
        self.tenure.channels.outbound = outbound;
        let is_due =
            |(since, _): &mut (Instant, _)| self.log.open_bytes() > 0 || now - *since >= TRIM_AFTER;
        if let Some((_, patch)) = self.tenure.channels.spent.take_if(is_due) {
            self.log.write(&OUTBOX, patch);
        }
    }

    pub fn on_received(&mut self, peer: ShardId, through: ChannelSeq) {
        let channels = &mut self.tenure.channels;
        let Some(outbound) = channels.outbound.get_mut(&peer) else { return };
        while let Some(Queued { seq, record, .. }) =
            outbound.window.pop_if(|queued| queued.seq <= through)
        {
            channels.bytes -= record.len();
            (outbound.resend_at, outbound.timeouts) = (None, 0);
            let (_, spent) =
                channels.spent.get_or_insert_with(|| (self.cx.now.instant, Patch::default()));
            spent.rows.insert(outbox_row(peer, seq), None);
        }
        if outbound.window.items().is_empty() {
            channels.outbound.remove(&peer);
        }
    }

    pub fn has_received(&self, via: Via) -> bool {
        self.last_received(via.from) >= via.seq
    }

    fn last_received(&self, peer: ShardId) -> ChannelSeq {
        self.read(&CHANNELS, &received_row(peer)).unwrap_or_default()
    }

    pub fn on_records(&mut self, peer: ShardId, first: ChannelSeq, records: Vec<Bytes>) {
        let before = self.last_received(peer);
        if first > before.next() {
            return self.tenure.channels.keep_ahead(peer, first, records);
        }
        let (mut last, mut letter) = (before, Some((first, records)));
        while let Some((first, records)) = letter {
            for record in records.iter().skip((last.next().0 - first.0) as usize) {
                if self.is_entry_full() {
                    break; // The sender sends the rest again.
                }
                last = last.next();
                self.put(&CHANNELS, received_row(peer), &last);
                self.on_record(Via { from: peer, seq: last }, decode(record));
            }
            letter = self.tenure.channels.take_ahead(peer, last.next());
        }
        let acknowledgement = Held::Letter(peer, self.letter(Body::Received(last)));
        self.tenure.output.hold(self.log.last_write(&CHANNELS), acknowledgement);
        if last > before {
            self.admit_early_requests();
        }
    }
}

impl Channels {
    /// Detours reorder letters. Keeping a few saves waiting for them to be sent again.
    fn keep_ahead(&mut self, peer: ShardId, first: ChannelSeq, records: Vec<Bytes>) {
        if self.ahead_bytes < WINDOW_BYTES && !self.ahead.contains_key(&(peer, first)) {
            self.ahead_bytes += records.iter().map(Bytes::len).sum::<usize>();
            self.ahead.insert((peer, first), records);
        }
    }

    /// A kept letter that starts at or before `next`.
    fn take_ahead(&mut self, peer: ShardId, next: ChannelSeq) -> Option<(ChannelSeq, Vec<Bytes>)> {
        let (&key, _) = self.ahead.range((peer, ChannelSeq(0))..=(peer, next)).next()?;
        let records = self.ahead.remove(&key)?;
        self.ahead_bytes -= records.iter().map(Bytes::len).sum::<usize>();
        Some((key.1, records))
    }
}
