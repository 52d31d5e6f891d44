//! The links that a large cluster's idle nodes keep.

use std::collections::BTreeSet;

use roost_core::cluster::Regions;
use roost_core::ids::NodeId;
use roost_sim::{Class, Object, Seed, Sim, metros, secs};

use crate::put;

/// Those that carry a packet from the cluster's start until every list has been fetched.
fn idle_links(sim: &mut Sim) -> BTreeSet<(NodeId, NodeId)> {
    let packets = sim.tap(|sim| sim.run_for(secs(12)));
    packets.iter().flat_map(|it| [(it.from, it.to), (it.to, it.from)]).collect()
}

#[test]
fn twice_the_sites_give_an_idle_node_no_more_links_to_other_regions() {
    for in_each_region in [12, 24] {
        let mut sim = Sim::cold(Seed(7), &metros(&[in_each_region; 6]), 1);
        let (links, map, mut regions) = (idle_links(&mut sim), sim.map(), Regions::default());
        // Two for each of the five other regions, and a few for wide shards.
        let far = links.iter().filter(|&&(a, b)| map.keeps_apart(a, b)).count();
        assert!(far <= 14 * map.nodes.len(), "{} nodes have {far}", map.nodes.len());

        regions.follow(map);
        let pairs = map.node_ids().flat_map(|a| map.node_ids().map(move |b| (a, b)));
        for (a, b) in pairs.filter(|&(a, b)| map.keeps_apart(a, b) && !links.contains(&(a, b))) {
            let joins = |&it: &NodeId| links.contains(&(a, it)) && links.contains(&(it, b));
            assert_eq!(regions.bridges(map, a, b).into_iter().filter(joins).count(), 2);
        }
    }
}

#[test]
fn a_far_list_reaches_its_holders_though_a_distributor_is_dead() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[11; 6]), 1);
    let (owner, mut regions) = (sim.node("nyc1"), Regions::default());
    let registers =
        Vec::from_iter((0..40).map(|it| Object::new(Class::Register, &format!("r{it}"))));
    registers.iter().for_each(|register| put(&mut sim, owner, register, 1));
    regions.follow(sim.map());
    let london = Vec::from_iter(regions.distributors(sim.map(), sim.site("lon1"), owner));
    let holder = |it: &Object| regions.holder(sim.map(), sim.site("lon1"), &it.key).unwrap();
    let held_by_others = registers.iter().filter(|it| holder(it) != london[0]).count();
    sim.run_for(secs(3));

    london.iter().for_each(|&node| sim.crash(node));
    london[1..].iter().for_each(|&node| sim.restart(node));
    sim.run_for(secs(20));
    let hints = london[1..].iter().map(|&node| sim.core(node).unwrap().router().hints());
    assert_eq!(hints.sum::<usize>(), held_by_others);
}
