//! Which answers a shard that has recovered still needs before it serves.
//!
//! An answer proves nothing if its shard has lost entries too: both may have forgotten that an object
//! passed between them on its way out. So it clears the asker only once the answerer's own audit has
//! found nothing. And an old map may lack the shard that an object went to, so the asker's must be
//! as full as the answerer's.

use std::collections::BTreeSet;

use roost_types::cluster::ClusterMap;
use roost_types::ids::ShardId;
use roost_types::wire::objects::AuditStanding;

use crate::txn::Txn;

#[derive(Default)]
pub struct Clearance {
    asked: BTreeSet<ShardId>,
    /// By their answers, or by an operator's order.
    cleared: BTreeSet<ShardId>,
}

impl Clearance {
    /// The live shards that it has not returned before.
    pub fn take_unasked(&mut self, txn: &Txn<'_>) -> Vec<ShardId> {
        txn.cx.map.live_shards().filter(|&it| it != txn.shard && self.asked.insert(it)).collect()
    }

    pub fn awaited(&self, txn: &Txn<'_>) -> impl Iterator<Item = ShardId> {
        let (map, own) = (&*txn.cx.map, txn.shard);
        map.live_shards().filter(move |&it| {
            it != own && !self.cleared.contains(&it) && !map.awaits_enlistment(it)
        })
    }

    pub fn on_standing(&mut self, map: &ClusterMap, peer: ShardId, standing: AuditStanding) {
        if standing.is_whole && standing.enlisted_shards <= enlisted_shards(map) {
            self.clear(peer);
        }
    }

    pub fn clear(&mut self, peer: ShardId) {
        self.cleared.insert(peer);
    }
}

pub fn enlisted_shards(map: &ClusterMap) -> u32 {
    map.shard_ids().filter(|&it| !map.awaits_enlistment(it)).count() as u32
}
