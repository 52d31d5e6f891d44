//! Lists a shard's objects for its neighbours and for every region, so that they need not ask a
//! distant registrar.
//!
//! The list is rows of the shard, so any member can read out a page, and a new leader has nothing
//! to rebuild. Arrivals are also sent round as they happen. An object that stays at its registrar,
//! as one with a minted id does in its own site, is in no list and costs nothing.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::Slot;
use roost_types::collections::Map;
use roost_types::ids::{MoveNumber, NodeId, ObjectKey, ShardId, SiteId};
use roost_types::time::Instant;

use crate::messages::{DirectoryMessage, LocationChange};
use crate::object::Object;
use crate::rows::{RESIDENTS, RowsExt, number, row};
use crate::txn::{OwnerOutputs, Txn};

/// A node sends its neighbours their bulletins in turn, one in this time. So they cost 200 packets
/// a second at most, and never a burst, however many neighbours and arrivals there are.
const BULLETIN_PACE: Duration = Duration::from_millis(5);
const SPARING_PACE: Duration = Duration::from_millis(100);

/// About 400 objects, which take a fraction of a millisecond to read.
const PAGE_BYTES: usize = 16 << 10;

/// The answer to a [`DirectoryMessage::Ask`]. `None` unless this node's replica is likely current.
pub fn residents_page(
    shards: &Shards,
    shard: ShardId,
    after: Option<u64>,
    is_wanted: impl Fn(&u64) -> bool,
) -> Option<DirectoryMessage> {
    shards.applied(shard).and(shards.leader_hint(shard))?;
    let rows = shards.storage().committed(shard, &RESIDENTS);
    let page = rows.page(b"", after.map(resident_row).as_deref(), PAGE_BYTES);
    let objects = page.rows.iter().map(|(row, _)| number(row)).filter(is_wanted).collect();
    Some(DirectoryMessage::Page {
        shard,
        after,
        objects,
        more_after: page.more_after.map(|it| number(&it)),
    })
}

fn resident_row(hash: u64) -> Bytes {
    row(&[&hash.to_be_bytes()])
}

/// The arrivals at all the shards that one node leads, which its neighbours have yet to hear of.
#[derive(Default)]
pub struct Bulletins {
    unsent: Map<NodeId, Vec<LocationChange>>,
    /// The keys of `unsent`, longest waiting first.
    turns: VecDeque<NodeId>,
    next_at: Instant,
}

impl Bulletins {
    fn add(&mut self, to: NodeId, change: LocationChange) {
        let unsent = self.unsent.entry(to).or_insert_with(|| {
            self.turns.push_back(to);
            Vec::new()
        });
        unsent.push(change);
    }

    pub fn validate(&self) {
        assert!(self.turns.iter().all(|node| self.unsent.contains_key(node)));
        assert_eq!(self.turns.len(), self.unsent.len(), "a bulletin would never be sent");
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.turns.is_empty()).then_some(self.next_at)
    }

    /// An arrival need not be committed first, since a hint may be wrong.
    pub fn flush(&mut self, cx: &Context, out: &mut OwnerOutputs) {
        let Some(to) = self.turns.pop_front_if(|_| self.next_at <= cx.now.instant) else { return };
        let pace = if cx.must_spare_network() { SPARING_PACE } else { BULLETIN_PACE };
        self.next_at = cx.now.instant + pace;
        let changes = self.unsent.remove(&to).expect("it has a turn");
        out.tell_residents(to, DirectoryMessage::Bulletin(changes));
    }
}

/// Lists an object that has come here, and tells the neighbours and every region.
///
/// Members find it in their replicas, so they are told only if it `has_moved`: their hints may
/// still point to where it was. For that reason even a move to its registrar is news.
pub fn list_resident(
    txn: &mut Txn<'_>,
    bulletins: &Mutex<Bulletins>,
    object: &Object,
    has_moved: bool,
) {
    if !is_its_registrar(txn, &object.key) {
        txn.put(&RESIDENTS, resident_row(object.key.stable_hash()), &());
    } else if !has_moved {
        return;
    }
    let change = change(txn, &object.key, Some(object.header.move_number));
    let (map, member_sites) = (&txn.cx.map, txn.log().member_sites(txn.cx));
    for site in map.neighbourhood(txn.site()) {
        let counterpart = map.counterpart(map.shard(txn.shard).anchor, site);
        let member = counterpart.filter(|_| !has_moved && member_sites.contains(&site));
        for &node in map.site(site).nodes.iter().filter(|&&node| Some(node) != member) {
            bulletins.lock().add(node, change);
        }
    }
    publish(txn, change, None);
}

/// Another shard has passed on a request from `origin`, whose region may lack the hint.
pub fn relist_resident(
    txn: &mut Txn<'_>,
    bulletins: &Mutex<Bulletins>,
    object: &Object,
    origin: Option<SiteId>,
) {
    if is_its_registrar(txn, &object.key) {
        return;
    }
    if !is_listed(txn, &object.key) {
        // It may be older than the list, or its slot may have left it since it came.
        list_resident(txn, bulletins, object, false);
    } else if let Some(region) = origin.map(|site| txn.cx.map.site(site).region) {
        publish(txn, change(txn, &object.key, Some(object.header.move_number)), Some(region));
    }
}

/// Tells every region, whose hints would lead here from afar. A neighbour loses one short hop.
pub fn announce_retirement(txn: &mut Txn<'_>, key: &ObjectKey) {
    if is_listed(txn, key) {
        publish(txn, change(txn, key, None), None);
    }
}

pub fn unlist_resident(txn: &mut Txn<'_>, key: &ObjectKey) {
    if is_listed(txn, key) {
        txn.remove(&RESIDENTS, resident_row(key.stable_hash()));
    }
}

fn publish(txn: &mut Txn<'_>, change: LocationChange, region: Option<SiteId>) {
    let message = DirectoryMessage::Publish { change, region };
    txn.outputs.tell_residents(txn.cx.me, message);
}

pub fn change(txn: &Txn<'_>, key: &ObjectKey, arrived_by: Option<MoveNumber>) -> LocationChange {
    LocationChange { object: key.stable_hash(), shard: txn.shard, arrived_by }
}

fn is_its_registrar(txn: &Txn<'_>, key: &ObjectKey) -> bool {
    txn.cx.map.registrar(Slot::of(key)) == txn.shard
}

fn is_listed(txn: &Txn<'_>, key: &ObjectKey) -> bool {
    txn.read::<()>(&RESIDENTS, &resident_row(key.stable_hash())).is_some()
}
