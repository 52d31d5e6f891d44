//! Objects that would all be best off in one site, whose node cannot take them all.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::Topology;
use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, CpuCosts, Object, Seed, Sim, ms, secs, us};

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
    registers: Vec<Object>,
    random: Rng,
}

impl Metro {
    /// With forty registers, born in the given sites in turn.
    fn with_registers(seed: u64, sites: &[&str]) -> Self {
        let world = Topology::parse(include_str!("../../../../topologies/one-metro.json"));
        let mut sim = Sim::in_world(Seed(seed), &world.unwrap(), 1);
        let registers: Vec<_> =
            (0..40).map(|nth| Object::new(Class::Register, &format!("r{nth}"))).collect();
        for (register, site) in registers.iter().zip(sites.iter().cycle()) {
            sim.call(sim.node(site), register, Call::Put { value: 0 }).expect("it is born");
        }
        sim.charge_for_cpu(COSTS);
        Self { sim, registers, random: Rng::with_seed(seed) }
    }

    /// Writes from every site at random. Returns the 99th percentile of the waits, and the moves.
    fn write(&mut self, span: Duration, rate: u32) -> (Duration, u64) {
        let Self { sim, registers, random } = self;
        let (gateways, end): (Vec<NodeId>, _) = (sim.nodes().collect(), sim.now() + span);
        let moves_before = sim.total(|counters| counters.moves);
        let (mut open, mut waits) = (BTreeMap::new(), Vec::new());
        while sim.now() < end || !open.is_empty() {
            if sim.now() < end {
                let ask = Ask::new(random.choice(&*registers).unwrap(), Call::Put { value: 1 });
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
