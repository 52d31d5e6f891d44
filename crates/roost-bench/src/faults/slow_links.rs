//! Which links are slow when, and the best paths that they leave.

use anyhow::Result;
use fastrand::Rng;

use super::Network;
use crate::run::Stage;
use crate::world::{Geography, Site};

pub const SLOW_RTT_MS: f64 = 200.0;
pub const SPELL_SECONDS: f64 = 3.0;
/// The chance that a slow link is aimed at a busy site's two nearest neighbours, while any is left.
const AIMED_SHARE: f64 = 1.0 / 3.0;

/// One spell after another, the first beginning with the warm-up. By default, none.
#[derive(Default)]
pub struct SlowLinks {
    begins: f64,
    spells: Vec<Spell>,
    percent: f64,
    aimed: f64,
}

struct Spell {
    /// Sorted, each with its lower site first.
    links: Vec<[Site; 2]>,
    /// For each link, the best round trip that is left between its ends.
    detours_ms: Vec<f64>,
    /// For each site, the best round trip to the second-quickest other.
    commits_ms: Vec<f64>,
}

impl SlowLinks {
    /// Draws each spell's links, for the seconds from `span[0]` to `span[1]`.
    pub fn new(map: &Geography, span: [f64; 2], mut draw: impl FnMut() -> Vec<[Site; 2]>) -> Self {
        let count = ((span[1] - span[0]) / SPELL_SECONDS).ceil() as usize;
        let spells: Vec<_> = (0..count).map(|_| Spell::new(map, draw())).collect();
        let slow =
            spells.iter().map(|spell| spell.links.len()).sum::<usize>() as f64 / count as f64;
        Self { begins: span[0], spells, percent: slow / link_count(map) * 100.0, aimed: 0.0 }
    }

    /// At least `percent` of all links, some of them aimed at the `busy` sites.
    pub fn random(
        map: &Geography,
        span: [f64; 2],
        percent: f64,
        busy: &[Site],
        rng: &mut Rng,
    ) -> Self {
        let count = (link_count(map) * percent / 100.0).ceil() as usize;
        if count == 0 {
            return Self::default();
        }
        let mut aimed = 0.0;
        let drawn = Self::new(map, span, || {
            let (mut links, mut busy) = (Vec::new(), busy.to_vec());
            rng.shuffle(&mut busy);
            // Each busy site loses at most two links, the most that a shard is built to hide.
            let mut aims = busy.iter().flat_map(|&site| [0, 1].map(|nth| (site, nth)));
            while links.len() < count {
                let aim = if rng.f64() < AIMED_SHARE { aims.next() } else { None };
                let (from, nth) = aim.unwrap_or_else(|| {
                    (rng.usize(map.sites()), rng.usize(..map.sites().len() - 1))
                });
                let link = ordered(from, map.neighbours(from)[nth]);
                if !links.contains(&link) {
                    links.push(link);
                    aimed += f64::from(aim.is_some());
                }
            }
            links
        });
        Self { aimed: aimed / drawn.spells.len() as f64, ..drawn }
    }

    /// The mean share of links that are slow, which small worlds round up.
    pub fn percent(&self) -> f64 {
        self.percent
    }

    /// How many links of a spell are aimed at busy sites, on average.
    pub fn aimed(&self) -> f64 {
        self.aimed
    }

    pub fn spells(&self) -> usize {
        self.spells.len()
    }

    pub fn spell_at(&self, second: f64) -> Option<usize> {
        let spell = ((second - self.begins) / SPELL_SECONDS) as usize;
        (spell < self.spells.len()).then_some(spell)
    }

    pub fn links_at(&self, second: f64) -> &[[Site; 2]] {
        self.spell_at(second).map_or(&[], |spell| &self.spells[spell].links)
    }

    pub fn is_slow(&self, second: f64, a: Site, b: Site) -> bool {
        self.links_at(second).binary_search(&ordered(a, b)).is_ok()
    }

    /// The round trip of the link itself.
    pub fn direct_ms(&self, map: &Geography, second: f64, a: Site, b: Site) -> f64 {
        direct_ms(map, self.links_at(second), a, b)
    }

    /// The least that a durable write can take at `second`, going round slow links where it pays.
    pub fn best_path_ms(&self, map: &Geography, second: f64, client: Site, owner: Site) -> f64 {
        match self.spell_at(second).map(|spell| &self.spells[spell]) {
            Some(spell) => spell.rtt_ms(map, client, owner) + spell.commits_ms[owner],
            None => map.path_ms(client, owner),
        }
    }

    pub(crate) async fn impose(&self, stage: &Stage<'_>) -> Result<()> {
        if self.spells.is_empty() {
            return Ok(());
        }
        let network = Network::new(stage.world())?;
        for (index, spell) in self.spells.iter().enumerate() {
            if stage.reach(self.begins + index as f64 * SPELL_SECONDS).await {
                network.slow(&spell.links, SLOW_RTT_MS).await?;
            }
        }
        stage.reach(stage.window.seconds()).await;
        network.slow(&[], SLOW_RTT_MS).await
    }
}

impl Spell {
    fn new(map: &Geography, links: Vec<[Site; 2]>) -> Self {
        let mut links: Vec<_> = links.into_iter().map(|[a, b]| ordered(a, b)).collect();
        links.sort_unstable();
        links.dedup();
        let direct = |a, b| direct_ms(map, &links, a, b);
        let detour = |&[a, b]: &[Site; 2]| {
            map.sites().map(|via| direct(a, via) + direct(via, b)).fold(f64::INFINITY, f64::min)
        };
        let detours_ms = links.iter().map(detour).collect();
        let mut spell = Self { links, detours_ms, commits_ms: Vec::new() };
        let commit = |site| {
            let others = map.neighbours(site).iter();
            let mut trips: Vec<_> = others.map(|&other| spell.rtt_ms(map, site, other)).collect();
            *trips.select_nth_unstable_by(1, f64::total_cmp).1
        };
        spell.commits_ms = map.sites().map(commit).collect();
        spell
    }

    fn rtt_ms(&self, map: &Geography, a: Site, b: Site) -> f64 {
        let slow = self.links.binary_search(&ordered(a, b));
        slow.map_or(map.rtt_ms(a, b), |index| self.detours_ms[index])
    }
}

/// `slow` is sorted.
fn direct_ms(map: &Geography, slow: &[[Site; 2]], a: Site, b: Site) -> f64 {
    match slow.binary_search(&ordered(a, b)) {
        Ok(_) => map.rtt_ms(a, b).max(SLOW_RTT_MS),
        Err(_) => map.rtt_ms(a, b),
    }
}

fn ordered(a: Site, b: Site) -> [Site; 2] {
    [a.min(b), a.max(b)]
}

fn link_count(map: &Geography) -> f64 {
    (map.sites().len() * (map.sites().len() - 1) / 2) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_path_goes_round_a_slow_link_through_a_third_site() {
        let map = Geography::two_metros();
        let slow = SlowLinks::new(&map, [0.0, 3.0], || vec![[1, 0]]);
        let detour = map.rtt_ms(1, 3) + map.rtt_ms(3, 0);
        assert_eq!(slow.best_path_ms(&map, 1.0, 1, 0), detour + map.path_ms(0, 0));
        assert_eq!(slow.best_path_ms(&map, 4.0, 1, 0), map.path_ms(1, 0));
    }
}
