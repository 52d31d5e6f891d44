//! A copy of a write that was held up until its key had expired does not apply again.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Operation, Problem, Request, SendTime};
use roost_core::time::Timestamp;
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};

const PAST_A_KEYS_LIFE: Duration = Duration::from_mins(17);
const HOUR_MS: i64 = 3_600_000;

fn price() -> ObjectKey {
    object_key("register", "price@nyc1")
}

fn cluster() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let owner = sim.node("nyc1");
    write(&mut sim, owner, &price(), "put", json!({"value": "first"}));
    sim
}

fn put(value: &str) -> Request {
    Request {
        key: Some(IdempotencyKey { text: value.to_owned(), sequence: 0 }),
        ..write_request(&price(), "put", json!({"value": value}))
    }
}

fn stamped(request: Request, stamp: Timestamp) -> Request {
    Request { sent: Some(SendTime::At(stamp)), ..request }
}

/// The client fails over, writes again, and its keys expire.
fn overtake(sim: &mut Sim) {
    let other = sim.node("nyc2");
    sim.run_for(secs(1));
    answer(sim, other, put("old")).result.unwrap();
    answer(sim, other, put("new")).result.unwrap();
    sim.run_for(PAST_A_KEYS_LIFE);
    assert_eq!(read(sim, other, &price(), "get", json!({})), "new");
}

#[track_caller]
fn assert_stays_new(sim: &mut Sim) {
    sim.run_for(secs(12));
    let value = read(sim, sim.node("nyc2"), &price(), "get", json!({}));
    assert!(value == "new", "the register is back at {value}");
}

/// The time that the request is refused with.
#[track_caller]
fn refusal(sim: &mut Sim, gateway: NodeId, request: Request) -> Timestamp {
    match sim.request(gateway, request).unwrap().answer {
        Err((Problem::StaleStamp(time), _)) => time,
        other => panic!("the stamp was not refused: {other:?}"),
    }
}

#[test]
fn a_write_that_its_client_retried_at_once_never_applies_again() {
    let mut sim = cluster();
    let paused = sim.node("nyc5");
    sim.pause(paused);
    sim.begin_request(paused, put("old"));
    overtake(&mut sim);
    sim.resume(paused);
    assert_stays_new(&mut sim);
}

#[test]
fn nor_does_one_that_its_gateway_was_retrying_as_it_paused() {
    let mut sim = cluster();
    let paused = sim.node("nyc5");
    sim.isolate(&[paused]);
    sim.begin_request(paused, put("old"));
    sim.run_for(ms(300));
    sim.pause(paused);
    sim.mend_links();
    overtake(&mut sim);
    sim.resume(paused);
    assert_stays_new(&mut sim);
}

#[test]
fn nor_does_one_that_waited_while_all_its_gateways_clocks_stood_still() {
    for is_hidden in [false, true] {
        let mut sim = cluster();
        let paused = sim.node("nyc5");
        let during = |sim: &mut Sim| {
            sim.begin_request(paused, put("old"));
            overtake(sim);
        };
        match is_hidden {
            true => sim.hide_pause(paused, during),
            false => drop(sim.pause_machine(paused, during)),
        }
        sim.resume(paused);
        assert_stays_new(&mut sim);
    }
}

#[test]
fn nor_does_a_stamped_one_that_a_proxy_held_wherever_the_object_has_gone() {
    let mut sim = cluster();
    let (gateway, held) = (sim.node("nyc5"), stamped(put("old"), sim.true_time()));
    overtake(&mut sim);
    refusal(&mut sim, gateway, held.clone());

    let moving = sim.begin_move(gateway, &price(), sim.site("nyc3"));
    sim.wait_for(moving).unwrap().answer.unwrap();
    refusal(&mut sim, gateway, held.clone());
    assert_stays_new(&mut sim);

    let delete = Request { operation: Operation::Delete, key: None, ..put("") };
    answer(&mut sim, gateway, delete).result.unwrap();
    sim.run_for(secs(30));
    refusal(&mut sim, gateway, held);
}

#[test]
fn nor_does_it_once_the_time_has_gone_back_to_its_stamp() {
    let mut sim = cluster();
    let (gateway, sent) = (sim.node("nyc5"), sim.true_time());
    overtake(&mut sim);
    sim.set_time(-(sim.true_time().since(sent).as_millis() as i64));
    let time = refusal(&mut sim, gateway, stamped(put("old"), sent));
    assert_stays_new(&mut sim);
    answer(&mut sim, gateway, stamped(put("newer"), time)).result.unwrap();
}

#[test]
fn a_stale_stamp_gets_a_recorded_answer_or_else_the_time() {
    let mut sim = cluster();
    let (gateway, sent) = (sim.node("nyc5"), sim.true_time());
    let first = answer(&mut sim, gateway, stamped(put("old"), sent));
    sim.run_for(secs(60));
    assert_eq!(answer(&mut sim, gateway, stamped(put("old"), sent)), first);

    let ahead = sim.true_time() + secs(60);
    refusal(&mut sim, gateway, stamped(put("new"), ahead));
    let time = refusal(&mut sim, gateway, stamped(put("new"), sent));
    answer(&mut sim, gateway, stamped(put("new"), time)).result.unwrap();
}

#[test]
fn writes_with_no_stamp_go_on_through_jumps_of_the_time() {
    let mut sim = cluster();
    let gateway = sim.node("nyc5");
    for offset_ms in [HOUR_MS, 0, -HOUR_MS] {
        sim.set_time(offset_ms);
        answer(&mut sim, gateway, put(&offset_ms.to_string())).result.unwrap();
    }
}

/// It is then the same as a new write under a key that may be used again.
#[test]
fn assumed_a_copy_with_no_stamp_that_a_proxy_held_past_its_keys_life_applies_again() {
    let mut sim = cluster();
    overtake(&mut sim);
    let gateway = sim.node("nyc5");
    sim.request(gateway, put("old"));
    let value = read(&mut sim, gateway, &price(), "get", json!({}));
    assert_eq!(value, "old");
}
