//! Keeps every copy of a confined object within its sites.
//!
//! A shard takes such an object only if all its members lie within them, and while it has the
//! object or anything that it has left, repair may pick new members only there.

use roost_api::runtime::Failure;
use roost_types::cluster::ClusterMap;
use roost_types::codec;
use roost_types::ids::{ShardId, SiteId};

use crate::object::Object;
use crate::rows::{CONFINEMENTS, RowsExt, SHIPPING, StoreSites, decode};
use crate::txn::Txn;

pub const BACKED_UP_ELSEWHERE: &str = "the continuous backup would copy it out of those sites; see \
                                       `--site` and `--also` of `roost backup start`";

/// Whether the members that a shard would choose all lie within `sites`. Empty allows any.
pub fn would_lie_within(map: &ClusterMap, shard: ShardId, sites: &[SiteId]) -> bool {
    let mut members = map.candidates(map.shard(shard).anchor).take(roost_types::cluster::MEMBERS);
    sites.is_empty() || members.all(|node| sites.contains(&map.node(node).site))
}

pub(super) fn lies_within(txn: &Txn<'_>, sites: &[SiteId]) -> bool {
    sites.is_empty() || txn.log().member_sites(txn.cx).iter().all(|site| sites.contains(site))
}

/// Every order that confines an object must pass this. A shard ships nothing while it has an object
/// that its store may not hold, and no later time can then be restored.
pub(super) fn check_backup(txn: &Txn<'_>, sites: &[SiteId]) -> Result<(), Failure> {
    match StoreSites::in_space(&txn.space(&SHIPPING)).is_none_or(|it| it.respect(sites)) {
        true => Ok(()),
        false => Err(Failure::refused("no_place", BACKED_UP_ELSEWHERE)),
    }
}

pub fn set_confinement(txn: &mut Txn<'_>, object: &mut Object, sites: Vec<SiteId>) {
    count_confinement(txn, &sites, 1);
    let before = std::mem::replace(&mut object.header.confined_to, sites);
    count_confinement(txn, &before, -1);
}

pub(super) fn count_confinement(txn: &mut Txn<'_>, sites: &[SiteId], change: i64) {
    if sites.is_empty() {
        return;
    }
    let row = codec::encode(&sites);
    match txn.read::<i64>(&CONFINEMENTS, &row).unwrap_or(0) + change {
        0 => txn.remove(&CONFINEMENTS, row),
        count => txn.put(&CONFINEMENTS, row, &count),
    };
    publish_confinement(txn);
}

pub fn publish_confinement(txn: &mut Txn<'_>) {
    txn.confine(common_confinement(txn));
}

/// The sites that all the shard's objects allow. `None` allows any.
pub(super) fn common_confinement(txn: &Txn<'_>) -> Option<Vec<SiteId>> {
    let rows = txn.space(&CONFINEMENTS).under(b"", None, usize::MAX);
    let sets = rows.iter().map(|(sites, _)| decode::<Vec<SiteId>>(sites));
    sets.reduce(|mut common, sites| {
        common.retain(|site| sites.contains(site));
        common
    })
}
