//! A build that reads a member and never writes it would erase it, so the member must be retired first.

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Outcome, State, Table, Turn, class, data};

use crate::lacking_members::{call, put, shelf};
use crate::shapes::{assert_refused, hall};

shelf! { writing, #[data] pub struct Thing { note: Option<u8> } }
shelf! { terse,
    #[data]
    pub struct Thing { #[serde(skip_serializing_if = "Option::is_none")] note: Option<u8> }
}
shelf! { skipping, #[data] pub struct Thing { #[serde(skip_serializing)] note: Option<u8> } }
shelf! { skipping_with_seat,
    #[data]
    pub struct Thing { #[serde(skip_serializing)] note: Option<u8>, seat: Option<u8> }
}

const ADVICE: &str = "run `roost retire shelf.things.note` first";

#[test]
fn a_member_that_is_no_longer_written_is_kept_until_it_is_retired() {
    for first in [writing::app, terse::app] {
        assert_refused([first(), skipping::app()], ADVICE);

        let world = World::new(first());
        put(&world, &json!({"note": 7})).unwrap();
        world.retire("shelf.things.note");
        for build in [skipping::app, skipping_with_seat::app, skipping::app] {
            world.deploy(build());
            assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null));
        }
    }
}

#[test]
fn it_is_kept_again_once_a_build_writes_it() {
    assert_refused([skipping::app(), terse::app(), skipping::app()], ADVICE);
}

#[test]
fn a_higher_schema_is_no_retirement() {
    let first = hall!({ seats: Table<u8, writing::Thing> });
    let second = hall!(schema 2 { seats: Table<u8, skipping::Thing> });
    assert_refused([first, second], "roost retire hall.seats.note");
}

fn record_of_0_3(build: &App) -> ShapeRecord {
    let mut record = ShapeRecord::default();
    record.deploy(&build.description().without_restrictions()).unwrap();
    record
}

#[test]
fn a_record_of_0_3_takes_in_what_its_running_build_skips() {
    let build = skipping::app().description();
    let mut record = record_of_0_3(&skipping::app());
    assert!(!record.has_restrictions_of(&build));
    record.add_running(&build);
    assert!(record.has_restrictions_of(&build));
    assert_eq!(record.check_proposed(&skipping_with_seat::app().description()), Ok(()));
}

#[test]
fn an_export_with_the_member_is_not_imported_under_such_a_build() {
    let [writing, skipping] = [writing::app(), skipping::app()].map(|build| {
        let mut record = ShapeRecord::default();
        record.deploy(&build.description()).unwrap();
        record
    });
    assert!(skipping.check_proposed_import(&writing).is_err());
    assert_eq!(skipping.check_proposed_import(&skipping), Ok(()));
    assert_eq!(skipping.check_proposed_import(&record_of_0_3(&skipping::app())), Ok(()));
}
