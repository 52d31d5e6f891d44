//! Reads a shard's confinements, for an operator who asks why a member is not replaced, or whether
//! an import would find a place for each object.

use std::ops::Bound;

use bytes::Bytes;
use roost_storage::{ShardView, Space};
use roost_types::ids::{ObjectKey, SiteId};

use crate::migration::lingering_sites;
pub use crate::migration::{BACKED_UP_ELSEWHERE, Claim, NO_PLACE, has_room, shard_in};
use crate::rows::{CONFINEMENTS, Presence, RowsExt, decode};

/// Each set of sites that objects in the shard are confined to, and how many are.
pub fn confinements(shard: &ShardView) -> Vec<(Vec<SiteId>, usize)> {
    let rows = shard.space(&CONFINEMENTS).under(b"", None, usize::MAX);
    rows.iter().map(|(sites, count)| (decode(sites), decode::<i64>(count) as usize)).collect()
}

/// Every object that the shard has rows of, with the sites that it confines the shard to.
pub fn objects_and_their_sites<'a>(
    shard: &'a ShardView,
    after: Option<&ObjectKey>,
) -> impl Iterator<Item = (ObjectKey, Vec<SiteId>)> + use<'a> {
    let before_objects = || Space(Bytes::from_static(&[ObjectKey::TAG]));
    let next = |space: &Space| shard.next_space(Bound::Excluded(space));
    let first = next(&after.map_or_else(before_objects, Space::from));
    std::iter::successors(first, next).map_while(|space| {
        let key = ObjectKey::try_from(space.0.clone()).ok()?;
        let sites = match Presence::of(&shard.space(&space)) {
            Presence::Here(header) if !header.confined_to.is_empty() => header.confined_to,
            _ => lingering_sites(shard, &key).unwrap_or_default(),
        };
        Some((key, sites))
    })
}
