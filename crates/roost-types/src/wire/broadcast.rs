//! Events on their way from an object's owner to a node with listeners.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Caller, DeployNumber};
use serde::{Deserialize, Serialize};

use crate::ids::{ObjectKey, ShardId, Term};

/// A node gets a topic's events for this long after it has read the topic's method at the owner.
pub const LISTENING_LASTS: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Broadcast {
    pub object: ObjectKey,
    pub topic: String,
    /// Of the code that made the events, which says who may hear them.
    pub deploy: DeployNumber,
    pub leader: (ShardId, Term),
    /// Rises under each leader, which shows a repeat or a latecomer.
    pub number: u64,
    /// JSON. With none, the object has left this leader, and the node should read the method again.
    pub events: Vec<Bytes>,
}

const RENEWER: &str = "~renewer";

/// As whom a node renews its listening, or the lease of its visitors.
pub fn renewer() -> Caller {
    Caller::Server(RENEWER.into())
}

pub fn is_renewer(caller: &Caller) -> bool {
    matches!(caller, Caller::Server(name) if name == RENEWER)
}

/// Its JSON is what a topic's method answers to [`renewer`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastBatch {
    pub leader: (ShardId, Term),
    /// Of any topic.
    pub number: u64,
    /// The last of this topic that went to the node which asks, or zero.
    pub yours: u64,
}
