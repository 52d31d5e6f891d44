//! A gateway counts a request's time from when it reads it, however long it had waited unread.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Request};
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};

fn cluster_with_price() -> (Sim, ObjectKey) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (price, owner) = (object_key("register", "price@nyc1"), sim.node("nyc1"));
    write(&mut sim, owner, &price, "put", json!({"value": "first"}));
    (sim, price)
}

// The gateway is paused with a request unread, for longer than a key lasts.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_write_that_its_client_retried_at_once_never_applies_again() {
    let (mut sim, price) = cluster_with_price();
    let (paused, other) = (sim.node("nyc5"), sim.node("nyc2"));
    let put = |value: &str| Request {
        key: Some(IdempotencyKey { text: value.to_owned(), sequence: 0 }),
        ..write_request(&price, "put", json!({"value": value}))
    };
    sim.pause(paused);
    sim.begin_request(paused, put("old"));
    sim.run_for(secs(1));
    answer(&mut sim, other, put("old")).result.unwrap();
    answer(&mut sim, other, put("new")).result.unwrap();
    sim.run_for(Duration::from_mins(17));
    assert_eq!(read(&mut sim, other, &price, "get", json!({})), "new");

    sim.resume(paused);
    sim.run_for(secs(12));
    let value = read(&mut sim, other, &price, "get", json!({}));
    assert!(value == "new", "KNOWN BUG: the register is back at {value}");
}

// The gateway gets no core for 0.7 s after a request arrives, and no owner answers it.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_starved_gateway_refuses_a_call_within_five_seconds() {
    let (mut sim, price) = cluster_with_price();
    let gateway = sim.node("nyc5");
    sim.isolate(&[gateway]);
    sim.pause(gateway);
    let (call, deadline) = (write_request(&price, "put", json!({"value": 2})), sim.now() + secs(5));
    let call = sim.begin_request(gateway, call);
    sim.run_for(ms(700));
    sim.resume(gateway);
    sim.run_for(deadline - sim.now());
    assert!(sim.poll(call).is_some(), "KNOWN BUG: the call has no answer after 5 s");
}
