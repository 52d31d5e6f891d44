//! Objects that would all be best off in one site, whose node cannot take them all.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::Topology;
use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, CpuCosts, Object, Seed, Sim, ms, secs, us};
use serde_json::json;

use crate::raw;

/// A node is full at 2,000 writes a second.
const COSTS: CpuCosts = CpuCosts {
    wake_up: us(75),
    packet: us(21),
    request: us(10),
    write: us(500),
    read: us(0),
    followed_row: us(0),
    hand_off: us(0),
    sync: us(125),
};

struct Metro {
    sim: Sim,
    objects: Vec<Object>,
    call: Call,
    random: Rng,
}

impl Metro {
    /// With forty registers, born in the given sites in turn.
    fn with_registers(seed: u64, sites: &[&str]) -> Self {
        Self::with_objects(seed, sites, Class::Register, Call::Put { value: 1 }).charged()
    }

    /// The same with logs of about this size.
    fn with_logs(seed: u64, sites: &[&str], bytes: usize) -> Self {
        let mut metro = Self::with_objects(seed, sites, Class::Log, Call::Append { value: 1 });
        for (log, site) in metro.objects.iter().zip(sites.iter().cycle()) {
            let (gateway, args) = (metro.sim.node(site), json!({"value": "x".repeat(bytes)}));
            raw::write(&mut metro.sim, gateway, &log.key, "append", args);
        }
        metro.charged()
    }

    fn with_objects(seed: u64, sites: &[&str], class: Class, call: Call) -> Self {
        let world = Topology::parse(include_str!("../../../../topologies/one-metro.json"));
        let mut sim = Sim::in_world(Seed(seed), &world.unwrap(), 1);
        let objects: Vec<_> = (0..40).map(|nth| Object::new(class, &format!("r{nth}"))).collect();
        for (object, site) in objects.iter().zip(sites.iter().cycle()) {
            sim.call(sim.node(site), object, call.clone()).expect("it is born");
        }
        Self { sim, objects, call, random: Rng::with_seed(seed) }
    }

    fn charged(mut self) -> Self {
        self.sim.charge_for_cpu(COSTS);
        self
    }

    /// Writes from every site at random. Returns the 99th percentile of the waits, and the moves.
    fn write(&mut self, span: Duration, rate: u32) -> (Duration, u64) {
        let Self { sim, objects, call, random } = self;
        let (gateways, end): (Vec<NodeId>, _) = (sim.nodes().collect(), sim.now() + span);
        let moves_before = sim.total(|counters| counters.moves);
        let (mut open, mut waits) = (BTreeMap::new(), Vec::new());
        while sim.now() < end || !open.is_empty() {
            if sim.now() < end {
                let ask = Ask::new(random.choice(&*objects).unwrap(), call.clone());
                open.insert(sim.begin(*random.choice(&gateways).unwrap(), ask), sim.now());
            }
            sim.run_for(secs(1) / rate);
            let now = sim.now();
            waits.extend(sim.poll_all().map(|(client, _)| now - open.remove(&client).unwrap()));
        }
        waits.sort_unstable();
        (waits[waits.len() * 99 / 100], sim.total(|counters| counters.moves) - moves_before)
    }
}

#[test]
fn objects_go_to_their_metros_centre_only_while_it_has_room() {
    let mut metro = Metro::with_registers(7, &["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"]);
    metro.write(secs(6), 4000);
    let (p99, moves) = metro.write(secs(6), 4000);
    assert!(p99 < ms(25) && moves < 10, "{p99:?} with {moves} moves");
}

#[test]
fn a_node_that_fills_gives_objects_to_its_neighbours_and_they_stay_there() {
    let mut metro = Metro::with_registers(7, &["nyc1"]);
    metro.write(secs(3), 500);
    metro.write(secs(20), 3000);
    let (p99, moves) = metro.write(secs(8), 3000);
    assert!(p99 < ms(25) && moves < 10, "{p99:?} with {moves} moves");
}

/// An overload is never even: at each moment some node has more room than the others.
#[test]
fn nodes_that_are_full_by_turns_do_not_pass_large_objects_round() {
    let mut metro = Metro::with_logs(7, &["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"], 900_000);
    metro.write(secs(3), 4000);
    let (all, mut moves) = (metro.objects.clone(), 0);
    for turn in 0..5 {
        let of_four_sites = all.iter().enumerate().filter(|(nth, _)| (nth + turn) % 5 < 4);
        metro.objects = of_four_sites.map(|(_, log)| log.clone()).collect();
        moves += metro.write(secs(3), 7500).1;
    }
    metro.objects = all;
    moves += metro.write(secs(5), 4000).1;
    assert!(moves <= 12, "{moves} moves");
    let (p99, moves) = metro.write(secs(5), 4000);
    assert!(p99 < ms(25) && moves < 5, "{p99:?} with {moves} moves");
}
