//! Where a workload's users are, and what they ask for.

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::world::{Geography, Site, pick};

const OVERSEAS_SHARE: f64 = 0.1;
const BETWEEN_SHARE: f64 = 0.1;
/// The longest round trip within a metro.
const METRO_MS: f64 = 4.5;
const MAX_CONTINENTS: usize = 5;
pub const WRITE_SHARE: f64 = 0.25;

/// Where a sale's buyers enter: in its home metro, except for a tenth who are overseas, and a tenth
/// in between if there are such sites.
pub struct Crowd {
    pub metro: Vec<Site>,
    pub between: Vec<Site>,
    pub overseas: Vec<Site>,
}

impl Crowd {
    pub fn around(map: &Geography, home: Site) -> Self {
        Self { metro: map.metro(home), between: Vec::new(), overseas: map.overseas(home).to_vec() }
    }

    /// Its metro also has the sites that are near only through a third.
    pub fn at_every_distance(map: &Geography, home: Site) -> Self {
        let overseas = map.overseas(home).to_vec();
        let others = map.sites().filter(|site| !overseas.contains(site));
        let (metro, between) = others.partition(|&site| map.relayed_ms(site, home) <= METRO_MS);
        Self { metro, between, overseas }
    }

    pub fn site(&self, rng: &mut Rng) -> Site {
        let sites = match rng.f64() {
            draw if draw < OVERSEAS_SHARE => &self.overseas,
            draw if draw > 1.0 - BETWEEN_SHARE && !self.between.is_empty() => &self.between,
            _ => &self.metro,
        };
        pick(sites, rng)
    }
}

/// The sites of one metro on each of two to five continents.
pub fn continents(map: &Geography, rng: &mut Rng) -> Result<Vec<Vec<Site>>> {
    let mut centres = Vec::new();
    for site in map.homes(rng) {
        if centres.iter().all(|&centre| map.is_overseas(site, centre)) {
            centres.push(site);
        }
    }
    ensure!(centres.len() > 1, "this workload needs sites on two continents or more");
    Ok(centres.into_iter().take(MAX_CONTINENTS).map(|centre| map.metro(centre)).collect())
}

/// A rank in `first..end`, the chance of each about proportional to `1 / (rank + 1)`.
pub fn zipf(first: u32, end: u32, rng: &mut Rng) -> u32 {
    let (low, high) = (f64::from(first) + 0.5, f64::from(end) + 0.5);
    ((low * (high / low).powf(rng.f64()) - 0.5) as u32).clamp(first, end - 1)
}
