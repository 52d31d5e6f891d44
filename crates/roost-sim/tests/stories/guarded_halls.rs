//! A user's first hold waits until its hall has heard from the queue of the same id.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::runtime::Caller;
use roost_sim::{Seed, Sim, ms, object_key, plain_request, secs};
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

/// Its queue is in London, a long way behind calls that are made in New York.
fn far_queue(sim: &mut Sim, buyers: &[&str]) -> ObjectKey {
    let (gateway, queue) = (sim.node("lon1"), object_key("queue", "gig@nyc1"));
    for buyer in buyers {
        write(sim, gateway, &queue, "join", json!({"buyer": buyer}));
    }
    let order = sim.begin_move(gateway, &queue, sim.site("lon1"));
    sim.wait_for(order);
    queue
}

#[test]
fn a_queue_shows_its_first_admission_only_once_a_guarded_hall_has_it() {
    let mut sim = Sim::new(Seed(7));
    let (new_york, london) = (sim.node("nyc2"), sim.node("lon1"));
    write(&mut sim, new_york, &hall(), "create_guarded", json!({"seats": 9}));
    let queue = far_queue(&mut sim, &["ann"]);
    assert!(!holds(&mut sim, "ann", None));
    write(&mut sim, london, &queue, "admit", json!({"count": 1}));
    while read(&mut sim, london, &queue, "position", json!({"buyer": "ann"}))["admitted"] != true {}
    assert!(holds(&mut sim, "ann", None));
}

#[test]
fn a_deleted_queues_mail_admits_nobody_to_a_new_hall() {
    let mut sim = Sim::new(Seed(7));
    let (new_york, london) = (sim.node("nyc2"), sim.node("lon1"));
    write(&mut sim, new_york, &hall(), "create_guarded", json!({"seats": 9}));
    let queue = far_queue(&mut sim, &["ann"]);
    write(&mut sim, london, &queue, "pace", json!({"per_second": 0}));
    sim.run_for(secs(2));
    answer(&mut sim, new_york, plain_request(&hall(), Operation::Delete));
    write(&mut sim, london, &queue, "admit", json!({"count": 1}));
    answer(&mut sim, london, plain_request(&queue, Operation::Delete));
    write(&mut sim, new_york, &hall(), "create_guarded", json!({"seats": 9}));
    sim.run_for(secs(2));
    assert!(!holds(&mut sim, "ann", None));
}

#[test]
fn a_queue_admits_though_each_of_its_lives_is_shorter_than_a_round_trip_to_its_hall() {
    let mut sim = Sim::new(Seed(7));
    let (new_york, london) = (sim.node("nyc2"), sim.node("lon1"));
    // A deleted object goes back to where its id was born, so it is the hall that is moved.
    write(&mut sim, new_york, &hall(), "create", json!({"seats": 9}));
    let order = sim.begin_move(london, &hall(), sim.site("lon1"));
    sim.wait_for(order);
    let (queue, mut admits) = (object_key("queue", "gig@nyc1"), Vec::new());
    for _ in 0..40 {
        write(&mut sim, new_york, &queue, "join", json!({"buyer": "ann"}));
        for _ in 0..2 {
            let admit = write_request(&queue, "admit", json!({"count": 1}));
            admits.push(sim.begin_request(new_york, admit));
            sim.run_for(ms(20));
        }
        answer(&mut sim, new_york, plain_request(&queue, Operation::Delete));
    }
    let answers = admits.into_iter().filter_map(|it| sim.poll(it)??.answer.ok()?.result.ok());
    let served = answers.filter(|admitted| admitted == "1").count();
    assert!(served > 3, "only {served} admits let anyone in");
}

/// Each try asks anew, and the answer comes to a later life that has not asked.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_lone_admit_is_answered_though_its_queue_is_deleted_between_all_its_tries() {
    let mut sim = Sim::new(Seed(7));
    let (new_york, queue) = (sim.node("nyc2"), object_key("queue", "gig@nyc1"));
    write(&mut sim, new_york, &hall(), "create", json!({"seats": 9}));
    let order = sim.begin_move(new_york, &hall(), sim.site("lon1"));
    sim.wait_for(order);
    write(&mut sim, new_york, &queue, "join", json!({"buyer": "ann"}));
    let admit = sim.begin_request(new_york, write_request(&queue, "admit", json!({"count": 1})));
    for _ in 0..1000 {
        sim.run_for(ms(5));
        sim.begin_request(new_york, plain_request(&queue, Operation::Delete));
        sim.begin_request(new_york, write_request(&queue, "join", json!({"buyer": "ann"})));
    }
    assert!(sim.wait_for(admit).unwrap().answer.is_ok(), "KNOWN BUG: every try was postponed");
}
