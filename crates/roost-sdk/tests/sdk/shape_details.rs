//! Changes that a manifest does not show, and how a record that has only manifests takes details.

use std::collections::BTreeMap;

use roost_sdk::serde_json;
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Failure, Json, Opaque, State, Table, class, data};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::shapes::{assert_refused, hall, plain_seats, refusal_of_last, seats};

macro_rules! changes_of_keys {
    ($test:ident, $build:ident) => {
        #[test]
        fn $test() {
            macro_rules! by_tier {
                ($value:ty, $tiers:tt) => {
                    $build! {
                        struct Seat { sold: BTreeMap<Tier, $value> }
                        #[derive(Eq, PartialOrd, Ord)]
                        enum Tier $tiers
                    }
                };
            }
            let first = || by_tier!(u64, { Stalls, Circle });
            let more = by_tier!(u64, { Stalls, Circle, Box });
            assert_refused([first(), more], "`hall.seats.sold` is stored as a map whose keys");
            assert_refused([first(), by_tier!(u64, { Stalls })], "`hall.seats.sold`");
            assert_refused([first(), by_tier!(u8, { Stalls, Circle })], "is stored as uint64");
            assert_eq!(refusal_of_last([first(), by_tier!(u64, { Circle, Stalls })]), None);
        }
    };
}

