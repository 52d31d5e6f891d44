//! Calls and replication take the best path from the start, and leave one that turns bad.

use std::time::Duration;

use roost_core::cluster::{Noise, Topology};
use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sim::{
    Class, CpuCosts, NetworkFaults, Object, Seed, Sim, metros, ms, plain_request, secs,
};

use crate::raw::pinned;
use crate::{get, put, time_to_put};

/// Two metros, in which these links of nyc1, where the register is pinned, take 21 ms.
fn cluster_with_poor_links(sites: &[usize], poor: &[usize]) -> (Sim, Object, NodeId) {
    let mut world = metros(sites);
    for &site in poor {
        (world.rtt_ms[0][site], world.rtt_ms[site][0]) = (21.0, 21.0);
    }
    let mut sim = Sim::in_world(Seed(7), &world, 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
    (sim, register, owner)
}

fn times(sim: &mut Sim, gateway: NodeId, register: &Object, count: u64) -> Vec<Duration> {
    (0..count).map(|value| time_to_put(sim, gateway, register, value)).collect()
}

#[test]
fn the_first_call_over_a_poor_link_goes_round_it() {
    let (mut sim, register, _) = cluster_with_poor_links(&[7, 5], &[6]);
    let gateway = sim.node("nyc7");
    let times = times(&mut sim, gateway, &register, 20);
    assert!(times.iter().all(|&time| time < ms(10)), "{times:?}");
    assert_eq!(sim.total(|counters| counters.hedges + counters.probes), 0);
    sim.finish();
}

#[test]
fn the_first_commit_in_a_metro_of_three_goes_round_its_poor_link() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[2]);
    let times = times(&mut sim, owner, &register, 20);
    assert!(times.iter().all(|&time| time < ms(6)), "{times:?}");
    sim.finish();
}

#[test]
fn the_loss_of_a_relay_costs_little_and_its_return_is_noticed() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[7, 5], &[6]);
    let gateway = sim.node("nyc7");
    let relay = sim.map().relay(sim.site_of(gateway), sim.site_of(owner)).unwrap();
    let relay = sim.map().site(relay).nodes[0];
    let relayed = |sim: &Sim| sim.core(relay).unwrap().context().counters.relayed;
    put(&mut sim, gateway, &register, 2);
    sim.crash(relay);
    let times = times(&mut sim, gateway, &register, 200);
    assert!(times[0] < ms(25) && times[2..].iter().all(|&time| time < ms(10)), "{times:?}");
    sim.start(relay);
    for value in 0..20 {
        sim.run_for(ms(200));
        put(&mut sim, gateway, &register, value);
    }
    let before = relayed(&sim);
    put(&mut sim, gateway, &register, 3);
    assert!(relayed(&sim) > before);
    sim.finish();
}

#[test]
fn an_idle_leader_keeps_its_lease_when_the_relay_of_its_heartbeats_is_lost() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[5, 5], &[2, 3, 4]);
    let relay = sim.node("nyc2");
    sim.run_for(secs(2));
    assert_eq!(sim.map().relay(sim.site_of(owner), sim.site("nyc4")), Some(sim.site_of(relay)));
    sim.crash(relay);
    assert!(!sim.run_until(secs(5), |sim| sim.owner(&register.key) != Some(owner)));
    sim.finish();
}

#[test]
fn an_entry_that_is_caught_by_a_link_turning_slow_goes_round() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[]);
    sim.slow_link(owner, sim.node("nyc3"), ms(200));
    let took = time_to_put(&mut sim, owner, &register, 2);
    assert!(took < ms(12), "{took:?}");
    sim.finish();
}

// Only entries time a follower, and none is written after the link has healed.
#[test]
fn owner_reads_are_near_again_after_a_slow_link_though_nothing_is_written() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[]);
    for (a, b) in [("nyc1", "nyc3"), ("nyc2", "nyc3")] {
        sim.slow_link(sim.node(a), sim.node(b), ms(200));
    }
    times(&mut sim, owner, &register, 30);
    sim.run_for(ms(500));
    sim.mend_links();
    sim.run_for(secs(3));
    let start = sim.now();
    assert!(get(&mut sim, owner, &register).is_some());
    assert!(sim.now() - start < ms(10), "{:?}", sim.now() - start);
    sim.finish();
}

