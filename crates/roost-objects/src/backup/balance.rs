//! Checks a cut by the numbers of its channels, which owe nothing to the stamps that chose it.

use std::collections::BTreeMap;

use roost_storage::ShardView;
use roost_types::ids::{ChannelSeq, ShardId};

use crate::channel::{last_received, last_sent, outbox_position};
use crate::rows::{OUTBOX, RowsExt};

/// A shard that joins a cluster holds nothing until this is so.
pub fn has_received_any(view: &ShardView) -> bool {
    !last_received(view).is_empty()
}

/// By sender and receiver. A shard that is not added counts as empty.
#[derive(Default)]
pub struct ChannelBalance(BTreeMap<(ShardId, ShardId), ChannelEnds>);

#[derive(Default)]
struct ChannelEnds {
    sent: ChannelSeq,
    /// How many of the last records the sender still has.
    kept: u64,
    received: ChannelSeq,
}

impl ChannelBalance {
    pub fn add(&mut self, shard: ShardId, view: &ShardView) {
        for (to, sent) in last_sent(view) {
            self.0.entry((shard, to)).or_default().sent = sent;
        }
        for (row, _) in view.space(&OUTBOX).under(b"", None, usize::MAX) {
            self.0.entry((shard, outbox_position(&row).0)).or_default().kept += 1;
        }
        for (from, received) in last_received(view) {
            self.0.entry((from, shard)).or_default().received = received;
        }
    }

    pub fn receivers(&self) -> impl Iterator<Item = ShardId> {
        self.0.keys().map(|&(_, to)| to)
    }

    /// Each sender and receiver between which a record is lost, or was received and never sent.
    pub fn mismatches(&self) -> impl Iterator<Item = [ShardId; 2]> {
        let is_sound =
            |it: &ChannelEnds| it.received <= it.sent && it.sent.0 - it.received.0 <= it.kept;
        self.0.iter().filter(move |(_, ends)| !is_sound(ends)).map(|(&pair, _)| pair.into())
    }
}
