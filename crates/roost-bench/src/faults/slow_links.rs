//! Which links are slow when, and the best paths that they leave.

use anyhow::Result;
use fastrand::Rng;

use super::Network;
use crate::engine::Stage;
use crate::world::{Geography, Site};

const SLOW_RTT_MS: f64 = 200.0;
pub const SPELL_SECONDS: f64 = 3.0;
/// The share of slow links that are aimed at a busy site's nearest neighbours.
const AIMED_SHARE: f64 = 1.0 / 3.0;

/// One spell after another, the first beginning with the warm-up. By default, none.
#[derive(Default)]
pub struct SlowLinks {
    begins: f64,
    spells: Vec<Spell>,
    percent: f64,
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
        Self { begins: span[0], spells, percent: slow / link_count(map) * 100.0 }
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
        Self::new(map, span, || {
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
                }
            }
            links
        })
    }

    /// The mean share of links that are slow, which small worlds round up.
    pub fn percent(&self) -> f64 {
        self.percent
    }

    /// The least that a durable write can take at `second`, going round slow links where it pays.
    pub fn best_path_ms(&self, map: &Geography, second: f64, client: Site, owner: Site) -> f64 {
        match self.spells.get(((second - self.begins) / SPELL_SECONDS) as usize) {
            Some(spell) => spell.rtt_ms(map, client, owner) + spell.commits_ms[owner],
            None => map.path_ms(client, owner),
        }
    }

    pub async fn impose(&self, stage: &Stage<'_>) -> Result<()> {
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
        let direct = |a, b| match links.binary_search(&ordered(a, b)) {
            Ok(_) => map.rtt_ms(a, b).max(SLOW_RTT_MS),
            Err(_) => map.rtt_ms(a, b),
        };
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
