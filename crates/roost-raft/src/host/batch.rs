//! Gathers a batch's [`RaftMessage`]s into one [`ShardMessage`] for each peer and priority.

use std::collections::VecDeque;

use roost_storage::RecordSeq;
use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::wire::Priority;
use roost_types::wire::raft::{CommitNews, RaftMessage, SendStamp, ShardMessage};

use super::peers::Peers;
use crate::roster;

/// A [`ShardMessage`] is closed once it is this large, or the backlog of many shards together
/// could outgrow a link's frame.
const MESSAGE_BYTES: u64 = 256 << 10;

/// What a [flush](crate::Shards::flush) leaves for the node to send.
#[derive(Default)]
pub struct RaftOutputs {
    /// For other members.
    pub messages: Vec<(NodeId, ShardMessage)>,
    /// For gateways.
    pub commit_news: Vec<(NodeId, CommitNews)>,
}

#[derive(Default)]
pub struct MessageBatch {
    pub outputs: RaftOutputs,
    /// A tight call waits for one of the messages.
    pub is_urgent: bool,
    /// A node has few peers, so this is searched from end to end.
    outgoing: Vec<OpenMessage>,
    /// Each waits for its record to be synced.
    held: VecDeque<(RecordSeq, NodeId, RaftMessage)>,
}

struct OpenMessage {
    to: NodeId,
    priority: Priority,
    ping: bool,
    messages: Vec<RaftMessage>,
    bytes: u64,
}

impl MessageBatch {
    pub fn send(&mut self, to: NodeId, message: RaftMessage) {
        let outgoing = self.open(to, message.body.priority());
        outgoing.bytes += message.body.load_bytes();
        outgoing.messages.push(message);
    }

    pub fn send_once_synced(&mut self, seq: RecordSeq, to: NodeId, message: RaftMessage) {
        self.held.push_back((seq, to, message));
    }

    pub fn ping(&mut self, to: NodeId) {
        self.open(to, Priority::Lease).ping = true;
    }

    pub fn answer_ping(&mut self, to: NodeId) {
        self.open(to, Priority::Lease);
    }

    pub fn is_empty(&self) -> bool {
        self.outgoing.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context, peers: &Peers, synced: RecordSeq) {
        while let Some((_, to, message)) = self.held.pop_front_if(|(seq, ..)| *seq <= synced) {
            self.send(to, message);
        }
        self.is_urgent = false;
        let from = SendStamp { incarnation: cx.incarnation, at: cx.now.instant };
        for OpenMessage { to, ping, messages, .. } in self.outgoing.drain(..) {
            if roster::is_present(&cx.map, to) {
                let (echo, held) = peers.last_stamp(cx.now.instant, to).unzip();
                let clock = cx.clock.report(held.unwrap_or_default());
                let message = ShardMessage { from, echo, clock, ping, messages };
                cx.counters.shard_messages += 1;
                self.outputs.messages.push((to, message));
            }
        }
    }

    fn open(&mut self, to: NodeId, priority: Priority) -> &mut OpenMessage {
        let fits =
            |it: &OpenMessage| (it.to, it.priority) == (to, priority) && it.bytes < MESSAGE_BYTES;
        let found = self.outgoing.iter().position(fits);
        match found {
            Some(position) => &mut self.outgoing[position],
            None => self.outgoing.push_mut(OpenMessage {
                to,
                priority,
                ping: false,
                messages: Vec::new(),
                bytes: 0,
            }),
        }
    }
}
