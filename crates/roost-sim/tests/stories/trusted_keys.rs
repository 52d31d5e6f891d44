//! The moment at which `finish-upgrade` gives each sender's trusted keys a scope of their own.

use roost_core::request::{Outcome, Problem, Request};
use roost_sdk::Caller;
use roost_sdk::edge::TRUSTED_CALLER;
use roost_sim::{Seed, Sim, metros, object_key};
use serde_json::json;

use crate::raw::{answer, keyed_append, read};
use crate::restart_in_turn;

#[test]
fn a_repeat_through_a_gateway_that_has_yet_to_hear_of_the_upgrade_is_not_applied() {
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

#[test]
fn nor_is_it_applied_by_owners_that_have_yet_to_hear() {
    let (mut sim, log) = (Sim::under_wire_4(Seed(7), &metros(&[5])), object_key("log", "o@nyc1"));
    let shared = Request { caller: Caller::Server(TRUSTED_CALLER.into()), ..keyed_append(&log) };
    let mut scoped = shared.clone();
    scoped.scope_key_to(Some(&Caller::User("ann".into())));
    let node = sim.node("nyc2");
    let first = answer(&mut sim, node, scoped.clone());

    for _ in 0..2 {
        let repeat = sim.request(node, shared.clone()).unwrap().answer;
        assert_eq!(repeat, Err((Problem::Unavailable, Outcome::Unknown)));
        restart_in_turn(&mut sim);
    }
    assert_eq!(answer(&mut sim, node, scoped), first);
    assert_eq!(read(&mut sim, node, &log, "length", json!({})), 1);
}

#[test]
fn an_owner_that_has_yet_to_hear_finds_a_padded_key_under_its_trimmed_name() {
    let (mut sim, log) = (Sim::under_wire_4(Seed(7), &metros(&[5])), object_key("log", "o@nyc1"));
    let (node, mut padded) = (sim.node("nyc2"), keyed_append(&log));
    padded.key.as_mut().unwrap().text.push(' ');
    let first = answer(&mut sim, node, keyed_append(&log));
    assert_eq!(answer(&mut sim, node, padded), first);
}
