//! The names and numbers that every part of the core shares.

use std::fmt;

use bytes::Bytes;
use roost_api::limits::{InvalidId, is_valid_id};
use roost_api::runtime::Address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// A position in the cluster map's sites. Never reused.
    SiteId(u16);
    /// A position in the cluster map's nodes. Never reused.
    NodeId(u32);
    /// A position in the cluster map's shards. Never reused.
    ShardId(u32);
    /// A shard has at most one leader in each term.
    Term(u64);
    /// A position in a shard's log. The first entry is 1.
    LogIndex(u64);
    /// Rises with each turn that writes an object, and never falls, even across deletion.
    Version(u64);
    /// Rises with each move of an object, so the higher of two locations is the newer.
    MoveNumber(u64);
    /// A position in the channel from one shard to another. The first record is 1.
    ChannelSeq(u64);
}

/// One start of one node.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u128);

/// The incarnations of a node that have each begun with all that the one before had synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streak(pub u64);

impl Incarnation {
    /// Its upper half. One that is drawn at random begins a streak of its own.
    pub fn streak(self) -> Streak {
        Streak((self.0 >> u64::BITS) as u64)
    }

    pub fn within(self, Streak(streak): Streak) -> Self {
        Self(u128::from(streak) << u64::BITS | u128::from(self.0 as u64))
    }

    /// A name for it that JSON can hold.
    pub fn tag(self) -> u64 {
        xxh3_64(&self.0.to_le_bytes())
    }
}

impl Term {
    /// An election every second would take 136 years to use them up.
    const GENERATION_BITS: u32 = 32;

    /// Only a [waiver](crate::cluster::Waiver) begins a new one.
    pub fn generation(self) -> u64 {
        self.0 >> Self::GENERATION_BITS
    }

    pub fn first_of_generation(self) -> Self {
        Self(self.generation() << Self::GENERATION_BITS)
    }

    /// The first term of the next.
    pub fn next_generation(self) -> Self {
        Self((self.generation() + 1) << Self::GENERATION_BITS)
    }
}

/// Stands for the random id that a cluster is founded with.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterId(pub u64);

impl ClusterId {
    pub fn of(id: &str) -> Self {
        Self(xxh3_64(id.as_bytes()))
    }
}

/// An object's full name, `tenant/class/id`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct ObjectKey(Bytes);

impl ObjectKey {
    /// Marks the key as an object's, so that it is also the name of the object's space.
    pub const TAG: u8 = b'o';

    pub fn new(tenant: &str, class: &str, id: &str) -> Result<Self, InvalidId> {
        if tenant.contains('/') || class.contains('/') {
            return Err(InvalidId);
        }
        let parts = [&[Self::TAG], tenant.as_bytes(), b"/", class.as_bytes(), b"/", id.as_bytes()];
        Bytes::from(parts.concat()).try_into()
    }

    pub fn tenant(&self) -> &str {
        self.part(0)
    }

    /// No tenant's name starts with an underscore.
    pub fn is_roosts_own(&self) -> bool {
        self.as_bytes().get(1) == Some(&b'_')
    }

    pub fn class(&self) -> &str {
        self.part(1)
    }

    pub fn id(&self) -> &str {
        self.part(2)
    }

    #[inline]
    pub fn class_and_id(&self) -> (&str, &str) {
        let mut slashes = (0..self.0.len()).filter(|&at| self.0[at] == b'/');
        let [class, id] = [(); 2].map(|()| slashes.next().expect("checked on construction") + 1);
        let both = str::from_utf8(&self.0[class..]).expect("checked on construction");
        (&both[..id - class - 1], &both[id - class..])
    }

    /// How the tenant's other objects know it.
    pub fn address(&self) -> Address {
        Address { class: self.class().to_owned(), id: self.id().to_owned() }
    }

    /// The same on every node and in every release.
    pub fn stable_hash(&self) -> u64 {
        xxh3_64(&self.0)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    #[inline]
    fn part(&self, position: usize) -> &str {
        let mut rest = &self.0[1..];
        let slash = |rest: &[u8]| rest.iter().position(|&byte| byte == b'/').unwrap_or_default();
        (0..position).for_each(|_| rest = &rest[slash(rest) + 1..]);
        let part = if position < 2 { &rest[..slash(rest)] } else { rest };
        str::from_utf8(part).expect("checked on construction")
    }
}

impl TryFrom<Bytes> for ObjectKey {
    type Error = InvalidId;

    fn try_from(bytes: Bytes) -> Result<Self, InvalidId> {
        let name = bytes.strip_prefix(&[Self::TAG]).ok_or(InvalidId)?;
        let name = str::from_utf8(name).map_err(|_| InvalidId)?;
        // The tenant and the class are held to an id's rule too, since the store limits its keys.
        if name.splitn(3, '/').filter(|part| is_valid_id(part)).count() < 3 {
            return Err(InvalidId);
        }
        Ok(Self(bytes))
    }
}

impl fmt::Debug for ObjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0[1..]).fmt(f)
    }
}
