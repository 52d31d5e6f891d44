//! Counts the packets that a mixed load costs at the rate of a large cluster, four nodes to a site.
//!
//! `cargo run --release -p roost-sim --example packets`

use roost_core::cluster::Topology;
use roost_core::ids::{NodeId, SiteId};
use roost_core::request::{Operation, Placement};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, plain_request, secs};

const WORLD: &str = include_str!("../../../topologies/world-10.json");
/// The writes and owner reads among 2,000 requests a second.
const RATE_PER_NODE: f64 = 1100.0;
const WRITE_SHARE: f64 = 0.45;
const OBJECTS_PER_SITE: usize = 16;

fn main() {
    let mut sim = Sim::in_world(Seed(7), &Topology::parse(WORLD).expect("a valid world"), 4);
    let mut random = fastrand::Rng::with_seed(1);
    let objects: Vec<_> = sim.map().site_ids().map(|site| pin_registers(&mut sim, site)).collect();
    let nodes = sim.nodes().count() as u32;
    let mut run = |sim: &mut Sim, requests: u32| {
        let before = sim.packets_sent();
        for _ in 0..requests {
            let gateway = NodeId(random.u32(..nodes));
            let site = pick_site(sim, &mut random, sim.site_of(gateway));
            let object = &objects[usize::from(site.0)][random.usize(..OBJECTS_PER_SITE)];
            let value = random.u64(..1 << 40);
            let call = if random.f64() < WRITE_SHARE { Call::Put { value } } else { Call::Get };
            sim.begin(gateway, Ask::new(object, call));
            let gap = -(1.0 - random.f64()).ln() / RATE_PER_NODE / f64::from(nodes);
            sim.run_for(secs(1).mul_f64(gap));
        }
        (sim.packets_sent() - before) as f64 / f64::from(requests) / WRITE_SHARE
    };
    run(&mut sim, 50_000);
    println!("{:.2} packets for each write", run(&mut sim, 100_000));
    sim.finish();
}

/// 30% for its own site, 60% for any in the metro and 10% overseas.
fn pick_site(sim: &Sim, random: &mut fastrand::Rng, home: SiteId) -> SiteId {
    let (metro, overseas) = sim.map().site(home).nearest.split_at(4);
    match random.u8(..100) {
        ..42 => home,
        42..90 => metro[random.usize(..metro.len())],
        _ => overseas[random.usize(..overseas.len())],
    }
}

fn pin_registers(sim: &mut Sim, site: SiteId) -> Vec<Object> {
    let (gateway, name) = (sim.map().site(site).nodes[0], sim.map().site(site).name.clone());
    let pinned = |number| {
        let register = Object::new(Class::Register, &format!("{number}@{name}"));
        sim.call(gateway, &register, Call::Put { value: 0 });
        let pin = Placement { pin: Some(true), ..Placement::default() };
        sim.request(gateway, plain_request(&register.key, Operation::Place(pin)));
        register
    };
    (0..OBJECTS_PER_SITE).map(pinned).collect()
}