#[test]
fn a_link_that_is_always_slower_than_its_map_is_gone_round() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[7, 5], &[]);
    let gateway = sim.node("nyc7");
    sim.slow_link(gateway, owner, ms(9));
    times(&mut sim, gateway, &register, 10);
    for _ in 0..20 {
        sim.run_for(ms(700));
        let took = time_to_put(&mut sim, gateway, &register, 2);
        assert!(took < ms(9), "{took:?}");
    }
    sim.finish();
}

#[test]
fn a_site_behind_a_poor_link_is_a_member_if_its_best_path_is_short() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[6, 5], &[]);
    let (home, poor, far) = (sim.site_of(owner), sim.site("nyc3"), sim.site("nyc6"));
    sim.reroute(home, poor, ms(21));
    for site in 0..5 {
        sim.reroute(sim.site_of(NodeId(site)), far, ms(12));
    }
    sim.run_for(secs(15));
    assert!(sim.members(&register.key).contains(&sim.node("nyc3")));
    sim.finish();
}

/// A register that is pinned in `home` of the rough world, and the gateways that use it.
struct Sale {
    sim: Sim,
    register: Object,
    gateways: Vec<NodeId>,
}

impl Sale {
    fn new(seed: u64, home: &str, gateways: &[&str]) -> Self {
        let world = Topology::parse(include_str!("../../../../topologies/rough-30.json"));
        Self::in_world(seed, world.unwrap(), home, gateways)
    }

    fn in_world(seed: u64, world: Topology, home: &str, gateways: &[&str]) -> Self {
        let mut sim = Sim::in_world(Seed(seed), &world, 1);
        let register = Object::new(Class::Register, &format!("price@{home}"));
        let owner = sim.node(home);
        put(&mut sim, owner, &register, 1);
        sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
        let gateways = gateways.iter().map(|name| sim.node(name)).collect();
        let mut sale = Self { sim, register, gateways };
        sale.write(secs(1));
        sale
    }

    /// Writes from each gateway in turn, and returns the longest wait and the elections.
    fn write(&mut self, span: Duration) -> (Duration, u64) {
        let Self { sim, register, gateways } = self;
        let (end, before) = (sim.now() + span, sim.total(|counters| counters.elections));
        let (mut longest, mut gateways) = (Duration::ZERO, gateways.iter().cycle());
        while sim.now() < end {
            longest = longest.max(time_to_put(sim, *gateways.next().unwrap(), register, 2));
        }
        (longest, sim.total(|counters| counters.elections) - before)
    }

    fn slow(&mut self, a: &str, b: &str) {
        self.sim.slow_link(self.sim.node(a), self.sim.node(b), ms(200));
    }

    fn is_led_from(&self, name: &str) -> bool {
        self.sim.owner(&self.register.key) == Some(self.sim.node(name))
    }
}

#[test]
fn a_shard_is_led_from_next_door_while_the_way_round_its_slow_link_leaves_the_metro() {
    for seed in 0..3 {
        let mut sale = Sale::new(seed, "osa1", &["osa1", "osa2"]);
        sale.slow("osa1", "osa2");
        sale.write(ms(300));
        let (longest, elections) = sale.write(secs(5));
        assert!(longest < ms(10) && elections == 0, "{longest:?} and {elections} elections");
        assert!(sale.is_led_from("tyo1"));
        sale.sim.mend_links();
        sale.write(secs(3));
        assert!(sale.is_led_from("osa1"));
        assert_eq!(sale.sim.total(|counters| counters.moves), 0);
        sale.sim.finish();
    }
}

fn johannesburg() -> Topology {
    let world = Topology::parse(include_str!("../../../../topologies/rough-240.json")).unwrap();
    let kept = (0..world.sites.len()).filter(|&it| world.sites[it].name.starts_with("jnb"));
    let row = |from: usize| kept.clone().map(|to| world.rtt_ms[from][to]).collect();
    Topology {
        sites: kept.clone().map(|it| world.sites[it].clone()).collect(),
        rtt_ms: kept.clone().map(row).collect(),
    }
}

fn sale_with_two_slow_links(gateways: &[&str]) -> Sale {
    let mut sale = Sale::in_world(7, johannesburg(), "jnb2", gateways);
    sale.slow("jnb2", "jnb1");
    sale.slow("jnb2", "jnb4");
    sale.write(secs(1));
    sale
}

