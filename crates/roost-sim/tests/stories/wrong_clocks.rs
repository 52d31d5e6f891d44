//! One or two wrong wall clocks do no harm, and the harm that more do passes.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::Placement;
use roost_sdk::Timestamp;
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{inspect, place, read, rows_anywhere, write};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;

/// One shard's five members, and a hall that `nyc1` owns.
fn cluster_with_hall() -> (Sim, ObjectKey, NodeId) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (hall, owner) = (object_key("seatmap", "gig@nyc1"), sim.node("nyc1"));
    write(&mut sim, owner, &hall, "create", json!({"seats": 1}));
    (sim, hall, owner)
}

fn hold_for_two_seconds(sim: &mut Sim, hall: &ObjectKey) -> Duration {
    let (gateway, asked) = (sim.node("nyc3"), sim.now());
    write(sim, gateway, hall, "hold", json!({"buyer": "ann", "seats": [0], "ttl_ms": 2000}));
    asked
}

/// The hold is neither cut short nor more than `slack` late.
#[track_caller]
fn assert_lapses(sim: &mut Sim, hall: &ObjectKey, asked: Duration, slack: Duration) {
    let gateway = sim.node("nyc3");
    while read(sim, gateway, hall, "chart", json!({})) != "." {
        assert!(sim.now() < asked + secs(2) + slack, "the hold has not lapsed");
        sim.run_for(ms(10));
    }
    assert!(sim.now() > asked + ms(1980), "it lapsed after {:?}", sim.now() - asked);
}

#[track_caller]
fn assert_a_new_hold_lapses(sim: &mut Sim, hall: &ObjectKey, slack: Duration) {
    let asked = hold_for_two_seconds(sim, hall);
    assert_lapses(sim, hall, asked, slack);
}

fn move_to(sim: &mut Sim, object: &ObjectKey, site: &str) {
    let placement = Placement { site: Some(sim.site(site)), ..Placement::default() };
    place(sim, object, placement).result.unwrap();
}

/// The time that a turn of the hall sees, and how many milliseconds that is ahead of the truth.
fn time_of(sim: &mut Sim, hall: &ObjectKey) -> (Timestamp, i64) {
    hold_for_two_seconds(sim, hall);
    let truth = sim.true_time();
    let time = Timestamp(inspect(sim, hall).timers[0].due.0 - 2000);
    sim.run_for(secs(3));
    (time, time.0.wrapping_sub(truth.0).cast_signed())
}

#[test]
fn holds_last_their_time_while_two_clocks_are_wrong_and_after() {
    for offsets in [[HOUR_MS, 0], [-HOUR_MS, 0], [DAY_MS; 2], [-DAY_MS; 2], [DAY_MS, -HOUR_MS]] {
        let (mut sim, hall, owner) = cluster_with_hall();
        for [first, second] in [offsets, [0, 0]] {
            let asked = hold_for_two_seconds(&mut sim, &hall);
            sim.step_clock(owner, first);
            sim.step_clock(sim.node("nyc2"), second);
            assert_lapses(&mut sim, &hall, asked, ms(50));
            assert_a_new_hold_lapses(&mut sim, &hall, ms(50));
        }
        move_to(&mut sim, &hall, "nyc5");
        assert_a_new_hold_lapses(&mut sim, &hall, ms(50));
        sim.finish();
    }
}

#[test]
fn two_wrong_clocks_of_the_three_that_are_left_do_not_decide() {
    let (mut sim, hall, owner) = cluster_with_hall();
    ["nyc4", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    sim.run_for(secs(3));
    let asked = hold_for_two_seconds(&mut sim, &hall);
    [owner, sim.node("nyc2")].into_iter().for_each(|id| sim.step_clock(id, HOUR_MS));
    assert_lapses(&mut sim, &hall, asked, ms(50));
    sim.finish();
}

#[test]
fn a_start_with_a_wrong_clock_does_no_harm_alone_or_after_a_power_cut() {
    for (offset_ms, restarted) in [(DAY_MS, 1), (-DAY_MS, 1), (DAY_MS, 5), (-DAY_MS, 5)] {
        let (mut sim, hall, owner) = cluster_with_hall();
        let restarted: Vec<_> = sim.nodes().take(restarted).collect();
        restarted.iter().for_each(|&id| sim.crash(id));
        [owner, sim.node("nyc2")].into_iter().for_each(|id| sim.step_clock(id, offset_ms));
        sim.heal();
        if restarted.len() == sim.nodes().count() {
            sim.stand_by_with_time();
        }
        assert!(sim.run_until(secs(30), |sim| sim.owner(&hall) == Some(owner)));
        assert_a_new_hold_lapses(&mut sim, &hall, ms(50));
        assert!(time_of(&mut sim, &hall).1.abs() < 100);
        sim.finish();
    }
}

/// The power fails everywhere, and only the first four nodes return, two of them with a wrong clock.
/// Every shard must serve, and every node must go by the true time.
#[track_caller]
fn assert_an_even_split_takes_the_true_time(sites: usize, wrong: [&str; 2], offset_ms: i64) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[sites]), 1);
    sim.nodes().for_each(|id| sim.crash(id));
    sim.nodes().skip(4).for_each(|id| sim.declare_lost(id));
    wrong.into_iter().for_each(|site| sim.step_clock(sim.node(site), offset_ms));
    sim.nodes().take(4).for_each(|id| sim.start(id));
    sim.run_for(secs(5));
    sim.accept_time_after_reboot();
    sim.run_for(secs(1));
    assert!(sim.waits_for_time(), "two right clocks are too few for an order");
    sim.step_clock(sim.node(wrong[0]), 0);
    sim.stand_by_with_time();
    sim.run_for(secs(9));

    for site in ["nyc1", "nyc2", "nyc3", "nyc4"] {
        let (hall, gateway) = (object_key("seatmap", &format!("gig@{site}")), sim.node(site));
        write(&mut sim, gateway, &hall, "create", json!({"seats": 1}));
        let error_ms = time_of(&mut sim, &hall).1;
        assert!(error_ms.abs() < 125, "{site} is {error_ms} ms out");
    }
}

