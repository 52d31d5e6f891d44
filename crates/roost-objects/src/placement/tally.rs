//! Requests counted by site, and what they would have cost with the object elsewhere.

use roost_types::cluster::{ClusterMap, MEMBERS};
use roost_types::ids::SiteId;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::Situation;
use super::cost::Costs;

/// Only the busiest sources and their neighbours are tried as owners, which keeps the work linear
/// in the sources.
const BUSIEST: usize = 16;

/// Counts are fractions, since old requests fade. It is stored in channel records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Sorted by site. A site stays, however far its count has faded.
    sources: Vec<(SiteId, f32)>,
    /// The sum of the counts, and the part of it that is writes.
    requests: f32,
    writes: f32,
    /// When the first request came, if there is one.
    began: Timestamp,
}

/// What requests would have saved with their object in another site, in milliseconds for each.
pub(super) struct Saving {
    pub mean: f32,
    /// The mean of gains and losses alike.
    pub stake: f32,
    /// The standard error of `mean`, if the sites are in truth equally good.
    pub error: f32,
}

impl Tally {
    pub(super) fn add(&mut self, from: SiteId, writes: bool, now: Timestamp) {
        // A start in the future is left over from a clock that has since been set back.
        self.began = if self.requests == 0.0 { now } else { self.began.min(now) };
        *self.count_of(from) += 1.0;
        self.requests += 1.0;
        self.writes += f32::from(writes);
    }

    fn count_of(&mut self, site: SiteId) -> &mut f32 {
        let found = self.sources.binary_search_by_key(&site, |&(source, _)| source);
        let position = found.inspect_err(|&gap| self.sources.insert(gap, (site, 0.0)));
        &mut self.sources[position.unwrap_or_else(|gap| gap)].1
    }

    /// Lists the site, without a request.
    pub(super) fn list(&mut self, site: SiteId) {
        self.count_of(site);
    }

    /// Lists the other's sites too, without their requests.
    pub(super) fn with_sites_of(mut self, other: &Self) -> Self {
        other.sources().for_each(|(site, _)| self.list(site));
        self
    }

    /// Leaves out the sites that the map is too old to know.
    pub(super) fn within(mut self, map: &ClusterMap) -> Self {
        self.sources.retain(|&(site, _)| map.has_site(site));
        self.requests = self.count_where(|_| true);
        self.writes = self.writes.min(self.requests);
        self
    }

    pub(super) fn scale(&mut self, factor: f32) {
        self.sources.iter_mut().for_each(|(_, count)| *count *= factor);
        self.requests *= factor;
        self.writes *= factor;
    }

    pub(super) fn began(&self) -> Timestamp {
        self.began
    }

    pub(super) fn requests(&self) -> f32 {
        self.requests
    }

    pub(super) fn writes(&self) -> f32 {
        self.writes
    }

    pub fn sources(&self) -> impl ExactSizeIterator<Item = (SiteId, f32)> {
        self.sources.iter().copied()
    }

    pub(super) fn count_where(&self, matches: impl Fn(SiteId) -> bool) -> f32 {
        self.sources().filter(|&(site, _)| matches(site)).map(|(_, count)| count).sum()
    }

    /// The object had a reason to be where it is, which counts as one request from there.
    pub(super) fn saving(&self, situation: Situation<'_>, rival: SiteId) -> Saving {
        let site = situation.site;
        let (here, there) = (Costs::new(situation, site), Costs::new(situation, rival));
        let (mut sum, mut stakes, mut squares) = (0.0, 0.0, 0.0);
        for (source, count) in self.sources().chain([(site, 1.0)]) {
            let saved = here.of_request_from(source) - there.of_request_from(source);
            sum += count * saved;
            stakes += count * saved.abs();
            squares += count * saved * saved;
        }
        let [mean, stake, error] = [sum, stakes, f32::sqrt(squares)].map(|it| it / self.requests);
        Saving { mean, stake, error }
    }

    /// The sites that might serve these requests best, cheapest first.
    pub(super) fn candidates(&self, situation: Situation<'_>) -> impl Iterator<Item = SiteId> {
        let (map, mut busiest) = (situation.map, self.sources.clone());
        busiest.sort_by(|a, b| b.1.total_cmp(&a.1));
        busiest.truncate(BUSIEST);
        // The centre of a crowd may itself have sent nothing.
        let with_neighbours = |(source, _): (SiteId, f32)| {
            map.site(source).nearest.iter().copied().take(MEMBERS - 1).chain([source])
        };
        let mut sites: Vec<_> = busiest.into_iter().flat_map(with_neighbours).collect();
        sites.sort_unstable();
        sites.dedup();
        let priced = |owner| {
            let costs = Costs::new(situation, owner);
            let each = self.sources().map(|(source, count)| count * costs.of_request_from(source));
            (each.sum::<f32>(), owner)
        };
        let mut priced: Vec<_> = sites.into_iter().map(priced).collect();
        priced.sort_by(|a, b| a.0.total_cmp(&b.0));
        priced.into_iter().map(|(_, site)| site)
    }
}
