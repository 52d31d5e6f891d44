//! A time that has gone wrong elsewhere does not take healthy members along when their clocks jump.

use roost_core::codec;
use roost_core::ids::{NodeId, ObjectKey, SiteId};
use roost_core::io::PeerMessage;
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};

const JUMP_MS: i64 = 12 * 24 * 3_600_000;

/// A hall in the first metro, with a seat that is held for ten minutes.
fn hall_with_a_hold(sizes: &[usize]) -> (Sim, ObjectKey) {
    let mut sim = Sim::in_world(Seed(7), &metros(sizes), 1);
    let hall = object_key("seatmap", "gig@nyc1");
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 2}));
    hold(&mut sim, &hall, 0);
    sim.run_for(secs(5));
    (sim, hall)
}

fn hold(sim: &mut Sim, hall: &ObjectKey, seat: u32) {
    let hold = json!({"buyer": "ann", "seats": [seat], "ttl_ms": 600_000});
    write(sim, NodeId(2), hall, "hold", hold);
}

fn chart(sim: &mut Sim, hall: &ObjectKey) -> serde_json::Value {
    read(sim, NodeId(2), hall, "chart", json!({}))
}

fn two_metros_that_are_days_apart() -> (Sim, ObjectKey) {
    second_metro_is_days_ahead(&[5, 5])
}

/// All clocks jump while the second metro is down. With no keeper, it takes that for an outage.
fn second_metro_is_days_ahead(sizes: &[usize]) -> (Sim, ObjectKey) {
    let (mut sim, hall) = hall_with_a_hold(sizes);
    let far: Vec<_> = sim.nodes().skip(5).take(5).collect();
    far.iter().for_each(|&id| sim.crash(id));
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    far.iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    assert_eq!(chart(&mut sim, &hall), "h.");
    (sim, hall)
}

fn metros_share_a_shard(sim: &Sim) -> bool {
    let mut shards = sim.nodes().take(5).flat_map(|id| sim.statuses(id));
    shards.any(|shard| shard.voters.concat().iter().any(|it| (5..10).contains(&it.0)))
}

#[test]
fn a_metro_that_is_asked_for_a_spare_does_not_pass_on_its_time() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(11));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_from_a_metro_that_is_ahead_does_not_bring_its_time_into_a_shard() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_does_not_take_the_time_of_a_shard_that_is_ahead_home() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(9));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_node_that_a_metro_ahead_wanted_as_a_spare_does_not_take_its_time_at_a_restart() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(9));
    sim.run_for(secs(25));
    for id in (0..5).map(NodeId) {
        sim.crash(id);
        sim.start(id);
        sim.run_for(secs(4));
    }
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_that_was_ahead_joins_once_its_time_is_put_right() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    sim.set_time(0);
    sim.run_for(secs(10));
    assert!(metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_shard_passes_over_spares_that_are_ahead_for_a_farther_one() {
    let (mut sim, hall) = second_metro_is_days_ahead(&[5, 5, 5]);
    sim.crash(NodeId(4));
    sim.run_for(secs(30));
    let voters = sim.statuses(NodeId(0)).into_iter().flat_map(|it| it.voters.concat());
    let spares: Vec<_> = voters.filter(|it| it.0 >= 4).collect();
    assert!(!spares.is_empty() && spares.iter().all(|it| it.0 >= 10), "{spares:?}");
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// To the node that starts, the others would look paused, and the spare like the one that ran on.
#[test]
fn a_member_that_restarts_beside_a_spare_that_is_ahead_does_not_take_its_time() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    sim.crash(NodeId(3));
    sim.start(NodeId(3));
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
}

/// Siblings share no shard, so they too keep their times apart.
#[test]
fn a_sibling_that_is_ahead_does_not_stand_in() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[3, 2]), 2);
    sim.run_for(secs(5));
    let voters = |sim: &Sim| -> Vec<_> {
        sim.statuses(NodeId(0)).into_iter().flat_map(|it| it.voters.concat()).collect()
    };
    let before = voters(&sim);
    let siblings: Vec<_> = sim.nodes().filter(|it| !before.contains(it)).collect();
    assert_eq!(siblings.len(), 5);
    siblings.iter().for_each(|&id| sim.crash(id));
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    siblings.iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    sim.crash(NodeId(2));
    sim.run_for(secs(5));
    assert_eq!(voters(&sim), before);
}

/// Too few sites are left in the first metro, so the new node's shards are founded across both.
/// Founders follow from the map, whatever their times.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_founder_that_is_ahead_does_not_pass_on_its_time() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.declare_lost(NodeId(4));
    sim.add_node(SiteId(0));
    sim.run_for(secs(10));
    assert!(metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.", "KNOWN BUG: the hold was freed");
}

/// To the node that starts, keepers that missed its setback prove nothing, so it goes by the clocks.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_node_that_alone_accepted_a_jump_back_follows_no_jump_at_its_restart() {
    let (mut sim, hall) = hall_with_a_hold(&[5]);
    let lone = NodeId(3);
    sim.nodes().for_each(|id| sim.step_clock(id, -60_000));
    // With this clock in view the simulator excuses the leap, and the story can show its cost.
    sim.step_clock(NodeId(4), JUMP_MS);
    sim.run_for(secs(1));
    sim.isolate(&[lone]);
    sim.follow_clocks(lone);
    sim.run_for(ms(100));
    sim.crash(lone);
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.mend_links();
    sim.start(lone);
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.", "KNOWN BUG: the hold was freed");
}

#[test]
fn an_old_leader_that_follows_a_jump_frees_no_seat() {
    let (mut sim, hall) = hall_with_a_hold(&[5]);
    let old = sim.owner(&hall).unwrap();
    sim.pass_off_as_old(old);
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.run_for(secs(1));
    sim.follow_clocks(old);
    sim.run_for(secs(15));
    assert_ne!(sim.owner(&hall), Some(old));
    assert_eq!(chart(&mut sim, &hall), "h.");
    hold(&mut sim, &hall, 1);
}

// The last release comes back only by what it reads of the others' clocks, and a reading needs an echo.
#[test]
fn an_old_member_that_is_cut_off_for_its_time_is_still_echoed() {
    let (mut sim, hall) = hall_with_a_hold(&[5]);
    let old = sim.others(&[sim.owner(&hall).unwrap()])[0];
    sim.pass_off_as_old(old);
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.run_for(secs(1));
    sim.follow_clocks(old);
    sim.run_for(secs(15));
    let began = sim.core(old).unwrap().context().now.instant;
    let packets = sim.tap(|sim| sim.run_for(secs(3)));
    let to_old = packets.iter().filter(|packet| packet.to == old);
    let mut messages = to_old.flat_map(|it| codec::decode::<Vec<PeerMessage>>(&it.bytes).unwrap());
    assert!(messages.any(|message| match message {
        PeerMessage::Shard(message) => message.echo.is_some_and(|echo| echo.at >= began),
        PeerMessage::Route(_) => false,
    }));
}
