//! What the replicas on one node share.

use std::collections::VecDeque;

use super::ShardEvent;
use super::outbox::Outbox;
use super::peers::Peers;
use super::polls::Polls;
use super::timing::PromiseLength;
use crate::ids::NodeId;
use crate::storage::Storage;
use crate::time::Instant;

pub struct Host {
    pub me: NodeId,
    pub storage: Storage,
    pub outbox: Outbox,
    pub peers: Peers,
    pub events: VecDeque<ShardEvent>,
    pub polls: Polls,
    pub started: Instant,
    /// The node is about to be stopped, and hands over whatever it leads.
    pub draining: bool,
    /// When the followers that were passed over get what they lack. One moment for all shards, so
    /// that they share the packets and the syncs.
    pub lazy_at: Option<Instant>,
    /// Asked for whatever the demand. Only the simulator sets it.
    pub forced_promise: Option<PromiseLength>,
}

impl Host {
    pub fn new(me: NodeId, storage: Storage, started: Instant) -> Self {
        Self {
            me,
            storage,
            outbox: Outbox::default(),
            peers: Peers::default(),
            events: VecDeque::new(),
            polls: Polls::default(),
            started,
            draining: false,
            lazy_at: None,
            forced_promise: None,
        }
    }

    /// Whether the node should lead only where no other can.
    pub fn avoids_leading(&self) -> bool {
        self.draining || self.peers.say_it_limps()
    }
}
