//! Keeps every copy of a confined object within its sites.
//!
//! A shard takes such an object only if all its members lie within them, and while it has the
//! object, repair may pick new members only there.

use super::layout::{CONFINEMENTS, Typed, decode};
use super::object::Object;
use super::tenure::Owner;
use crate::cluster::ClusterMap;
use crate::codec;
use crate::ids::{ShardId, SiteId};

/// Whether the members that a shard would choose all lie within `sites`. Empty allows any.
pub(super) fn would_lie_within(map: &ClusterMap, shard: ShardId, sites: &[SiteId]) -> bool {
    let mut members = map.candidates(map.shard(shard).anchor).take(crate::cluster::MEMBERS);
    sites.is_empty() || members.all(|node| sites.contains(&map.node(node).site))
}

impl Owner<'_> {
    pub fn lies_within(&self, sites: &[SiteId]) -> bool {
        sites.is_empty() || self.log.member_sites(self.cx).iter().all(|site| sites.contains(site))
    }

    pub fn set_confinement(&mut self, object: &mut Object, sites: Vec<SiteId>) {
        self.count_confinement(&sites, 1);
        let before = std::mem::replace(&mut object.header.confined_to, sites);
        self.count_confinement(&before, -1);
    }

    pub fn count_confinement(&mut self, sites: &[SiteId], change: i64) {
        if sites.is_empty() {
            return;
        }
        let row = codec::encode(&sites);
        match self.read::<i64>(&CONFINEMENTS, &row).unwrap_or(0) + change {
            0 => self.remove(&CONFINEMENTS, row),
            count => self.put(&CONFINEMENTS, row, &count),
        };
        self.publish_confinement();
    }

    pub fn publish_confinement(&mut self) {
        let rows = self.log.space(&CONFINEMENTS).under(b"", None, usize::MAX);
        let sets = rows.iter().map(|(sites, _)| decode::<Vec<SiteId>>(sites));
        self.log.confine(sets.reduce(|mut common, sites| {
            common.retain(|site| sites.contains(site));
            common
        }));
    }
}
