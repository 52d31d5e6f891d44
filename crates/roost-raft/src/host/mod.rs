//! The boundary between a replica and its node.
//!
//! Apart from the disk, a replica changes nothing that other replicas use. It reads the node's
//! state through a [`Host`], and adds whatever it wants sent or noted to an outbox. The node's
//! [`Hub`] owns that state, and merges the outboxes of all its replicas.

mod batch;
mod hub;
mod outages;
mod outbox;
mod peers;
mod stalls;

use roost_storage::{Room, Storage};
use roost_types::ids::NodeId;
use roost_types::time::{Instant, Timestamp};
use roost_types::wire::raft::PromiseLength;

pub use self::batch::RaftOutputs;
pub use self::hub::Hub;
pub use self::outbox::{AbandonedWrites, ReplicaOutput, ShardEvent};
pub use self::peers::{Observation, Peers, Reachability, TYPICAL_SYNC};

/// What a replica has of its node for the length of one step.
pub struct Host<'a> {
    pub view: &'a HostView,
    pub peers: &'a Peers,
    pub storage: &'a mut Storage,
    pub outbox: &'a mut Vec<ReplicaOutput>,
}

/// What replicas read of their own node.
#[derive(Clone, Copy)]
pub struct HostView {
    pub me: NodeId,
    pub started: Instant,
    /// The last time that an earlier start has noted.
    pub stopped_at: Option<Timestamp>,
    /// The node is about to be stopped, and hands over whatever it leads.
    pub draining: bool,
    /// It holds every turn back until the ledger has admitted its new build.
    pub awaits_admission: bool,
    /// It has been told to stop, and will fall silent in a moment.
    pub stopping: bool,
    /// No message that has left this node has a later stamp. An ack of a later stamp confirms the
    /// reads that a leader has now, so a replica must never be given a request together with a
    /// value from before that request reached the node.
    pub flushed_at: Instant,
    /// When the followers that were passed over get what they lack. One moment for all shards, so
    /// that they share the packets and the syncs.
    pub lazy_at: Option<Instant>,
    /// When the shards whose elections are getting nowhere next ask for pre-votes. Each shard has a
    /// timer of its own, which is quickest for one failover. But when all have lost their leaders,
    /// that is hundreds of packets a second, so they retry together and share packets.
    pub pre_votes_at: Instant,
    /// Asked for however busy a shard is. Only the simulator sets it.
    pub forced_promise: Option<PromiseLength>,
}

impl Host<'_> {
    /// Whether the node should lead only where no other can.
    pub fn avoids_leading(&self) -> bool {
        self.view.draining || self.is_poor_leader()
    }

    /// Whether calls would wait for it if it led.
    pub fn is_poor_leader(&self) -> bool {
        self.peers.is_limping() || self.view.awaits_admission
    }

    /// Whether more entries could fill the disk.
    pub fn is_out_of_room(&self) -> bool {
        self.storage.room() == Room::Exhausted
    }

    pub fn observe(&mut self, now: Instant, node: NodeId, observation: Observation) {
        self.outbox.push(ReplicaOutput::Observed(now, node, observation));
    }

    /// Whether the node hears and answers. It is pinged for as long as somebody keeps asking.
    pub fn reach(&mut self, now: Instant, node: NodeId) -> Reachability {
        self.observe(now, node, Observation::Wanted);
        self.peers.reachability(now, node)
    }

    /// Whether the node has answered a recent ping. Unlike [`Self::reach`], it asks for no probation.
    pub fn answers(&mut self, now: Instant, node: NodeId) -> bool {
        self.observe(now, node, Observation::Wanted);
        self.peers.has_answered_ping(now, node)
    }
}
