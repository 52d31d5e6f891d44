//! What copies and their sources say to each other.
//!
//! A version names one committed state of an object, wherever the object is and whoever leads its
//! shard. So rows are valid whoever sends them and however late. Only a proof of freshness can
//! expire.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Call, Caller};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId, SiteId, Version};
use crate::request::{Answer, Location};
use crate::rows::edit::Edit;
use crate::rows::{PackedPatch, Page};
use crate::time::Instant;
use crate::wire::packed_batch::{PackedBatch, PackedNews};
use crate::wire::{Address, Priority};

/// Larger updates go behind requests.
const SMALL_UPDATE_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// Between a leader and a holder, or either and their distributor.
    Bundle(Bundle),
    /// To the shard that a shared object has moved to.
    Shared(ObjectKey),
    /// From a node that wants a copy of its own, to a holder.
    Subscribe(Box<Subscribe>),
    /// From a holder to such a node.
    News {
        object: ObjectKey,
        news: News,
    },
    /// From a gateway to its region's holder.
    Read(Box<RegionalRead>),
    Answer {
        id: u64,
        answer: RegionalAnswer,
    },
    /// From a member of the shard to its leader, with objects that it has been asked for.
    AskCommitted {
        from: NodeId,
        stamp: Stamp,
        read: Vec<ObjectKey>,
    },
    /// The proof is of the rows as of `index`.
    Committed {
        shard: ShardId,
        index: LogIndex,
        proof: Proof,
    },
    /// In place of `News`, from wire version 8 on.
    PackedNews(PackedNews),
}

impl SnapshotMessage {
    pub fn priority(&self) -> Priority {
        let is_bulk = match self {
            Self::News { news, .. } => news.is_bulk(),
            Self::PackedNews(news) => news.is_bulk,
            Self::Bundle(bundle) => bundle.messages.iter().any(StreamMessage::is_bulk),
            _ => false,
        };
        if is_bulk { Priority::Bulk } else { Priority::Request }
    }

    /// Whether its receiver notices its loss, so that it needs no acknowledgement.
    pub fn is_expendable(&self) -> bool {
        match self {
            Self::News { .. }
            | Self::PackedNews(_)
            | Self::Committed { .. }
            | Self::Answer { .. } => true,
            Self::Bundle(bundle) => bundle.messages.iter().all(|it| it.source().is_some()),
            Self::Shared(_) | Self::Subscribe(_) | Self::Read(_) | Self::AskCommitted { .. } => {
                false
            }
        }
    }

    /// Whether it is always answered.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Subscribe(_) | Self::Read(_))
    }
}

/// Messages that share one hop of their way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bundle {
    pub messages: Vec<StreamMessage>,
}

/// What a shard's leader and a holder say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StreamMessage {
    Renewal(Renewal),
    Batch(StreamBatch),
    /// A renewal that leaves out objects which the holder still asks for by name. It stops asking for
    /// one by an item with no budget. Since wire version 6.
    Amendment(Renewal),
    /// In place of every batch, since wire version 6.
    Packed(PackedBatch),
    /// In place of that, from wire version 8 on.
    Compressed(PackedBatch),
}

impl StreamMessage {
    pub fn destination(&self) -> Address {
        match self {
            Self::Renewal(renewal) | Self::Amendment(renewal) => Address::Shard(renewal.shard),
            Self::Batch(batch) => Address::Node(batch.holder),
            Self::Packed(batch) | Self::Compressed(batch) => Address::Node(batch.holder),
        }
    }

    /// The shard whose rows it tells of, if it is a batch.
    pub fn source(&self) -> Option<ShardId> {
        match self {
            Self::Renewal(_) | Self::Amendment(_) => None,
            Self::Batch(batch) => Some(batch.shard),
            Self::Packed(batch) | Self::Compressed(batch) => Some(batch.shard),
        }
    }

