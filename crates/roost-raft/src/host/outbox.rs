//! All that a replica asks of its node, apart from what it logs.

use roost_storage::{ReadTask, RecordSeq, WriteSet};
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{CommitNews, LogPosition, RaftMessage};

use super::peers::Observation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardEvent {
    /// This node leads, and has applied its term's first entry.
    Leading { shard: ShardId, term: Term },
    /// It no longer does. Entries of that term up to `committed` are known to be committed.
    SteppedDown { shard: ShardId, term: Term, committed: LogIndex },
}

/// The end of a member's log, which its shard lacks since it recovered without that member.
pub struct AbandonedWrites {
    pub shard: ShardId,
    pub last: LogPosition,
    pub entries: Vec<WriteSet>,
    /// It had applied earlier ones too, and its log no longer has them.
    pub is_cut_short: bool,
}

/// The [hub](super::Hub) acts on a replica's outputs in their order. It is safe for it to be late.
pub enum ReplicaOutput {
    Send(NodeId, RaftMessage),
    /// The message must not leave before this record is on disk.
    SendOnceSynced(RecordSeq, NodeId, RaftMessage),
    TellGateway(NodeId, CommitNews),
    /// A tight call waits for what it sends in this step.
    Hurry,
    Observed(Instant, NodeId, Observation),
    Event(ShardEvent),
    Abandoned(Box<AbandonedWrites>),
    Read(ReadTask),
    /// Sets [`lazy_at`](super::HostView::lazy_at), unless another replica has.
    LazyAt(Instant),
    /// Sets [`pre_votes_at`](super::HostView::pre_votes_at).
    PreVotesAt(Instant),
}
