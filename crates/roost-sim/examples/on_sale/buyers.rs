//! Who asks what of which object. The objects are pinned registers, ranked by popularity.

use std::time::Duration;

use roost_core::cluster::{ClusterMap, MEMBERS};
use roost_core::ids::{NodeId, SiteId};
use roost_core::request::{Operation, Placement};
use roost_sim::{Ask, Call, Class, Object, Sim, ms, plain_request};

use crate::Options;

const RATE_PER_NODE: f64 = 2000.0;
const BUSIEST: usize = 10;
const BUSIEST_SHARE: f64 = 0.2;
/// The rest of the requests are for carts, which are used from their own site.
const SALE_SHARE: f64 = 0.75;
const OBJECTS_PER_SALE: usize = 3;
const WRITE_SHARE: f64 = 0.25;
/// Of a sale's reads.
const SNAPSHOT_SHARE: f64 = 0.8;
const OVERSEAS_SHARE: f64 = 0.1;
const OVERSEAS: Duration = ms(60);
const NEAR: Duration = ms(7);

pub struct Buyers {
    rate: f64,
    is_by_lane: bool,
    objects: Vec<(Object, SiteId)>,
    /// For each home, the sites of its metro and those overseas.
    crowds: Vec<[Vec<SiteId>; 2]>,
    random: fastrand::Rng,
}

impl Buyers {
    pub fn new(sim: &mut Sim, options: &Options, mut random: fastrand::Rng) -> Self {
        let map = sim.map();
        let crowds: Vec<_> = map.site_ids().map(|home| crowd(map, home)).collect();
        let mut homes: Vec<_> = map.site_ids().collect();
        random.shuffle(&mut homes);
        homes.sort_by_key(|home| crowds[usize::from(home.0)][0].len() < MEMBERS);
        let rate = options.rate.unwrap_or(RATE_PER_NODE * map.nodes.len() as f64);
        let home = |rank| homes[rank / OBJECTS_PER_SALE % homes.len()];
        let objects = (0..options.objects).map(|rank| (pin(sim, rank, home(rank)), home(rank)));
        Self { rate, is_by_lane: options.by_lane, objects: objects.collect(), crowds, random }
    }

    pub fn busiest(&self) -> &Object {
        &self.objects[0].0
    }

    pub fn busy_sites(&self) -> Vec<SiteId> {
        self.objects.iter().take(BUSIEST).step_by(OBJECTS_PER_SALE).map(|(_, home)| *home).collect()
    }

    pub fn gap(&mut self) -> Duration {
        roost_sim::poisson_gap(&mut self.random, self.rate)
    }

    /// A gateway, the object's site, and what to ask.
    pub fn next(&mut self, sim: &Sim) -> (NodeId, SiteId, Ask) {
        let Self { random, objects, .. } = self;
        let (draw, tail) = (random.f64(), objects.len() as f64 / BUSIEST as f64);
        let rank = match draw < BUSIEST_SHARE || tail <= 1.0 {
            true => random.usize(..BUSIEST.min(objects.len())),
            false => (BUSIEST as f64 * tail.powf(random.f64())) as usize,
        };
        let is_cart = draw >= SALE_SHARE && tail > 1.0;
        let (object, home) =
            &objects[if is_cart { random.usize(BUSIEST..objects.len()) } else { rank }];
        let crowd = &self.crowds[usize::from(home.0)][usize::from(random.f64() < OVERSEAS_SHARE)];
        let site = if is_cart { *home } else { crowd[random.usize(..crowd.len())] };
        let gateway = match self.is_by_lane {
            true => sim.map().lane_node(site, &object.key),
            false => random.choice(&sim.map().site(site).nodes).copied(),
        };
        let ask = if random.f64() < WRITE_SHARE {
            Ask::new(object, Call::Put { value: random.u64(..1 << 40) })
        } else if !is_cart && random.f64() < SNAPSHOT_SHARE {
            Ask::new(object, Call::Get).snapshot()
        } else {
            Ask::new(object, Call::Get)
        };
        (gateway.expect("every site has nodes"), *home, ask)
    }
}

/// Whether a write's path, to the owner and on to its second-nearest site, counts as near.
pub fn is_near(map: &ClusterMap, client: SiteId, owner: SiteId) -> bool {
    map.rtt(client, owner) + map.rtt(owner, map.site(owner).nearest[1]) <= NEAR
}

fn crowd(map: &ClusterMap, home: SiteId) -> [Vec<SiteId>; 2] {
    let metro = map.site_ids().filter(|&site| site == home || is_near(map, site, home));
    [metro.collect(), map.site_ids().filter(|&site| map.rtt(site, home) >= OVERSEAS).collect()]
}

fn pin(sim: &mut Sim, rank: usize, home: SiteId) -> Object {
    let site = sim.map().site(home);
    let (gateway, id) = (site.nodes[0], format!("{rank}@{}", site.name));
    let register = Object::new(Class::Register, &id);
    sim.call(gateway, &register, Call::Put { value: 0 });
    let pin = Placement { pin: Some(true), ..Placement::default() };
    sim.request(gateway, plain_request(&register.key, Operation::Place(pin)));
    register
}
