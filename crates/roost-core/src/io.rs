//! Everything that passes between a node and its driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Call, Caller, Failure, Rows};
use roost_objects::placement::Load;
pub use roost_objects::{Agreement, EffectRun, Lifespans};
use roost_objects::{EffectTicket, backup};
use roost_storage::{DiskEvent, DiskTask};
use roost_types::cluster::ClusterMap;
use roost_types::ids::{Incarnation, MoveNumber, NodeId, ObjectKey, ShardId, Version};
use roost_types::request::{Operation, Request, Response};
use roost_types::time::TimeOrder;
pub use roost_types::wire::broadcast::{Broadcast, LISTENING_LASTS};
use roost_types::wire::snapshot::Delta;
pub use roost_types::wire::{Address, PeerMessage, Priority};

use crate::proof::VersionProof;

/// The driver's name for a client's request or watch. Its two highest bits are never both set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// Ids from here on are the core's own, for the requests by which watches poll an owner.
    const FIRST_POLL: u64 = 3 << 62;

    pub(crate) fn of_poll(number: u64) -> Self {
        Self(Self::FIRST_POLL + number)
    }

    pub fn is_poll(self) -> bool {
        self.0 >= Self::FIRST_POLL
    }
}

pub enum Input {
    /// Gets exactly one [`Output::Respond`], within 5 s.
    Request(ClientId, Request),
    /// As a request, for a watch's read that only the owner may answer.
    Poll(ClientId, Request),
    /// The object is watched. It gets an [`Output::Served`] now, after each change of its copy, and
    /// about once a second whatever happens.
    Follow(ObjectKey),
    /// Until the next `Follow`, it need get one only when its copy changes or goes stale.
    Rest(ObjectKey),
    Unfollow(ObjectKey),
    Peer(NodeId, PeerMessage),
    /// The connection to this node broke or was refused. A hint only: silence has no such sign.
    LinkDown(NodeId),
    Disk(DiskEvent),
    /// The JSON result of an [`Output::RunEffect`], or why it failed.
    EffectDone(EffectTicket, Result<Bytes, Failure>),
    /// For the shard, if this node leads it.
    Backup(ShardId, backup::Order),
    /// An operator lets the shard, if this node leads it, serve without these shards' answers.
    AuditWithout(ShardId, Vec<ShardId>),
    /// Takes effect if it is newer than the node's.
    Map(Arc<ClusterMap>),
    /// The node hands over all that it leads, and avoids leading until its next start.
    Drain,
    /// The node is not going to stop after all.
    Undrain,
    /// Whether the node runs no turn, because the ledger has yet to admit its new build.
    AwaitsAdmission(bool),
    /// The node is about to exit. It should run on until its shards have
    /// [stopped](roost_raft::Shards::has_stopped).
    Stop,
    /// Several times a second while the node has work. Without it the node counts as calm.
    Load(Load),
    /// After each long round. Without it the node is never overworked.
    HeldUp(roost_types::HoldUp),
    /// An operator's word on the time, for that process alone.
    AcceptTime(Incarnation, TimeOrder),
    /// Every node runs a build with these spans, which are this build's. It holds until the next start.
    Deployed(Agreement),
    /// The node's classes have a [later deploy](roost_api::runtime::Classes::latest_deploy).
    DeployLoaded,
}

pub enum Output {
    Respond(ClientId, Response),
    /// For the [watches](crate::watch), as is the response to a poll.
    Served(Box<Served>),
    /// For those who listen at this node.
    Broadcast(Box<Broadcast>),
    /// May be lost, delayed, repeated or reordered, but reaches one start of the peer at most.
    Send(NodeId, PeerMessage),
    Disk(DiskTask),
    RunEffect(EffectRun),
}

/// The driver keeps one for all the clients that watch the same thing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Watch {
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
}

impl Watch {
    pub(crate) fn into_read(self, min_version: Version) -> Request {
        let Self { object, call, caller } = self;
        Request::new(object, Operation::SnapshotRead { call, min_version }, caller)
    }
}

/// How the node's copy of a watched object stands.
pub struct Served {
    pub(crate) object: ObjectKey,
    /// Where the object is thought to be, and how far that is.
    pub(crate) shard: ShardId,
    pub(crate) round_trip: Duration,
    /// The object's registrar has promised to say when it is born.
    pub(crate) awaits_birth: bool,
    /// Only if it is fresh, and will hear of the next change.
    pub(crate) copy: Option<ServedCopy>,
    /// Those that the copy has taken since the last of these. They leave a gap if it was filled again.
    pub(crate) deltas: Vec<Arc<Delta>>,
}

pub(crate) struct ServedCopy {
    pub version: Version,
    pub schema: Option<u32>,
    pub moves: MoveNumber,
    pub rows: Arc<dyn Rows>,
    pub proof: VersionProof,
}
