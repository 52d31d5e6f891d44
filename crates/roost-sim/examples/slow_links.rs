//! Times writes that cross one link of a metro while that link, or 1% of all, is slow.
//!
//! `cargo run --release -p roost-sim --example slow_links`

use std::time::Duration;

use roost_core::cluster::Topology;
use roost_core::ids::NodeId;
use roost_core::request::{Operation, Placement};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, ms, plain_request, secs};

const WORLD: &str = include_str!("../../../topologies/world-30.json");
const SLOW: Duration = ms(200);
const CHANGE_EVERY: Duration = secs(3);
const RUN: Duration = secs(120);
const OWNER: NodeId = NodeId(0);

#[derive(Clone, Copy, Debug)]
enum Weather {
    Calm,
    /// 1% of links, and always the one from one of the five client sites to the owner.
    Aimed,
}

fn main() {
    println!("weather  writes/s   p50 ms   p99 ms  p99.9 ms   max ms  packets/write");
    for (weather, rate) in
        [Weather::Calm, Weather::Aimed].into_iter().flat_map(|it| [(it, 50), (it, 2000)])
    {
        let (mut times, packets) = run(weather, rate);
        times.sort();
        let at =
            |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
        println!(
            "{:<8} {rate:>8} {:>8.2} {:>8.2} {:>9.2} {:>8.2} {:>14.2}",
            format!("{weather:?}"),
            at(0.5),
            at(0.99),
            at(0.999),
            at(1.0),
            packets as f64 / times.len() as f64
        );
    }
}

/// Returns each write's latency, and the packets sent beyond those of an idle cluster.
fn run(weather: Weather, rate: u32) -> (Vec<Duration>, u64) {
    let mut sim = Sim::in_world(Seed(7), &Topology::parse(WORLD).expect("a valid world"), 1);
    let mut random = fastrand::Rng::with_seed(1);
    let register = Object::new(Class::Register, "price@nyc1");
    sim.call(OWNER, &register, Call::Put { value: 0 });
    let pin = Placement { pin: Some(true), ..Placement::default() };
    sim.request(OWNER, plain_request(&register.key, Operation::Place(pin)));
    let gateways: Vec<_> = sim.map().candidates(OWNER).skip(1).take(5).collect();
    for &gateway in &gateways {
        sim.call(gateway, &register, Call::Get);
    }
    let before = sim.packets_sent();
    sim.run_for(RUN);
    let (idle, start) = (sim.packets_sent() - before, sim.now());

    let (mut times, mut waiting, mut change_at) = (Vec::new(), Vec::new(), start);
    while sim.now() < start + RUN {
        if matches!(weather, Weather::Aimed) && sim.now() >= change_at {
            change_at += CHANGE_EVERY;
            change_slow_links(&mut sim, &mut random, &gateways);
        }
        let ask = Ask::new(&register, Call::Put { value: random.u64(..1 << 40) });
        waiting.push((sim.begin(gateways[random.usize(..gateways.len())], ask), sim.now()));
        let next = sim.now() + secs(1).mul_f64(-(1.0 - random.f64()).ln() / f64::from(rate));
        while sim.run_until(next - sim.now(), |sim| sim.requests_in_flight() < waiting.len()) {
            waiting.retain(|&(client, sent)| {
                let Some(response) = sim.poll(client) else { return true };
                assert!(response.is_some_and(|response| response.answer.is_ok()));
                times.push(sim.now() - sent);
                false
            });
        }
    }
    let packets = sim.packets_sent() - before - 2 * idle;
    sim.finish();
    (times, packets)
}

fn change_slow_links(sim: &mut Sim, random: &mut fastrand::Rng, gateways: &[NodeId]) {
    sim.mend_links();
    sim.slow_link(OWNER, gateways[random.usize(..gateways.len())], SLOW);
    for (a, b) in sim.nodes().flat_map(|a| (0..a.0).map(move |b| (a, NodeId(b)))) {
        if random.f64() < 0.01 {
            sim.slow_link(a, b, SLOW);
        }
    }
}
