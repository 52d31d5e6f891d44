//! What the policy stores and hands on. Its promises are tested in `examples/placement`.

use roost_types::cluster::Topology;
use roost_types::codec;

use super::*;

const NOW: Timestamp = Timestamp(1 << 40);

fn world() -> ClusterMap {
    let topology = Topology::parse(include_str!("../../../../topologies/world-10.json"));
    ClusterMap::found(&topology.unwrap(), 1)
}

/// How many writes from `from`, a second apart, it takes to move the object from the first site.
fn writes_to_move(mut demand: Demand, hysteresis: Hysteresis, from: &str) -> Option<u64> {
    let map = &world();
    let from = map.site_named(from).unwrap();
    let situation =
        Situation { map, site: SiteId(0), hysteresis, allows: &|_| true, surcharge: &|_| 0.0 };
    (1..100).find(|second| {
        let now = NOW + Duration::from_secs(*second);
        matches!(demand.on_request(situation, from, true, now), Advice::Move(..))
    })
}

#[test]
fn an_object_that_disk_format_1_left_wary_still_follows_its_user() {
    // A wait of 60 s, an arrival an hour ago, `Hopped { delay_ms: 700 }` and a doubt of 100%.
    let stored = codec::encode(&(60_000u32, Timestamp(NOW.0 - 3_600_000), 4u32, 700u32, 100u8));
    let hysteresis: Hysteresis = codec::decode(&stored).unwrap();
    assert_eq!(codec::encode(&hysteresis), stored);
    assert_eq!(writes_to_move(Demand::default(), hysteresis, "lon1"), Some(3));
}

#[test]
fn a_history_may_name_a_site_that_its_new_owner_has_not_heard_of() {
    let mut history = Tally::default();
    (0..100).for_each(|_| history.add(SiteId(999), true, NOW));
    let demand = Demand::inherit(&world(), history, NOW);
    assert_eq!(writes_to_move(demand, Hysteresis::default(), "lon1"), Some(3));
}

#[test]
fn one_visitor_does_not_take_an_object_from_a_crowd_as_soon_as_from_one_user() {
    let after = |sites: u16| {
        let mut history = Tally::default();
        (0..20).for_each(|nth| history.add(SiteId(nth % sites), true, NOW));
        writes_to_move(Demand::inherit(&world(), history, NOW), Hysteresis::default(), "lon1")
    };
    assert_eq!([after(1), after(5)], [Some(3), Some(7)]);
}

#[test]
fn an_object_goes_to_the_next_metro_for_its_slowest_callers_though_all_nodes_are_busy() {
    let topology = Topology::parse(include_str!("../../../../topologies/rough-240.json"));
    let map = &ClusterMap::found(&topology.unwrap(), 1);
    let site = |name| map.site_named(name).unwrap();
    let situation = Situation {
        map,
        site: site("ams2"),
        hysteresis: Hysteresis::default(),
        allows: &|_| true,
        surcharge: &|_| BUSY_MS,
    };
    // Too few are in Frankfurt for the object to follow them.
    let callers = ["fra1", "ams2", "fra2", "fra4", "ams6", "fra5", "nyc1", "fra7"].map(site);
    let mut demand = Demand::default();
    let (to, evidence) = (0..2000)
        .find_map(|millis| {
            let (from, now) = (callers[millis % 8], NOW + Duration::from_millis(millis as u64));
            match demand.on_request(situation, from, millis % 3 == 0, now) {
                Advice::Move(to, evidence) => Some((to, evidence)),
                Advice::Wait | Advice::Stay => None,
            }
        })
        .expect("it moves");
    assert!(map.site(to).name.starts_with("fra") && !evidence.follows);
    assert!(evidence.is_for_users(BUSY_MS));
}
