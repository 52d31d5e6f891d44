//! What the dispatcher carries.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMap;
use crate::ids::{NodeId, ShardId};
use crate::request::Verdict;
use crate::wire::{Address, Letter, Priority};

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
#[expect(clippy::large_enum_variant, reason = "nearly all are letters, which a box would slow")]
pub enum Content {
    Letter(Letter),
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
    /// A letter for the shard went to a node that neither leads it nor knows who does.
    Stranded {
        shard: ShardId,
    },
}

impl Envelope {
    pub fn is_bulk(&self) -> bool {
        matches!(&self.content, Content::Letter(letter) if letter.priority() == Priority::Bulk)
    }

    pub fn is_request(&self) -> bool {
        matches!(self.content, Content::Letter(Letter::Delivery(_)))
    }

    pub fn is_link_report(&self) -> bool {
        matches!(self.content, Content::Letter(Letter::Link(_)))
    }

    pub fn is_reply(&self) -> bool {
        matches!(self.content, Content::Letter(Letter::Reply(_) | Letter::Provisional(..)))
    }

    /// Whether an answer is likely to come back, on which an acknowledgement can ride.
    pub fn is_question(&self) -> bool {
        matches!(self.to, Address::Shard(_))
            || matches!(self.content, Content::Lookup(LeaderLookup::WhoLeads { .. }))
            || matches!(&self.content, Content::Letter(Letter::Snapshot(it)) if it.is_question())
    }

    /// Whether losing it costs only time, so that it is not worth an acknowledgement.
    pub fn is_expendable(&self) -> bool {
        match &self.content {
            Content::Letter(Letter::Snapshot(letter)) => letter.is_expendable(),
            Content::Letter(Letter::CommitNews(news)) => !news.is_awaited(),
            Content::Letter(letter) => {
                matches!(letter, Letter::Residents(_) | Letter::Load(_))
            }
            Content::Lookup(_) => false,
        }
    }

    /// Whether delivering it twice would do no harm.
    pub fn may_repeat(&self) -> bool {
        self.is_reply()
            || matches!(self.content, Content::Lookup(_) | Content::Letter(Letter::CommitNews(_)))
    }

    /// How long it may be held back, to share a packet with others.
    pub fn max_delay(&self) -> Duration {
        match &self.content {
            Content::Letter(Letter::CommitNews(news)) => news.max_delay(),
            Content::Letter(Letter::Residents(letter)) => letter.max_delay(),
            _ => Duration::ZERO,
        }
    }

    /// The leader that this envelope reveals to every node that it passes.
    pub fn leader(&self) -> Option<(ShardId, NodeId)> {
        match &self.content {
            Content::Lookup(LeaderLookup::Leads { shard, leader }) => Some((*shard, *leader)),
            Content::Letter(letter) if self.from_leader => {
                answering_shard(letter).map(|shard| (shard, self.origin))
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
pub fn answering_shard(letter: &Letter) -> Option<ShardId> {
    let (Letter::Reply(reply) | Letter::Provisional(_, reply)) = letter else { return None };
    match reply.verdict {
        Verdict::Answered { location, .. } => location.map(|location| location.shard),
        _ => None,
    }
}
