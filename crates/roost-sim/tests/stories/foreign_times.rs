//! A time that has gone wrong elsewhere does not take healthy members along when their clocks jump.

use roost_core::cluster::Slot;
use roost_core::ids::{NodeId, ObjectKey, SiteId};
use roost_core::request::{IdempotencyKey, Request, SendTime};
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};

const JUMP_MS: i64 = 12 * 3_600_000;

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

fn two_metros_that_are_hours_apart() -> (Sim, ObjectKey) {
    second_metro_is_hours_ahead(&[5, 5])
}

/// All clocks jump while the machines reboot. With no other in reach they wait, and an operator whose
/// clock has jumped too gives them a false word.
pub fn reboot_into_a_jump(sim: &mut Sim, machines: &[NodeId]) {
    reboot_alone_as_clocks_jump(sim, machines);
    machines.iter().for_each(|&id| sim.accept_time_at(id));
    sim.run_for(secs(1));
    sim.mend_links();
    sim.run_for(secs(5));
    let time = sim.core(machines[0]).unwrap().context().now.wall;
    assert!(time.since(sim.true_time()) > secs(3600));
}

fn reboot_alone_as_clocks_jump(sim: &mut Sim, machines: &[NodeId]) {
    machines.iter().for_each(|&id| sim.crash(id));
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.isolate(machines);
    machines.iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(4));
    assert!(sim.waits_for_time());
}

fn second_metro_is_hours_ahead(sizes: &[usize]) -> (Sim, ObjectKey) {
    let (mut sim, hall) = hall_with_a_hold(sizes);
    let far: Vec<_> = sim.nodes().skip(5).take(5).collect();
    reboot_into_a_jump(&mut sim, &far);
    assert_eq!(chart(&mut sim, &hall), "h.");
    (sim, hall)
}

fn metros_share_a_shard(sim: &Sim) -> bool {
    let mut shards = sim.nodes().take(5).flat_map(|id| sim.statuses(id));
    shards.any(|shard| shard.voters.concat().iter().any(|it| (5..10).contains(&it.0)))
}

#[test]
fn a_metro_that_is_asked_for_a_spare_does_not_pass_on_its_time() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(11));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_from_a_metro_that_is_ahead_does_not_bring_its_time_into_a_shard() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_does_not_take_the_time_of_a_shard_that_is_ahead_home() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(9));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// The disks hang as a node of the first metro begins to copy a shard of the second, so it stays a
/// learner. Then the second metro accepts a false jump.
fn hall_beside_a_learner_of_a_shard_that_jumps() -> (Sim, ObjectKey, NodeId) {
    let (mut sim, hall) = hall_with_a_hold(&[5, 5]);
    sim.crash(NodeId(9));
    let learner = |sim: &Sim| {
        let learns = |id| sim.statuses(id).iter().any(|it| it.voters.concat().contains(&NodeId(9)));
        sim.nodes().take(5).find(|&id| learns(id))
    };
    sim.run_for(secs(5));
    assert!(sim.run_until(secs(20), |sim| learner(sim).is_some()));
    sim.nodes().for_each(|id| sim.hang_disk(id));
    sim.run_for(ms(500));
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.run_for(ms(500));
    sim.nodes().skip(5).for_each(|id| sim.accept_time_at(id));
    let learner = learner(&sim).expect("it still has its copy");
    assert!(!sim.statuses(learner).iter().any(|it| {
        let voters = it.voters.concat();
        voters.contains(&learner) && voters.iter().any(|it| it.0 >= 5)
    }));
    (sim, hall, learner)
}

/// Seed 5003968 of a0b02448.
#[test]
fn a_learner_does_not_follow_a_jump_that_its_new_shard_accepts() {
    for reboots in [false, true] {
        let (mut sim, hall, learner) = hall_beside_a_learner_of_a_shard_that_jumps();
        if reboots {
            sim.revive(learner);
            sim.run_for(ms(20));
            sim.restart(learner);
        }
        sim.run_for(secs(1));
        sim.nodes().take(9).for_each(|id| sim.revive(id));
        sim.run_for(secs(10));
        assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
    }
}

