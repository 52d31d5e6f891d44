//! The distances between nearby sites as they are now: the map's, but for links that are slow.
//!
//! A node that goes round one of its short links tells its neighbourhood, and says so again until
//! the link has healed. So every node of a metro sees the same slow links, also those that are not
//! its own. What is not repeated lapses. Only speed rests on any of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, MEMBERS};
use crate::ids::{NodeId, SiteId};
use crate::time::Instant;

/// A report is repeated this often, and outlives one lost repeat.
pub const REPORT_EVERY: Duration = Duration::from_millis(400);
const REPORT_LASTS: Duration = Duration::from_secs(1);
/// A way round is looked for through this many of a site's nearest others.
const RELAYS: usize = 12;

/// What one end of a link says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    pub from: NodeId,
    pub to: NodeId,
    /// By the best detour that it has found. With `None` the link has healed.
    pub rtt: Option<Duration>,
}

#[derive(Clone, Default)]
pub struct Distances {
    /// One at most for each end of each link. Nearly always empty.
    slow: Vec<SlowLink>,
    changes: u64,
}

#[derive(Clone)]
struct SlowLink {
    nodes: [NodeId; 2],
    sites: [SiteId; 2],
    rtt: Duration,
    /// The shortest way round it from each of its sites. Calls ask for it far more often than it changes.
    ways: [Duration; 2],
    until: Instant,
}

impl Distances {
    pub fn on_report(&mut self, map: &ClusterMap, now: Instant, report: LinkReport) {
        let LinkReport { from, to, rtt } = report;
        let Some((a, b)) = map.find_node(from).zip(map.find_node(to)) else { return };
        let (nodes, sites, until) = ([from, to], [a.site, b.site], now + REPORT_LASTS);
        let former = self.slow.extract_if(.., |link| link.nodes == nodes).next();
        self.changes += u64::from(former.map(|link| link.rtt) != rtt);
        self.slow.extend(rtt.map(|rtt| SlowLink { nodes, sites, rtt, ways: [rtt; 2], until }));
        self.find_ways(map);
    }

    /// Drops the reports that have lapsed. It needs no timer.
    pub fn tick(&mut self, map: &ClusterMap, now: Instant) {
        let lapsed = self.slow.extract_if(.., |link| link.until <= now).count() as u64;
        if lapsed > 0 {
            self.changes += lapsed;
            self.find_ways(map);
        }
    }

    fn find_ways(&mut self, map: &ClusterMap) {
        for nth in 0..self.slow.len() {
            let [a, b] = self.slow[nth].sites;
            self.slow[nth].ways = [self.way_round(map, a, b), self.way_round(map, b, a)];
        }
    }

    /// Whether all distances are the map's.
    pub fn is_calm(&self) -> bool {
        self.slow.is_empty()
    }

    /// Rises whenever a distance may have changed.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The round trip by the best path that is left. It is never less than the map's.
    pub fn rtt(&self, map: &ClusterMap, a: SiteId, b: SiteId) -> Duration {
        if let Some(link) = self.between(a, b).next() {
            return link.ways[usize::from(link.sites[0] != a)];
        }
        let is_slow = |end, relay| self.reported(end, relay).is_some();
        match map.relay(a, b).is_some_and(|relay| is_slow(a, relay) || is_slow(b, relay)) {
            true => self.way_round(map, a, b),
            false => map.rtt(a, b),
        }
    }

    /// To the second-quickest of the site's usual followers, which each commit of its shards takes.
    pub fn commit_rtt(&self, map: &ClusterMap, site: SiteId) -> Duration {
        if self.is_calm() {
            return map.commit_rtt(site);
        }
        let mut rtts = [Duration::MAX; MEMBERS - 1];
        for (rtt, &follower) in rtts.iter_mut().zip(&map.site(site).nearest) {
            *rtt = self.rtt(map, site, follower);
        }
        rtts.sort_unstable();
        Some(rtts[1]).filter(|&rtt| rtt < Duration::MAX).unwrap_or_default()
    }

