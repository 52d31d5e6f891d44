//! Lists a shard's objects for the nodes near it, so that they need not ask a distant registrar.
//!
//! The list is rows of the shard, so any member can read out a page, and a new leader has nothing
//! to rebuild. Arrivals are also sent round as they happen. Departures are not: a node that still
//! lists the object loses one short hop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::layout::{RESIDENTS, Typed, number, row};
use super::tenure::Owner;
use crate::cluster::Slot;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{NodeId, ObjectKey, ShardId};
use crate::io::{Address, Letter};
use crate::shard::Shards;
use crate::time::Instant;

/// A node sends its neighbours their bulletins in turn, one in this time. So they cost 200 packets
/// a second at most, and never a burst, however many neighbours and arrivals there are.
const BULLETIN_PACE: Duration = Duration::from_millis(5);
const SPARING_PACE: Duration = Duration::from_millis(100);

/// About 400 objects, which take a fraction of a millisecond to read.
const PAGE_BYTES: usize = 16 << 10;

/// Objects are named by [`ObjectKey::stable_hash`]. Any of these may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ResidentsLetter {
    /// To a member of the shard: which objects follow `after`?
    Ask {
        shard: ShardId,
        after: Option<u64>,
        asker: NodeId,
    },
    Page {
        shard: ShardId,
        after: Option<u64>,
        objects: Vec<u64>,
        more_after: Option<u64>,
    },
    Arrived {
        shard: ShardId,
        objects: Vec<u64>,
    },
}

impl ResidentsLetter {
    /// The answer to an [`Ask`](Self::Ask). `None` unless this node's replica is likely current.
    pub fn page(shards: &Shards, shard: ShardId, after: Option<u64>) -> Option<Self> {
        shards.applied(shard).and(shards.leader_hint(shard))?;
        let rows = shards.storage().committed(shard, &RESIDENTS);
        let page = rows.page(b"", after.map(resident_row).as_deref(), PAGE_BYTES);
        let objects = page.rows.iter().map(|(row, _)| number(row)).collect();
        Some(Self::Page {
            shard,
            after,
            objects,
            more_after: page.more_after.map(|it| number(&it)),
        })
    }
}

fn resident_row(hash: u64) -> Bytes {
    row(&[&hash.to_be_bytes()])
}

/// The arrivals at all the shards that one node leads, which its neighbours have yet to hear of.
#[derive(Default)]
pub(super) struct Bulletins {
    unsent: Map<NodeId, BTreeMap<ShardId, Vec<u64>>>,
    /// The keys of `unsent`, longest waiting first.
    turns: VecDeque<NodeId>,
    next_at: Instant,
}

impl Bulletins {
    fn add(&mut self, to: NodeId, shard: ShardId, object: u64) {
        let unsent = self.unsent.entry(to).or_insert_with(|| {
            self.turns.push_back(to);
            BTreeMap::new()
        });
        unsent.entry(shard).or_default().push(object);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.turns.is_empty()).then_some(self.next_at)
    }

    /// An arrival need not be committed first, since a hint may be wrong.
    pub fn flush(&mut self, cx: &mut Context) {
        let Some(to) = self.turns.pop_front_if(|_| self.next_at <= cx.now.instant) else { return };
        let pace = if cx.must_spare_network() { SPARING_PACE } else { BULLETIN_PACE };
        self.next_at = cx.now.instant + pace;
        for (shard, objects) in self.unsent.remove(&to).expect("it has a turn") {
            let letter = ResidentsLetter::Arrived { shard, objects };
            cx.post(Address::Node(to), Letter::Residents(letter));
        }
    }
}

impl Owner<'_> {
    /// Unless it is listed already, or is at its registrar, where a gateway would look anyway.
    ///
    /// Members find it in their replicas, so they are told only if it `has_moved`: their caches may
    /// still point to where it was.
    pub fn list_resident(&mut self, key: &ObjectKey, has_moved: bool) {
        if self.cx.map.registrar(Slot::of(key)) == self.shard || self.is_listed(key) {
            return;
        }
        let hash = key.stable_hash();
        self.put(&RESIDENTS, resident_row(hash), &());
        let (map, member_sites) = (&self.cx.map, self.log.member_sites(self.cx));
        for site in map.neighbourhood(self.site()) {
            let counterpart = map.counterpart(map.shard(self.shard).anchor, site);
            let member = counterpart.filter(|_| !has_moved && member_sites.contains(&site));
            for &node in map.site(site).nodes.iter().filter(|&&node| Some(node) != member) {
                self.capacity.bulletins.add(node, self.shard, hash);
            }
        }
    }

    pub fn unlist_resident(&mut self, key: &ObjectKey) {
        if self.is_listed(key) {
            self.remove(&RESIDENTS, resident_row(key.stable_hash()));
        }
    }

    fn is_listed(&self, key: &ObjectKey) -> bool {
        self.read::<()>(&RESIDENTS, &resident_row(key.stable_hash())).is_some()
    }
}
