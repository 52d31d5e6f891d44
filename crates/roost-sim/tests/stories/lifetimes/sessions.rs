//! A session has one record, which must last as long as any of its writes would.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Problem, Request};
use roost_sdk::{App, Cell, Class, State, class};
use roost_sim::{Seed, Sim, metros, object_key, plain_request};
use serde_json::json;

use crate::raw::{answer, read};
use crate::restart_in_turn;

#[derive(State)]
struct Account {
    balance: Cell<u64>,
    label: Cell<String>,
}

#[class]
impl Account {
    #[roost(key_lifetime = Duration::from_hours(24))]
    pub fn deposit(&mut self) {
        self.balance.update(|balance| *balance += 100);
    }

    pub fn label(&mut self) {
        self.label.set(&"savings".into());
    }

    pub fn balance(&self) -> u64 {
        self.balance.get()
    }
}

fn in_session(account: &ObjectKey, sequence: u64, operation: Operation) -> Request {
    let key = Some(IdempotencyKey { text: "session".to_owned(), sequence });
    Request { key, ..plain_request(account, operation) }
}

#[test]
fn a_later_write_with_a_shorter_lifetime_does_not_let_an_earlier_one_apply_again() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.install(App::new().with_class::<Account>());
    restart_in_turn(&mut sim);
    let node = sim.node("nyc1");
    let deposit =
        |account| in_session(account, 1, Operation::Write(Account::CALL.deposit().into()));
    let cases = [
        (object_key("account", "labelled"), Operation::Write(Account::CALL.label().into()), 100),
        (object_key("account", "deleted"), Operation::Delete, 0),
    ];
    for (account, later, _) in &cases {
        answer(&mut sim, node, deposit(account));
        answer(&mut sim, node, in_session(account, 2, later.clone()));
    }

    sim.run_for(Duration::from_mins(20));
    for (account, _, balance) in &cases {
        let repeat = sim.request(node, deposit(account)).unwrap().answer;
        assert!(matches!(repeat, Err((Problem::KeySuperseded, _))), "{repeat:?}");
        assert_eq!(read(&mut sim, node, account, "balance", json!({})), *balance);
    }
}
