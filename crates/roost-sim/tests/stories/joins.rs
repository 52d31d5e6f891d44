//! A new node's shards hold nothing until it is enlisted, so no loss of their founders is for good.

use std::time::Duration;

use roost_core::ids::{NodeId, SiteId};
use roost_sim::{Sim, ms, secs};

use crate::known_bugs::setup::{cluster, is_healthy, register_in};
use crate::put;

/// Does what each node's own upkeep does.
fn all_join_within(sim: &mut Sim, limit: Duration, nodes: &[NodeId]) -> bool {
    let end = sim.now() + limit;
    while nodes.iter().filter(|&&id| sim.try_enlist(id)).count() < nodes.len() && sim.now() < end {
        sim.run_for(ms(250));
    }
    nodes.iter().all(|&id| sim.map().is_in_service(id))
}

// Two neighbours get new disks, one at a time, before a node that never started is removed.
#[test]
fn a_cluster_is_healthy_after_removing_a_node_that_never_started() {
    let mut sim = cluster(&[5], 1);
    let no_show = sim.add_node(sim.site("nyc3"));
    sim.crash(no_show);
    sim.run_for(secs(5));
    for neighbour in ["nyc1", "nyc2"].map(|site| sim.node(site)) {
        sim.destroy(neighbour);
        sim.start(neighbour);
        sim.run_for(secs(5));
        assert!(is_healthy(&sim, neighbour));
    }
    // As `roost remove` did before 0.2.0. The retirement now voids its shards too.
    sim.declare_lost(no_show);
    sim.retire(no_show);
    sim.run_for(secs(30));
    let sick: Vec<_> =
        sim.others(&[no_show]).into_iter().filter(|&it| !is_healthy(&sim, it)).collect();
    assert!(sick.is_empty(), "{sick:?} fail their health check: {:?}", sim.health());
}

// Three neighbours get new disks, one at a time, and the added node crashes as it founds its shards.
#[test]
fn a_node_joins_though_it_crashes_while_founding_its_shards_on_emptied_neighbours() {
    let mut sim = cluster(&[5], 1);
    let added = sim.add_node(sim.site("nyc3"));
    sim.crash(added);
    sim.run_for(secs(5));
    let neighbours = ["nyc1", "nyc2", "nyc4"].map(|site| sim.node(site));
    for neighbour in neighbours {
        sim.destroy(neighbour);
        sim.start(neighbour);
        sim.run_for(secs(5));
    }
    sim.start(added);
    let shard = sim.map().shard_ids().last().unwrap();
    let has_begun = |sim: &Sim| {
        let mut statuses = sim.nodes().flat_map(|id| sim.statuses(id));
        statuses.any(|it| it.shard == shard && it.last.0 > 0)
    };
    assert!(sim.run_until(secs(10), has_begun));
    neighbours.into_iter().for_each(|id| sim.pause(id));
    sim.run_for(ms(200));
    sim.crash(added);
    neighbours.into_iter().for_each(|id| sim.resume(id));
    sim.start(added);
    let may_join = all_join_within(&mut sim, secs(30), &[added]);
    assert!(may_join, "no empty log is left to show that the shard held nothing");
}

// Two of five sites are dead, and each gets a new node.
#[test]
fn replacements_join_while_two_of_five_sites_are_dead() {
    let mut sim = cluster(&[5], 1);
    let sites = ["nyc4", "nyc5"];
    sites.iter().for_each(|site| sim.crash(sim.node(site)));
    sim.run_for(secs(12));
    let added: Vec<_> = sites.iter().map(|site| sim.add_node(sim.site(site))).collect();
    let may_join = all_join_within(&mut sim, secs(45), &added);
    assert!(may_join, "each waits for the other site's dead node");
    let register = register_in(&mut sim, "nyc1");
    sites.iter().for_each(|site| sim.retire(sim.map().node_named(&format!("{site}-0")).unwrap()));
    put(&mut sim, added[0], &register, 2);
    sim.finish();
}