#[test]
fn a_node_that_a_metro_ahead_wanted_as_a_spare_does_not_take_its_time_at_a_restart() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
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
fn a_metro_that_reboots_with_right_clocks_does_not_take_the_time_of_one_that_is_ahead() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.nodes().take(5).for_each(|id| sim.step_clock(id, 0));
    sim.nodes().take(5).for_each(|id| sim.restart(id));
    sim.run_for(secs(10));
    // It cannot tell this from a long outage in which its own clocks stood still.
    assert!(sim.waits_for_time());
    sim.accept_true_time();
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// The second metro has logged a false word. All clocks are put right, and it reboots.
pub fn metro_reboots_with_logs_that_are_hours_ahead() -> (Sim, ObjectKey) {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.nodes().for_each(|id| sim.step_clock(id, 0));
    sim.nodes().skip(5).for_each(|id| sim.restart(id));
    (sim, hall)
}

#[test]
fn an_order_gives_the_true_time_to_a_metro_that_rebooted_with_logs_that_are_ahead() {
    let (mut sim, hall) = metro_reboots_with_logs_that_are_hours_ahead();
    sim.run_for(secs(10));
    sim.accept_true_time();
    sim.wait_until_healthy();
    for id in sim.nodes() {
        assert!(sim.core(id).unwrap().context().clock.skew_ms().abs() <= 125);
    }
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// The nodes see what they see in the last story. But here the logs are right, and the other metro and
/// every wall clock are late, so going back to their time would undo a true order.
#[test]
fn a_metro_that_alone_had_the_true_time_does_not_go_back_with_its_clocks_at_a_reboot() {
    let (mut sim, _) = hall_with_a_hold(&[5, 5]);
    let far = Vec::from_iter(sim.nodes().skip(5));
    sim.set_time(-JUMP_MS);
    sim.run_for(secs(3));
    sim.nodes().for_each(|id| sim.step_clock(id, 0));
    sim.run_for(secs(1));
    far.iter().for_each(|&id| sim.order_time(id, 0));
    sim.run_for(secs(5));

    sim.nodes().for_each(|id| sim.step_clock(id, -JUMP_MS));
    far.iter().for_each(|&id| sim.restart(id));
    sim.run_for(secs(15));
    for id in far {
        let clock = &sim.core(id).unwrap().context().clock;
        assert!(clock.awaits_order());
        assert!(sim.true_time().since(clock.now().wall) < secs(10), "node {id} went back");
    }
}

/// No node can tell this from a long outage beside a metro that is right.
#[test]
fn assumed_a_metro_that_reboots_with_fast_clocks_follows_a_false_word_in_the_only_other() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.nodes().take(5).for_each(|id| sim.restart(id));
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "..");
}

