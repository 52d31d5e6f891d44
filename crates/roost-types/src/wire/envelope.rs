//! What the dispatcher carries.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMap;
use crate::ids::{NodeId, ShardId};
use crate::request::Verdict;
use crate::wire::{Address, Message, Priority};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub origin: NodeId,
    pub to: Address,
    /// The node that is `to`, or is believed to lead it.
    pub target: NodeId,
    pub hops: u8,
    /// The origin leads the shard that its reply names.
    pub from_leader: bool,
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are messages, which a box would slow")]
pub enum Content {
    Message(Message),
    Lookup(LeaderLookup),
}

/// What routers tell each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderLookup {
    /// Answered only by the leader, at once or as soon as it is elected.
    WhoLeads {
        shard: ShardId,
        asker: NodeId,
    },
    Leads {
        shard: ShardId,
        leader: NodeId,
    },
    /// A message for the shard went to a node that neither leads it nor knows who does.
    Stranded {
        shard: ShardId,
    },
}

impl Envelope {
    pub fn is_bulk(&self) -> bool {
        matches!(&self.content, Content::Message(message) if message.priority() == Priority::Bulk)
    }

    pub fn is_request(&self) -> bool {
        matches!(self.content, Content::Message(Message::Delivery(_)))
    }

    pub fn is_link_report(&self) -> bool {
        matches!(self.content, Content::Message(Message::Link(_)))
    }

    pub fn is_reply(&self) -> bool {
        matches!(&self.content, Content::Message(message) if message.reply().is_some())
    }

    /// Whether an answer is likely to come back, on which an acknowledgement can ride.
    pub fn is_question(&self) -> bool {
        matches!(self.to, Address::Shard(_))
            || matches!(self.content, Content::Lookup(LeaderLookup::WhoLeads { .. }))
            || matches!(&self.content, Content::Message(Message::Snapshot(it) | Message::SnapshotUnder(_, it)) if it.is_question())
    }

    /// Whether losing it costs only time, so that it is not worth an acknowledgement.
    pub fn is_expendable(&self) -> bool {
        match &self.content {
            Content::Message(Message::Snapshot(message) | Message::SnapshotUnder(_, message)) => {
                message.is_expendable()
            }
            Content::Message(Message::CommitNews(news)) => !news.is_awaited(),
            Content::Message(message) => {
                matches!(
                    message,
                    Message::Residents(_)
                        | Message::Load(_)
                        | Message::HotSpots(_)
                        | Message::Behind(..)
                        | Message::Balance(_)
                        | Message::Lateness(_)
                )
            }
            Content::Lookup(_) => false,
        }
    }

    /// Whether delivering it twice would do no harm.
    pub fn may_repeat(&self) -> bool {
        self.is_reply()
            || matches!(self.content, Content::Lookup(_) | Content::Message(Message::CommitNews(_)))
    }

    /// How long it may be held back, to share a packet with others.
    pub fn max_delay(&self) -> Duration {
        match &self.content {
            Content::Message(Message::CommitNews(news)) => news.max_delay(),
            Content::Message(Message::Residents(message)) => message.max_delay(),
            _ => Duration::ZERO,
        }
    }

    /// The leader that this envelope reveals to every node that it passes.
    pub fn leader(&self) -> Option<(ShardId, NodeId)> {
        match &self.content {
            Content::Lookup(LeaderLookup::Leads { shard, leader }) => Some((*shard, *leader)),
            Content::Message(message) if self.from_leader => {
                answering_shard(message).map(|shard| (shard, self.origin))
            }
            _ => None,
        }
    }

    /// Whether the map has all that the envelope is addressed by. A newer map may have made it.
    pub fn fits(&self, map: &ClusterMap) -> bool {
        let to_is_known = match self.to {
            Address::Node(node) => node == self.target,
            Address::Shard(shard) => map.has_shard(shard),
        };
        to_is_known && map.has_node(self.target)
    }
}

/// The shard in which a reply says that its object is.
pub fn answering_shard(message: &Message) -> Option<ShardId> {
    match message.reply()?.verdict {
        Verdict::Answered { location, .. }
        | Verdict::ReadBy { location, .. }
        | Verdict::AnsweredAfter { location, .. } => location.map(|location| location.shard),
        _ => None,
    }
}
