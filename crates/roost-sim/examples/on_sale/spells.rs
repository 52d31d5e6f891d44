//! Which links are slow, and the best paths that they leave. A third are aimed at busy sites.

use std::time::Duration;

use roost_core::cluster::ClusterMap;
use roost_core::collections::Map;
use roost_core::ids::SiteId;
use roost_sim::{Sim, ms, secs};

const SLOW: Duration = ms(200);
const SPELL: Duration = secs(3);
const AIMED_SHARE: f64 = 1.0 / 3.0;
/// A request that is sent this near to the start of a spell may be caught by it.
const ONSET: Duration = ms(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Well,
    /// Slow in the last spell.
    Healed,
    Slow,
    TurningSlow,
}

/// For each slow link, the best round trip that is left between its ends.
type Spell = Map<[SiteId; 2], Duration>;

pub struct Spells {
    percent: f64,
    busy: Vec<SiteId>,
    /// The last, this one and the next.
    spells: [Spell; 3],
    ends: Duration,
    random: fastrand::Rng,
}

impl Spells {
    pub fn new(percent: f64, busy: Vec<SiteId>, random: fastrand::Rng) -> Self {
        Self { percent, busy, spells: Default::default(), ends: Duration::ZERO, random }
    }

    pub fn advance(&mut self, sim: &mut Sim) {
        if sim.now() < self.ends {
            return;
        }
        self.spells.rotate_left(1);
        (self.spells[2], self.ends) = (self.draw(sim.map()), sim.now() + SPELL);
        sim.mend_links();
        for ends in self.spells[1].keys() {
            let [these, those] = ends.map(|site| sim.map().site(site).nodes.clone());
            for (a, b) in these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b))) {
                sim.slow_link(a, b, SLOW);
            }
        }
    }

    pub fn best_rtt(&self, map: &ClusterMap, a: SiteId, b: SiteId) -> Duration {
        self.spells[1].get(&link(a, b)).copied().unwrap_or_else(|| map.rtt(a, b))
    }

    pub fn condition(&self, sim: &Sim, a: SiteId, b: SiteId) -> Condition {
        let [was, is, will_be] = self.spells.each_ref().map(|it| it.contains_key(&link(a, b)));
        let (left, onset) = (self.ends - sim.now(), ONSET + sim.map().rtt(a, b));
        match () {
            () if is && !was && SPELL - left < onset => Condition::TurningSlow,
            () if will_be && !is && left < onset => Condition::TurningSlow,
            () if is => Condition::Slow,
            () if was => Condition::Healed,
            () => Condition::Well,
        }
    }

    fn draw(&mut self, map: &ClusterMap) -> Spell {
        let (sites, mut links) = (map.sites.len(), Vec::new());
        self.random.shuffle(&mut self.busy);
        let mut aims = self.busy.iter().flat_map(|&site| [(site, 0), (site, 1)]);
        while (links.len() as f64) < (sites * (sites - 1) / 2) as f64 * self.percent / 100.0 {
            let aim = if self.random.f64() < AIMED_SHARE { aims.next() } else { None };
            let (from, rank) = aim.unwrap_or_else(|| {
                (SiteId(self.random.u16(..sites as u16)), self.random.usize(..sites - 1))
            });
            let drawn = link(from, map.site(from).nearest[rank]);
            links.extend((!links.contains(&drawn)).then_some(drawn));
        }
        let rtt = |a, b| if links.contains(&link(a, b)) { SLOW } else { map.rtt(a, b) };
        let best = |[a, b]: [SiteId; 2]| map.site_ids().map(|via| rtt(a, via) + rtt(via, b)).min();
        links.iter().map(|&ends| (ends, best(ends).expect("there are sites"))).collect()
    }
}

fn link(a: SiteId, b: SiteId) -> [SiteId; 2] {
    [a.min(b), a.max(b)]
}
