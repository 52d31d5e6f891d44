//! Everything that passes between a node and its driver, and between nodes.

use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::Caller;
use roost_sdk::runtime::{Call, Failure};
pub use roost_types::wire::{Address, Priority};
use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterMap, LinkReport};
use crate::ids::{NodeId, ObjectKey, ShardId};
use crate::owner::{EffectTicket, ResidentsLetter, ShardLetter, backup};
use crate::placement::{Load, LoadReport};
use crate::request::{Answer, Delivery, Location, Reply, Request, Response, Verdict};
use crate::route::RouteMessage;
use crate::shard::{CommitNews, Condition, ShardMessage};
use crate::snapshot::SnapshotLetter;
use crate::storage::{DiskEvent, DiskTask};
use crate::trace::TraceId;

/// The driver's name for a client's request or watch. Its two highest bits are never both set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// Ids from here on are the core's own, for the requests by which watches poll an owner.
    const FIRST_POLL: u64 = 3 << 62;

    pub(crate) fn of_poll(number: u64) -> Self {
        Self(Self::FIRST_POLL + number)
    }

    pub(crate) fn is_poll(self) -> bool {
        self.0 >= Self::FIRST_POLL
    }
}

pub enum Input {
    /// Gets exactly one [`Output::Respond`], within 5 s.
    Request(ClientId, Request),
    /// Gets an [`Output::Update`] now and after changes, until it is ended.
    Watch(ClientId, Watch),
    Unwatch(ClientId),
    Peer(NodeId, PeerMessage),
    /// The connection to this node broke or was refused. A hint only: silence has no such sign.
    LinkDown(NodeId),
    Disk(DiskEvent),
    /// The JSON result of an [`Output::RunEffect`], or why it failed.
    EffectDone(EffectTicket, Result<Bytes, Failure>),
    /// For the shard, if this node leads it.
    Backup(ShardId, backup::Order),
    /// Takes effect if it is newer than the node's.
    Map(Arc<ClusterMap>),
    /// The node hands over all that it leads, and avoids leading until its next start.
    Drain,
    /// The node is not going to stop after all.
    Undrain,
    /// The node is about to exit. It should run on until its shards have
    /// [stopped](crate::shard::Shards::has_stopped).
    Stop,
    /// Several times a second while the node has work. Without it the node counts as calm.
    Load(Load),
}

pub enum Output {
    Respond(ClientId, Response),
    /// Versions only rise within a watch.
    Update(ClientId, Answer),
    /// The watch cannot reach its object, or can again and has been sent what it missed.
    Stalled(ClientId, bool),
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

pub struct EffectRun {
    pub ticket: EffectTicket,
    pub name: String,
    /// The same on every run of this effect, and on no other effect.
    pub key: String,
    pub args: Bytes,
    pub trace: Option<Box<TraceId>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Between members of a shard, on their direct link. The router carries it round a slow one.
    Shard(ShardMessage),
    Route(RouteMessage),
}

impl PeerMessage {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Shard(message) => message.priority(),
            Self::Route(message) => message.priority(),
        }
    }
}

/// What the router carries, at best effort, between any two places in the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Letter {
    Delivery(Delivery),
    Reply(Reply),
    /// No client may see it until the condition is met.
    Provisional(Condition, Reply),
    CommitNews(CommitNews),
    Shard(ShardLetter),
    Snapshot(SnapshotLetter),
    /// To a gateway that used the object just before it moved.
    Located(ObjectKey, Location),
    Residents(ResidentsLetter),
    Load(LoadReport),
    Link(LinkReport),
}

impl Letter {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Delivery(_)
            | Self::Reply(_)
            | Self::Provisional(..)
            | Self::CommitNews(_)
            | Self::Located(..)
            | Self::Load(_)
            | Self::Link(_)
            | Self::Residents(_) => Priority::Request,
            Self::Shard(letter) => letter.priority(),
            Self::Snapshot(letter) => letter.priority(),
        }
    }

    pub(crate) fn verdict(copy: u64, verdict: Verdict) -> Self {
        Self::Reply(Reply { copy, verdict, timing: Default::default() })
    }
}
