//! Each sender's trusted keys have a scope of their own.

use roost_core::request::{Outcome, Problem, Request};
use roost_sdk::Caller;
use roost_sdk::edge::TRUSTED_CALLER;
use roost_sim::{Seed, Sim, object_key};
use serde_json::json;

use crate::raw::{answer, keyed_append, read};

#[test]
fn a_repeat_without_its_scope_is_not_applied() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "orders@nyc1"));
    let shared = Request { caller: Caller::Server(TRUSTED_CALLER.into()), ..keyed_append(&log) };
    let mut scoped = shared.clone();
    scoped.scope_key_to(Some(&Caller::User("ann".into())));
    let [current, behind] = ["nyc2", "lon1"].map(|site| sim.node(site));
    answer(&mut sim, current, scoped);

    let repeat = sim.request(behind, shared).unwrap().answer;
    assert_eq!(repeat, Err((Problem::Unavailable, Outcome::Unknown)));
    assert_eq!(read(&mut sim, current, &log, "length", json!({})), 1);
}
