//! Gathers a batch's notes into one message for each peer and priority.

use std::collections::VecDeque;

use super::message::{Note, ShardMessage, Stamp};
use super::peers::Peers;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::{PeerMessage, Priority};
use crate::storage::RecordSeq;

/// A message takes no more notes once it is this large, or the backlog of many shards together
/// could outgrow a link's frame.
const MESSAGE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Outbox {
    /// A node has few peers, so this is searched from end to end.
    drafts: Vec<Draft>,
    /// Each waits for its record to be synced.
    held: VecDeque<(RecordSeq, NodeId, Note)>,
}

struct Draft {
    to: NodeId,
    priority: Priority,
    ping: bool,
    notes: Vec<Note>,
    bytes: u64,
}

impl Outbox {
    pub fn send(&mut self, to: NodeId, note: Note) {
        let draft = self.draft(to, note.body.priority());
        draft.bytes += note.body.load_bytes();
        draft.notes.push(note);
    }

    pub fn send_once_synced(&mut self, seq: RecordSeq, to: NodeId, note: Note) {
        self.held.push_back((seq, to, note));
    }

    pub fn ping(&mut self, to: NodeId) {
        self.draft(to, Priority::Lease).ping = true;
    }

    pub fn answer_ping(&mut self, to: NodeId) {
        self.draft(to, Priority::Lease);
    }

    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context, peers: &Peers, synced: RecordSeq) {
        while let Some((_, to, note)) = self.held.pop_front_if(|(seq, ..)| *seq <= synced) {
            self.send(to, note);
        }
        let from = Stamp { incarnation: cx.incarnation, at: cx.now.instant };
        for Draft { to, ping, notes, .. } in self.drafts.drain(..) {
            if super::roster::is_present(&cx.map, to) {
                let held = peers.last_heard(to).map(|heard| cx.now.instant - heard);
                let (echo, clock) =
                    (peers.last_stamp(to), cx.clock.report(held.unwrap_or_default()));
                let message = ShardMessage { from, echo, clock, ping, notes };
                cx.counters.shard_messages += 1;
                cx.send(to, PeerMessage::Shard(message));
            }
        }
    }

    fn draft(&mut self, to: NodeId, priority: Priority) -> &mut Draft {
        let fits = |it: &Draft| (it.to, it.priority) == (to, priority) && it.bytes < MESSAGE_BYTES;
        let found = self.drafts.iter().position(fits);
        match found {
            Some(position) => &mut self.drafts[position],
            None => self.drafts.push_mut(Draft {
                to,
                priority,
                ping: false,
                notes: Vec::new(),
                bytes: 0,
            }),
        }
    }
}