/// As `plain_seats`, for types that are compared.
macro_rules! plain_keys {
    ($($item:item)*) => { plain_seats!($(#[derive(PartialEq)] $item)*) };
}

changes_of_keys!(the_keys_of_a_map_cannot_change, seats);
changes_of_keys!(nor_can_those_of_a_type_that_derives_its_own_schema, plain_keys);

#[test]
fn keys_and_flattened_maps_are_compared_inside_tagged_enums_too() {
    macro_rules! tagged {
        ($value:ty, $($tier:tt)*) => {
            seats! {
                #[serde(tag = "state")]
                enum Seat {
                    Sold { by: BTreeMap<Tier, u8>, #[serde(flatten)] rest: BTreeMap<String, $value> }
                }
                #[derive(Eq, PartialOrd, Ord)]
                enum Tier { $($tier)* }
            }
        };
    }
    assert_refused([tagged!(u8, A), tagged!(u8, A, B)], "`hall.seats.by` is stored as a map");
    assert_refused([tagged!(u8, A), tagged!(bool, A)], "`hall.seats.*` is stored as uint8");
    let commented = tagged!(
        u8,
        #[doc = "The first."]
        A,
        B
    );
    assert_refused(
        [
            commented,
            tagged!(
                u8,
                #[doc = "The first."]
                A,
                B,
                C
            ),
        ],
        "`hall.seats.by`",
    );
}

#[test]
fn nor_can_the_width_of_integer_keys() {
    let wide = seats!(
        struct Seat(BTreeMap<u64, bool>);
    );
    assert_refused(
        [
            wide,
            seats!(
                struct Seat(BTreeMap<u8, bool>);
            ),
        ],
        "keys are uint8",
    );
    let signed = hall!({ sold: Cell<BTreeMap<isize, bool>> });
    assert_refused([hall!({ sold: Cell<BTreeMap<u64, bool>> }), signed], "keys are int64");
}

#[test]
fn the_width_of_an_integer_key_inside_a_tagged_enum_cannot_change() {
    macro_rules! keyed {
        ($key:ty) => {
            seats!(
                #[serde(tag = "state")]
                enum Seat {
                    Sold { by: BTreeMap<$key, bool> },
                }
            )
        };
    }
    let refusal = refusal_of_last([keyed!(u64), keyed!(u8)]);
    assert!(refusal.is_some(), "a build that cannot read some keys is admitted");
}

#[test]
fn nor_can_it_beside_a_flattened_member_or_under_another_name() {
    macro_rules! keyed {
        ($key:ty) => {
            seats! {
                struct Seat { sold: Option<Vec<Sold>>, #[serde(flatten)] rest: Rest }
                struct Sold(BTreeMap<$key, bool>);
                struct Rest {}
            }
        };
    }
    assert_refused([keyed!(u64), keyed!(u8)], "keys are uint8");
    assert_eq!(refusal_of_last([keyed!(u64), keyed!(usize)]), None);
}

#[test]
fn a_build_may_not_leave_out_a_member_that_another_requires() {
    macro_rules! coupons {
        ($build:ident $(, $attribute:meta)?) => {
            $build!(struct Seat { $(#[$attribute])? coupons: Vec<String> })
        };
    }
    let reason = "one build requires `hall.seats.coupons`, and another may leave it out";
    let skipping = || coupons!(seats, serde(default, skip_serializing_if = "Vec::is_empty"));
    let with_default = || coupons!(seats, serde(default));
    assert_refused([coupons!(seats), skipping()], reason);
    assert_refused([coupons!(seats), with_default(), skipping()], reason);
    assert_eq!(refusal_of_last([coupons!(seats), with_default(), coupons!(seats)]), None);
    assert_eq!(refusal_of_last([with_default(), skipping()]), None);
}

/// A ticket is `Paid` if it can be read as that, and else `Free`.
macro_rules! tickets {
    ($($module:ident { $($note:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            #[serde(deny_unknown_fields)]
            pub struct Paid { cents: u64, $($note)* }

            #[data]
            #[serde(untagged)]
            pub enum Ticket { Paid(Paid), Free { reason: Option<String> } }

            #[derive(State)]
            pub struct Till { ticket: Cell<Option<Ticket>> }

            #[class]
            impl Till {
                pub fn ticket(&self) -> Option<Ticket> {
                    self.ticket.get()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Till>()
            }
        }
    )*};
}

tickets! { plain_tickets {} noted_tickets { note: Option<String> } }

#[test]
fn a_strict_variant_of_an_untagged_enum_takes_no_new_member() {
    assert_refused(
        [plain_tickets::app(), noted_tickets::app()],
        "one build has `till.ticket.note`",
    );
}

#[test]
fn where_only_manifests_admitted_that_member_the_old_build_does_not_read_it() {
    use roost_sdk::runtime::{Call, Caller, Invocation};

    let (old, mut record) = (plain_tickets::app(), ShapeRecord::default());
    record.admit(&old.manifest()).unwrap();
    record.admit(&noted_tickets::app().manifest()).unwrap();
    let gaps = record.gaps_of(&old.description()).into();
    let read = |row: &'static str| {
        let invocation = Invocation {
            claims: None,
            class: "till",
            id: "t",
            call: &Call { method: "ticket".into(), args: "{}".into() },
            caller: &Caller::Server("test".into()),
            time: Default::default(),
            version: 1,
            schema: Some(1),
            rows: std::sync::Arc::new(BTreeMap::from([("ticket\0".into(), row.into())])),
        };
        old.invoke_lacking(&gaps, invocation).map(|done| done.result)
    };
    assert_eq!(read(r#"{"cents":4500,"note":null}"#), Err(Failure::NoSuchMethod));
    assert_eq!(read(r#"{"cents":4500}"#), Ok(r#"{"cents":4500}"#.into()));
}

#[test]
fn a_field_that_is_deployed_again_is_no_longer_retired() {
    let (first, second) = (|| hall!({}), || hall!({ sold: Cell<u64> }));
    let world = World::new(second());
    world.deploy(first());
    world.retire("hall.sold");
    world.deploy(second());
    assert!(world.try_deploy(hall!({ gone: Cell<u64> })).is_err());
}

/// One of each thing of which the details say more than the manifest.
fn assorted() -> App {
    hall! {
        { described: Table<u32, Described>, probed: Cell<Probed>, hidden: Cell<Option<Opaque<Hidden>>> }

        #[data]
        #[derive(Eq, PartialOrd, Ord)]
        enum Tier { Stalls, Circle }

        #[data]
        #[derive(Eq, PartialOrd, Ord)]
        enum Commented { #[doc = "The first."] One, Two }

        #[data]
        #[serde(deny_unknown_fields)]
        struct Strict { #[serde(default)] count: u8, inner: Vec<Strict> }

        #[data]
        struct Described {
            by_tier: BTreeMap<Tier, u64>,
            by_commented: BTreeMap<Commented, Commented>,
            by_number: BTreeMap<i16, Strict>,
            #[serde(default, skip_serializing_if = "Vec::is_empty", alias = "vouchers")]
            coupons: Vec<String>,
            raw: Json,
            #[serde(flatten)]
            rest: BTreeMap<String, u8>,
        }

        #[data]
        struct Probed { by_tier: Opaque<BTreeMap<Tier, u64>>, #[serde(default)] by_number: BTreeMap<u8, Option<f32>> }

        #[derive(Serialize, Deserialize)]
        #[serde(tag = "state")]
        enum Hidden { Paid { cents: u64 } }
    }
}

/// As Roost d031bd6 wrote it, once it had admitted `assorted`.
const RELEASED_RECORD: &str = include_str!("released_record.json");

#[test]
fn a_program_that_the_last_release_recorded_is_still_known_and_still_fits() {
    let (released, build) =
        (serde_json::from_str::<ShapeRecord>(RELEASED_RECORD).unwrap(), assorted());
    let mut record = ShapeRecord::default();
    record.admit(&build.manifest()).unwrap();
    assert_eq!(serde_json::to_string(&record).unwrap(), RELEASED_RECORD.trim_end());
    assert!(released.has(&build.manifest()));

    let (mut upgraded, mut restored) = (released.clone(), ShapeRecord::default());
    upgraded.add_running(&build.description());
    assert_eq!(upgraded.clone().deploy(&build.description()), Ok(()));
    restored.deploy(&build.description()).unwrap();
    assert_eq!(restored.import(&released), Ok(()));
    for record in [released, upgraded, restored] {
        assert_eq!(record.gaps_of(&build.description()).missing(), [""; 0]);
        let stored = serde_json::to_string(&record).unwrap();
        assert_eq!(serde_json::from_str(&stored).ok(), Some(record));
    }
}

#[test]
fn an_import_retires_nothing_that_the_importing_cluster_uses() {
    let (first, second) = (
        seats!(
            struct Seat {}
        ),
        seats!(
            struct Seat {
                note: Option<u8>,
            }
        ),
    );
    let (mut source, mut target) = (ShapeRecord::default(), ShapeRecord::default());
    for record in [&mut source, &mut target] {
        record.deploy(&second.description()).unwrap();
        record.deploy(&first.description()).unwrap();
    }
    assert!(source.retire("hall.seats.note"));
    target.import(&source).unwrap();
    assert_eq!(target.gaps_of(&first.description()).missing(), ["property hall.seats.note"]);
}
