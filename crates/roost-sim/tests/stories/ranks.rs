//! A gateway whose shard is full serves calls by rank, and one that is full itself knows who is not.

use std::collections::BTreeMap;

use roost_core::cluster::Topology;
use roost_core::ids::NodeId;
use roost_core::request::{Problem, Rank, Request};
use roost_sim::{CpuCosts, Seed, Sim, first_sites, metros, ms, object_key, secs, us};
use serde_json::json;

use crate::raw::{pinned, place, write, write_request};

/// The owner has time for a little under 4,000 writes a second, and gets so many of each rank in each
/// millisecond, through all other nodes. Returns each rank's answers and refusals of two seconds.
fn flood(world: &Topology, each_ms: [u32; 5]) -> [[u32; 2]; 5] {
    let mut sim = Sim::in_world(Seed(7), world, 1);
    let (owner, hall) = (sim.node("nyc1"), object_key("register", "hall@nyc1"));
    write(&mut sim, owner, &hall, "put", json!({"value": 0}));
    place(&mut sim, &hall, pinned(true));
    sim.charge_for_cpu(CpuCosts { write: us(250), ..CpuCosts::MEASURED.scaled(0.02) });
    let (gateways, mut random) = (sim.others(&[owner]), fastrand::Rng::with_seed(7));
    let (mut open, mut tallies) = (BTreeMap::new(), [[0; 2]; 5]);
    for tick in 0..5000 {
        for rank in Rank::ALL.into_iter().filter(|_| tick < 3500) {
            for _ in 0..each_ms[rank as usize] {
                let request =
                    Request { rank, ..write_request(&hall, "put", json!({"value": tick})) };
                let client = sim.begin_request(*random.choice(&gateways).unwrap(), request);
                open.insert(client, (rank, tick));
            }
        }
        sim.run_for(ms(1));
        for (client, response) in sim.poll_all() {
            let (rank, sent) = open.remove(&client).unwrap();
            let is_refused = matches!(response.unwrap().answer, Err((Problem::Overloaded, _)));
            assert!(sent < 1500 || tick - sent < 1000, "a call took {} ms", tick - sent);
            tallies[rank as usize][usize::from(is_refused)] += u32::from(sent >= 1500);
        }
    }
    assert!(open.is_empty());
    tallies
}

#[test]
fn a_crowd_of_five_times_the_capacity_gets_what_higher_ranks_leave() {
    let [_, [crowd, _], _, high, _] = flood(&metros(&[5]), [0, 20, 0, 1, 0]);
    assert!(high == [2000, 0] && crowd > 5000, "{high:?} beside {crowd}");
}

#[test]
fn so_it_does_through_gateways_all_over_the_world() {
    let [_, [crowd, _], _, [paid, _], _] = flood(&first_sites(60), [0, 20, 0, 1, 0]);
    assert!(paid >= 1980 && crowd > 5000, "{paid} beside {crowd}");
}

#[test]
fn work_under_way_goes_before_new_arrivals() {
    let [_, [new, _], [under_way, _], ..] = flood(&metros(&[5]), [0, 20, 2, 0, 0]);
    assert!(under_way >= 3960 && new > 3000, "{under_way} beside {new}");
}

#[test]
fn a_flood_of_the_highest_rank_starves_no_other() {
    let tallies = flood(&metros(&[5]), [1, 1, 1, 1, 20]);
    assert!(tallies.iter().all(|&[answered, _]| answered > 100), "{tallies:?}");
}

#[test]
fn a_node_whose_door_is_full_learns_of_its_neighbours_that_are_up_near_and_not_full() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    sim.charge_for_cpu(CpuCosts::MEASURED);
    let [full, also_full, lost, calm, other] =
        ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|it| sim.node(it));
    sim.crash(lost);
    let mut named: Vec<NodeId> = Vec::new();
    for _ in 0..15 {
        sim.run_for(secs(1) / 5);
        sim.fill_door(also_full);
        named = sim.fill_door(full);
    }
    assert_eq!(named, [calm, other]);
}
