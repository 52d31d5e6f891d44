//! A user's first hold waits until its hall has heard from the queue of the same id.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::runtime::Caller;
use roost_sim::{Seed, Sim, object_key, plain_request};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};

fn hall() -> ObjectKey {
    object_key("seatmap", "gig@nyc1")
}

/// Whether the user gets the seat.
fn holds(sim: &mut Sim, buyer: &str, key: Option<&str>) -> bool {
    let hold =
        write_request(&hall(), "hold", json!({"buyer": buyer, "seats": [0], "ttl_ms": 60_000}));
    let key = key.map(|text| IdempotencyKey { text: text.to_owned(), sequence: 0 });
    let request = Request { caller: Caller::User(buyer.into()), key, ..hold };
    answer(sim, sim.node("nyc2"), request).result.is_ok()
}

#[test]
fn a_hall_with_no_queue_serves_its_first_user() {
    for key in [None, Some("first")] {
        let mut sim = Sim::new(Seed(7));
        let gateway = sim.node("nyc2");
        write(&mut sim, gateway, &hall(), "create", json!({"seats": 9}));
        assert!(holds(&mut sim, "ann", key));
        assert_eq!(read(&mut sim, gateway, &hall(), "counts", json!({}))["held"], 1);
    }
}

#[test]
fn a_new_hall_refuses_a_skipper_who_is_quicker_than_its_far_queue() {
    let (mut sim, queue) = (Sim::new(Seed(7)), object_key("queue", "gig@nyc1"));
    let gateway = sim.node("nyc2");
    write(&mut sim, gateway, &queue, "join", json!({"buyer": "ann"}));
    write(&mut sim, gateway, &queue, "admit", json!({"count": 1}));
    let order = sim.begin_move(gateway, &queue, sim.site("lon1"));
    sim.wait_for(order);
    for _ in 0..2 {
        write(&mut sim, gateway, &hall(), "create", json!({"seats": 9}));
        assert!(!holds(&mut sim, "eve", None));
        assert!(holds(&mut sim, "ann", None));
        answer(&mut sim, gateway, plain_request(&hall(), Operation::Delete));
    }
}
