//! The least network time in which any design could answer a request.
//!
//! It allows the best owner for that request alone, and one relay on every hop. A write must reach
//! two more sites.

use std::sync::OnceLock;

use serde::Serialize;

use crate::faults::SlowLinks;
use crate::job::Sample;
use crate::world::{Geography, Site};

/// A miss of the goal is unavoidable if its floor is over this.
pub const HIGHEST_FAIR_FLOOR_MS: f64 = 8.5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Floor {
    /// The other two sites tell the client's site themselves.
    pub three_hops_ms: f64,
    /// They tell the owner, which tells the client's site.
    pub four_hops_ms: f64,
}

pub struct Floors<'a> {
    map: &'a Geography,
    slow_links: &'a SlowLinks,
    /// A write's, for each spell and then for no spell, by site. Only misses ask for them.
    of_writes: Vec<OnceLock<Vec<Floor>>>,
}

impl<'a> Floors<'a> {
    pub fn new(map: &'a Geography, slow_links: &'a SlowLinks) -> Self {
        Self { map, slow_links, of_writes: vec![OnceLock::new(); slow_links.spells() + 1] }
    }

    /// A read's is nothing, since its best owner is in its own site.
    pub fn of(&self, sample: &Sample, second: f64) -> Floor {
        if !sample.is_write() {
            return Floor::default();
        }
        let spell = self.slow_links.spell_at(second).unwrap_or(self.slow_links.spells());
        self.of_writes[spell].get_or_init(|| self.work_out(second))[sample.site]
    }

    fn work_out(&self, second: f64) -> Vec<Floor> {
        let sites = || self.map.sites();
        let matrix = |cell: &dyn Fn(Site, Site) -> f64| -> Vec<Vec<f64>> {
            sites().map(|a| sites().map(|b| cell(a, b)).collect()).collect()
        };
        let direct = matrix(&|a, b| self.slow_links.direct_ms(self.map, second, a, b));
        let rtt = matrix(&|a, b| least(sites().map(|via| direct[a][via] + direct[b][via])));
        let floor = |client: Site| {
            let followers = |owner| sites().filter(move |&other| other != owner);
            let commit = |owner: Site| second_least(followers(owner).map(|it| rtt[owner][it]));
            let round = |owner: Site| {
                let ways = followers(owner).map(|it| rtt[owner][it] + rtt[it][client]);
                (rtt[client][owner] + second_least(ways).max(rtt[client][owner])) / 2.0
            };
            // An owner further off than the client's own commit cannot be the best.
            let own = commit(client);
            let owners = || sites().filter(|&owner| rtt[client][owner] <= own);
            Floor {
                three_hops_ms: least(owners().map(round)),
                four_hops_ms: least(owners().map(|owner| rtt[client][owner] + commit(owner))),
            }
        };
        sites().map(floor).collect()
    }
}

fn least(times: impl Iterator<Item = f64>) -> f64 {
    times.fold(f64::INFINITY, f64::min)
}

pub(super) fn second_least(times: impl Iterator<Item = f64>) -> f64 {
    times.fold([f64::INFINITY; 2], |[first, second], it| [first.min(it), second.min(first.max(it))])
        [1]
}

#[cfg(test)]
mod tests {
    use roost_check::Call;

    use super::*;

    #[test]
    fn a_site_whose_every_link_is_slow_cannot_write_quickly_but_can_read() {
        let map = Geography::two_metros();
        let slow = SlowLinks::new(&map, [0.0, 3.0], || (1..10).map(|other| [0, other]).collect());
        let (floors, mut sample) = (Floors::new(&map, &slow), Sample::put(0, 0, 0.0));
        assert!(floors.of(&sample, 1.0).three_hops_ms >= 200.0);
        let calm = floors.of(&sample, 4.0);
        assert!(calm.three_hops_ms <= calm.four_hops_ms && calm.four_hops_ms <= map.path_ms(0, 0));
        sample.operation.call = Call::Get;
        assert_eq!(floors.of(&sample, 1.0), Floor::default());
    }

    #[test]
    fn one_slow_link_costs_no_more_than_a_relay() {
        let map = Geography::two_metros();
        let slow = SlowLinks::new(&map, [0.0, 3.0], || vec![[0, map.neighbours(0)[0]]]);
        let floor = Floors::new(&map, &slow).of(&Sample::put(0, 0, 0.0), 1.0);
        assert!((1.0..HIGHEST_FAIR_FLOOR_MS).contains(&floor.four_hops_ms), "{floor:?}");
    }
}