    /// Roughly the memory of what it carries.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Renewal(renewal) | Self::Amendment(renewal) => size_of_val(&*renewal.items),
            Self::Batch(batch) => {
                batch.entries.iter().map(|it| it.news.bytes()).fold(0, usize::saturating_add)
            }
            Self::Packed(batch) | Self::Compressed(batch) => batch.body.len(),
        }
    }

    /// Whether somebody is waiting for it, so that a distributor must not hold it back.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Renewal(renewal) | Self::Amendment(renewal) => renewal.is_urgent,
            Self::Batch(batch) => batch.is_urgent,
            Self::Packed(batch) | Self::Compressed(batch) => batch.is_urgent,
        }
    }

    fn is_bulk(&self) -> bool {
        match self {
            Self::Renewal(_) | Self::Amendment(_) => false,
            Self::Batch(batch) => batch.is_bulk(),
            Self::Packed(batch) | Self::Compressed(batch) => batch.is_bulk,
        }
    }
}

/// Begins or renews a holder's stream from one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub shard: ShardId,
    pub holder: NodeId,
    /// The way back. The holder names itself to do without one.
    pub distributor: NodeId,
    pub stamp: Stamp,
    /// The holder is to get the shared objects of these classes. Sorted.
    pub classes: Vec<ClassHash>,
    /// For more copies of shared objects.
    pub has_room: bool,
    /// Every object that the holder has asked for by name, has refused, or has lost track of.
    pub items: Vec<InventoryItem>,
    /// The items are all that the holder has from this shard.
    pub is_inventory: bool,
    pub is_urgent: bool,
}

/// What a subscriber has of one object, and wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryItem {
    pub object: ObjectKey,
    /// Set if it asks for the object by name, for a copy of up to this size. Zero refuses one.
    pub budget_bytes: Option<usize>,
    /// A leader has told it so. That is how a new leader learns of it.
    pub is_shared: bool,
    pub position: Option<Position>,
    /// An update went missing, so the next must go on from `position`.
    pub is_lost: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamBatch {
    pub shard: ShardId,
    pub holder: NodeId,
    pub entries: Vec<ObjectNews>,
    pub seal: Seal,
    pub is_urgent: bool,
}

impl StreamBatch {
    pub(super) fn is_bulk(&self) -> bool {
        self.entries.iter().any(|it| it.news.is_bulk())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectNews {
    pub object: ObjectKey,
    pub news: News,
    /// If not, the holder keeps it only for as long as it asks for it by name.
    pub is_shared: bool,
}

/// What a batch says of the objects that it does not name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Seal {
    Nothing,
    /// The proof is of all the holder's whole copies from the shard, if they have this digest.
    Proved {
        digest: VersionDigest,
        proof: Proof,
        next_in: Duration,
    },
    /// The sender does not know what the holder has, or no longer leads.
    SendInventory,
}

/// Of a set of objects and their versions, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionDigest(u64);

impl VersionDigest {
    /// The stamp's random `start` keeps anyone from choosing ids whose hashes cancel.
    pub fn add(&mut self, stamp: Stamp, object: &ObjectKey, version: Version) {
        let of_object = xxh3_64_with_seed(object.as_bytes(), stamp.start);
        self.0 = self.0.wrapping_add(xxh3_64_with_seed(&version.0.to_le_bytes(), of_object));
    }

    #[must_use]
    pub fn with(self, part: Self) -> Self {
        Self(self.0.wrapping_add(part.0))
    }

    #[must_use]
    pub fn without(self, part: Self) -> Self {
        Self(self.0.wrapping_sub(part.0))
    }
}

/// A snapshot read that its gateway could not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionalRead {
    pub gateway: NodeId,
    pub id: u64,
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
    pub min_version: Version,
    pub follows_owner: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegionalAnswer {
    Answered(Answer, Origin),
    /// With where the holder's copy says that it is.
    AskOwner(Option<Location>),
}

/// Where an answer's object lives, as far as the node that answered knows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub owner: Option<SiteId>,
    pub location: Location,
}

/// Some state, or any later one, may be served for `fresh_for` after `stamp`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub stamp: Stamp,
    pub fresh_for: Duration,
}

/// A moment on the asker's own clock, which the answer echoes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// Tells this start of the asker from earlier ones, whose clocks were other clocks.
    pub start: u64,
    pub at: Instant,
}

/// Begins or renews a subscription to one object, or with a budget of zero ends it. It is always answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub from: NodeId,
    pub stamp: Stamp,
    pub item: InventoryItem,
    /// Spares the holder the search for the object.
    pub location: Option<Location>,
}

