//! What changes of membership do to the map.

use std::time::Duration;

use fastrand::Rng;

use super::*;
use crate::ids::{NodeId, ObjectKey, SiteId};

fn world(nodes_per_site: u16) -> ClusterMap {
    let topology = Topology::parse(include_str!("../../../../topologies/world-10.json"));
    ClusterMap::found(&topology.unwrap(), nodes_per_site)
}

fn carts(suffix: &str) -> impl Iterator<Item = ObjectKey> {
    (0..5000).map(move |n| ObjectKey::new("default", "cart", &format!("{n}{suffix}")).unwrap())
}

fn registrar_site(map: &ClusterMap, object: &ObjectKey) -> String {
    map.site(map.shard_site(map.registrar(Slot::of(object)))).name.clone()
}

fn add_amsterdam(map: &mut ClusterMap) -> NodeId {
    let site = TopologySite { name: "ams1".into(), lat: 52.4, lon: 4.9 };
    let rtt_micros = [[80_000; 5], [7_000; 5]].concat();
    map.apply(&MapChange::AddSite { site, rtt_micros }).unwrap();
    map.apply(&MapChange::AddNode { site: SiteId(10), absent: Vec::new() }).unwrap();
    map.node_named("ams1-0").unwrap()
}

#[test]
fn a_new_cluster_has_every_slot_where_it_belongs() {
    let map = world(3);
    for slot in carts("").chain(carts("@lon2")).map(|cart| Slot::of(&cart)) {
        assert_eq!(map.registrar(slot), map.founding_registrar(slot));
    }
}

#[test]
fn an_added_site_gets_its_own_ids_and_an_even_share_of_the_rest() {
    let (before, mut map) = (world(1), world(1));
    let node = add_amsterdam(&mut map);
    assert!(carts("@ams1").all(|cart| registrar_site(&map, &cart).starts_with("lon")));

    map.apply(&MapChange::Enlist(node)).unwrap();
    assert!(carts("@ams1").all(|cart| registrar_site(&map, &cart) == "ams1"));
    let moved: Vec<_> = carts("")
        .filter(|cart| registrar_site(&map, cart) != registrar_site(&before, cart))
        .collect();
    assert!((300..650).contains(&moved.len()), "{} of 5000 moved", moved.len());
    assert!(moved.iter().all(|cart| registrar_site(&map, cart) == "ams1"));
    for slot in carts("@ams1").map(|cart| Slot::of(&cart)) {
        assert_eq!(map.founding_registrar(slot), before.founding_registrar(slot));
    }
}

#[test]
fn a_removed_sites_ids_and_shards_pass_to_its_nearest_neighbour() {
    let mut map = world(2);
    let lon1 = map.site_named("lon1").unwrap();
    let leaving = map.site(lon1).nodes.clone();
    map.apply(&MapChange::Retire(leaving.clone())).unwrap();

    assert!(carts("@lon1").all(|cart| registrar_site(&map, &cart) == "lon5"));
    assert!(map.shards.iter().all(|shard| !leaving.contains(&shard.anchor)));
    assert!(map.sites.iter().all(|site| !site.nearest.contains(&lon1)));
    assert!(map.apply(&MapChange::Enlist(leaving[0])).is_err());
}

#[test]
fn a_replacement_takes_the_free_lane_and_a_new_name() {
    let mut map = world(2);
    map.apply(&MapChange::Retire(vec![NodeId(0)])).unwrap();
    map.apply(&MapChange::AddNode { site: SiteId(0), absent: Vec::new() }).unwrap();
    let replacement = map.node_named("nyc1-2").unwrap();
    map.apply(&MapChange::Enlist(replacement)).unwrap();

    assert_eq!(map.counterpart(map.node_named("nyc2-0").unwrap(), SiteId(0)), Some(replacement));
    for cart in carts("") {
        let shard = map.home_shard(SiteId(0), &cart).unwrap();
        assert_eq!(Some(map.shard(shard).anchor), map.lane_node(SiteId(0), &cart));
    }
}

