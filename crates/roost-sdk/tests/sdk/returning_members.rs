//! Members that a type wrote while no shape showed them: each is judged however many there are, and a retirement of one ends
//! when a build has it again.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Failure, Opaque, State, Table, Turn, class, data};

const HOUR: Duration = Duration::from_hours(1);

/// Builds that store seats, which have these members once they are sold.
macro_rules! halls {
    ($($module:ident: $seats:ty { $($sold:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            #[serde(tag = "state")]
            pub enum Seat {
                Held { note: Option<u8> },
                Sold { cents: u64, $($sold)* },
                Refunded { cents: u64, note: Option<u8> },
                Block { seats: BTreeMap<String, Seat> },
            }

            #[derive(State)]
            pub struct Hall { rows: Table<u8, $seats> }

            #[class]
            impl Hall {
                pub fn put(&mut self, row: u8, json: String) {
                    self.store(row, serde_json::from_str(&json).unwrap());
                }

                pub fn rewrite(&mut self, row: u8) {
                    self.store(row, self.rows.get(&row).unwrap());
                }

                pub fn look_over(&mut self, row: u8) {
                    self.rows.get(&row);
                }

                pub fn lend(&mut self, turn: &mut Turn<Self>, row: u8, json: String) {
                    let seats = serde_json::from_str(&json).unwrap();
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.store(row, seats));
                }

                #[roost(internal)]
                fn store(&mut self, row: u8, seats: $seats) {
                    self.rows.insert(&row, &seats);
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Hall>()
            }
        }
    )*};
}

halls! {
    hidden: Opaque<Vec<Seat>> { note: Option<u8> }
    bare: Vec<Seat> {}
    noted: Vec<Seat> { note: Option<u8> }
    aliased: Vec<Seat> { #[serde(alias = "note")] remark: Option<u8> }
    stamped: Vec<Seat> { #[serde(default = "next_stamp")] stamp: u64 }
    with_output: Vec<Seat> {
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none", default = "one")]
        total: Option<u8>,
    }
}

fn next_stamp() -> u64 {
    static STAMPS: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    STAMPS.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
}

fn one() -> Option<u8> {
    Some(1)
}

fn sold(note: Option<u8>) -> Value {
    json!({"state": "Sold", "cents": 9, "note": note})
}

fn put(world: &World, row: u8, seats: Value) {
    world.call("h", bare::Hall::CALL.put(row, &seats.to_string())).unwrap();
}

fn waits(world: &World, row: u8) -> bool {
    let rewritten = world.call("h", bare::Hall::CALL.rewrite(row));
    rewritten.inspect_err(|why| assert_eq!(*why, Failure::NoSuchMethod)).is_err()
}

#[test]
fn a_retirement_covers_every_key_and_ends_when_the_member_is_written_again() {
    let block = |key: &str| json!([{"state": "Block", "seats": {key: sold(Some(1))}}]);
    let world = World::new(hidden::app());
    put(&world, 1, block("a"));
    put(&world, 2, block("b"));
    world.deploy(bare::app());
    for row in [1, 2] {
        assert!(waits(&world, row));
        world.retire("hall.rows.note");
        assert!(!waits(&world, row));

        world.deploy(noted::app());
        put(&world, 3, block("c"));
        world.deploy(bare::app());
        assert!(waits(&world, 3));
    }
}

#[test]
fn a_namesake_in_another_variant_leaves_a_retirement_in_force() {
    let world = World::new(hidden::app());
    put(&world, 1, json!([sold(Some(1))]));
    world.deploy(bare::app());
    world.retire("hall.rows.note");
    put(&world, 2, json!([{"state": "Held", "note": 1}]));
    assert!(!waits(&world, 1) && !waits(&world, 2));
}

#[test]
fn so_does_one_in_a_variant_with_the_same_members() {
    let world = World::new(hidden::app());
    put(&world, 1, json!([sold(Some(1))]));
    world.deploy(bare::app());
    world.retire("hall.rows.note");
    put(&world, 2, json!([{"state": "Refunded", "cents": 9, "note": 1}]));
    assert!(!waits(&world, 1), "the refund ended the retirement");
}

#[test]
fn a_retired_member_of_an_argument_is_guarded_when_it_comes_back() {
    let world = World::new(bare::app());
    world.retire("hall.store().seats.note");
    world.deploy(noted::app());
    world.call("h", bare::Hall::CALL.lend(1, &json!([sold(Some(1))]).to_string())).unwrap();
    world.deploy(bare::app());
    world.advance(HOUR);
    assert_eq!(world.failed()[0].error, "this build lacks the property `hall.store().seats.note`");
}

#[test]
fn one_item_does_not_speak_for_another() {
    let mut seats = vec![json!({"state": "Held", "note": 1}); 3000];
    seats.push(sold(Some(1)));
    let world = World::new(hidden::app());
    put(&world, 1, json!(seats));
    world.deploy(bare::app());
    assert!(waits(&world, 1));
}

#[test]
fn a_default_that_keeps_changing_hides_no_member() {
    let world = World::new(hidden::app());
    put(&world, 1, json!([sold(Some(1))]));
    world.deploy(stamped::app());
    assert!(waits(&world, 1));
}

#[test]
fn any_number_of_aliases_hold_nothing_up() {
    let world = World::new(hidden::app());
    put(&world, 1, json!(vec![sold(Some(1)); 100]));
    put(&world, 2, json!(vec![sold(Some(1)); 700]));
    world.deploy(aliased::app());
    assert!(!waits(&world, 1) && !waits(&world, 2));
}

#[test]
fn any_number_of_members_for_output_only_hold_nothing_up() {
    let seats = [json!({"state": "Held"}), sold(None)];
    let world = World::new(with_output::app());
    put(&world, 1, seats.iter().cycle().take(4000).cloned().collect());
    assert!(!waits(&world, 1));
}

// Its result would be kept under the call's key, and replayed after the deploy.
#[test]
fn a_writing_method_that_meets_a_member_waits_though_it_changes_nothing() {
    let world = World::new(hidden::app());
    put(&world, 1, json!([sold(None)]));
    world.deploy(bare::app());
    assert_eq!(world.call("h", bare::Hall::CALL.look_over(1)), Err(Failure::NoSuchMethod));
}
