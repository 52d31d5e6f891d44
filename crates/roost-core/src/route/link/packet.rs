//! What passes between the two ends of a link.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::io::Priority;
use crate::route::envelope::Envelope;
use crate::shard::ShardMessage;
use crate::time::Instant;

/// A short name for one start of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Epoch(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Path {
    Direct,
    /// Through this node of a third site.
    Relay(NodeId),
}

/// Whether a node is about to stop. It counts the changes of mind since the node started, so that a
/// late packet undoes none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Intent(u32);

impl Intent {
    pub fn is_leaving(self) -> bool {
        self.0 % 2 == 1
    }

    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.0 += u32::from(is_leaving != self.is_leaving());
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteMessage {
    pub(super) from: NodeId,
    pub(super) from_epoch: Epoch,
    pub(super) intent: Intent,
    /// How long the sender's packets queue.
    pub(super) backlog_millis: u8,
    pub(super) to: NodeId,
    /// A node that has restarted cannot tell a repeat, so it refuses what was meant for its past.
    pub(super) to_epoch: Option<Epoch>,
    pub(super) path: Path,
    pub(super) ack: Option<Ack>,
    pub(super) body: Body,
}

/// Names the highest parcel that has arrived, and returns by the path that it took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Ack {
    pub seq: u64,
    pub waited_micros: u32,
}

/// How long a parcel's acknowledgement may wait for a packet to ride on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Urgency {
    /// For ever: its sender does not watch it, since the peer's own parcels watch the link.
    Lazy,
    Prompt,
    /// Not at all: it was sent before by another path, on which it is overdue. The rounds of
    /// second copies are counted, so that one which itself came late can be told.
    Hedge {
        round: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Empty,
    Parcel {
        seq: u64,
        urgency: Urgency,
        envelopes: Arc<Vec<Envelope>>,
    },
    /// Neither numbered nor hedged: it may wait behind all else, and its sender repeats it.
    Bulk(Box<Envelope>),
    /// Replication, which takes a detour too. It repeats and orders its own messages.
    Shard(Box<ShardMessage>),
    Probe(Instant),
    /// Returns by the path that its probe took.
    Echo(Instant),
}

impl RouteMessage {
    pub fn priority(&self) -> Priority {
        match &self.body {
            Body::Bulk(_) => Priority::Bulk,
            Body::Shard(message) => message.priority(),
            _ => Priority::Request,
        }
    }
}
