//! An object with many calls in each commit still runs each on all that the earlier ones wrote.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request};
use serde_json::{Value, json};

use crate::raw::{write, write_request};

const ROUNDS: usize = 200;

fn keyed(hall: &ObjectKey, key: String, method: &str, args: Value) -> Request {
    let key = Some(IdempotencyKey { text: key, sequence: 0 });
    Request { key, ..write_request(hall, method, args) }
}

/// In each round refused calls read a free seat, and then three buyers try to hold it. Returns how many
/// of the calls succeeded. With `reads_between`, no two calls share a turn.
fn rush_for_seats(reads_between: bool) -> usize {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (node, hall) = (sim.node("nyc1"), object_key("seatmap", "arena@nyc1"));
    write(&mut sim, node, &hall, "create", json!({"seats": ROUNDS}));
    let mut calls = Vec::new();
    for seat in 0..ROUNDS {
        for (method, extra) in [("release", json!({})), ("hold", json!({"ttl_ms": 60_000}))] {
            for buyer in ["ana", "bo", "cy"] {
                let mut args = extra.clone();
                (args["buyer"], args["seats"]) = (json!(buyer), json!([seat]));
                let call = keyed(&hall, format!("{method} {buyer} {seat}"), method, args);
                calls.push(sim.begin_request(node, call));
                if reads_between {
                    sim.begin_request(node, plain_request(&hall, Operation::Inspect));
                }
            }
        }
        sim.run_for(ms(1) / 4);
    }
    let answers = Vec::from_iter(calls.into_iter().filter_map(|it| sim.wait_for(it)?.answer.ok()));
    assert_eq!(answers.len(), 6 * ROUNDS);
    answers.iter().filter(|answer| answer.result.is_ok()).count()
}

#[test]
fn each_seat_goes_to_one_buyer_of_a_rush_though_refused_calls_have_seen_it_free() {
    assert_eq!([false, true].map(rush_for_seats), [ROUNDS; 2]);
}

#[cfg(debug_assertions)]
#[test]
fn a_remembered_read_that_outlives_a_write_gives_a_seat_twice() {
    roost_core::bugs::Bug::StaleRepeatedRead.plant();
    assert!(rush_for_seats(true) > ROUNDS);
}
