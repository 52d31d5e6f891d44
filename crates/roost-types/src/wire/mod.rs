//! Every message that passes between nodes. Any of them may be lost, repeated or reordered.
//!
//! A link carries [`PeerMessage`]s. One is either what members of a shard say to each other
//! ([`raft`]), or a [`packet`] of [`envelope`]s. An envelope holds a [`Message`]: a request, a
//! reply, or one of the messages of [`objects`], of the directory ([`residents`]) or of read
//! replicas ([`snapshot`]).
//!
//! The [encoding](crate::codec) is positional, so a change to any type here, or to the
//! [requests](crate::request) and [rows](crate::rows) that it carries, changes the wire's format.

pub mod broadcast;
mod common;
mod compression;
pub mod envelope;
pub mod objects;
pub mod packed_batch;
pub mod packet;
pub mod raft;
pub mod residents;
pub mod snapshot;

use std::time::Duration;

use roost_api::runtime::DeployNumber;
use serde::{Deserialize, Serialize};

pub use self::common::{Address, Pass, Priority};
use self::objects::{EntryStamp, OwnerMessage};
use self::packet::Datagram;
use self::raft::{CommitNews, Condition, ShardMessage};
use self::residents::DirectoryMessage;
use self::snapshot::SnapshotMessage;
use crate::cluster::LinkReport;
use crate::ids::{NodeId, ObjectKey, ShardId};
use crate::request::{Delivery, Location, Reply, Verdict};
use crate::time::Instant;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Between members of a shard, on their direct link. The router carries it round a slow one.
    Shard(ShardMessage),
    Route(Datagram),
    /// These take the place of the two above while a continuous backup runs, with their sender's stamp.
    /// From wire version 8 on.
    StampedShard(EntryStamp, ShardMessage),
    StampedRoute(EntryStamp, Datagram),
}

impl PeerMessage {
    /// What it carries from one member of a shard to another, directly or by a relay.
    pub fn between_members(&self) -> Option<&ShardMessage> {
        match self {
            Self::Shard(message) | Self::StampedShard(_, message) => Some(message),
            Self::Route(datagram) | Self::StampedRoute(_, datagram) => match &datagram.body {
                packet::DatagramBody::Shard(message) => Some(message),
                _ => None,
            },
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Shard(message) | Self::StampedShard(_, message) => message.priority(),
            Self::Route(message) | Self::StampedRoute(_, message) => message.priority(),
        }
    }

    pub fn datagram(&self) -> Option<&Datagram> {
        match self {
            Self::Route(datagram) | Self::StampedRoute(_, datagram) => Some(datagram),
            Self::Shard(_) | Self::StampedShard(..) => None,
        }
    }

    pub fn stamp(&self) -> Option<EntryStamp> {
        match *self {
            Self::StampedShard(stamp, _) | Self::StampedRoute(stamp, _) => Some(stamp),
            Self::Shard(_) | Self::Route(_) => None,
        }
    }

    #[must_use]
    pub fn with_stamp(self, stamp: Option<EntryStamp>) -> Self {
        match (self, stamp) {
            (Self::Shard(message), Some(stamp)) => Self::StampedShard(stamp, message),
            (Self::Route(datagram), Some(stamp)) => Self::StampedRoute(stamp, datagram),
            (message, _) => message,
        }
    }
}

/// What the router carries, at best effort, between any two places in the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Delivery(Delivery),
    Reply(Reply),
    /// No client may see it until the condition is met.
    Provisional(Condition, Reply),
    CommitNews(CommitNews),
    Shard(OwnerMessage),
    Snapshot(SnapshotMessage),
    /// To a gateway that used the object just before it moved.
    Located(ObjectKey, Location),
    Residents(DirectoryMessage),
    Load(LoadReport),
    Link(LinkReport),
    /// To a gateway whose calls wait because the shard or its node has too many, with any wait that
    /// replies do not show. From wire version 6 on.
    Behind(ShardId, Option<Duration>),
    /// From wire version 6 on.
    Balance(BalanceReport),
    /// A provisional reply that logged nothing. A quorum of the condition's voters must also have been
    /// [present](raft::TermPresence) for a message with a later stamp than this. From wire version 6 on.
    ProvisionalRead(Condition, Instant, Reply),
    /// As [`Self::Shard`], once a continuous backup has been started. From wire version 6 on.
    Stamped(EntryStamp, OwnerMessage),
    /// Takes the place of `Snapshot` once its sender knows of a deploy, which needs wire version 6.
    SnapshotUnder(DeployNumber, SnapshotMessage),
    /// From wire version 6 on.
    Broadcast(Box<broadcast::Broadcast>),
    /// Those of the shards that the sender leads, to the nodes nearby. From wire version 8 on.
    HotSpots(Vec<HotSpot>),
    /// From wire version 8 on.
    Lateness(LatenessReport),
}

impl Message {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Delivery(_)
            | Self::Reply(_)
            | Self::Provisional(..)
            | Self::ProvisionalRead(..)
            | Self::CommitNews(_)
            | Self::Located(..)
            | Self::Load(_)
            | Self::HotSpots(_)
            | Self::Link(_)
            | Self::Behind(..)
            | Self::Balance(_)
            | Self::Lateness(_)
            | Self::Broadcast(_)
            | Self::Residents(_) => Priority::Request,
            Self::Shard(message) | Self::Stamped(_, message) => message.priority(),
            Self::Snapshot(message) | Self::SnapshotUnder(_, message) => message.priority(),
        }
    }

    /// Provisional or not.
    pub fn reply(&self) -> Option<&Reply> {
        match self {
            Self::Reply(reply) | Self::Provisional(_, reply) | Self::ProvisionalRead(.., reply) => {
                Some(reply)
            }
            _ => None,
        }
    }

    /// No proof or copy reaches a node ahead of the latest deploy that its sender knows of.
    pub fn snapshot(known: DeployNumber, message: SnapshotMessage) -> Self {
        match known {
            DeployNumber::NONE => Self::Snapshot(message),
            _ => Self::SnapshotUnder(known, message),
        }
    }

    pub fn verdict(try_id: u64, verdict: Verdict) -> Self {
        Self::Reply(Reply { try_id, verdict, timing: Default::default() })
    }
}

/// From a node that is filling.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadReport {
    pub node: NodeId,
    pub wait: Duration,
}

/// An object whose calls take a marked share of a thread.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotSpot {
    /// Its key's hash.
    pub object: u64,
    pub shard: ShardId,
    /// That share.
    pub heat: f32,
}

/// Between nearby nodes, while the rounds of one of them are late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatenessReport {
    pub node: NodeId,
    /// What stalls have lately added to an input's wait, at worst.
    pub wait: Duration,
    /// Its stalls, as a share of its work.
    pub starved_percent: u32,
    /// It wants reports in return.
    pub is_in_question: bool,
    pub is_slow: bool,
}

/// Between nearby nodes, while one of them is strained or has given shards away.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BalanceReport {
    pub node: NodeId,
    /// That of the shards which it leads, as so many reads a second.
    pub work: u32,
    pub strain: Strain,
    /// It should be handed no shard with this much work or more.
    pub room: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strain {
    /// It has time for another's shard.
    Calm,
    /// It keeps up, with little time left.
    Busy,
    /// It keeps up, in long rounds.
    Slow,
    /// A shard has more calls than it can take.
    Behind,
}