#[test]
fn a_new_nodes_shards_are_founded_without_absent_nodes_where_they_can_be() {
    let founders = |nodes_per_site, absent: &[&str]| {
        let mut map = world(nodes_per_site);
        let absent = absent.iter().map(|name| map.node_named(name).unwrap()).collect();
        map.apply(&MapChange::AddNode { site: SiteId(0), absent }).unwrap();
        let founders = &map.shards.last().unwrap().founders;
        founders.iter().map(|&node| map.node(node).name.clone()).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(founders(2, &["nyc3-0"]), "nyc1-2 nyc3-1 nyc4-0 nyc5-0 nyc2-0");
    assert_eq!(founders(1, &["nyc3-0"]), "nyc1-1 nyc4-0 nyc5-0 nyc2-0 lon3-0");
}

#[test]
fn the_fifth_site_cannot_be_removed() {
    let mut map = world(1);
    let before = map.clone();
    assert!(map.apply(&MapChange::Retire((0..6).map(NodeId).collect())).is_err());
    assert_eq!(map, before);
    map.apply(&MapChange::Retire((0..5).map(NodeId).collect())).unwrap();
}

#[test]
fn fences_and_changes_give_one_map_in_either_order() {
    let (mut fenced_first, mut fenced_last) = (world(1), world(1));
    fenced_first.fence(NodeId(5));
    for map in [&mut fenced_first, &mut fenced_last] {
        add_amsterdam(map);
        map.apply(&MapChange::Retire(vec![NodeId(5)])).unwrap();
    }
    fenced_last.fence(NodeId(5));
    assert_eq!(fenced_first, fenced_last);
}

/// The default world, in which nyc1's link to nyc3, its nearest neighbour, takes 21 ms.
fn world_with_a_poor_link() -> Topology {
    let mut topology = world(1).topology();
    (topology.rtt_ms[0][2], topology.rtt_ms[2][0]) = (21.0, 21.0);
    topology
}

#[test]
fn a_poor_link_counts_as_the_way_round_it() {
    let map = ClusterMap::found(&world_with_a_poor_link(), 1);
    let (nyc1, nyc3) = (SiteId(0), SiteId(2));
    let relay = map.relay(nyc1, nyc3).unwrap();
    assert_eq!(map.relay(nyc3, nyc1), Some(relay));
    assert_eq!(map.rtt(nyc1, nyc3), map.rtt(nyc1, relay) + map.rtt(relay, nyc3));
    assert!(map.is_nearby(nyc1, nyc3));
    assert_eq!(map.direct_rtt(nyc1, nyc3), Duration::from_millis(21));
    assert_eq!(map.topology(), world_with_a_poor_link());
}

#[test]
fn a_relay_that_saves_little_is_not_taken() {
    let mut map = world(1);
    let (nyc1, lon1) = (SiteId(0), SiteId(5));
    let mut relay_at = |millis: u32| {
        let rtt_micros = vec![(lon1, millis * 1000)];
        map.apply(&MapChange::RoundTrips { from: nyc1, rtt_micros }).unwrap();
        map.relay(nyc1, lon1)
    };
    assert!(relay_at(85).is_none() && relay_at(130).is_some() && relay_at(70).is_none());
}

#[test]
fn a_removed_site_relays_nothing() {
    let mut map = ClusterMap::found(&world_with_a_poor_link(), 1);
    let first = map.relay(SiteId(0), SiteId(2)).unwrap();
    map.apply(&MapChange::Retire(map.site(first).nodes.clone())).unwrap();
    assert_ne!(map.relay(SiteId(0), SiteId(2)).unwrap(), first);
}

#[test]
fn an_older_map_founds_shards_as_it_did_until_it_is_told_to_use_relays() {
    let mut stored = serde_json::to_value(world(1)).unwrap();
    stored.as_object_mut().unwrap().remove("next_hops").unwrap();
    let mut map: ClusterMap = serde_json::from_value(stored).unwrap();
    let rtt_micros = vec![(SiteId(2), 150_000)];
    map.apply(&MapChange::RoundTrips { from: SiteId(0), rtt_micros }).unwrap();
    let nyc3_is_founder = |map: &mut ClusterMap| {
        map.apply(&MapChange::AddNode { site: SiteId(0), absent: Vec::new() }).unwrap();
        map.shards.last().unwrap().founders.contains(&NodeId(2))
    };
    assert!(!nyc3_is_founder(&mut map));
    map.apply(&MapChange::UseRelays).unwrap();
    assert!(nyc3_is_founder(&mut map));
}

#[test]
fn paths_that_are_updated_change_by_change_are_those_that_are_found_afresh() {
    let topology = Topology::parse(include_str!("../../../../topologies/rough-30.json"));
    let (mut map, mut random) = (ClusterMap::found(&topology.unwrap(), 1), Rng::with_seed(1));
    for step in 0..600 {
        let (sites, nodes) = (map.sites.len() as u16, map.nodes.len() as u32);
        // Few values, so that many paths tie.
        let mut rtts = Vec::from_iter((0..sites).map(|to| (SiteId(to), 2000 << random.u32(..7))));
        let (site, node) = (SiteId(random.u16(..sites)), NodeId(random.u32(..nodes)));
        let change = match random.u8(..12) {
            0 => MapChange::AddSite {
                site: TopologySite { name: format!("new{step}"), lat: 0.0, lon: 0.0 },
                rtt_micros: rtts.iter().map(|&(_, rtt)| rtt).collect(),
            },
            1..=3 => MapChange::AddNode { site, absent: Vec::new() },
            4..=7 => MapChange::Enlist(NodeId(nodes - 1)),
            8 | 9 => MapChange::Retire(vec![node, NodeId(random.u32(..nodes))]),
            _ => {
                rtts.retain(|_| random.bool());
                MapChange::RoundTrips { from: site, rtt_micros: rtts }
            }
        };
        _ = map.apply(&change);
        let mut afresh = map.clone();
        afresh.sites.iter_mut().for_each(|site| site.nearest.clear());
        afresh.find_all_paths();
        assert!(map == afresh, "after {change:?}");
    }
}
