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

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Entry<T, U = String> {
    First(T),
    Second(U),
}

#[test]
fn it_is_found_in_an_untagged_enum_of_types_that_derive_their_own_schemas() {
    assert!(is_refused!(Entry<Unmarked<Option<Extras>>>));
    assert!(is_refused!(Entry<Address, Unmarked<Option<Terse>>>));
    assert!(is_refused!(Entry<Unmarked<Option<Terse>>, Value>));
    assert!(!is_refused!(Entry<Unmarked<Terse>, Value>));
    assert!(!is_refused!(Entry<Unmarked<Option<Address>>, Terse>));
}

#[test]
fn a_later_variant_is_not_taken_for_one() {
    #[derive(Serialize, Deserialize, JsonSchema)]
    struct Seat {
        seat: u8,
        #[serde(skip_serializing_if = "Option::is_none")]
        gate: Option<u8>,
    }

    #[derive(Serialize, Deserialize, JsonSchema)]
    struct FarSeat {
        seat: u64,
    }

    assert!(!is_refused!(Entry<Seat, FarSeat>));
}

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct Tags {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tags: Vec<String>,
}

#[test]
fn it_is_found_if_every_member_has_a_default_that_is_left_out() {
    #[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
    struct Needed {
        tags: Vec<String>,
    }

    assert_judged!(Unmarked: Option<Tags>, Option<Needed>);
    assert!(!is_refused!(Unmarked<Tags>));
}

/// No sample is a value of this type.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Visit<T> {
    from: std::net::Ipv4Addr,
    #[serde(flatten)]
    inner: Option<T>,
}

impl<T> Visit<T> {
    fn bare() -> Self {
        Self { from: std::net::Ipv4Addr::LOCALHOST, inner: None }
    }
}

#[test]
fn a_write_or_a_result_is_refused_if_no_sample_could_show_it() {
    #[derive(State)]
    struct Log {
        tagged: Table<u8, Visit<Tags>>,
        addressed: Table<u8, Visit<Address>>,
    }

    #[class]
    impl Log {
        pub fn tag(&mut self) {
            self.tagged.insert(&1, &Visit::bare());
        }

        pub fn address(&mut self) {
            self.addressed.insert(&1, &Visit::bare());
        }

        pub fn show(&self) -> Vec<Visit<Terse>> {
            vec![Visit::bare()]
        }
    }

    let world = World::new(App::new().with_class::<Log>());
    for method in ["tag", "tag", "show", "show"] {
        let failure = world.call_json("log", "a", method, "{}").unwrap_err();
        assert!(failure.to_string().contains("has a flattened `Option`"), "{failure}");
    }
    assert_eq!(world.call_json("log", "a", "address", "{}"), Ok("null".into()));
}

#[test]
fn it_is_found_in_a_result_that_derives_its_own_schema() {
    #[derive(State)]
    struct Gate {}

    #[class]
    impl Gate {
        pub fn find(&self) -> Option<Unmarked<Option<Extras>>> {
            None
        }
    }

    assert_refused([App::new(), App::new().with_class::<Gate>()], "`gate.find()");
}

// It reads and writes every text just as it would with no `Option` around it.
#[test]
fn assumed_a_flattened_option_has_a_member_of_its_own() {
    #[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
    struct Nothing {}

    let written = Unmarked::<Option<Nothing>> { seat: 1, inner: None };
    let read: Unmarked<Option<Nothing>> = serde_json::from_value(json!(written)).unwrap();
    assert!(read != written && !is_refused!(Unmarked<Option<Nothing>>));
    assert!(is_refused!(Around<Option<Nothing>>), "`#[data]` sees it");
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
