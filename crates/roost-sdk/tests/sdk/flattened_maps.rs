//! The entries of a flattened map are kept from a build that lacks the map, as any member is.

use std::collections::BTreeMap;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Failure, Outcome, State, Table, Turn, class, data};

use crate::lacking_members::{WAITS, call, get, rolled_back, shelf};

type Extra = BTreeMap<String, String>;

macro_rules! notes {
    ($($module:ident { $($extra:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            pub struct Thing { seat: Seat, $($extra)* }

            #[data]
            pub struct Seat { row: u8, #[serde(skip_deserializing)] shown: u8 }

            #[derive(State)]
            pub struct Usher {}

            #[class]
            impl Usher {
                pub fn row(&mut self, of: Thing) -> u8 {
                    of.seat.row
                }
            }
        }
    )*};
}

notes! { closed {} open { #[serde(flatten)] extra: Extra } }

#[data]
pub enum Stage {
    Held(u8),
    Sold(u8),
}

shelf! { staged, #[data] pub struct Thing { #[serde(flatten)] stage: Stage } }
shelf! { staged_and_open,
    #[data]
    pub struct Thing { #[serde(flatten)] stage: Stage, #[serde(flatten)] extra: Extra }
}

shelf! { unit, #[data] #[serde(tag = "kind")] pub enum Thing { Fee { cents: u8 }, Other } }
shelf! { of_map, #[data] #[serde(tag = "kind")] pub enum Thing { Fee { cents: u8 }, Other(Extra) } }
shelf! { of_any, #[data] #[serde(tag = "kind")] pub enum Thing { Fee { cents: u8 }, Other(Value) } }

#[track_caller]
fn assert_is_kept_until_retired([without, with]: [fn() -> App; 2], stored: Value) {
    let world = rolled_back([without, with], &stored);
    assert_eq!(call(&world, "rewrite", json!({})), WAITS);
    world.deploy(with());
    call(&world, "rewrite", json!({})).unwrap();
    assert_eq!(get(&world), Ok(stored));
    world.deploy(without());
    world.retire("shelf.things.*");
    assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null));
}

#[test]
fn a_rollback_erases_no_entry_of_a_flattened_map() {
    let stored = json!({"seat": {"row": 7, "shown": 0}, "wheelchair": "yes"});
    assert_is_kept_until_retired([closed::app, open::app], stored);
}

#[test]
fn nor_of_one_beside_a_flattened_enum() {
    let stored = json!({"Sold": 7, "wheelchair": "yes"});
    assert_is_kept_until_retired([staged::app, staged_and_open::app], stored);
}

#[test]
fn nor_of_a_tagged_variant_that_holds_a_map_or_any_value() {
    for with in [of_map::app, of_any::app] {
        assert_is_kept_until_retired([unit::app, with], json!({"kind": "Other", "tip": "5"}));
    }
}

#[test]
fn a_row_whose_map_is_empty_takes_writes() {
    let world = rolled_back([closed::app, open::app], &json!({"seat": {"row": 7}}));
    assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null));
}

#[test]
fn an_argument_with_an_entry_waits_too() {
    let world = World::new(App::new().with_class::<open::Usher>());
    world.deploy(App::new().with_class::<closed::Usher>());
    let row = |of| world.call_json("usher", "a", "row", &json!({"of": of}).to_string());
    assert_eq!(row(json!({"seat": {"row": 7}, "wheelchair": "yes"})), Err(Failure::NoSuchMethod));
    assert_eq!(row(json!({"seat": {"row": 7, "of_no_build": 1}})), Ok("7".into()));
}
