//! A time that has gone wrong elsewhere does not take healthy members along when their clocks jump.

use roost_core::codec;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::PeerMessage;
use roost_sim::{Seed, Sim, metros, object_key, secs};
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

/// All clocks jump while the second metro is down. With no keeper, it takes that for an outage.
fn two_metros_that_are_days_apart() -> (Sim, ObjectKey) {
    let (mut sim, hall) = hall_with_a_hold(&[5, 5]);
    let far: Vec<_> = sim.nodes().skip(5).collect();
    far.iter().for_each(|&id| sim.crash(id));
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    far.iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    assert_eq!(chart(&mut sim, &hall), "h.");
    (sim, hall)
}

fn metros_share_a_shard(sim: &Sim) -> bool {
    let mut shards = sim.nodes().take(5).flat_map(|id| sim.statuses(id));
    shards.any(|shard| shard.voters.concat().iter().any(|it| it.0 >= 5))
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
    assert!(metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_does_not_take_the_time_of_a_shard_that_is_ahead_home() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(9));
    sim.run_for(secs(25));
    assert!(metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// To the node that starts, the others look paused, and the spare like the one that ran on.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_member_that_restarts_beside_a_spare_that_is_ahead_does_not_take_its_time() {
    let (mut sim, hall) = two_metros_that_are_days_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    sim.crash(NodeId(3));
    sim.start(NodeId(3));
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
