//! An object with many calls in each commit still runs each on all that the earlier ones wrote.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{write, write_request};

const ROUNDS: usize = 200;
const BUYERS: usize = 1000;

fn keyed(hall: &ObjectKey, key: String, method: &str, args: Value) -> Request {
    let key = Some(IdempotencyKey { text: key, sequence: 0 });
    Request { key, ..write_request(hall, method, args) }
}

/// In each round refused calls read a free seat, and then three buyers try to hold it. Returns how many
/// of the calls succeeded. Calls that are kept `apart` share no turn, and so read from storage.
fn rush_for_seats(apart: bool) -> usize {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (node, hall) = (sim.node("nyc1"), object_key("seatmap", "arena@nyc1"));
    write(&mut sim, node, &hall, "create", json!({"seats": ROUNDS}));
    for seat in 0..ROUNDS {
        for (method, extra) in [("release", json!({})), ("hold", json!({"ttl_ms": 60_000}))] {
            for buyer in ["ana", "bo", "cy"] {
                let mut args = extra.clone();
                (args["buyer"], args["seats"]) = (json!(buyer), json!([seat]));
                sim.begin_request(
                    node,
                    keyed(&hall, format!("{method} {buyer} {seat}"), method, args),
                );
                if apart {
                    let call = Call { method: "hold".into(), args: "{}".into() };
                    let key = Some(IdempotencyKey { text: "unused".into(), sequence: 0 });
                    let recall = plain_request(&hall, Operation::Recall(call));
                    sim.begin_request(node, Request { key, ..recall });
                }
            }
        }
        sim.run_for(ms(1) / 4);
    }
    sim.run_until(secs(5), |sim| sim.requests_in_flight() == 0);
    let answers = Vec::from_iter(sim.poll_all().filter_map(|(_, response)| response?.answer.ok()));
    assert_eq!(answers.len(), if apart { 12 } else { 6 } * ROUNDS);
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

/// Bursts of buyers join without a pause, and each joins again long after that has been applied.
fn buyers_keep_their_places() -> bool {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (node, queue) = (sim.node("nyc1"), object_key("queue", "sale@nyc1"));
    write(&mut sim, node, &queue, "join", json!({"buyer": "first"}));
    for nth in 0..2 * BUYERS {
        let args = json!({"buyer": format!("b{}", nth % BUYERS)});
        sim.begin_request(node, keyed(&queue, nth.to_string(), "join", args));
        if nth % 10 == 0 {
            sim.run_for(ms(1) / 4);
        }
    }
    sim.run_until(secs(5), |sim| sim.requests_in_flight() == 0);
    write(&mut sim, node, &queue, "join", json!({"buyer": "last"})) == BUYERS + 1
}

#[test]
fn a_rush_reads_the_rows_that_were_committed_during_it() {
    assert!(buyers_keep_their_places());
}

#[cfg(debug_assertions)]
#[test]
fn a_view_that_outlives_an_entry_lets_a_buyer_join_twice() {
    roost_core::bugs::Bug::StaleViewBeneath.plant();
    assert!(!buyers_keep_their_places());
}