#[test]
fn a_member_of_a_void_shard_restarts_from_a_checkpoint() {
    let mut sim = cluster(&[5], 1);
    let (register, added) = (register_in(&mut sim, "nyc1"), sim.add_node(sim.site("nyc3")));
    sim.wait_until_healthy();
    sim.retire(added);
    assert_eq!(sim.map().shards.len() - sim.map().live_shards().count(), 4);
    sim.set_checkpoint_bytes(1);
    for value in 2..4 {
        crate::restart_in_turn(&mut sim);
        let gateway = sim.node("nyc2");
        put(&mut sim, gateway, &register, value);
        sim.run_for(secs(5));
    }
    sim.finish();
}

#[test]
fn a_replacement_that_has_waited_long_for_the_other_joins_soon_after_it() {
    let mut sim = cluster(&[5], 1);
    let [early, late] = ["nyc4", "nyc5"].map(|site| {
        sim.crash(sim.node(site));
        sim.add_node(sim.site(site))
    });
    sim.crash(late);
    assert!(!all_join_within(&mut sim, secs(75), &[early]));
    assert_eq!(sim.map().live_shards().count(), sim.map().shards.len(), "it tried in vain");
    sim.start(late);
    assert!(all_join_within(&mut sim, secs(20), &[early, late]));
}

#[test]
fn a_joining_node_passes_over_a_founder_that_keeps_crashing() {
    let mut sim = cluster(&[6], 1);
    let flapping = sim.node("nyc2");
    sim.crash(flapping);
    let added = sim.add_node(sim.site("nyc1"));
    assert!(sim.map().shards.last().unwrap().founders.contains(&flapping));
    let has_joined = (0..50).any(|_| {
        sim.start(flapping);
        let has_joined = all_join_within(&mut sim, ms(250), &[added]);
        sim.crash(flapping);
        sim.run_for(ms(200));
        has_joined
    });
    assert!(has_joined, "it names that founder again");
}

#[test]
fn a_node_joins_though_a_founder_dies_before_it_has_told_its_time() {
    for (sites, nodes_per_site) in [(6, 1), (5, 2)] {
        let mut sim = cluster(&[sites], nodes_per_site);
        let added = sim.add_node(sim.site("nyc1"));
        sim.wait_until_healthy();
        sim.crash(sim.map().shards.last().unwrap().founders[1]);
        sim.restart(added);
        assert!(all_join_within(&mut sim, secs(20), &[added]), "{sites} x {nodes_per_site}");
    }
}

/// Seed 4010075 of dc15e7ef.
#[test]
fn a_retired_node_with_no_time_passes_on_the_shard_of_one_that_is_joining() {
    let mut sim = cluster(&[5, 5], 1);
    let new = sim.add_node(SiteId(0));
    sim.run_for(secs(5));
    let status = sim.statuses(new).remove(0);
    let others = Vec::from_iter(status.members.iter().copied().filter(|&it| it != new));
    let [retired, staying, first_dead, second_dead] = others[..] else { panic!("{others:?}") };

    // The shard has no quorum while the retired node leaves all its others, and so gives up the time.
    [first_dead, second_dead].into_iter().for_each(|id| sim.crash(id));
    sim.bar_relays();
    sim.isolate(&[new]);
    sim.run_for(secs(2));
    sim.retire(retired);
    assert!(
        sim.run_until(secs(60), |sim| !sim.core(retired).unwrap().context().clock.keeps_time())
    );

    // Only the retired node reaches both others, so it is elected.
    sim.mend_links();
    sim.bar_relays();
    sim.partition(&[new], &[staying]);
    let is_elected = |sim: &Sim| sim.statuses(new).iter().any(|it| it.leader == Some(retired));
    assert!(sim.run_until(secs(15), is_elected));
    sim.mend_links();
    sim.run_for(secs(15));
    assert!(sim.statuses(new).iter().all(|it| it.serving), "it neither serves nor hands over");
}
