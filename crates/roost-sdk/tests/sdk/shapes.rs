//! Which build may follow which. `World::deploy` applies the rules of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Json, List, State, Table, Timestamp, class, data};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// An app whose class `hall` has these fields.
macro_rules! hall {
    ($(schema $schema:literal)? { $($field:ident: $kind:ty),* } $($item:item)*) => {{
        $($item)*

        #[derive(State)]
        #[allow(dead_code)]
        struct Hall { $($field: $kind),* }

        #[class($(schema = $schema)?)]
        impl Hall {
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {}
        }

        App::new().with_class::<Hall>()
    }};
}

/// A `hall` whose field `seats` holds this struct or enum.
macro_rules! seats {
    ($($item:item)*) => { hall!({ seats: Table<u32, Seat> } $(#[data] $item)*) };
}

/// The same, with types that derive their schema without `#[data]`.
macro_rules! plain_seats {
    ($($item:item)*) => {
        hall!({ seats: Table<u32, Seat> } $(#[derive(Serialize, Deserialize, JsonSchema)] $item)*)
    };
}

pub(crate) use {hall, plain_seats, seats};

#[derive(State)]
struct Bar {}

#[class]
impl Bar {}

/// Deploys the builds in order, and returns what is said against the last.
#[track_caller]
pub fn refusal_of_last<const N: usize>(builds: [App; N]) -> Option<String> {
    let mut builds = Vec::from(builds);
    let (last, world) = (builds.pop().unwrap(), World::new(builds.remove(0)));
    builds.into_iter().for_each(|build| world.deploy(build));
    world.try_deploy(last).err().map(|misfit| misfit.to_string())
}

#[track_caller]
pub fn assert_refused<const N: usize>(builds: [App; N], reason: &str) {
    let refusal = refusal_of_last(builds).expect("the last build is refused");
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
fn a_field_that_a_schema_dropped_comes_back_only_as_it_was() {
    let first = || hall!({ seats: Table<u32, bool> });
    let without = || hall!(schema 2 { open: Cell<bool> });
    let wider = hall!(schema 3 { open: Cell<bool>, seats: Table<u64, bool> });
    assert_refused([first(), without(), wider], "`hall.seats` is stored as Table<u32, _>");
    let same = hall!(schema 2 { open: Cell<bool>, seats: Table<u32, bool> });
    assert_eq!(refusal_of_last([first(), without(), same]), None);
    let more = hall!(schema 2 { open: Cell<bool>, name: Cell<String> });
    assert_eq!(refusal_of_last([first(), without(), more]), None);
}

#[test]
fn a_table_keeps_its_keys_whatever_the_schema() {
    let first = || hall!({ seats: Table<u32, bool> });
    let wider = "`hall.seats` is stored as Table<u32, _>, and is now Table<u64, _>";
    assert_refused([first(), hall!({ seats: Table<u64, bool> })], wider);
    assert_refused([first(), hall!(schema 2 { seats: Table<u64, bool> })], wider);
    assert_refused([first(), hall!({ seats: Table<i32, bool> })], "Table<i32, _>");
    assert_refused([first(), hall!({ seats: List<bool> })], "is now List");
    let migrated = hall!(schema 2 { seats: Table<u32, bool>, places: Table<u64, bool> });
    assert_eq!(refusal_of_last([first(), migrated]), None);
}

#[test]
fn a_renamed_field_is_refused_in_one_step_or_two() {
    let (first, renamed) = (|| hall!({ sold: Cell<u64> }), || hall!({ gone: Cell<u64> }));
    let reason = "`hall.sold` is gone and `hall.gone` is new";
    assert_refused([first(), renamed()], reason);
    assert_refused([first(), hall!({}), renamed()], reason);
    assert_eq!(refusal_of_last([first(), hall!(schema 2 { gone: Cell<u64> })]), None);
}

macro_rules! changes_of_members {
    ($test:ident, $build:ident) => {
        #[test]
        fn $test() {
            let first = || {
                $build!(
                    struct Seat {
                        price: u32,
                        note: Option<String>,
                    }
                )
            };
            let second = || {
                $build!(
                    struct Seat {
                        #[serde(default)]
                        scans: Vec<u8>,
                        note: Option<String>,
                        price: u32,
                        scanned: Option<bool>,
                    }
                )
            };
            assert_eq!(refusal_of_last([first(), second(), first(), second()]), None);

            let signed = $build!(
                struct Seat {
                    price: i32,
                    note: Option<String>,
                }
            );
            assert_refused(
                [first(), signed],
                "`hall.seats.price` is stored as uint32, and is now int32",
            );
            let required = $build!(
                struct Seat {
                    price: u32,
                    note: Option<String>,
                    row: u8,
                }
            );
            assert_refused([first(), required], "`hall.seats.row` is required");
            assert_refused(
                [
                    first(),
                    $build!(
                        struct Seat {
                            note: Option<String>,
                        }
                    ),
                ],
                "`hall.seats.price` is gone",
            );
            let renamed = $build!(
                struct Seat {
                    price: u32,
                    remark: Option<String>,
                }
            );
            assert_refused(
                [first(), renamed],
                "`hall.seats.note` is gone and `hall.seats.remark` is new",
            );

            // The rollback leaves rows that have `scanned`.
            let retyped = $build!(
                struct Seat {
                    price: u32,
                    note: Option<String>,
                    #[serde(default)]
                    scans: Vec<u8>,
                    scanned: Option<u64>,
                }
            );
            assert_refused(
                [first(), second(), first(), retyped],
                "`hall.seats.scanned` is stored as bool",
            );

            let variants = || {
                $build!(
                    enum Seat {
                        Free,
                        Sold { to: (String, Vec<u8>) },
                    }
                )
            };
            let more = $build!(
                enum Seat {
                    Free,
                    Held,
                    Sold { to: (String, Vec<u8>) },
                }
            );
            assert_refused([variants(), more], "is now an enum of Free | Held | Sold");
            let deep = $build!(
                enum Seat {
                    Free,
                    Sold { to: (String, Vec<i8>) },
                }
            );
            assert_refused([variants(), deep], "`hall.seats.Sold.to.1` is stored as uint8");
        }
    };
}

changes_of_members!(members_may_be_added_and_rolled_back_but_not_changed, seats);
changes_of_members!(types_that_derive_their_own_schema_are_held_to_the_same_rules, plain_seats);

#[test]
fn comments_names_of_types_and_the_way_of_deriving_change_nothing() {
    let plain = plain_seats! {
        struct Seat {
            state: Kind,
            next: Option<Box<Seat>>,
            at: Timestamp,
            span: Duration,
            by: BTreeMap<u64, BTreeSet<String>>,
            place: [usize; 2],
            raw: Json,
        }
        enum Kind { Free, Held, Sold(String), Shared(u8, char) }
    };
    let commented = || {
        seats! {
            /// A seat.
            struct Seat {
                /// What has become of it.
                state: Status,
                next: Option<Box<Seat>>,
                at: u64,
                span: Duration,
                by: BTreeMap<u64, BTreeSet<String>>,
                place: [usize; 2],
                raw: Json,
            }
            enum Status {
                Shared(u8, char),
                /// Nobody has it.
                Free,
                Held,
                Sold(String),
            }
        }
    };
    assert_eq!(refusal_of_last([plain, commented()]), None);
}

#[test]
fn members_of_tagged_and_flattened_types_are_compared_too() {
    macro_rules! staged {
        ($($paid:tt)*) => {
            seats! {
                struct Seat { row: u8, #[serde(flatten)] stage: Stage }
                #[serde(tag = "stage")]
                enum Stage { Free, Paid(Receipt) }
                struct Receipt { $($paid)* }
            }
        };
    }
    let longer = staged!(cents: u32, card: Option<String>);
    assert_eq!(refusal_of_last([staged!(cents: u32), longer]), None);
    assert_refused([staged!(cents: u32), staged!(cents: f64)], "`hall.seats.cents` is stored as");
}

#[test]
fn the_shape_of_a_recursive_or_very_deep_type_ends_and_can_be_stored() {
    type Four<T> = ((((T,),),),);
    type Sixteen<T> = Four<Four<Four<Four<T>>>>;
    let tree = plain_seats! {
        struct Seat(Option<Box<Seat>>, Vec<Seat>, Vec<Seat>, Vec<Seat>, Vec<Seat>, Chain);
        struct Chain(Vec<Chain>);
    };
    for app in [tree, hall!({ deep: Cell<Sixteen<Sixteen<Sixteen<Sixteen<u8>>>>> })] {
        let stored = serde_json::to_string(&app.manifest()).unwrap();
        assert_eq!(serde_json::from_str(&stored).ok(), Some(app.manifest()));
    }
}

#[test]
fn a_class_may_be_rolled_back_but_is_dropped_only_on_purpose() {
    let (hall, bar) = (|| hall!({}), || App::new().with_class::<Bar>());
    let both = || hall().with_class::<Bar>();
    assert_eq!(refusal_of_last([hall(), both(), hall(), both()]), None);
    assert_refused([both(), hall()], "it lacks the class `bar`");
    assert_refused([hall(), bar()], "it lacks the class `hall`");

    let world = World::new(both());
    world.retire("bar");
    world.deploy(hall());
}

#[test]
fn a_retired_member_may_be_left_out_but_never_given_another_type() {
    let world = World::new(seats!(
        struct Seat {
            note: Option<String>,
        }
    ));
    world.retire("hall.seats.note");
    world.deploy(seats!(
        struct Seat {
            price: Option<u32>,
        }
    ));
    assert!(
        world
            .try_deploy(seats!(
                struct Seat {
                    price: Option<u32>,
                    note: Option<u8>,
                }
            ))
            .is_err()
    );
}

#[test]
#[should_panic = "`hall.sold` is stored as uint64, and is now text"]
fn deploying_a_build_that_would_misread_fails_the_test() {
    World::new(hall!({ sold: Cell<u64> })).deploy(hall!({ sold: Cell<String> }));
}

#[test]
fn an_export_is_held_to_the_rules_of_a_deploy_and_leaves_its_shapes_behind() {
    let record = |app: App| {
        let mut record = ShapeRecord::default();
        record.admit(&app.manifest()).unwrap();
        record
    };
    let mut cluster = record(hall!({ sold: Cell<u64> }));
    assert!(cluster.import(&record(hall!({ sold: Cell<i64> }))).is_err());
    assert!(cluster.import(&record(hall!(schema 2 { sold: Cell<u64> }))).is_err());
    cluster.import(&record(hall!({ sold: Cell<u64>, held: Cell<u8> }))).unwrap();
    assert!(cluster.admit(&hall!({ sold: Cell<u64>, held: Cell<bool> }).manifest()).is_err());
    cluster.admit(&hall!({ sold: Cell<u64> }).manifest()).unwrap();
}