#[test]
fn four_members_whose_clocks_are_evenly_split_after_a_power_cut_serve_once_one_is_mended() {
    for offset_ms in [DAY_MS, -DAY_MS] {
        assert_an_even_split_takes_the_true_time(5, ["nyc1", "nyc2"], offset_ms);
    }
}

/// Some shards have three members left, whose clocks are two to one. But a node has one time for
/// all its shards, so it hears a tie.
#[test]
fn a_leader_serves_whose_peers_clocks_are_evenly_split_only_over_all_its_shards() {
    for wrong in [["nyc1", "nyc2"], ["nyc1", "nyc3"], ["nyc1", "nyc4"]] {
        assert_an_even_split_takes_the_true_time(6, wrong, -DAY_MS);
    }
}

#[test]
fn a_paced_queue_admits_through_a_glitch_of_one_clock_or_of_all() {
    for wrong in [1, 5] {
        let (mut sim, _, owner) = cluster_with_hall();
        let queue = object_key("queue", "gig@nyc1");
        write(&mut sim, owner, &queue, "pace", json!({"per_second": 1}));
        sim.nodes().take(wrong).for_each(|id| sim.step_clock(id, HOUR_MS));
        sim.run_for(secs(1));
        sim.accept_time();
        for buyer in 0..10 {
            write(&mut sim, owner, &queue, "join", json!({"buyer": buyer.to_string()}));
        }
        sim.set_time(0);
        sim.run_for(ms(4800));
        let admitted = read(&mut sim, owner, &queue, "progress", json!({}))["admitted"].as_u64();
        assert!(matches!(admitted, Some(4 | 5)), "{admitted:?} with {wrong} wrong");
    }
}

#[test]
fn a_clock_that_is_a_month_fast_deletes_no_cart() {
    let (mut sim, _, owner) = cluster_with_hall();
    let cart = object_key("cart", "ann@nyc1");
    write(&mut sim, owner, &cart, "add", json!({"item": "scarf", "qty": 1}));
    sim.step_clock(owner, 31 * DAY_MS);
    sim.run_for(secs(90));
    assert!(rows_anywhere(&sim, &cart) > 0);
    assert_eq!(read(&mut sim, owner, &cart, "items", json!({})), json!({"scarf": 1}));
}

#[test]
fn an_object_that_is_ahead_keeps_time_through_a_move_and_a_failover_and_converges() {
    let (mut sim, hall, _) = cluster_with_hall();
    sim.set_time(20_000);
    assert_a_new_hold_lapses(&mut sim, &hall, ms(50));
    sim.set_time(0);

    let mut last = Timestamp(0);
    let mut assert_runs_on = |sim: &mut Sim, asked| {
        assert_lapses(sim, &hall, asked, ms(300));
        let (time, lead_ms) = time_of(sim, &hall);
        assert!(time > std::mem::replace(&mut last, time) && lead_ms > 15_000);
    };
    let asked = hold_for_two_seconds(&mut sim, &hall);
    sim.run_for(secs(1));
    move_to(&mut sim, &hall, "nyc5");
    assert_runs_on(&mut sim, asked);
    let asked = hold_for_two_seconds(&mut sim, &hall);
    sim.crash(sim.node("nyc5"));
    assert_runs_on(&mut sim, asked);

    sim.heal();
    sim.run_for(secs(200));
    assert_a_new_hold_lapses(&mut sim, &hall, ms(50));
    assert!(time_of(&mut sim, &hall).1.abs() < 100);
    sim.finish();
}

