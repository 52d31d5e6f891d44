//! A build that reads a member and never writes it erases it, though nobody has retired it.

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::{App, Class, Outcome, State, Table, Turn, class, data};

use crate::lacking_members::{call, get, rolled_back, shelf};

shelf! { writing, #[data] pub struct Thing { note: Option<u8> } }
shelf! { lacking, #[data] pub struct Thing {} }
shelf! { skipping, #[data] pub struct Thing { #[serde(skip_serializing)] note: Option<u8> } }

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_member_that_is_no_longer_written_is_kept_until_it_is_retired() {
    let is_kept_under = |build: fn() -> App| {
        let world = rolled_back([build, writing::app], &json!({"note": 7}));
        let _ = call(&world, "rewrite", json!({}));
        world.deploy(writing::app());
        get(&world) == Ok(json!({"note": 7}))
    };
    assert!(is_kept_under(lacking::app));
    assert!(is_kept_under(skipping::app), "KNOWN BUG: the rewrite has erased the note");
}