#[test]
fn a_metro_that_reboots_with_fast_clocks_takes_the_earlier_of_two_regions_times() {
    let (mut sim, hall) = second_metro_is_hours_ahead(&[5, 5, 5]);
    sim.nodes().take(5).for_each(|id| sim.restart(id));
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_spare_that_was_ahead_joins_once_its_time_is_put_right() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    assert!(!metros_share_a_shard(&sim));
    sim.set_time(0);
    sim.run_for(secs(10));
    assert!(metros_share_a_shard(&sim));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_shard_names_the_spares_that_it_passes_over_for_their_time() {
    let (mut sim, _) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    let advice = Vec::from_iter(sim.statuses(NodeId(0)).into_iter().filter_map(|it| it.advice));
    let explains = |it: &String| it.contains("lon1-0") && it.contains("roost accept-time");
    assert!(!advice.is_empty() && advice.iter().all(explains), "{advice:?}");
}

#[test]
fn a_shard_passes_over_spares_that_are_ahead_for_a_farther_one() {
    let (mut sim, hall) = second_metro_is_hours_ahead(&[5, 5, 5]);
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
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.run_for(secs(25));
    sim.crash(NodeId(3));
    sim.start(NodeId(3));
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
}

/// Too few sites are left in the first metro, so the new node's shards are founded across both.
#[test]
fn a_new_node_whose_founders_have_two_times_passes_neither_on_and_joins_once_they_agree() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.declare_lost(NodeId(4));
    let new = sim.add_node(SiteId(0));
    sim.run_for(secs(10));
    assert!(metros_share_a_shard(&sim));
    for id in (0..4).map(NodeId) {
        sim.restart(id);
        sim.run_for(secs(4));
        assert!(!sim.try_enlist(new));
    }
    assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
    sim.set_time(0);
    sim.run_for(secs(3));
    assert!(sim.try_enlist(new));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// Once the shards are founded, the others serve without that founder.
#[test]
fn nor_does_it_join_while_the_founder_with_the_other_time_is_silent() {
    let (mut sim, hall) = two_metros_that_are_hours_apart();
    sim.crash(NodeId(4));
    sim.declare_lost(NodeId(4));
    let new = sim.add_node(SiteId(0));
    sim.run_for(secs(10));
    sim.isolate(&Vec::from_iter(sim.nodes().skip(5).take(5)));
    // Or its log would still have that founder's time.
    sim.crash(new);
    sim.destroy(new);
    sim.start(new);
    for _ in 0..8 {
        sim.run_for(secs(1));
        sim.try_enlist(new);
    }
    sim.mend_links();
    for id in (0..4).map(NodeId) {
        sim.restart(id);
        sim.run_for(secs(4));
    }
    assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
}

#[test]
fn a_new_node_joins_though_a_founder_dies_before_it_restarts() {
    let (mut sim, _) = hall_with_a_hold(&[5, 5]);
    let new = sim.add_node(SiteId(0));
    sim.run_for(secs(3));
    sim.crash(NodeId(4));
    sim.restart(new);
    sim.run_for(secs(5));
    sim.enlist(new);
}

/// With four sites in the first metro, each of its shards has a member in the second.
fn hall_beside_a_metro_that_rebooted_as_clocks_jumped(sites: usize) -> (Sim, ObjectKey) {
    let (mut sim, hall) = hall_with_a_hold(&[sites, 5]);
    let far = Vec::from_iter(sim.nodes().skip(sites));
    reboot_alone_as_clocks_jump(&mut sim, &far);
    sim.mend_links();
    sim.run_for(secs(5));
    assert!(!sim.waits_for_time());
    (sim, hall)
}

#[test]
fn metros_that_reboot_in_turn_with_fast_clocks_follow_no_jump() {
    let (mut sim, hall) = hall_beside_a_metro_that_rebooted_as_clocks_jumped(5);
    sim.nodes().take(5).for_each(|id| sim.crash(id));
    sim.nodes().take(5).for_each(|id| sim.start(id));
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.");
}

#[test]
fn a_shard_that_spans_two_metros_carries_no_jump_between_them() {
    let (mut sim, hall) = hall_beside_a_metro_that_rebooted_as_clocks_jumped(4);
    assert_eq!(chart(&mut sim, &hall), "h.");
}

/// Its founders do not go by it, so they would never learn of its setback.
#[test]
fn a_new_node_that_alone_accepted_a_jump_returns_to_its_founders_time_and_joins() {
    for offset_ms in [-JUMP_MS, JUMP_MS] {
        let (mut sim, hall) = hall_with_a_hold(&[5]);
        let new = sim.add_node(SiteId(0));
        sim.run_for(secs(3));
        sim.nodes().for_each(|id| sim.step_clock(id, offset_ms));
        sim.run_for(secs(1));
        sim.accept_time_at(new);
        sim.run_for(secs(1));
        sim.enlist(new);
        sim.run_for(secs(3));
        assert_eq!(chart(&mut sim, &hall), "h.");
    }
}

#[test]
fn neither_demand_nor_an_order_moves_a_hall_into_a_metro_that_is_ahead() {
    for mended in [0, 5, 10] {
        let (mut sim, hall) = two_metros_that_are_hours_apart();
        sim.nodes().take(mended).for_each(|id| sim.step_clock(id, 0));
        sim.run_for(secs(3));
        let (london, site) = (sim.node("lon1"), sim.site("lon1"));
        for _ in 0..200 {
            assert_eq!(read(&mut sim, london, &hall, "chart", json!({})), "h.");
        }
        let order = sim.begin_move(NodeId(0), &hall, site);
        sim.wait_for(order);
        assert_eq!(chart(&mut sim, &hall), "h.");

        sim.set_time(0);
        sim.run_for(secs(3));
        let order = sim.begin_move(NodeId(0), &hall, site);
        sim.wait_for(order);
        assert_eq!(sim.owner(&hall), Some(london));
        assert_eq!(chart(&mut sim, &hall), "h.");
    }
}

fn cart_registered_in_new_york(sim: &Sim) -> ObjectKey {
    let map = sim.map();
    let mut carts = (0..).map(|number| object_key("cart", &format!("buyer{number}")));
    carts.find(|it| map.shard_site(map.registrar(Slot::of(it))).0 < 5).unwrap()
}

#[test]
fn an_object_that_a_metro_ahead_creates_does_not_leave_a_registrar_that_is_on_time() {
    let (mut sim, _) = two_metros_that_are_hours_apart();
    sim.nodes().take(5).for_each(|id| sim.step_clock(id, 0));
    sim.run_for(secs(3));
    let (cart, london) = (cart_registered_in_new_york(&sim), sim.node("lon1"));
    write(&mut sim, london, &cart, "add", json!({"item": "scarf", "qty": 1}));
    sim.run_for(secs(3));
    assert!(sim.owner(&cart).unwrap().0 < 5);
}

/// A client that has just changed gateways still has the old one's time. And a stamp that is half a
/// minute old is not refused.
#[test]
fn nor_does_a_stamp_that_the_registrar_accepts_take_it_to_a_metro_with_another_time() {
    for (offset_ms, stamped_by) in [(0, "nyc1"), (JUMP_MS, "nyc1"), (-30_000, "lon1")] {
        let (mut sim, _) = hall_with_a_hold(&[5, 5]);
        let ahead = if offset_ms > 0 { 5..10 } else { 0..5 };
        ahead.for_each(|id| sim.step_clock(NodeId(id), offset_ms.abs()));
        sim.run_for(secs(1));
        sim.accept_time();
        sim.run_for(secs(3));
        let (cart, london) = (cart_registered_in_new_york(&sim), sim.node("lon1"));
        let request = Request {
            key: Some(IdempotencyKey { text: "scarf".into(), sequence: 0 }),
            sent: Some(SendTime::At(sim.core(sim.node(stamped_by)).unwrap().context().now.wall)),
            ..write_request(&cart, "add", json!({"item": "scarf", "qty": 1}))
        };
        answer(&mut sim, london, request).result.unwrap();
        sim.run_for(secs(3));
        let has_moved = sim.owner(&cart) == Some(london);
        assert_eq!(has_moved, offset_ms == 0, "London is {offset_ms} ms ahead");
    }
}

/// Keepers that missed the node's setback may be ahead, but they still show that the clocks jumped.
#[test]
fn a_node_that_alone_accepted_a_jump_back_follows_no_jump_at_its_restart() {
    let (mut sim, hall) = hall_with_a_hold(&[5]);
    let lone = NodeId(3);
    sim.nodes().for_each(|id| sim.step_clock(id, -60_000));
    sim.step_clock(NodeId(4), JUMP_MS);
    sim.run_for(secs(1));
    sim.isolate(&[lone]);
    sim.accept_time_at(lone);
    sim.run_for(ms(100));
    sim.crash(lone);
    sim.nodes().for_each(|id| sim.step_clock(id, JUMP_MS));
    sim.mend_links();
    sim.start(lone);
    sim.run_for(secs(10));
    assert_eq!(chart(&mut sim, &hall), "h.", "the hold was freed");
}
