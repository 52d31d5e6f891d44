//! Whatever text or lifetime a handler gives the core, its shard and its node go on serving.

use std::time::Duration;

use roost_core::codec::MAX_FRAME_BYTES;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::limits::{ERROR_BYTES, RESULT_BYTES};
use roost_sdk::{App, Class, List, Outcome, Refusal, State, Turn, class};
use roost_sim::diarist::Charge;
use roost_sim::{Hazards, Seed, Sim, metros, object_key, secs};
use serde_json::json;

use crate::raw::{answer, inspect, read, write, write_request};
use crate::restart_in_turn;

#[derive(State)]
struct Hall {
    /// The length of each error that a callback heard.
    heard: List<usize>,
}

#[derive(Debug, thiserror::Error, Refusal)]
enum Complaint {
    #[error("{0}")]
    Long(String),
}

#[class]
impl Hall {
    pub fn refuse(&mut self) -> Result<(), Complaint> {
        Err(Complaint::Long("é".repeat(MAX_FRAME_BYTES / 2)))
    }

    pub fn panic(&mut self) {
        // This spares the test's output the message.
        std::panic::resume_unwind(Box::new("x".repeat(MAX_FRAME_BYTES)))
    }

    pub fn refuse_later(&mut self, turn: &mut Turn<Self>) {
        turn.set_timer("later", turn.now(), Self::CALL.refuse());
    }

    pub fn ask(&mut self, turn: &mut Turn<Self>) {
        turn.ask("far@nyc3", Self::CALL.refuse(), Self::CALL.hear());
    }

    pub fn charge(&mut self, turn: &mut Turn<Self>) {
        turn.run_then(Charge { token: 0 }, Self::CALL.hear());
    }

    #[roost(key_lifetime = Duration::MAX)]
    pub fn note(&mut self) -> u64 {
        self.heard.push(&0)
    }

    pub fn heard(&self) -> Vec<usize> {
        self.heard.iter_from(0).collect()
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<()>) {
        self.heard.push(&outcome.unwrap_err().to_string().len());
    }
}

fn cluster_with_hall() -> (Sim, NodeId, ObjectKey) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.install(App::new().with_class::<Hall>());
    restart_in_turn(&mut sim);
    sim.run_for(secs(30));
    let node = sim.node("nyc1");
    (sim, node, object_key("hall", "gig@nyc1"))
}

fn keyed(hall: &ObjectKey, method: &str) -> Request {
    let key = Some(IdempotencyKey { text: method.to_owned(), sequence: 0 });
    Request { key, ..write_request(hall, method, json!({})) }
}

#[test]
fn a_long_refusal_or_panic_under_a_key_is_cut_and_repeated_as_it_was() {
    let (mut sim, node, hall) = cluster_with_hall();
    for method in ["refuse", "panic"] {
        let first = answer(&mut sim, node, keyed(&hall, method));
        let text = first.result.clone().unwrap_err().to_string();
        assert!((ERROR_BYTES - 2..=ERROR_BYTES).contains(&text.len()) && text.ends_with('…'));
        assert!(answer(&mut sim, node, keyed(&hall, method)) == first);
    }
}

#[test]
fn a_long_refusal_of_a_timer_or_a_message_is_cut() {
    let (mut sim, node, hall) = cluster_with_hall();
    write(&mut sim, node, &hall, "ask", json!({}));
    write(&mut sim, node, &hall, "refuse_later", json!({}));
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, node, &hall, "heard", json!({})), json!([ERROR_BYTES - 1]));
    assert!(inspect(&mut sim, &hall).timers[0].failures > 0);
}

#[test]
fn long_errors_of_effects_are_cut_for_their_callbacks_and_more_for_their_object_to_keep() {
    let (mut sim, node, hall) = cluster_with_hall();
    let error_bytes = RESULT_BYTES;
    sim.set_hazards(Hazards { failed_effect: 1.0, error_bytes, ..Hazards::default() });
    for _ in 0..9 {
        write(&mut sim, node, &hall, "charge", json!({}));
    }
    sim.run_for(secs(8));
    assert_eq!(read(&mut sim, node, &hall, "heard", json!({})), json!(vec![ERROR_BYTES; 9]));
    let kept = inspect(&mut sim, &hall).effects.into_iter().map(|it| it.last_error.unwrap().len());
    assert_eq!(Vec::from_iter(kept), [1024; 8]);
}

#[test]
fn a_key_with_an_endless_lifetime_is_kept() {
    let (mut sim, node, hall) = cluster_with_hall();
    let first = answer(&mut sim, node, keyed(&hall, "note"));
    restart_in_turn(&mut sim);
    assert_eq!(answer(&mut sim, node, keyed(&hall, "note")), first);
    assert_eq!(read(&mut sim, node, &hall, "heard", json!({})), json!([0]));
}
