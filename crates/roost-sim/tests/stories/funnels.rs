//! A node that gets many requests from afar has its neighbours carry the long links.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sim::{Ask, Call, Object, Packet, Sim, ms, plain_request, secs, us};

use crate::cluster_with_register;
use crate::raw::pinned;

fn cluster_with_pinned_register() -> (Sim, Object, NodeId) {
    let (mut sim, register, owner) = cluster_with_register();
    sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
    (sim, register, owner)
}

/// Sends a write from overseas after each `gap`, and returns how long the last then took.
fn write_from_afar(sim: &mut Sim, register: &Object, gap: Duration, count: u64) -> Duration {
    let gateways = ["lon1", "lon2", "lon3", "lon4", "lon5"].map(|site| sim.node(site));
    let mut writes = Vec::new();
    for (value, gateway) in (0..count).zip(gateways.into_iter().cycle()) {
        sim.run_for(gap);
        writes.push(sim.begin(gateway, Ask::new(register, Call::Put { value })));
    }
    let sent = sim.now();
    assert!(writes.into_iter().all(|write| sim.wait_for(write).unwrap().answer.is_ok()));
    sim.now() - sent
}

fn on_long_links(sim: &Sim, node: NodeId, packets: &[Packet]) -> usize {
    let is_long = |it: &&Packet| sim.map().rtt(sim.site_of(it.from), sim.site_of(it.to)) > ms(20);
    packets.iter().filter(is_long).filter(|it| it.from == node || it.to == node).count()
}

#[test]
fn a_crowded_owner_leaves_its_long_links_to_its_neighbours_until_the_crowd_has_gone() {
    let (mut sim, register, owner) = cluster_with_pinned_register();
    write_from_afar(&mut sim, &register, us(500), 1000);
    let packets = sim.tap(|sim| assert!(write_from_afar(sim, &register, us(500), 1000) < ms(88)));
    assert!(on_long_links(&sim, owner, &packets) < 20);

    write_from_afar(&mut sim, &register, ms(20), 150);
    let packets = sim.tap(|sim| assert!(write_from_afar(sim, &register, ms(20), 50) < ms(82)));
    assert!(on_long_links(&sim, owner, &packets) >= 100);
    sim.finish();
}

#[test]
fn funnels_that_die_cost_only_time() {
    let (mut sim, register, _) = cluster_with_pinned_register();
    write_from_afar(&mut sim, &register, us(500), 1000);
    ["nyc2", "nyc3"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    assert!(write_from_afar(&mut sim, &register, us(500), 2000) < secs(1));
    assert!(write_from_afar(&mut sim, &register, us(500), 1000) < ms(90));
    sim.finish();
}
