//! Promises that a steady load breaks, with no fault.

use std::collections::BTreeMap;

use roost_core::cluster::Noise;
use roost_core::request::Operation;
use roost_sdk::runtime;
use roost_sim::{
    CpuCosts, NetworkFaults, Seed, Sim, Strangers, first_sites, metros, ms, plain_request, secs, us,
};
use serde_json::json;

use super::setup::{put_off_checkpoints, register_in};
use crate::raw::write_request;

// Each node can send 200 packets a second, enough while idle, and gets 90 requests a second.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_load_on_a_narrow_network_costs_no_shard_its_lease() {
    let mut sim = Sim::in_world(Seed(7), &first_sites(20), 2);
    sim.run_for(secs(3));
    sim.nodes().for_each(|id| sim.cap_network(id, 200));
    let mut load = Strangers::default();
    load.run(&mut sim, 0, 2);
    assert!(load.seconds.iter().all(|second| second.shards_without_lease == 0));
    load.run(&mut sim, 90, 2);
    let worst = load.seconds.iter().map(|second| second.shards_without_lease).max().unwrap();
    assert!(worst == 0, "KNOWN BUG: {worst} shards had no lease");
}

// Five sites each take their share of the brief's peak, on links and processors as measured.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_near_writes_take_under_ten_milliseconds_at_p99_at_a_sites_peak() {
    // Five sites' share of 2 million requests a second over 240.
    let gap = us(24);
    // Round trips of 2.2 to 3.4 ms, as between the benchmark's machines.
    let mut world = metros(&[5]);
    world.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt += 0.8);
    let mut sim = Sim::in_world(Seed(7), &world, 1);
    put_off_checkpoints(&mut sim);
    let sites = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"];
    let registers = sites.map(|site| register_in(&mut sim, site).key);
    let noise = Noise::ROUGH;
    sim.set_network_faults(NetworkFaults { noise, ..NetworkFaults::default() });
    sim.charge_for_cpu(CpuCosts::MEASURED);
    let (mut sent, mut times) = (BTreeMap::new(), Vec::new());
    for number in 0..40_000 {
        let (gateway, register) = (sim.node(sites[number % 5]), &registers[number / 5 % 5]);
        if number % 4 == 0 {
            let put = write_request(register, "put", json!({"value": number}));
            sent.insert(sim.begin_request(gateway, put), sim.now());
        } else {
            let get = runtime::Call { method: "get".to_owned(), args: "{}".into() };
            sim.begin_request(gateway, plain_request(register, Operation::Read(get)));
        }
        sim.run_for(gap);
        for (client, response) in sim.poll_all() {
            assert!(response.unwrap().answer.is_ok());
            times.extend(sent.remove(&client).map(|at| sim.now() - at));
        }
    }
    times.sort();
    let p99 = times[times.len() * 99 / 100];
    assert!(p99 < ms(10), "KNOWN BUG: the p99 is {p99:?}");
}
