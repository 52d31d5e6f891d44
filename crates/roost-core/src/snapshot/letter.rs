//! What copies and their sources say to each other.
//!
//! A version names one committed state of an object, wherever the object is and whoever leads its
//! shard. So rows are true whoever sends them and however late, and only proofs can grow old.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::copier::Page;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId, SiteId, Version};
use crate::io::Priority;
use crate::request::Location;
use crate::storage::Patch;
use crate::time::Instant;

/// Larger updates go behind requests.
const SMALL_UPDATE_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotLetter {
    /// To the object's shard, or to a relay or hub.
    Subscribe(Box<Subscribe>),
    News {
        object: ObjectKey,
        from: NodeId,
        news: News,
    },
    /// From a member of the shard to its leader.
    AskCommitted {
        from: NodeId,
        stamp: Stamp,
    },
    /// The rows as of `index`, or any later ones, may be served for `fresh_for` after the stamp.
    Committed {
        shard: ShardId,
        stamp: Stamp,
        index: LogIndex,
        fresh_for: Duration,
    },
}

impl SnapshotLetter {
    pub fn priority(&self) -> Priority {
        match self {
            Self::News { news: News::Rows(update), .. } if update.is_bulk() => Priority::Bulk,
            _ => Priority::Request,
        }
    }

    /// Whether the next renewal makes up for its loss, so that it needs no acknowledgement.
    pub fn is_expendable(&self) -> bool {
        matches!(self, Self::News { .. } | Self::Committed { .. })
    }
}

/// A moment on the asker's own clock, which the answer echoes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// Tells this start of the asker from earlier ones, whose clocks were other clocks.
    pub start: u64,
    pub at: Instant,
}

/// Begins or renews a subscription, and is always answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub object: ObjectKey,
    pub from: NodeId,
    pub rank: Rank,
    pub stamp: Stamp,
    pub position: Option<Position>,
    /// An update went missing, so the next must go on from `position`.
    pub is_lost: bool,
    /// A copy is sent no more pages than this.
    pub budget_bytes: usize,
    /// Spares a relay the search for the object.
    pub location: Option<Location>,
}

/// A subscriber's place in the tree. Whoever feeds it ranks above it, so no circle can last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Leaf,
    Relay,
    /// Asks only the owner, who never refers it.
    Hub,
}

/// How much of an object a copy has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    /// The key at which the next page begins. `None` once the copy is whole.
    pub unread: Option<Bytes>,
    pub held_bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    Rows(Box<Update>),
    /// The next shard to ask.
    Elsewhere(Location),
    /// The owner feeds enough nodes already, and the subscriber is to ask a relay or the hub.
    Crowded,
    /// The object's registrar has no such object, and will speak up if it is born.
    Unborn,
    /// The shard knows nothing of the object, and will speak up if it arrives.
    Unknown,
    /// Only these sites may hold a copy, and the subscriber's or its relay's is not among them.
    Confined(Vec<SiteId>),
    /// The sender has no whole state to give, for now.
    Waiting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub head: Head,
    /// They lead to `head` from what the subscriber was sent before.
    pub steps: Vec<Arc<Step>>,
    /// How far the subscriber's pages should have come. The empty key starts a copy afresh.
    pub unread: Option<Bytes>,
    /// Rows from `unread` on, as of `head`.
    pub page: Option<Arc<Page>>,
    /// `head`, or any later version, may be served for `fresh_for` after `stamp`.
    pub stamp: Stamp,
    pub fresh_for: Duration,
}

impl Update {
    /// Steps that lie between pages must not overtake them.
    fn is_bulk(&self) -> bool {
        let steps = self.steps.iter().map(|step| step.bytes);
        let bytes: usize = steps.chain(self.page.as_ref().map(|page| page.bytes)).sum();
        bytes > SMALL_UPDATE_BYTES || self.unread.as_ref().is_some_and(|key| !key.is_empty())
    }
}

/// A committed version of an object, and what goes with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub version: Version,
    pub schema: Option<u32>,
    pub confined_to: Vec<SiteId>,
    pub location: Location,
    pub owner: SiteId,
}

/// Every row that was written after `from`, as of `to`. It brings any version between to `to`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Step {
    pub from: Version,
    pub to: Version,
    pub changes: Patch,
    pub bytes: usize,
}

pub fn may_hold(confined_to: &[SiteId], site: SiteId) -> bool {
    confined_to.is_empty() || confined_to.contains(&site)
}