#[test]
fn so_is_one_whose_every_call_would_take_two_relays_within_the_metro() {
    let mut sale = sale_with_two_slow_links(&["jnb1", "jnb4"]);
    assert!(!sale.is_led_from("jnb2"));
    assert_eq!(sale.write(secs(2)).1, 0);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_so_is_one_of_whose_five_gateways_two_would_take_two_relays() {
    let mut sale = sale_with_two_slow_links(&["jnb1", "jnb2", "jnb3", "jnb4", "jnb5"]);
    assert!(!sale.is_led_from("jnb2"), "KNOWN BUG: a handover would spare under 5% of the calls");
    assert_eq!(sale.write(secs(2)).1, 0);
}

#[test]
fn the_lead_comes_home_as_soon_as_the_link_has_healed_time_after_time() {
    let mut sale = Sale::new(7, "osa1", &["osa1", "osa2"]);
    for spell in 0..4 {
        sale.slow("osa1", "osa2");
        sale.write(secs(1));
        assert!(sale.is_led_from("tyo1"), "in spell {spell}");
        sale.sim.mend_links();
        sale.write(ms(200));
        assert!(sale.is_led_from("osa1"), "after spell {spell}");
    }
    sale.sim.finish();
}

#[test]
fn a_write_with_no_time_for_a_second_try_has_a_spare_follower() {
    let mut sale = Sale::new(7, "osa2", &["osa2"]);
    sale.slow("osa2", "tyo1");
    let (longest, _) = sale.write(ms(20));
    assert!(longest < ms(10), "{longest:?}");
    sale.sim.finish();
}

#[test]
fn a_slow_link_that_is_gone_round_within_the_metro_changes_no_leader() {
    let mut sale = Sale::new(7, "nyc3", &["nyc3", "nyc4", "nyc5"]);
    sale.slow("nyc3", "nyc4");
    assert_eq!(sale.write(secs(3)).1, 0);
}

#[test]
fn a_network_that_is_longer_and_noisier_than_its_map_has_no_slow_link_and_no_election() {
    let names = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"];
    let mut sale = Sale::new(7, "nyc3", &names);
    let nodes = names.map(|name| sale.sim.node(name));
    for (nth, &a) in nodes.iter().enumerate() {
        nodes[..nth].iter().for_each(|&b| sale.sim.slow_link(a, b, ms(5)));
    }
    let noise = Noise { jitter_ms: 2.0, loss: 0.01 };
    sale.sim.set_network_faults(NetworkFaults { noise, ..NetworkFaults::default() });
    sale.sim.charge_for_cpu(CpuCosts::MEASURED.scaled(5.0));
    assert_eq!(sale.write(secs(30)).1, 0);
    assert_eq!(sale.sim.core(nodes[0]).unwrap().context().distances.changes(), 0);
}

#[test]
fn a_write_is_answered_by_the_followers_near_its_gateway_though_others_are_faster() {
    // From New York the fastest followers include one end of the slow link, which is no way to the other.
    let mut sale = Sale::new(7, "iad3", &["iad1", "iad2", "iad3"]);
    sale.slow("iad1", "iad3");
    sale.write(ms(500));
    let (longest, _) = sale.write(secs(1));
    assert!(longest < ms(10), "{longest:?}");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_owner_reads_stay_near_while_only_one_neighbour_is() {
    let (mut sim, register, owner) = cluster_with_poor_links(&[3, 5], &[]);
    let time_to_read = |sim: &mut Sim| {
        let start = sim.now();
        assert!(get(sim, owner, &register).is_some());
        sim.now() - start
    };
    assert!(time_to_read(&mut sim) < ms(10));
    for site in ["nyc1", "nyc2"] {
        sim.slow_link(sim.node(site), sim.node("nyc3"), ms(200));
    }
    let best = (0..20).map(|_| time_to_read(&mut sim)).min().unwrap();
    assert!(best < ms(10), "KNOWN BUG: each waits {best:?} for a third member");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_no_write_is_late_as_a_slow_link_moves_the_lead_next_door() {
    let mut sale = Sale::new(7, "osa1", &["osa1", "osa2"]);
    assert!(sale.write(secs(1)).0 < ms(10));
    sale.slow("osa1", "osa2");
    let (longest, _) = sale.write(secs(1));
    assert!(sale.is_led_from("tyo1"));
    assert!(longest < ms(10), "KNOWN BUG: one waited {longest:?}");
}
