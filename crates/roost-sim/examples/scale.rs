//! Grows a cluster from 10 to 240 sites of four nodes. At each size it runs checked traffic, loses
//! a site and one more machine with their disks, and counts what that costs.
//!
//! `cargo run --profile sim -p roost-sim --example scale`

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, Traffic, first_sites, ms, secs};

const NODES_PER_SITE: u16 = 4;
const ORPHANS: usize = 400;

/// Long enough for failover, and then for the lost members to be replaced.
const AFTERMATH: Duration = secs(15);

fn main() {
    println!(
        "sites  nodes  start s  idle links  idle packets/s  orphans back s  packets for the loss  requests checked"
    );
    for sites in [10, 30, 60, 120, 240] {
        let mut sim = Sim::cold(Seed(7), &first_sites(sites), NODES_PER_SITE);
        while sim.health().is_err() {
            sim.run_for(ms(20));
        }
        let (started, nodes) = (sim.now().as_secs_f64(), sim.nodes().count() as f64);
        sim.run_for(secs(5));
        let links = sim.links_used() as f64 / nodes;
        let idle = packets_in(&mut sim, |sim| sim.run_for(AFTERMATH));

        let mut back = Duration::ZERO;
        let orphans = settle_orphans(&mut sim);
        let loss = packets_in(&mut sim, |sim| back = lose_site(sim, &orphans));

        let objects: Vec<_> =
            (0..60).map(|n| Object::new(Class::ALL[n % 6], &n.to_string())).collect();
        let mut traffic = Traffic::to(&objects);
        (traffic.max_gap, traffic.mix.moves, traffic.mix.snapshots) = (ms(1), 0.01, 0.5);
        traffic.run_for(&mut sim, secs(5));
        println!(
            "{sites:>5} {nodes:>6} {started:>8.2} {links:>11.1} {:>15.1} {:>15.2} {:>21} {:>17}",
            idle as f64 / nodes / AFTERMATH.as_secs_f64(),
            back.as_secs_f64(),
            loss - idle,
            sim.finish().get("requests"),
        );
    }
}

fn packets_in(sim: &mut Sim, story: impl FnOnce(&mut Sim)) -> i64 {
    let before = sim.packets_sent();
    story(sim);
    (sim.packets_sent() - before) as i64
}

fn settle_orphans(sim: &mut Sim) -> Vec<Object> {
    let orphans: Vec<_> =
        (0..ORPHANS).map(|n| Object::new(Class::Register, &format!("{n}@nyc1"))).collect();
    put_all(sim, sim.node("nyc1"), &orphans, 1);
    sim.run_for(secs(2));
    orphans
}

/// Returns how long it took for every orphan to take a write.
fn lose_site(sim: &mut Sim, orphans: &[Object]) -> Duration {
    let (lost_at, site) = (sim.now(), sim.map().site(sim.site("nyc1")).clone());
    let [nearest, next] = [0, 1].map(|rank| sim.map().site(site.nearest[rank]).nodes[0]);
    site.nodes.into_iter().chain([nearest]).for_each(|id| sim.destroy(id));
    put_all(sim, next, orphans, 2);
    let back = sim.now() - lost_at;
    sim.run_for(AFTERMATH - back);
    back
}

fn put_all(sim: &mut Sim, gateway: NodeId, registers: &[Object], value: u64) {
    let put = |register| sim.begin(gateway, Ask::new(register, Call::Put { value }));
    for client in registers.iter().map(put).collect::<Vec<_>>() {
        assert!(sim.wait_for(client).is_some_and(|response| response.answer.is_ok()));
    }
}