    fn way_round(&self, map: &ClusterMap, a: SiteId, b: SiteId) -> Duration {
        let (mapped, reported) = (map.rtt(a, b), self.reported(a, b));
        let relays = map.site(a).nearest.iter().take(RELAYS).filter(|&&relay| relay != b);
        let ways = relays.map(|&relay| self.through(map, [a, b], relay));
        let shortest = ways.chain(reported.is_none().then(|| map.direct_rtt(a, b))).min();
        shortest.max(reported).map_or(mapped, |rtt| rtt.max(mapped))
    }

    /// Whether a slow link is gone round by a much longer way than this site seems to offer. Then one
    /// of the site's own links is most likely slow too, and is yet to be reported.
    pub fn doubts(&self, map: &ClusterMap, site: SiteId) -> bool {
        let mut others = self.slow.iter().filter(|link| !link.sites.contains(&site));
        others.any(|link| self.through(map, link.sites, site) * 2 < link.rtt)
    }

    fn through(&self, map: &ClusterMap, ends: [SiteId; 2], relay: SiteId) -> Duration {
        let hop =
            |end| map.direct_rtt(end, relay).max(self.reported(end, relay).unwrap_or_default());
        ends.into_iter().map(hop).sum()
    }

    fn reported(&self, a: SiteId, b: SiteId) -> Option<Duration> {
        self.between(a, b).map(|link| link.rtt).max()
    }

    fn between(&self, a: SiteId, b: SiteId) -> impl Iterator<Item = &SlowLink> {
        self.slow.iter().filter(move |link| link.sites == [a, b] || link.sites == [b, a])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Topology;

    const NOW: Instant = Instant(0);
    const DETOUR: Duration = Duration::from_micros(10_200);

    /// In it `iad2` is 1.6 ms from `iad3`, and reaches `iad1` through there.
    fn world() -> ClusterMap {
        let topology = Topology::parse(include_str!("../../../../topologies/rough-30.json"));
        ClusterMap::found(&topology.unwrap(), 1)
    }

    fn report(map: &ClusterMap, distances: &mut Distances, rtt: Option<Duration>) {
        let [from, to] = ["iad2", "iad3"].map(|it| map.site(map.site_named(it).unwrap()).nodes[0]);
        distances.on_report(map, NOW, LinkReport { from, to, rtt });
    }

    #[test]
    fn a_slow_link_lengthens_the_paths_that_cross_it_and_no_others() {
        let (map, mut distances) = (&world(), Distances::default());
        report(map, &mut distances, Some(DETOUR));
        let micros = |[a, b]: [&str; 2]| {
            distances.rtt(map, map.site_named(a).unwrap(), map.site_named(b).unwrap()).as_micros()
        };
        let pairs = [["iad3", "iad2"], ["iad1", "iad2"], ["iad1", "iad3"]];
        assert_eq!(pairs.map(micros), [10_200, 9600, 2000]);
    }

    #[test]
    fn a_commit_takes_the_second_quickest_follower_that_is_left() {
        let (map, mut distances) = (&world(), Distances::default());
        let site = map.site_named("iad3").unwrap();
        let (nearest, node) = (&map.site(site).nearest, |site| map.site(site).nodes[0]);
        assert_eq!(distances.commit_rtt(map, site), map.rtt(site, nearest[1]));
        let rtt = Some(Duration::from_millis(200));
        distances.on_report(map, NOW, LinkReport { from: node(site), to: node(nearest[1]), rtt });
        assert_eq!(distances.commit_rtt(map, site), distances.rtt(map, site, nearest[2]));
        assert!(distances.commit_rtt(map, site) > map.commit_rtt(site));
    }

    #[test]
    fn a_report_ends_when_the_link_heals_or_its_end_falls_silent() {
        let (map, mut distances) = (&world(), Distances::default());
        for rtt in [Some(DETOUR), Some(DETOUR), None] {
            report(map, &mut distances, rtt);
        }
        assert_eq!((distances.is_calm(), distances.changes()), (true, 2));
        report(map, &mut distances, Some(DETOUR));
        distances.tick(map, NOW + 2 * REPORT_EVERY);
        assert!(!distances.is_calm());
        distances.tick(map, NOW + REPORT_LASTS);
        assert!(distances.is_calm());
    }
}
