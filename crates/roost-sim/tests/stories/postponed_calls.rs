//! A postponed call keeps its changes, so they count like those of any write.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Outcome, Request};
use roost_sdk::{App, Cell, Class, Effect, Refusal, State, Turn, class, data};
use roost_sim::{Hazards, Seed, Sim, ms, object_key, secs};
use serde_json::json;

use crate::raw::{answer, inspect, read, write_request};
use crate::restart_in_turn;

#[derive(State)]
struct Order {
    has_asked: Cell<bool>,
    is_charged: Cell<bool>,
}

#[data]
struct SlowCharge {
    token: u64,
}

impl Effect for SlowCharge {
    const NAME: &'static str = "slow_charge";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Output = ();
}

#[derive(Debug, thiserror::Error, Refusal)]
enum No {
    #[error("the bank said no")]
    Declined,
}

#[class]
impl Order {
    pub fn wait_once(&mut self, turn: &mut Turn<Self>) {
        if !self.has_asked.get() {
            self.has_asked.set(&true);
            turn.postpone();
        }
    }

    pub fn wait_and_refuse(&mut self, turn: &mut Turn<Self>) -> Result<(), No> {
        let has_asked = self.has_asked.get();
        self.wait_once(turn);
        if has_asked { Err(No::Declined) } else { Ok(()) }
    }

    pub fn wait_for_ever(&mut self, turn: &mut Turn<Self>, notes_it: bool) {
        if notes_it && !self.has_asked.get() {
            self.has_asked.set(&true);
        }
        turn.postpone();
    }

    pub fn wait_for_the_bank(&mut self, turn: &mut Turn<Self>) {
        if !self.has_asked.get() {
            self.has_asked.set(&true);
            turn.run_then(SlowCharge { token: 1 }, Self::CALL.on_charged());
        }
        if !self.is_charged.get() {
            turn.postpone();
        }
    }

    #[roost(internal)]
    fn on_charged(&mut self, outcome: roost_sdk::Outcome<()>) {
        self.is_charged.set(&outcome.is_ok());
    }

    pub fn has_asked(&self) -> bool {
        self.has_asked.get()
    }
}

fn cluster() -> Sim {
    let mut sim = Sim::new(Seed(7));
    sim.install(App::new().with_class::<Order>().with_effect(|_, _: SlowCharge| async { Ok(()) }));
    restart_in_turn(&mut sim);
    sim.run_for(secs(30));
    sim
}

#[test]
fn a_call_that_runs_out_of_time_is_not_applied_only_if_it_changed_nothing() {
    for (notes_it, expected) in [(true, Outcome::Unknown), (false, Outcome::NotApplied)] {
        let (mut sim, order) = (cluster(), object_key("order", "a@nyc1"));
        let gateway = sim.node("nyc2");
        let call = write_request(&order, "wait_for_ever", json!({"notes_it": notes_it}));
        let (_, outcome) = sim.request(gateway, call).unwrap().answer.unwrap_err();
        assert_eq!(read(&mut sim, gateway, &order, "has_asked", json!({})), notes_it);
        assert_eq!(outcome, expected);
    }
}

#[test]
fn a_refusal_does_not_deny_what_an_earlier_run_of_its_call_changed() {
    let (mut sim, key) = (cluster(), IdempotencyKey { text: "k".into(), sequence: 0 });
    let mut has_changed = |id, gateway, key| {
        let call = write_request(&object_key("order", id), "wait_and_refuse", json!({}));
        let response = sim.request(sim.node(gateway), Request { key, ..call }).unwrap();
        assert_eq!(response.answer.unwrap().result.unwrap_err().refusal(), Some("declined"));
        response.failed_after_changes
    };
    assert!(has_changed("a@nyc1", "nyc2", None));
    assert!(!has_changed("a@nyc1", "nyc2", None), "this call was refused at once");
    assert!(has_changed("b@nyc1", "nyc2", Some(key.clone())));
    assert!(has_changed("b@nyc1", "lon1", Some(key)), "a repeat hears the same");
}

#[test]
fn a_call_that_never_finished_has_no_answer_to_recall() {
    let (mut sim, key) = (cluster(), Some(IdempotencyKey { text: "k".into(), sequence: 0 }));
    let order = object_key("order", "a@nyc1");
    let call = Request { key, ..write_request(&order, "wait_for_ever", json!({"notes_it": true})) };
    let operation = Operation::Recall(call.operation.call().unwrap().clone());
    sim.request(sim.node("nyc2"), call.clone()).unwrap().answer.unwrap_err();
    let recalled = sim.request(sim.node("nyc2"), Request { operation, ..call }).unwrap();
    assert_eq!(recalled.answer.unwrap().result, Err(roost_sdk::Failure::NoSuchMethod));
}

#[test]
fn an_object_whose_first_write_is_postponed_goes_to_its_birth_site() {
    let mut sim = cluster();
    let (gateway, london) = (sim.node("nyc1"), sim.site("lon3"));
    let orders: Vec<ObjectKey> = (0..8).map(|it| object_key("order", &format!("o{it}"))).collect();
    for order in &orders {
        let first = write_request(order, "wait_once", json!({}));
        let first = Request { birth_site: Some(london), ..first };
        assert!(answer(&mut sim, gateway, first).result.is_ok());
    }
    sim.run_for(secs(3));
    orders.iter().for_each(|order| assert_eq!(inspect(&mut sim, order).site, "lon3"));
}

#[test]
fn the_time_for_which_a_call_is_postponed_is_reported_as_a_wait() {
    let (mut sim, order) = (cluster(), object_key("order", "a@nyc1"));
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    let call = write_request(&order, "wait_for_the_bank", json!({}));
    let response = sim.request(sim.node("nyc2"), call).unwrap();
    assert!(response.answer.is_ok());
    assert!((ms(1900)..ms(2300)).contains(&response.timing.wait), "{:?}", response.timing);
}

#[test]
fn an_effect_is_not_begun_again_within_its_own_timeout() {
    let (mut sim, order) = (cluster(), object_key("order", "a@nyc1"));
    sim.set_hazards(Hazards { effect_time: Some(secs(600)), ..Hazards::default() });
    sim.request(sim.node("nyc2"), write_request(&order, "wait_for_the_bank", json!({})));
    for (span, runs) in [(50, 1), (20, 2)] {
        sim.run_for(secs(span));
        assert_eq!(inspect(&mut sim, &order).effects[0].runs, runs);
    }
}

#[test]
fn a_result_that_comes_late_but_within_its_effects_timeout_reaches_the_callback() {
    let (mut sim, order) = (cluster(), object_key("order", "a@nyc1"));
    sim.set_hazards(Hazards { effect_time: Some(secs(40)), ..Hazards::default() });
    for is_charged in [false, true] {
        let call = write_request(&order, "wait_for_the_bank", json!({}));
        assert_eq!(sim.request(sim.node("nyc2"), call).unwrap().answer.is_ok(), is_charged);
        sim.run_for(secs(40));
    }
}
