//! A network that is full costs time while it is, and nothing after.

use roost_sim::{Seed, Sim, Strangers, first_sites, ms, secs};

fn cap_all(sim: &mut Sim, packets_per_second: u32) {
    sim.nodes().for_each(|id| sim.cap_network(id, packets_per_second));
}

fn settled_cluster() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &first_sites(20), 2);
    sim.run_for(secs(3));
    sim
}

#[test]
fn a_surge_that_fills_the_network_is_answered_and_costs_no_lease() {
    let (mut sim, mut load) = (settled_cluster(), Strangers::default());
    cap_all(&mut sim, 500);
    load.run(&mut sim, 90, 3);
    load.run(&mut sim, 8, 4);
    assert!(load.seconds.iter().all(|second| second.shards_without_lease == 0));
    assert!(load.seconds[..3].iter().all(|second| second.p99().is_some()));
    assert!(load.seconds[5].p99().is_some_and(|p99| p99 < ms(150)));
    sim.finish();
}

/// Each node can send 200 packets a second, enough while idle, and at once gets 90 requests a second.
/// Returns how many of the 160 shards had no lease at the worst moment.
pub fn leases_lost_to_a_surge_on_a_narrow_network(seed: Seed) -> usize {
    let (mut sim, mut load) = (Sim::in_world(seed, &first_sites(20), 2), Strangers::default());
    sim.run_for(secs(3));
    cap_all(&mut sim, 200);
    load.run(&mut sim, 0, 2);
    assert!(load.seconds.iter().all(|second| second.shards_without_lease == 0));
    load.run(&mut sim, 90, 2);
    load.seconds.iter().map(|second| second.shards_without_lease).max().unwrap()
}

#[test]
fn on_a_far_narrower_network_nine_in_ten_shards_keep_their_leases() {
    let lost = leases_lost_to_a_surge_on_a_narrow_network(Seed(7));
    assert!(lost <= 16, "{lost} shards had no lease");
}

#[test]
fn a_cluster_that_lost_every_lease_to_a_full_network_recovers_under_load() {
    let (mut sim, mut load) = (settled_cluster(), Strangers::default());
    cap_all(&mut sim, 20);
    load.run(&mut sim, 8, 5);
    assert_eq!(load.seconds[4].shards_without_lease, sim.map().shards.len());
    cap_all(&mut sim, 400);
    load.run(&mut sim, 8, 10);
    assert_eq!(load.seconds[13].shards_without_lease, 0);
    assert!(load.seconds[13].p99().is_some());
    sim.finish();
}

#[test]
fn elections_alone_do_not_keep_a_network_full() {
    let mut sim = settled_cluster();
    cap_all(&mut sim, 5);
    sim.run_for(secs(5));
    assert!(sim.health().is_err());
    cap_all(&mut sim, 120);
    sim.eventually(secs(10), |sim| sim.health());
    sim.finish();
}
