//! Each sender's trusted keys have a scope of their own.

use roost_core::codec;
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

/// A cluster that has applied the append, and keeps its key under the `caller` and the `text` that a
/// release before 0.2.0 would have named it by.
fn with_old_key(append: &Request, caller: &Caller, text: &str) -> Sim {
    let mut old = Sim::new(Seed(7));
    let gateway = old.node("nyc2");
    answer(&mut old, gateway, append.clone());
    let mut backup = old.export();
    let name = codec::encode(&(&append.caller, &append.key.as_ref().unwrap().text));
    let mut rows = backup.objects.values_mut().flatten().flat_map(|page| &mut page.rows);
    let (row, _) = rows.find(|(row, _)| row.ends_with(&name)).unwrap();
    *row = [&row[..row.len() - name.len()], &codec::encode(&(caller, text))[..]].concat().into();
    let mut sim = Sim::new(Seed(8));
    sim.import(&backup);
    sim
}

#[test]
fn a_key_from_before_there_were_scopes_is_neither_applied_again_nor_shown_to_anyone() {
    let (log, trusted) = (object_key("log", "orders@nyc1"), Caller::Server(TRUSTED_CALLER.into()));
    let mut sim = with_old_key(&keyed_append(&log), &trusted, "order-1");
    let gateway = sim.node("nyc2");
    for sender in ["ann", "bob"] {
        let mut repeat = Request { caller: trusted.clone(), ..keyed_append(&log) };
        repeat.scope_key_to(Some(&Caller::User(sender.into())));
        let answer = sim.request(gateway, repeat).unwrap().answer;
        assert_eq!(answer, Err((Problem::KeyAmbiguous, Outcome::Unknown)));
    }
    assert_eq!(read(&mut sim, gateway, &log, "length", json!({})), 1);
}

#[test]
fn a_key_that_was_stored_with_its_padding_still_applies_once() {
    let log = object_key("log", "orders@nyc1");
    let mut append = keyed_append(&log);
    let mut sim = with_old_key(&append, &append.caller, "order-1 ");
    let gateway = sim.node("nyc2");
    append.key.as_mut().unwrap().text.push(' ');
    answer(&mut sim, gateway, append);
    assert_eq!(read(&mut sim, gateway, &log, "length", json!({})), 1);
}