/// How much of an object a copy has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    /// The key at which the next page begins. `None` once the copy is whole.
    pub unread: Option<Bytes>,
    pub held_bytes: usize,
    /// Unless empty, it lets pages leave out the rows that the copy has already.
    pub outline: VecDeque<RangeHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    Rows(Box<Update>),
    /// The next shard to ask.
    Elsewhere(Location),
    /// The sender lacks the changes since the copy's version, and wants its outline.
    SendOutline,
    /// The object's registrar has no such object, and will speak up if it is born.
    Unborn,
    /// The shard knows nothing of the object, and will speak up if it arrives.
    Unknown,
    /// Only these sites may hold a copy, and the subscriber's or its holder's is not among them.
    Confined(Vec<SiteId>),
    /// The sender has no whole state to give, for now.
    Waiting,
    /// A holder's answer to a budget of zero, from wire version 8 on: what a copy would take.
    Quote {
        held_bytes: usize,
        changed_bytes_per_second: usize,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub head: Head,
    /// They lead to `head` from what the subscriber was sent before.
    pub deltas: Vec<Arc<Delta>>,
    /// How far the subscriber's pages should have come. The empty key starts a copy afresh.
    pub unread: Option<Bytes>,
    /// Rows from `unread` on, as of `head`.
    pub page: Option<Arc<Page>>,
    /// Parts of the page's span that it leaves out, since the copy has them.
    pub kept: Vec<RangeHash>,
    /// Of `head`.
    pub proof: Proof,
}

impl Update {
    /// Of the keys and values in it.
    pub fn bytes(&self) -> usize {
        let deltas = self.deltas.iter().map(|delta| delta.bytes);
        deltas.chain(self.page.as_ref().map(|page| page.bytes)).fold(0, usize::saturating_add)
    }
}

impl News {
    pub fn bytes(&self) -> usize {
        if let Self::Rows(update) = self { update.bytes() } else { 0 }
    }

    pub fn changed_rows(&self) -> usize {
        let Self::Rows(update) = self else { return 0 };
        update.deltas.iter().map(|delta| delta.changes.row_count()).sum()
    }

    /// Deltas that lie between pages must not overtake them.
    pub(super) fn is_bulk(&self) -> bool {
        let Self::Rows(update) = self else { return false };
        update.bytes() > SMALL_UPDATE_BYTES
            || update.unread.as_ref().is_some_and(|key| !key.is_empty())
    }
}

/// A committed version of an object, and what goes with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub version: Version,
    pub schema: Option<u32>,
    pub confined_to: Vec<SiteId>,
    pub location: Location,
    pub owner: SiteId,
}

/// Every row that was written after `from`, as of `to`. It brings any version between to `to`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delta {
    pub from: Version,
    pub to: Version,
    pub changes: PackedPatch,
    pub bytes: usize,
    /// Its changes as they are sent, if they are large. All receivers share that work.
    #[serde(skip)]
    pub(super) compressed: OnceLock<Vec<u8>>,
}

impl Delta {
    /// From this many bytes on it is compressed by itself, and only once.
    pub const LARGE_BYTES: usize = 1024;

    pub fn new(from: Version, to: Version, changes: PackedPatch) -> Self {
        let bytes = changes.edits().map(Edit::size).sum();
        Self { from, to, changes, bytes, compressed: OnceLock::new() }
    }
}

pub fn may_hold(confined_to: &[SiteId], site: SiteId) -> bool {
    confined_to.is_empty() || confined_to.contains(&site)
}

/// A span of a copy's rows, and their hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeHash {
    pub start: Bytes,
    /// Where the next begins, unless this is the last.
    pub end: Option<Bytes>,
    pub hash: u64,
}

impl RangeHash {
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.end.as_deref().is_none_or(|end| key < end)
    }
}

/// Of a tenant and one of its classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClassHash(u32);

impl ClassHash {
    pub fn of(object: &ObjectKey) -> Self {
        let key = object.as_bytes();
        Self(xxh3_64(&key[..key.len() - object.id().len()]) as u32)
    }
}
