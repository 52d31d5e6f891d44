//! serde reads a flattened option as `Some` whenever its type requires no member, so no build may have one.

use std::collections::BTreeMap;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Effect, Outcome, State, Table, class, data};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::shapes::{assert_refused, hall};

#[data]
struct Extras {
    note: Option<String>,
}

#[data]
struct Terse {
    #[serde(skip_serializing_if = "Option::is_none")]
    gate: Option<u8>,
}

#[data]
struct Address {
    city: String,
    floor: Option<u8>,
}

#[data]
#[serde(untagged)]
enum Either {
    Address(Address),
    Extras(Extras),
}

#[data]
#[serde(tag = "kind")]
enum Tagged<T> {
    Empty,
    Full { held: T },
}

#[data]
struct Around<T> {
    seat: u8,
    #[serde(flatten)]
    inner: T,
}

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct Unmarked<T> {
    seat: u8,
    #[serde(flatten)]
    inner: T,
}

/// Whether a class that stores the type is refused.
macro_rules! is_refused {
    ($kind:ty) => {
        hall!({ seats: Table<u8, $kind> }).check_types().is_err()
    };
}

/// The type is refused exactly if serde loses its `None`.
macro_rules! assert_judged {
    ($outer:ident: $($inner:ty),*) => {$({
        let written = $outer::<$inner> { seat: 1, inner: None.into() };
        let read: $outer<$inner> = serde_json::from_value(json!(written)).unwrap();
        let is_lost = read.inner != written.inner;
        assert_eq!(is_refused!($outer<$inner>), is_lost, "{}", stringify!($inner));
    })*};
}

#[test]
fn a_flattened_option_is_refused_exactly_if_its_none_would_be_lost() {
    assert_judged!(Around:
        Option<Extras>, Option<Terse>, Option<Box<Terse>>, Box<Option<Extras>>, Option<Either>,
        Option<BTreeMap<String, u8>>, Option<Value>, Option<Address>, Option<Tagged<u8>>,
        Option<Around<Extras>>
    );
    assert_judged!(Unmarked:
        Option<Extras>, Option<Terse>, Box<Option<Extras>>, Option<Address>, Option<Tagged<u8>>,
        Option<BTreeMap<String, u8>>, Option<BTreeMap<String, Value>>, Option<Value>,
        Option<Unmarked<BTreeMap<String, Value>>>
    );
}

#[test]
fn it_is_found_at_any_depth() {
    type Deep<T> = Vec<(bool, BTreeMap<u8, Tagged<Option<[T; 6]>>>)>;
    assert!(is_refused!(Deep<Around<Option<Terse>>>) && is_refused!(Deep<Unmarked<Option<Terse>>>));
    assert!(!is_refused!(Deep<Around<Terse>>) && !is_refused!(Deep<Unmarked<Terse>>));
}

#[test]
fn a_reader_that_hides_errors_is_not_taken_for_one() {
    fn or_none<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Extras>, D::Error> {
        let text = Box::<serde_json::value::RawValue>::deserialize(from)?;
        Ok(serde_json::from_str(text.get()).ok())
    }

    #[derive(Serialize, Deserialize, JsonSchema)]
    struct Lenient {
        #[serde(default, deserialize_with = "or_none")]
        extras: Option<Extras>,
    }

    assert!(!is_refused!(Lenient) && !is_refused!(Either));
}

#[test]
fn nor_is_a_map() {
    type Lists = BTreeMap<String, Vec<Extras>>;
    assert!(!is_refused!((Lists, Unmarked<Lists>, Unmarked<Value>, BTreeMap<u8, Value>)));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_it_is_found_in_an_untagged_enum_of_types_that_derive_their_own_schemas() {
    #[derive(Serialize, Deserialize, JsonSchema)]
    #[serde(untagged)]
    enum Entry {
        Seat(Unmarked<Option<Extras>>),
        Code(String),
    }

    assert!(is_refused!(Entry), "KNOWN BUG: it is admitted, and its `None` reads as `Some`");
}

type Ticket = Around<Option<Extras>>;

#[test]
#[should_panic(expected = "`hall.seats` has a flattened `Option`")]
fn a_first_build_is_refused() {
    World::new(hall!({ seats: Table<u8, Ticket> }));
}

#[test]
fn so_is_one_that_only_passes_such_a_value() {
    #[data]
    struct Print(Ticket);

    impl Effect for Print {
        const NAME: &'static str = "print";
        type Output = ();
    }

    #[derive(State)]
    struct Gate {}

    #[class]
    impl Gate {
        pub fn show(&mut self, ticket: Ticket) -> u8 {
            ticket.seat
        }

        pub fn find(&self) -> Option<Ticket> {
            None
        }

        #[roost(internal)]
        fn on_found(&mut self, outcome: Outcome<Ticket>) {
            drop(outcome);
        }
    }

    let app = || App::new().with_class::<Gate>().with_effect(async |_, _: Print| Ok(()));
    for path in ["gate.show().ticket", "gate.find()", "gate.on_found().", "effect(print)"] {
        assert_refused([App::new(), app()], &format!("`{path}"));
    }
}

#[test]
fn flattening_the_type_itself_fits_what_an_earlier_release_stored() {
    let mut record = ShapeRecord::default();
    record.deploy(&hall!({ seats: Table<u8, Ticket> }).description()).unwrap();
    let cured = hall!({ seats: Table<u8, Around<Extras>> });
    assert_eq!(cured.check_types(), Ok(()));
    assert_eq!(record.check_proposed(&cured.description()), Ok(()));
    assert_eq!(record.deploy(&cured.description()), Ok(()));
    for (inner, note) in [(None, None), (Some(Extras { note: Some("a".into()) }), Some("a"))] {
        let read: Around<Extras> =
            serde_json::from_value(json!(Ticket { seat: 1, inner })).unwrap();
        assert_eq!(read.inner.note.as_deref(), note);
    }
}
