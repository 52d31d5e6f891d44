//! A new leader reads its outbox a page at a time, since one long step could cost its thread's leases.
//!
//! It knows each channel's oldest record from the start, so it never takes an unread one for acknowledged.

use bytes::Bytes;
use roost_raft::Leader;
use roost_types::ids::{ChannelSeq, LogIndex, ShardId};
use roost_types::time::Instant;

use super::audit::ChannelAudit;
use super::numbers::{outbox_position, outbox_prefix, outbox_row};
use super::{Channels, Outbound, OutboxEntry};
use crate::rows::{OUTBOX, PAGE_GAP, ROWS_PER_PAGE, RowsExt};
use crate::txn::Txn;

/// Of each channel. Most have fewer, and are then read whole.
const ROWS_READ_AT_ONCE: usize = 8;

impl Channels {
    pub fn load(log: &Leader<'_>) -> Self {
        let (audit, read_at) = (ChannelAudit::load(log), Some(Instant::default()));
        let (mut channels, mut after) = (Self { audit, read_at, ..Self::default() }, None::<Bytes>);
        while let Some((row, _)) = log.space(&OUTBOX).under(b"", after.as_deref(), 1).pop() {
            let (peer, first) = outbox_position(&row);
            let mut outbound = Outbound { behind_unread: Some(Vec::new()), ..Outbound::default() };
            channels.bytes +=
                outbound.read_after(log, peer, ChannelSeq(first.0 - 1), ROWS_READ_AT_ONCE);
            channels.outbound.insert(peer, outbound);
            after = Some(outbox_row(peer, ChannelSeq(u64::MAX)));
        }
        channels
    }

    pub(super) fn go_on_reading(&mut self, txn: &Txn<'_>) {
        let (now, mut left) = (txn.cx.now.instant, ROWS_PER_PAGE);
        if self.read_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for (&peer, outbound) in &mut self.outbound {
            let known = outbound.window.items().len();
            let last = outbound.window.items()[known - 1].0.seq;
            self.bytes += outbound.read_after(txn.log(), peer, last, left);
            left = left.saturating_sub(outbound.window.items().len() - known);
            if outbound.behind_unread.is_some() {
                self.read_at = Some(now + PAGE_GAP);
                return;
            }
        }
    }
}

impl Outbound {
    /// Adds the unread records that follow `last` to the window, and gives their size.
    pub(super) fn read_after(
        &mut self,
        log: &Leader<'_>,
        peer: ShardId,
        last: ChannelSeq,
        limit: usize,
    ) -> usize {
        let Some(behind) = self.behind_unread.as_ref().filter(|_| limit > 0) else { return 0 };
        let after = outbox_row(peer, last);
        let mut rows = log.space(&OUTBOX).under(&outbox_prefix(peer), Some(&after), limit);
        rows.retain(|(row, _)| behind.first().is_none_or(|new| outbox_position(row).1 < new.seq));
        let bytes: usize = rows.iter().map(|(_, record)| record.len()).sum();
        let of_this_term = self.behind_unread.take_if(|_| rows.len() < limit);
        let inherited = rows.into_iter().map(|(row, record)| OutboxEntry {
            seq: outbox_position(&row).1,
            index: LogIndex(0),
            record,
        });
        for entry in inherited.chain(of_this_term.into_iter().flatten()) {
            let size = entry.record.len();
            self.window.push(entry, size);
        }
        self.bytes += bytes;
        bytes
    }
}