#[test]
fn the_timers_of_sleeping_objects_that_are_ahead_ring_with_no_call_to_wake_them() {
    const HALLS: u64 = 200;
    let (mut sim, _, owner) = cluster_with_hall();
    sim.set_time(DAY_MS);
    for hall in (0..HALLS).map(|n| object_key("seatmap", &format!("{n}@nyc1"))) {
        write(&mut sim, owner, &hall, "create", json!({"seats": 1}));
        write(
            &mut sim,
            owner,
            &hall,
            "hold",
            json!({"buyer": "ann", "seats": [0], "ttl_ms": 9000}),
        );
    }
    sim.set_time(0);
    sim.nodes().for_each(|id| sim.crash(id));
    sim.heal();
    sim.stand_by_with_time();
    sim.run_for(secs(8));
    assert_eq!(sim.total(|counters| counters.turns), 0);
    sim.run_for(secs(6));
    assert_eq!(sim.total(|counters| counters.turns), HALLS);
}

#[test]
fn an_object_that_is_ahead_is_imported_with_its_timers_running() {
    let (mut before, hall, _) = cluster_with_hall();
    before.set_time(400 * DAY_MS);
    hold_for_two_seconds(&mut before, &hall);
    before.set_time(0);
    let backup = before.export();

    let mut sim = Sim::in_world(Seed(8), &metros(&[5]), 1);
    sim.import(&backup);
    let gateway = sim.node("nyc3");
    assert_eq!(read(&mut sim, gateway, &hall, "chart", json!({})), "h");
    sim.run_for(ms(2300));
    assert_eq!(read(&mut sim, gateway, &hall, "chart", json!({})), ".");
}

#[test]
fn shards_refuse_no_stamps_once_clocks_are_right_wherever_objects_have_moved() {
    for wrong in [1, 5] {
        let mut sim = Sim::new(Seed(7));
        let (nyc, lon) = (sim.node("nyc1"), sim.node("lon1"));
        let registers = |site: &'static str| {
            (0..8).map(move |n| object_key("register", &format!("{n}@{site}")))
        };
        let write_for_a_while = |sim: &mut Sim, gateway, site| {
            for value in 0..3 {
                registers(site)
                    .for_each(|it| _ = write(sim, gateway, &it, "put", json!({"value": value})));
                sim.run_for(secs(8));
            }
        };
        write_for_a_while(&mut sim, lon, "lon1");
        sim.nodes().take(wrong).for_each(|id| sim.step_clock(id, DAY_MS));
        sim.run_for(secs(1));
        sim.accept_time();
        write_for_a_while(&mut sim, nyc, "nyc1");
        sim.set_time(0);
        registers("nyc1").for_each(|register| move_to(&mut sim, &register, "lon1"));
        sim.run_for(secs(5));

        // Neither of these has stamped a write yet, so neither has been told a shard's time.
        for (gateway, site) in [("lon2", "lon1"), ("lon3", "nyc1")] {
            let gateway = sim.node(gateway);
            registers(site).for_each(|it| _ = read(&mut sim, gateway, &it, "get", json!({})));
            let before = sim.total(|counters| counters.retries);
            registers(site)
                .for_each(|it| _ = write(&mut sim, gateway, &it, "put", json!({"value": 9})));
            assert_eq!(sim.total(|counters| counters.retries), before, "with {wrong} wrong");
        }
    }
}

#[test]
fn a_write_that_was_stamped_in_the_future_does_not_run_again_when_that_time_comes() {
    let (mut sim, _, owner) = cluster_with_hall();
    let (log, gateway) = (object_key("log", "sales@nyc1"), sim.node("nyc3"));
    write(&mut sim, owner, &log, "append", json!({"value": 0}));
    sim.set_time(60_000);
    let mut copies = sim.tap(|sim| _ = write(sim, gateway, &log, "append", json!({"value": 1})));
    copies.retain(|packet| (packet.from, packet.to) == (gateway, owner));
    sim.set_time(0);
    write(&mut sim, gateway, &log, "append", json!({"value": 2}));
    sim.run_for(secs(59));
    copies.into_iter().for_each(|packet| sim.replay(packet));
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, owner, &log, "read", json!({})), json!([0, 1, 2]));
}

#[test]
fn an_object_that_was_moved_in_the_future_still_follows_its_users() {
    let (mut sim, register) = (Sim::new(Seed(7)), object_key("register", "price@nyc1"));
    let (nyc, lon) = (sim.node("nyc1"), sim.node("lon1"));
    write(&mut sim, nyc, &register, "put", json!({"value": 0}));
    sim.set_time(DAY_MS);
    move_to(&mut sim, &register, "nyc2");
    sim.set_time(0);
    for value in 0..150 {
        write(&mut sim, lon, &register, "put", json!({"value": value}));
        sim.run_for(ms(50));
    }
    assert_eq!(sim.owner(&register), Some(lon));
}
