//! The entries of a flattened map are kept from a build that lacks the map, as any member is.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::http::Request;
use roost_sdk::runtime::{Call, Invocation};
use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{
    App, Caller, Class, Failure, KeyRef, Outcome, State, Table, Timestamp, Turn, class, data,
};

use crate::lacking_members::{WAITS, call, get, rolled_back, shelf};
use crate::shapes::{assert_refused, hall, refusal_of_last};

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
fn the_members_beside_a_map_change_only_with_a_higher_schema() {
    macro_rules! stock {
        ($(schema $schema:literal)? { $($member:tt)* }) => {
            hall!($(schema $schema)? { stock: Table<u8, Stock> } #[data] struct Stock { $($member)* })
        };
    }
    let open = || stock!({ hall: u8, #[serde(flatten)] free: Extra });
    let priced = || stock!({ hall: u8, price: Option<u32>, #[serde(flatten)] free: Extra });
    let closed = || stock!({ hall: u8, price: Option<u32> });
    let staged = stock!({ #[serde(flatten)] stage: Stage, #[serde(flatten)] free: Extra });
    let both = stock!({ price: Option<u32>, #[serde(flatten)] stage: Stage, #[serde(flatten)] free: Extra });
    for builds in [[open(), priced()], [priced(), open()], [staged, both]] {
        assert_refused(builds, "one build has `hall.stock.price`, and another would take it for");
    }
    let world = World::new(closed());
    world.retire("hall.stock.price");
    assert!(world.try_deploy(open()).is_err(), "stored prices would be entries");

    let risen = stock!(schema 2 { hall: u8, price: Option<u32>, #[serde(flatten)] free: Extra });
    assert_eq!(refusal_of_last([open(), risen]), None);
    assert_eq!(refusal_of_last([closed(), priced(), closed(), priced()]), None);
}

macro_rules! rows {
    ($($module:ident { $($member:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            pub struct Ticket { $($member)* }

            #[data]
            pub struct Seats(BTreeMap<String, Ticket>);

            #[data]
            #[serde(tag = "kind")]
            pub enum Block { Open(Seats) }

            #[data]
            #[serde(untagged)]
            pub enum Either { Count { count: u8 }, Seats(BTreeMap<String, Ticket>) }

            #[data]
            pub enum Thing {
                Row { #[serde(flatten)] stage: Stage, #[serde(flatten)] seats: BTreeMap<String, Ticket> },
                Block(Block),
                Either { hall: u8, #[serde(flatten)] rest: Either },
            }
        }
    )*};
}

rows! {
    unpaid { buyer: Option<u8> }
    paid { buyer: Option<u8>, cents: Option<u8> }
    renamed { owner: Option<u8> }
}

#[test]
fn the_values_of_a_map_that_shares_its_object_with_a_variant_are_guarded() {
    let ticket = json!({"buyer": 1, "cents": 45});
    for stored in [
        json!({"Row": {"Sold": 1, "a1": ticket}}),
        json!({"Block": {"kind": "Open", "a1": ticket}}),
        json!({"Either": {"hall": 1, "a1": ticket}}),
    ] {
        let world = rolled_back([unpaid::app, paid::app], &stored);
        assert_eq!(call(&world, "rewrite", json!({})), WAITS, "{stored}");
        world.deploy(paid::app());
        call(&world, "rewrite", json!({})).unwrap();
        assert_eq!(get(&world), Ok(stored));
    }
    assert_refused([unpaid::app(), renamed::app()], "`shelf.things.Row.*.buyer` is gone");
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

#[test]
fn so_does_a_write_from_a_body_that_is_read_with_no_type() {
    let app = App::new().with_class::<closed::Usher>();
    let app = app.with_route(Route::post("/row"), |edge: Edge| async move {
        let of = serde_json::from_slice(edge.request().body()).unwrap();
        Ok(edge::json(&edge.call("a", closed::Usher::CALL.row(of)).await?))
    });
    let world = World::new(App::new().with_class::<open::Usher>());
    world.deploy(app);
    let status = |body| world.request(Request::post("/row").body(body).unwrap()).status();
    assert_eq!(status(r#"{"seat": {"row": 7}, "wheelchair": "yes"}"#), 503);
    assert_eq!(status(r#"{"seat": {"row": 7, "of_no_build": 1}}"#), 200);
}

/// An app whose one method takes that type.
macro_rules! gate {
    ($thing:ty) => {{
        #[derive(State)]
        struct Gate {}

        #[class]
        impl Gate {
            pub fn pass(&mut self, thing: $thing) -> $thing {
                thing
            }
        }

        App::new().with_class::<Gate>()
    }};
}

#[test]
fn so_does_an_argument_whose_map_is_beside_an_enum_or_is_a_variant_of_any_value() {
    for (with, without, mut thing) in [
        (gate!(staged_and_open::Thing), gate!(staged::Thing), json!({"Sold": 7})),
        (gate!(of_any::Thing), gate!(unit::Thing), json!({"kind": "Other"})),
    ] {
        let world = World::new(with);
        world.deploy(without);
        let pass = |thing: &Value| {
            world.call_json("gate", "g", "pass", &json!({"thing": thing}).to_string()).err()
        };
        assert_eq!(pass(&thing), None);
        thing["wheelchair"] = "yes".into();
        assert_eq!(pass(&thing), Some(Failure::NoSuchMethod));
        world.retire("gate.pass().thing.*");
        assert_eq!(pass(&thing), None);
    }
}

/// Why the build fails to rewrite the row. 0.3.0 described one with a map just as it did this one.
fn failure_after_0_3(app: App, row: Value, retired: Option<&str>) -> Option<Failure> {
    let mut key = b"things\0".to_vec();
    KeyRef::encode(&1_u8, &mut key);
    let row = (key.into(), row.to_string().into());
    let mut record = ShapeRecord::default();
    let build = app.description();
    record.deploy(&build).unwrap();
    if let Some(path) = retired {
        record.import(&record.retirement_of_unseen(path).unwrap()).unwrap();
    }
    let turn = Invocation {
        claims: None,
        class: "shelf",
        id: "a",
        call: &Call { method: "rewrite".into(), args: "{}".into() },
        caller: &Caller::Server("test".into()),
        time: Timestamp(0),
        version: 1,
        schema: Some(build.manifest.classes["shelf"].schema),
        rows: Arc::new(BTreeMap::<Bytes, Bytes>::from([row])),
    };
    app.invoke_lacking(&Arc::new(record.gaps_of(&build)), turn).err()
}

#[test]
fn a_rollback_erases_nothing_of_such_a_map_though_only_0_3_has_recorded_it() {
    let ticket = json!({"buyer": 1, "cents": 45});
    for (app, row, path) in [
        (staged::app as fn() -> App, json!({"Sold": 7, "wheelchair": "yes"}), "shelf.things.*"),
        (unit::app, json!({"kind": "Other", "tip": "5"}), "shelf.things.tip"),
        (unpaid::app, json!({"Row": {"Sold": 1, "a1": ticket}}), "shelf.things.Row.*.cents"),
    ] {
        assert_eq!(failure_after_0_3(app(), row.clone(), None), Some(Failure::NoSuchMethod));
        assert_eq!(failure_after_0_3(app(), row, Some(path)), None, "{path}");
    }
    assert_eq!(failure_after_0_3(staged::app(), json!({"Sold": 7}), None), None);
}

macro_rules! risen {
    ($thing:ty) => {{
        #[derive(State)]
        struct Shelf {
            things: Table<u8, $thing>,
        }

        #[class(schema = 2)]
        impl Shelf {
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {}

            pub fn rewrite(&mut self) {
                self.things.insert(&1, &self.things.get(&1).unwrap());
            }
        }

        App::new().with_class::<Shelf>()
    }};
}

#[test]
fn nor_does_it_past_schema_1() {
    let row = json!({"Sold": 7, "wheelchair": "yes"});
    let failure = |retired| failure_after_0_3(risen!(staged::Thing), row.clone(), retired);
    assert_eq!(failure(None), Some(Failure::NoSuchMethod));
    assert_eq!(failure(Some("shelf.things.wheelchair")), None);
}

shelf! { taxed, #[data] #[serde(tag = "kind")] pub enum Thing { Fee { cents: u8, tax: u8 }, Other } }

#[test]
fn a_member_that_a_lower_schema_had_by_name_is_no_entry() {
    let world = World::new(taxed::app());
    let row = json!({"kind": "Fee", "cents": 9, "tax": 1});
    call(&world, "put", json!({"json": row.to_string()})).unwrap();
    world.deploy(risen!(unit::Thing));
    for _ in 0..2 {
        assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null));
    }
}
