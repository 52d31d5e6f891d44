//! What the replicas on one node share.

mod lapses;
mod outages;
mod outbox;
mod peers;
mod pre_votes;

use std::collections::VecDeque;

use roost_storage::Storage;
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::PromiseLength;

use self::outbox::RaftOutbox;
pub use self::outbox::RaftOutputs;
pub use self::peers::{Peers, Reachability, TYPICAL_SYNC};
pub use self::pre_votes::LONGEST_PAUSE;
use self::pre_votes::PreVotePacer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardEvent {
    /// This node leads, and has applied its term's first entry.
    Leading { shard: ShardId, term: Term },
    /// It no longer does. Entries of its term up to `committed` are known to be committed.
    SteppedDown { shard: ShardId, committed: LogIndex },
}

pub struct Host {
    pub me: NodeId,
    pub storage: Storage,
    pub outbox: RaftOutbox,
    pub peers: Peers,
    pub events: VecDeque<ShardEvent>,
    pub pre_votes: PreVotePacer,
    pub started: Instant,
    /// The node is about to be stopped, and hands over whatever it leads.
    pub draining: bool,
    /// It has been told to stop, and will fall silent in a moment.
    pub stopping: bool,
    /// When the followers that were passed over get what they lack. One moment for all shards, so
    /// that they share the packets and the syncs.
    pub lazy_at: Option<Instant>,
    /// Asked for however busy a shard is. Only the simulator sets it.
    pub forced_promise: Option<PromiseLength>,
}

impl Host {
    pub fn new(me: NodeId, storage: Storage, started: Instant) -> Self {
        Self {
            me,
            storage,
            outbox: RaftOutbox::default(),
            peers: Peers::default(),
            events: VecDeque::new(),
            pre_votes: PreVotePacer::default(),
            started,
            draining: false,
            stopping: false,
            lazy_at: None,
            forced_promise: None,
        }
    }

    /// Whether the node should lead only where no other can.
    pub fn avoids_leading(&self) -> bool {
        self.draining || self.peers.is_limping()
    }
}
