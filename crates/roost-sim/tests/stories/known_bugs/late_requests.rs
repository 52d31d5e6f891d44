//! A gateway counts a request's time from when it reads it, however long it had waited unread.

use roost_core::ids::ObjectKey;
use roost_sim::{Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{write, write_request};

fn cluster_with_price() -> (Sim, ObjectKey) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (price, owner) = (object_key("register", "price@nyc1"), sim.node("nyc1"));
    write(&mut sim, owner, &price, "put", json!({"value": "first"}));
    (sim, price)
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
