//! What passes between a node and the replicas that it has lent.

use std::sync::Arc;

use roost_storage::RecordSeq;
use roost_types::ids::{ShardId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{RaftMessage, SenderInfo};

use super::summary::LeaderSummary;
use crate::host::{HostView, Peers, ReplicaOutput, ShardEvent};
use crate::replication::DueTimers;

/// A node's runners are numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunnerId(pub usize);

/// From the node to a runner.
pub struct RaftParcel {
    pub(crate) view: HostView,
    pub(crate) peers: Arc<Peers>,
    pub(crate) due: DueTimers,
    pub(crate) mail: Vec<RaftMail>,
}

pub enum RaftMail {
    /// The node has lent the runner a replica, or has taken one back and made it step down.
    Event(ShardEvent),
    Message(SenderInfo, RaftMessage),
}

/// From a runner to the node.
pub struct RaftReport {
    /// With no summary, the replica has stepped down and waits to be taken back.
    pub(crate) summaries: Vec<(ShardId, Term, Option<LeaderSummary>)>,
    pub(crate) outputs: Vec<ReplicaOutput>,
    /// These came for replicas that had stepped down.
    pub(crate) returned: Vec<(SenderInfo, RaftMessage)>,
    /// The last sync and the last pause of the clock that the summaries allow for.
    pub(crate) synced: RecordSeq,
    pub(crate) paused_at: Option<Instant>,
}

impl RaftReport {
    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty() || !self.returned.is_empty()
    }
}
