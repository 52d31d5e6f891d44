//! A busy node's packets carry more, and so do a busy shard's entries.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_core::cluster::Noise;
use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sdk::runtime;
use roost_sim::{
    Ask, Call, Class, CpuCosts, NetworkFaults, Object, Seed, Sim, Work, metros, ms, plain_request,
    secs, us,
};
use serde_json::json;

use crate::known_bugs::setup::{put_off_checkpoints, register_in};
use crate::raw::write_request;

/// A cluster, and an object that is at home in `nyc1`.
fn with_object() -> (Sim, Object) {
    put_object_in(Sim::new(Seed(7)))
}

fn put_object_in(mut sim: Sim) -> (Sim, Object) {
    let object = Object::new(Class::Register, "hot");
    sim.call(sim.node("nyc1"), &object, Call::Put { value: 0 }).expect("it is born");
    sim.run_for(secs(1));
    sim.take_work();
    (sim, object)
}

/// Writes through each gateway in turn, `gap` apart. Returns the work and the longest wait.
fn write(
    sim: &mut Sim,
    object: &Object,
    gateways: &[NodeId],
    count: usize,
    gap: Duration,
) -> (Work, Duration) {
    let (mut sent_at, mut longest) = (BTreeMap::new(), Duration::ZERO);
    let mut gateways = gateways.iter().cycle().take(count).peekable();
    loop {
        if let Some(&gateway) = gateways.next() {
            let client = sim.begin(gateway, Ask::new(object, Call::Put { value: 1 }));
            sent_at.insert(client, sim.now());
        }
        sim.run_for(gap);
        let now = sim.now();
        for (client, response) in sim.poll_all() {
            assert!(response.is_some_and(|response| response.answer.is_ok()));
            longest = longest.max(now - sent_at.remove(&client).expect("it was sent"));
        }
        if sent_at.is_empty() && gateways.peek().is_none() {
            return (sim.take_work(), longest);
        }
    }
}

#[test]
fn busy_nodes_send_eight_packets_a_millisecond_at_most() {
    let (mut sim, object) = with_object();
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let began = sim.now();
    let (work, longest) = write(&mut sim, &object, &gateways, 8000, us(25));
    let node_millis = (sim.now() - began).as_millis() as u64 * gateways.len() as u64;
    assert!(work.packets_sent <= 8 * node_millis, "{work:?}");
    assert!(longest < ms(10), "{longest:?}");
}

#[test]
fn a_load_that_would_fill_the_network_does_not() {
    let (mut sim, object) = with_object();
    sim.nodes().for_each(|id| sim.cap_network(id, 10_000));
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let (_, longest) = write(&mut sim, &object, &gateways, 8000, us(50));
    assert!(longest < ms(15), "{longest:?}");
}

#[test]
fn nor_does_it_with_shard_threads() {
    let (mut sim, object) = put_object_in(Sim::threaded(Seed(7), &metros(&[5, 5]), 1, 2));
    sim.nodes().for_each(|id| sim.cap_network(id, 10_000));
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let (_, longest) = write(&mut sim, &object, &gateways, 8000, us(50));
    assert!(longest < ms(15), "{longest:?}");
}

#[test]
fn a_tight_write_waits_for_no_rest() {
    // A busy metro whose commits take 2 ms, and whose last site is so far from the others.
    let median_from = |rtt_ms: f64| {
        let mut world = metros(&[6]);
        for (from, row) in world.rtt_ms.iter_mut().enumerate() {
            let rtt = |to: usize| if from.max(to) == 5 { rtt_ms } else { 2.0 };
            (0..6).filter(|&to| to != from).for_each(|to| row[to] = rtt(to));
        }
        let (mut sim, object) = put_object_in(Sim::threaded(Seed(7), &world, 1, 2));
        let (gateways, furthest) = (Vec::from_iter(sim.nodes()), sim.node("nyc6"));
        let others = ["nyc2", "nyc3", "nyc4"].map(|site| register_in(&mut sim, site));
        let (mut sent, mut times) = (BTreeMap::new(), Vec::new());
        for number in 0..6000 {
            let gateway = gateways[number % 6];
            let is_timed = gateway == furthest && number % 30 < 6;
            let (target, call) = match is_timed {
                true => (&object, Call::Put { value: 1 }),
                false => ([&object, &others[0], &others[1], &others[2]][number / 6 % 4], Call::Get),
            };
            let client = sim.begin(gateway, Ask::new(target, call));
            sent.extend(is_timed.then(|| (client, sim.now())));
            sim.run_for(us(20));
            for (client, response) in sim.poll_all() {
                assert!(response.is_some_and(|response| response.answer.is_ok()));
                times.extend(sent.remove(&client).map(|at| sim.now() - at));
            }
        }
        times.sort();
        times[times.len() / 2]
    };
    // From 4 ms away it is tight.
    let (nearer, further) = (median_from(3.95), median_from(4.05));
    assert!(further + us(100) < nearer, "{further:?} against {nearer:?}");
}

#[test]
fn a_thread_that_is_charged_for_its_work_can_be_full() {
    let longest_wait = |factor| {
        let (mut sim, object) = with_object();
        sim.charge_for_cpu(CpuCosts::MEASURED.scaled(factor));
        let gateway = sim.node("nyc1");
        write(&mut sim, &object, &[gateway], 500, us(200)).1
    };
    assert!(longest_wait(1.0) < ms(5));
    assert!(longest_wait(10.0) > ms(50));
}

#[test]
fn reads_and_the_rows_that_followers_take_are_work_too() {
    let (mut sim, object) = with_object();
    let gateway = sim.node("nyc2");
    let (work, _) = write(&mut sim, &object, &[gateway], 100, ms(10));
    assert!(work.followed_rows >= 4 * 100 && work.reads < 10, "{work:?}");

    for _ in 0..100 {
        sim.begin(gateway, Ask::new(&object, Call::Get));
        sim.run_for(ms(10));
    }
    let work = sim.take_work();
    assert!(work.reads >= 100 && work.followed_rows < 100, "{work:?}");
}

#[test]
fn writes_that_cannot_leave_yet_share_an_entry() {
    let (mut sim, object) = with_object();
    let gateway = sim.node("nyc1");
    let entries = |sim: &Sim| sim.core(gateway).expect("it is up").context().counters.entries;
    let before = entries(&sim);
    write(&mut sim, &object, &[gateway], 4000, us(100));
    let made = entries(&sim) - before;
    assert!(made < 2200, "{made} entries");
}

// Five sites each take their share of the brief's peak, on links and processors as measured.
#[test]
fn near_writes_take_under_ten_milliseconds_at_p99_at_a_sites_peak() {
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
    assert!(p99 < ms(10), "the p99 is {p99:?}");
}
