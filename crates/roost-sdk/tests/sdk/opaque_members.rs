//! No shape shows the members of an `Opaque`, so the type itself is asked which of them it would drop.

use std::collections::{BTreeMap, HashSet};

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Opaque, Outcome, State, Table, Turn, class, data};
use serde::{Deserialize, Serialize};

use crate::lacking_members::{WAITS, call, get, put, shelf};

macro_rules! builds {
    ($($module:ident { $($note:tt)* })*) => {$(
        shelf! { $module,
            #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
            pub struct Foreign { holder: String, $($note)* }

            #[data]
            pub struct Flat { seat: u8, #[serde(flatten)] rest: Opaque<Foreign> }

            #[data]
            #[serde(rename_all = "snake_case")]
            pub enum Thing {
                One(Opaque<Foreign>),
                Map(Opaque<BTreeMap<String, Vec<Foreign>>>),
                Set(Opaque<HashSet<Foreign>>),
                Flat(Flat),
            }
        }
    )*};
}

builds! {
    plain {}
    noted { note: Option<String> }
    aliased { #[serde(alias = "note")] remark: Option<String> }
    terse { #[serde(skip_serializing_if = "Option::is_none")] note: Option<String> }
}

fn things(note: &Value) -> [Value; 3] {
    let one = json!({"holder": "ann", "note": note});
    let many = Value::from_iter((0..20).map(|it| json!({"holder": it.to_string(), "note": note})));
    [json!({"one": one}), json!({"map": {"a": many}}), json!({"set": many})]
}

fn stored_and_then(thing: &Value, build: fn() -> App) -> World {
    let world = World::new(noted::app());
    put(&world, thing).unwrap();
    world.deploy(build());
    world
}

#[test]
fn a_build_that_would_drop_a_member_neither_reads_nor_overwrites_the_row() {
    for thing in things(&json!("aisle")) {
        let world = stored_and_then(&thing, plain::app);
        assert_eq!(call(&world, "rewrite", json!({})), WAITS, "{thing}");
        assert_eq!(get(&world), WAITS, "{thing}");
        assert_eq!(put(&world, &thing), WAITS, "{thing}");
        world.deploy(noted::app());
        assert!(get(&world).unwrap().to_string().contains("aisle"), "{thing}");
    }
}

#[test]
fn it_goes_on_once_the_member_is_retired() {
    for thing in things(&json!("aisle")) {
        let world = stored_and_then(&thing, plain::app);
        let variant = thing.as_object().unwrap().keys().next().unwrap();
        world.retire(&format!("shelf.things.{variant}.note"));
        assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null), "{thing}");
    }
}

#[test]
fn a_member_that_is_null_or_is_read_holds_nothing_up() {
    let cases = [
        (json!(null), plain::app as fn() -> App),
        (json!(null), terse::app),
        (json!("aisle"), aliased::app),
    ];
    for (note, build) in cases {
        for thing in things(&note) {
            let world = stored_and_then(&thing, build);
            assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null), "{thing}");
        }
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_member_of_a_flattened_opaque_is_kept_too() {
    let thing = json!({"flat": {"seat": 1, "holder": "ann", "note": "aisle"}});
    let rewritten = call(&stored_and_then(&thing, plain::app), "rewrite", json!({}));
    assert_eq!(rewritten, WAITS, "KNOWN BUG: the shape shows only the struct around it");
}
