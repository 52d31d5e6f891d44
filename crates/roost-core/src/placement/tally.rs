//! Requests counted by site, and what they would have cost with the object elsewhere.

use std::cmp::Reverse;
use std::time::Duration;

use crate::cluster::ClusterMap;
use crate::ids::SiteId;
use crate::time::Timestamp;

/// Only the busiest sources are tried as owners, which keeps weighing linear in the sources.
const CANDIDATES: usize = 32;

/// Beyond this round trip a request is not near the site.
pub(super) const FAR: Duration = Duration::from_millis(7);

/// Demand may come back, so of sites that are about as good the one nearest the last is chosen:
/// the way back counts as this share of the requests.
const WAY_BACK: f32 = 0.3;

#[derive(Debug, Default)]
pub(super) struct Tally {
    /// Sorted by site.
    sources: Vec<(SiteId, u32)>,
    writes: u32,
    /// When the first request came, if there is one.
    began: Timestamp,
}

impl Tally {
    pub fn add(&mut self, from: SiteId, writes: bool, now: Timestamp) {
        self.merge([(from, 1)], writes.into(), now);
    }

    pub fn absorb(&mut self, later: &Self) {
        self.merge(later.sources(), later.writes, later.began);
    }

    fn merge(
        &mut self,
        sources: impl IntoIterator<Item = (SiteId, u32)>,
        writes: u32,
        began: Timestamp,
    ) {
        // A start in the future is left over from a clock that has since been set back.
        self.began = if self.is_empty() { began } else { self.began.min(began) };
        self.writes = self.writes.saturating_add(writes);
        for (from, count) in sources {
            match self.sources.binary_search_by_key(&from, |&(site, _)| site) {
                Ok(found) => self.sources[found].1 = self.sources[found].1.saturating_add(count),
                Err(gap) => self.sources.insert(gap, (from, count)),
            }
        }
    }

    pub fn clear(&mut self) {
        self.sources.clear();
        self.writes = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    pub fn began(&self) -> Timestamp {
        self.began
    }

    pub fn sources(&self) -> impl Iterator<Item = (SiteId, u32)> {
        self.sources.iter().copied()
    }

    pub fn requests(&self) -> u64 {
        self.sources().map(|(_, count)| u64::from(count)).sum()
    }

    fn sum(&self, weight: impl Fn(SiteId) -> f32) -> f32 {
        self.sources().map(|(source, count)| count as f32 * weight(source)).sum()
    }

    pub fn share_far_from(&self, map: &ClusterMap, site: SiteId) -> f32 {
        self.sum(|source| f32::from(map.rtt(source, site) > FAR)) / self.requests() as f32
    }

    /// By how many requests those that back `rival` exceed three to two. A request backs it if the
    /// move would save it at least a third of the distance moved, and a third of its own way.
    pub fn lead(&self, map: &ClusterMap, site: SiteId, rival: SiteId) -> f32 {
        let backs = |source| {
            let way = map.rtt(source, site);
            map.rtt(source, rival) + way.max(map.rtt(site, rival)) / 3 < way
        };
        self.sum(|source| if backs(source) { 1.0 } else { -1.5 })
    }

    pub fn mean_cost(&self, map: &ClusterMap, owner: SiteId) -> Duration {
        let micros = |site| map.rtt(owner, site).as_micros() as f32;
        // A write waits for the second-nearest neighbour.
        let commit = map.site(owner).nearest.get(1).map_or(0.0, |&neighbour| micros(neighbour));
        let total = self.sum(micros) + self.writes as f32 * commit;
        Duration::from_micros((total / self.requests() as f32) as u64)
    }

    /// For each request, had the object been in `rival` and not `site`.
    pub fn saving(&self, map: &ClusterMap, site: SiteId, rival: SiteId) -> Duration {
        self.mean_cost(map, site).saturating_sub(self.mean_cost(map, rival))
    }

    /// The best of the sites that `qualifies`, for an object that is now in `site`.
    pub fn cheapest(
        &self,
        map: &ClusterMap,
        site: SiteId,
        qualifies: &dyn Fn(SiteId) -> bool,
    ) -> Option<SiteId> {
        let is_worth_trying =
            |&(source, _): &(SiteId, u32)| map.rtt(source, site) >= super::MIN_SAVING / 2;
        let mut sources: Vec<_> = self.sources().filter(is_worth_trying).collect();
        sources.sort_by_key(|&(_, count)| Reverse(count));
        // An isolated site commits slowly, and a barred one not at all, so try its neighbour too.
        let with_neighbour = |(source, _): (SiteId, u32)| {
            let neighbour = map.site(source).nearest.first().copied();
            std::iter::once(source).chain(neighbour)
        };
        let mut candidates: Vec<_> =
            sources.into_iter().take(CANDIDATES).flat_map(with_neighbour).collect();
        candidates.sort_unstable();
        candidates.dedup();
        let cost =
            |&rival: &SiteId| self.mean_cost(map, rival) + map.rtt(site, rival).mul_f32(WAY_BACK);
        candidates.into_iter().filter(|&rival| rival != site && qualifies(rival)).min_by_key(cost)
    }
}
