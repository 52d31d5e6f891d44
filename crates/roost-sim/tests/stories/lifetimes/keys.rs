//! Idempotency keys last as long as promised wherever their object goes, and then go in bulk.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{Answer, IdempotencyKey, Problem, Request};
use roost_sim::{Seed, Sim, metros, object_key, secs};

use crate::raw::{answer, keyed_append, rows_anywhere};

const fn minutes(count: u64) -> Duration {
    Duration::from_mins(count)
}

fn one_metro() -> (Sim, ObjectKey) {
    (Sim::in_world(Seed(7), &metros(&[5]), 1), object_key("log", "sales@nyc1"))
}

fn keyed(log: &ObjectKey, text: &str, sequence: u64) -> Request {
    Request { key: Some(IdempotencyKey { text: text.to_owned(), sequence }), ..keyed_append(log) }
}

fn send(sim: &mut Sim, request: Request) -> Answer {
    answer(sim, sim.node("nyc1"), request)
}

fn append(sim: &mut Sim, log: &ObjectKey, key: &str) -> Answer {
    send(sim, keyed(log, key, 0))
}

#[test]
fn keys_expire_without_being_named_in_the_log() {
    const KEYS: usize = 2_000;
    const KEY_BYTES: usize = 200;
    let (mut sim, log) = one_metro();
    for number in 0..KEYS {
        append(&mut sim, &log, &format!("{number:0KEY_BYTES$}"));
    }
    sim.run_for(minutes(15));
    let mut bytes_in = |span| {
        let (rows, before) = (rows_anywhere(&sim, &log), sim.bytes_sent());
        sim.run_for(span);
        (sim.bytes_sent() - before, rows - rows_anywhere(&sim, &log))
    };
    let (expiring, dropped) = bytes_in(minutes(10));
    assert_eq!(dropped, 5 * KEYS);
    let (idle, _) = bytes_in(minutes(10));
    assert!(expiring < idle + (KEYS * KEY_BYTES) as u64 / 4, "{expiring} bytes, {idle} idle");
}

#[test]
fn a_busy_object_honours_each_key_for_its_lifetime_and_keeps_none_for_three() {
    let (mut sim, log) = one_metro();
    let mut answers = Vec::new();
    for minute in 0..36_usize {
        answers.push(append(&mut sim, &log, &minute.to_string()));
        let oldest = minute.saturating_sub(15);
        assert_eq!(append(&mut sim, &log, &oldest.to_string()), answers[oldest]);
        sim.run_for(minutes(1));
    }
    assert_ne!(append(&mut sim, &log, "0"), answers[0]);
}

#[test]
fn a_key_lasts_its_lifetime_and_then_goes_though_its_object_keeps_moving() {
    let (mut sim, log) = one_metro();
    let first = append(&mut sim, &log, "first");
    for (moves, site) in (1..=7).zip(["nyc2", "nyc3"].iter().cycle()) {
        sim.run_for(secs(220));
        let order = sim.begin_move(sim.node("nyc1"), &log, sim.site(site));
        sim.wait_for(order);
        if moves <= 4 {
            assert_eq!(append(&mut sim, &log, "first"), first);
        }
    }
    assert_ne!(append(&mut sim, &log, "first"), first);
}

#[test]
fn keys_of_every_generation_follow_a_move_and_a_restore() {
    let (mut sim, log) = one_metro();
    append(&mut sim, &log, "first");
    sim.run_for(minutes(10));
    let older = append(&mut sim, &log, "older");
    send(&mut sim, keyed(&log, "session", 1));
    sim.run_for(minutes(7));
    let newer = append(&mut sim, &log, "newer");
    let session = send(&mut sim, keyed(&log, "session", 2));
    let check = |sim: &mut Sim| {
        assert_eq!(append(sim, &log, "older"), older);
        assert_eq!(append(sim, &log, "newer"), newer);
        assert_eq!(send(sim, keyed(&log, "session", 2)), session);
        let late = sim.request(sim.node("nyc1"), keyed(&log, "session", 1)).unwrap();
        assert!(matches!(late.answer, Err((Problem::KeySuperseded, _))));
    };
    let order = sim.begin_move(sim.node("nyc1"), &log, sim.site("nyc3"));
    sim.wait_for(order);
    check(&mut sim);

    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), secs(60));
    sim.import(&backup);
    sim.run_for(minutes(14));
    check(&mut sim);
    sim.run_for(minutes(4));
    assert_ne!(append(&mut sim, &log, "newer"), newer);
}

/// Every five minutes the owner is upset for long enough to lose its shard, which then comes home.
fn assert_keys_go_although(upset: fn(&mut Sim, NodeId), mend: fn(&mut Sim, NodeId)) {
    let (mut sim, log) = one_metro();
    let (home, first) = (sim.node("nyc1"), append(&mut sim, &log, "key"));
    for round in 1..=8 {
        upset(&mut sim, home);
        sim.run_for(secs(3));
        assert_ne!(sim.owner(&log), Some(home));
        mend(&mut sim, home);
        sim.run_for(minutes(5) - secs(5));
        if round == 3 {
            assert_eq!(append(&mut sim, &log, "key"), first);
        }
    }
    assert_ne!(append(&mut sim, &log, "key"), first);
}

#[test]
fn keys_go_although_no_leader_lasts_for_their_lifetime() {
    assert_keys_go_although(|sim, home| sim.isolate(&[home]), |sim, _| sim.mend_links());
}

#[test]
fn keys_go_although_their_owner_keeps_restarting() {
    assert_keys_go_although(Sim::crash, Sim::start);
}

#[test]
fn a_key_outlasts_a_jump_of_every_clock_and_the_failover_after_it() {
    let (mut sim, log) = one_metro();
    append(&mut sim, &log, "earlier");
    sim.run_for(minutes(14));
    let first = append(&mut sim, &log, "key");
    sim.run_for(minutes(2));
    sim.set_time(24 * 3600 * 1000);
    sim.run_for(minutes(1));
    sim.restart(sim.node("nyc1"));
    sim.run_for(minutes(12) - secs(5));
    assert_eq!(append(&mut sim, &log, "key"), first);
    sim.run_for(minutes(6));
    assert_ne!(append(&mut sim, &log, "key"), first);
}
