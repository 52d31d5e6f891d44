//! How far a continuous backup has come with a shard's log.

use roost_storage::SpaceView;
use roost_types::ids::{LogIndex, SiteId};
use roost_types::wire::objects::EntryStamp;
use serde::{Deserialize, Serialize};

use super::RowsExt;

/// Under the empty key of the space `SHIPPING`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipping {
    pub run: u32,
    /// Where the operator says that the shard's store is. Its objects' confinements must include that.
    pub site: Option<SiteId>,
    /// The backup needs no entry up to here.
    pub shipped: Option<LogPoint>,
}

/// A committed entry, and the last stamp at or before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub stamp: EntryStamp,
    pub index: LogIndex,
}

/// Where a backup's stores lie. A backup that has several keeps this in the space `SHIPPING`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreSites {
    pub main: Option<SiteId>,
    /// For each other store, the sites whose shards send to it. It lies in the first.
    pub others: Vec<Vec<SiteId>>,
}

impl StoreSites {
    pub(crate) const ROW: &[u8] = b"s";

    /// Which of the other stores the shards of `site` send to. `None` is the main one.
    pub fn other_for(&self, site: SiteId) -> Option<usize> {
        self.others.iter().position(|sites| sites.contains(&site))
    }

    /// As [`Self::other_for`] its site. A shard whose site was removed may belong to one outside its
    /// objects' `confinements`, and then sends where a site within them all does.
    pub fn other_for_shard(&self, site: SiteId, confinements: &[Vec<SiteId>]) -> Option<usize> {
        let is_allowed = |site: &&SiteId| confinements.iter().all(|it| it.contains(site));
        let mut sites = [&site].into_iter().chain(confinements.iter().flatten());
        self.other_for(*sites.find(is_allowed).unwrap_or(&site))
    }

    pub fn site_of(&self, other: Option<usize>) -> Option<SiteId> {
        other.map_or(self.main, |other| self.others[other].first().copied())
    }

    /// Whether an object's backup stays within its confinement, in whichever of those sites it lives.
    pub fn respect(&self, confinement: &[SiteId]) -> bool {
        let mut stores = confinement.iter().map(|&site| self.site_of(self.other_for(site)));
        stores.all(|store| store.is_some_and(|store| confinement.contains(&store)))
    }

    /// `None` if no backup runs.
    pub(crate) fn in_space(shipping: &SpaceView) -> Option<Self> {
        let Shipping { site, .. } = shipping.read(b"")?;
        Some(shipping.read(Self::ROW).unwrap_or(Self { main: site, others: Vec::new() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_passes_to_a_site_outside_its_confinements_keeps_a_store_within_them() {
        let london = Vec::from_iter((5..11).map(SiteId));
        let stores = StoreSites { main: Some(SiteId(0)), others: vec![london.clone()] };
        assert_eq!(stores.other_for_shard(SiteId(11), &[]), None);
        assert_eq!(stores.other_for_shard(SiteId(11), &[london]), Some(0));
    }
}
