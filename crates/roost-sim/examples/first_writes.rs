//! What wide registrars cost: the first and the second write to plain ids, from every site in turn.
//!
//! `cargo run --profile sim -p roost-sim --example first_writes -- topologies/world-30.json`

use std::time::Duration;

use roost_core::cluster::Topology;
use roost_sim::{Call, Class, Object, Seed, Sim, secs};

const IDS: usize = 240;

fn main() {
    let path = std::env::args().nth(1).expect("name a topology");
    let topology = Topology::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
    let seed = Seed(fastrand::u64(..));
    println!("{seed:?}");
    report("near", Sim::cold(seed, &topology, 1));
    report("wide", Sim::wide(seed, &topology, 1, 0));
}

fn report(registrars: &str, mut sim: Sim) {
    sim.wait_until_healthy();
    sim.run_for(secs(2));
    let mut times = [Vec::new(), Vec::new()];
    for (number, gateway) in Vec::from_iter(sim.nodes()).into_iter().cycle().take(IDS).enumerate() {
        let register = Object::new(Class::Register, &format!("{}", fastrand::u64(..)));
        for times in &mut times {
            let began = sim.now();
            sim.call(gateway, &register, Call::Put { value: number as u64 }).expect("it answers");
            times.push(sim.now() - began);
        }
    }
    let [first, second] = times.map(quantiles);
    println!("{registrars}: first write {first}; the next, at once, {second}");
}

fn quantiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |percent: usize| format!("p{percent} {:.1?}", times[times.len() * percent / 100]);
    [50, 90, 99].map(at).join(" ")
}
