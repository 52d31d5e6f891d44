//! A postponed call keeps its changes, so they count like those of any write.

use roost_core::ids::ObjectKey;
use roost_core::request::{Outcome, Request};
use roost_sdk::{App, Cell, State, Turn, class};
use roost_sim::{Seed, Sim, object_key, secs};
use serde_json::json;

use crate::raw::{answer, inspect, read, write_request};
use crate::restart_in_turn;

#[derive(State)]
struct Order {
    has_asked: Cell<bool>,
}

#[class]
impl Order {
    pub fn wait_once(&mut self, turn: &mut Turn<Self>) {
        if !self.has_asked.get() {
            self.has_asked.set(&true);
            turn.postpone();
        }
    }

    pub fn wait_for_ever(&mut self, turn: &mut Turn<Self>, notes_it: bool) {
        if notes_it && !self.has_asked.get() {
            self.has_asked.set(&true);
        }
        turn.postpone();
    }

    pub fn has_asked(&self) -> bool {
        self.has_asked.get()
    }
}

fn cluster() -> Sim {
    let mut sim = Sim::new(Seed(7));
    sim.install(App::new().with_class::<Order>());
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
