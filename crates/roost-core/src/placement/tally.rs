//! Requests counted by site, and what they would have cost with the object elsewhere.

use std::cmp::Reverse;
use std::time::Duration;

use crate::cluster::ClusterMap;
use crate::ids::SiteId;

/// Only the busiest sources are tried as owners, which keeps weighing linear in the sources.
const RIVALS: usize = 8;

/// A move must save each request this share of the distance moved, on average...
const MARGIN_SHARE: f32 = 0.2;

/// ...and this much.
const LEAST_MARGIN_MICROS: f32 = 1500.0;

/// Beyond this round trip a request is not near the site.
const FAR: Duration = Duration::from_millis(7);

#[derive(Debug, Default)]
pub(super) struct Tally {
    /// Sorted by site.
    sources: Vec<(SiteId, u32)>,
    writes: u32,
}

/// A site that would have served the requests clearly sooner.
pub(super) struct Rival {
    pub site: SiteId,
    pub saving: Duration,
    /// Its advantage beyond the margin, counted in requests from the site itself.
    pub evidence: f32,
}

impl Tally {
    pub fn add(&mut self, from: SiteId, writes: bool) {
        self.add_many(from, 1);
        self.writes = self.writes.saturating_add(writes.into());
    }

    pub fn absorb(&mut self, other: &Self) {
        for (site, count) in other.sources() {
            self.add_many(site, count);
        }
        self.writes = self.writes.saturating_add(other.writes);
    }

    fn add_many(&mut self, from: SiteId, count: u32) {
        match self.sources.binary_search_by_key(&from, |&(site, _)| site) {
            Ok(found) => self.sources[found].1 = self.sources[found].1.saturating_add(count),
            Err(gap) => self.sources.insert(gap, (from, count)),
        }
    }

    pub fn clear(&mut self) {
        self.sources.clear();
        self.writes = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    pub fn sources(&self) -> impl Iterator<Item = (SiteId, u32)> {
        self.sources.iter().copied()
    }

    pub fn requests(&self) -> u64 {
        self.sources().map(|(_, count)| u64::from(count)).sum()
    }

    pub fn share_far_from(&self, map: &ClusterMap, site: SiteId) -> f32 {
        let far = self.sources().filter(|&(source, _)| map.rtt(source, site) > FAR);
        far.map(|(_, count)| count as f32).sum::<f32>() / self.requests() as f32
    }

    /// Over all the requests, had the object been in `rival` and not `site`.
    pub fn saving_micros(&self, map: &ClusterMap, site: SiteId, rival: SiteId) -> f32 {
        self.cost_micros(map, site) - self.cost_micros(map, rival)
    }

    fn cost_micros(&self, map: &ClusterMap, owner: SiteId) -> f32 {
        let micros = |site| map.rtt(owner, site).as_micros() as f32;
        let travel: f32 = self.sources().map(|(site, count)| count as f32 * micros(site)).sum();
        // A write waits for the second-nearest neighbour.
        let commit = map.site(owner).nearest.get(1).map_or(0.0, |&neighbour| micros(neighbour));
        travel + self.writes as f32 * commit
    }

    /// The cheapest of the sites that beat `site` by the margin.
    pub fn best_rival(
        &self,
        map: &ClusterMap,
        site: SiteId,
        allows: &dyn Fn(SiteId) -> bool,
    ) -> Option<Rival> {
        let mut sources: Vec<_> = self.sources().filter(|&(source, _)| source != site).collect();
        sources.sort_by_key(|&(_, count)| Reverse(count));
        // An isolated site commits slowly, and a barred one not at all, so try its neighbour too.
        let with_neighbour = |(source, _): (SiteId, u32)| {
            let neighbour = map.site(source).nearest.iter().copied().find(|&near| allows(near));
            allows(source).then_some(source).into_iter().chain(neighbour)
        };
        let candidates = sources.into_iter().take(RIVALS).flat_map(with_neighbour);
        candidates.filter_map(|rival| self.rival(map, site, rival)).max_by_key(|rival| rival.saving)
    }

    fn rival(&self, map: &ClusterMap, site: SiteId, rival: SiteId) -> Option<Rival> {
        let requests = self.requests() as f32;
        let distance = map.rtt(site, rival).as_micros() as f32;
        let margin = (distance * MARGIN_SHARE).max(LEAST_MARGIN_MICROS);
        let saving = self.saving_micros(map, site, rival) / requests;
        (saving > margin).then(|| Rival {
            site: rival,
            saving: Duration::from_micros(saving as u64),
            evidence: requests * (saving - margin) / (distance.max(saving) - margin),
        })
    }
}
