//! A type that takes fewer values of one JSON type is another type.

use std::net::IpAddr;
use std::num::{NonZeroI64, NonZeroU32};

use roost_sdk::serde_json::Value;
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Json, State, Table, class, data};

use crate::shapes::{assert_refused, hall, refusal_of_last, seats};

macro_rules! assert_needs_a_schema {
    ($wide:ty, $narrow:ty) => {
        let (wide, narrow) =
            (|| hall!({ seats: Table<u8, $wide> }), || hall!({ seats: Table<u8, $narrow> }));
        assert_refused([wide(), narrow()], "`hall.seats` is stored as");
        assert_refused([narrow(), wide()], "`hall.seats` is stored as");
        let more = hall!({ seats: Table<u8, $narrow>, rows: Table<u8, $narrow> });
        let risen = || hall!(schema 2 { seats: Table<u8, $wide> });
        let later = hall!(schema 2 { seats: Table<u8, $wide>, gates: Table<u8, u8> });
        assert_eq!(refusal_of_last([narrow(), more, narrow(), risen(), later]), None);
    };
}

#[test]
fn a_build_that_takes_fewer_values_of_the_same_json_type_is_refused() {
    assert_needs_a_schema!(u32, NonZeroU32);
    assert_needs_a_schema!(Option<i64>, Option<NonZeroI64>);
    assert_needs_a_schema!(String, char);
    assert_needs_a_schema!(Vec<String>, Vec<IpAddr>);
}

#[test]
fn a_build_that_would_round_the_long_numbers_of_any_json_is_refused() {
    let (exact, rounding) =
        (|| hall!({ seats: Table<u8, Json> }), || hall!({ seats: Table<u8, Value> }));
    assert_refused([exact(), rounding()], "run `roost retire hall.seats` first");
    assert_refused([rounding(), exact(), rounding()], "would round");
    assert_refused([exact(), hall!(schema 2 { seats: Table<u8, Value> })], "would round");

    let [exact, rounding] = [exact(), rounding()].map(|build| {
        let mut record = ShapeRecord::default();
        record.deploy(&build.description()).unwrap();
        record
    });
    assert!(rounding.check_proposed_import(&exact).is_err());
    assert_eq!(exact.check_proposed_import(&rounding), Ok(()));
}

#[test]
fn it_is_admitted_once_the_place_is_retired() {
    let exact = seats! { struct Seat { notes: Vec<Option<Json>>, rest: Value } };
    let rounding = || seats! { struct Seat { notes: Vec<Option<Value>>, rest: Value } };
    assert_eq!(exact.description().digest(), rounding().description().digest());
    let world = World::new(exact);
    assert!(world.try_deploy(rounding()).is_err());
    world.retire("hall.seats.notes");
    world.deploy(rounding());
    world
        .deploy(seats! { struct Seat { notes: Vec<Option<Value>>, rest: Value, row: Option<u8> } });
}
