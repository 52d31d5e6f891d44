//! What passes between the two ends of a link.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::wire::Priority;
use crate::wire::envelope::Envelope;
use crate::wire::raft::ShardMessage;

/// A random number that tells one start of a node from its others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Path {
    Direct,
    /// Through this node of a third site.
    Relay(NodeId),
}

/// Whether a node is about to stop. It counts the changes of mind since the node started, so that a
/// late datagram undoes none.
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
pub struct Datagram {
    pub from: NodeId,
    pub from_start: StartId,
    pub intent: Intent,
    /// How long the sender's datagrams queue.
    pub backlog_millis: u8,
    pub to: NodeId,
    /// A node that has restarted cannot detect duplicates, so it refuses what was sent to an
    /// earlier start.
    pub to_start: Option<StartId>,
    pub path: Path,
    pub ack: Option<Ack>,
    pub body: DatagramBody,
}

/// Names the highest packet that has arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub seq: u64,
    /// By how much that exceeds the highest to have come by the planned path.
    pub planned_lag: u64,
    pub waited_micros: u32,
    /// Of the latest race.
    pub winner: Option<Winner>,
}

/// The path by which a raced packet came first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Winner {
    pub seq: u64,
    pub path: Path,
}

/// How long a packet's acknowledgement may wait for a datagram to ride on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// For ever. Its sender sets no timer, since the peer's own packets are testing the link.
    Lazy,
    Prompt,
    /// Not at all: an earlier one is overdue, so its sender is trying this path too.
    Hedge {
        rival: Path,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub seq: u64,
    pub urgency: Urgency,
    /// It left by two paths at the same moment.
    pub is_raced: bool,
    pub envelopes: Arc<Vec<Envelope>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DatagramBody {
    Empty,
    Packet(Packet),
    /// Neither numbered nor hedged: it may wait behind all else, and its sender repeats it.
    Bulk(Box<Envelope>),
    /// Replication by a relay, or its second copy. Shards take repeats in any order.
    Shard(Box<ShardMessage>),
}

impl Path {
    pub fn relay(self) -> Option<NodeId> {
        match self {
            Self::Direct => None,
            Self::Relay(relay) => Some(relay),
        }
    }
}

impl Datagram {
    /// Every relay that it names.
    pub fn relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        let winner = self.ack.and_then(|ack| ack.winner).map(|winner| winner.path);
        let rival = match self.body {
            DatagramBody::Packet(Packet { urgency: Urgency::Hedge { rival }, .. }) => Some(rival),
            _ => None,
        };
        [Some(self.path), winner, rival].into_iter().flatten().filter_map(Path::relay)
    }

    pub fn priority(&self) -> Priority {
        match &self.body {
            DatagramBody::Bulk(_) => Priority::Bulk,
            DatagramBody::Shard(message) => message.priority(),
            _ => Priority::Request,
        }
    }
}
