//! serde reads some values of one type as other values of another. Work is kept, and not run so.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use roost_sdk::runtime::Call;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, State, Turn, class, data};

const HOUR: Duration = Duration::from_hours(1);

/// An app whose timer takes that type.
macro_rules! clock {
    ($kind:ty) => {{
        #[derive(State)]
        struct Clock {
            rung: Cell<String>,
        }

        #[class]
        impl Clock {
            pub fn set(&mut self, turn: &mut Turn<Self>, about: $kind) {
                turn.set_timer("t", turn.now() + HOUR, Self::CALL.ring(about));
            }

            #[roost(internal)]
            fn ring(&mut self, about: $kind) {
                self.rung.set(&format!("{about:?}"));
            }

            pub fn rung(&self) -> String {
                self.rung.get()
            }
        }

        App::new().with_class::<Clock>()
    }};
}

#[data]
struct Span {
    first: u32,
    count: u32,
}

#[data]
enum Payment {
    Paid,
    Declined,
}

#[data]
enum Renamed {
    Settled,
    #[serde(other)]
    Declined,
}

#[data]
enum Aliased {
    #[serde(alias = "Paid")]
    Settled,
    #[serde(other)]
    Declined,
}

#[data]
#[serde(tag = "state")]
enum Tagged {
    Paid,
}

#[data]
#[serde(tag = "state")]
enum TaggedOther {
    #[serde(other)]
    Declined,
}

#[data]
#[serde(untagged)]
enum Loose {
    Number(f64),
    Set(BTreeSet<u32>),
}

/// What the second build's timer has run with, or else why it is kept.
fn ring(first: App, second: App, about: &str) -> Result<String, String> {
    let world = World::new(first);
    world.call_json("clock", "c", "set", &format!(r#"{{"about":{about}}}"#)).unwrap();
    world.deploy(second);
    world.advance(HOUR);
    match world.failed().pop() {
        Some(work) => Err(work.error),
        None => Ok(world.call_json("clock", "c", "rung", "{}").unwrap().replace('"', "")),
    }
}

#[test]
fn work_that_a_build_would_read_as_another_value_is_kept() {
    let outcomes = [
        ring(clock!(Vec<u32>), clock!(Span), "[7,40]"),
        ring(clock!(Vec<(u32, u32)>), clock!(Vec<Span>), "[[3,12]]"),
        ring(clock!(Payment), clock!(Renamed), r#""Paid""#),
        ring(clock!(Tagged), clock!(TaggedOther), r#"{"state":"Paid"}"#),
        ring(clock!(u64), clock!(Loose), "9007199254740993"),
        ring(clock!(Vec<u32>), clock!(Loose), "[5,5,2]"),
    ];
    let kept = Err("this build would read `clock.ring().about` as another value".to_owned());
    assert_eq!(outcomes, [(); 6].map(|()| kept.clone()));
}

#[test]
fn work_that_keeps_its_meaning_runs() {
    assert_eq!(ring(clock!(Payment), clock!(Aliased), r#""Paid""#).unwrap(), "Settled");
    assert_eq!(ring(clock!(Payment), clock!(Renamed), r#""Declined""#).unwrap(), "Declined");
    assert_eq!(ring(clock!(u64), clock!(Loose), "5").unwrap(), "Number(5.0)");
    assert_eq!(ring(clock!(BTreeSet<u32>), clock!(Loose), "[2,5]").unwrap(), "Set({2, 5})");
}

#[test]
fn the_tag_of_a_struct_holds_no_work_up() {
    #[data]
    #[serde(tag = "type")]
    struct Hold {
        seats: HashSet<u32>,
    }

    let hold = format!(r#"{{"seats":{:?}}}"#, Vec::from_iter(0..50));
    assert_eq!(ring(clock!(Hold), clock!(Hold), &hold).err(), None);
}

#[test]
fn an_alias_of_the_variant_for_other_words_holds_no_work_up() {
    #[data]
    enum Verdict {
        Settled,
        #[serde(other, alias = "Declined")]
        Refused,
    }

    assert_eq!(ring(clock!(Payment), clock!(Verdict), r#""Declined""#).unwrap(), "Refused");
    assert!(ring(clock!(Payment), clock!(Verdict), r#""Paid""#).is_err());
}

#[test]
fn a_tuple_is_converted_beside_an_untagged_enum() {
    #[data]
    #[serde(from = "AnySeat")]
    struct Seat {
        row: u32,
        number: u32,
    }

    #[data]
    #[serde(untagged)]
    enum AnySeat {
        Old(u32, u32),
        New { row: u32, number: u32 },
    }

    impl From<AnySeat> for Seat {
        fn from((AnySeat::Old(row, number) | AnySeat::New { row, number }): AnySeat) -> Self {
            Self { row, number }
        }
    }

    #[data]
    #[serde(untagged)]
    enum Seats {
        Span(Span),
        List(Vec<u32>),
    }

    let rung = ring(clock!(((u32, u32), Loose)), clock!((Seat, Loose)), "[[3,12],[5]]");
    assert_eq!(rung.unwrap(), "(Seat { row: 3, number: 12 }, Set({5}))");
    assert!(ring(clock!(Vec<u32>), clock!(Seats), "[7,40]").is_err());
}

/// An app whose visitors join with that type.
macro_rules! room {
    ($kind:ty) => {{
        #[derive(State)]
        struct Room {
            last: Cell<String>,
        }

        #[class]
        impl Room {
            #[roost(on_leave = left)]
            pub fn join(&mut self, about: $kind) {
                self.last.set(&format!("joined with {about:?}"));
            }

            #[roost(internal)]
            fn left(&mut self, about: $kind) {
                self.last.set(&format!("{about:?}"));
            }

            pub fn last(&self) -> String {
                self.last.get()
            }
        }

        App::new().with_class::<Room>()
    }};
}

fn join(about: &str) -> Call {
    Call { method: "join".into(), args: format!(r#"{{"about":{about}}}"#).into() }
}

/// What the second build's `on_leave` has run with, or else why it is kept.
fn leave(first: App, second: App, about: &str) -> Result<String, String> {
    let world = World::new(first);
    let visit = world.attend_in("room", "r", &join(about)).unwrap();
    world.deploy(second);
    visit.leave();
    match world.failed().pop() {
        Some(work) => Err(work.error),
        None => Ok(world.call_json("room", "r", "last", "{}").unwrap().replace('"', "")),
    }
}

#[test]
fn a_visitors_list_is_not_read_as_a_struct() {
    let kept = leave(room!(Vec<u32>), room!(Span), "[7,40]").unwrap_err();
    assert!(kept.contains("would read `room.left().about` as another value"), "{kept}");
    let world = World::new(room!(Span));
    assert!(world.attend_in("room", "r", &join("[7,40]")).is_err(), "it could never leave");
}

#[test]
fn a_visitor_that_joined_with_an_unknown_word_or_a_repeat_leaves() {
    assert_eq!(leave(room!(Renamed), room!(Renamed), r#""Paid""#).unwrap(), "Declined");
    assert_eq!(leave(room!(Loose), room!(Loose), "[5,5]").unwrap(), "Set({5})");
}

#[test]
fn a_visitors_word_number_or_list_is_not_read_as_another() {
    let outcomes = [
        leave(room!(Payment), room!(Renamed), r#""Paid""#),
        leave(room!(u64), room!(Loose), "9007199254740993"),
        leave(room!(Vec<u32>), room!(Loose), "[5, 5, 2]"),
    ];
    let kept = Err("this build would read `room.left().about` as another value".to_owned());
    assert_eq!(outcomes, [(); 3].map(|()| kept.clone()));
}

#[test]
fn a_visitor_leaves_under_a_build_that_reads_it_as_its_own_did() {
    assert_eq!(leave(room!(Payment), room!(Aliased), r#""Paid""#).unwrap(), "Settled");
    assert_eq!(leave(room!(Renamed), room!(Aliased), r#""Lost""#).unwrap(), "Declined");
    assert_eq!(leave(room!(BTreeSet<u32>), room!(Loose), "[5,5]").unwrap(), "Set({5})");
}

#[test]
fn work_whose_long_number_a_value_would_round_is_kept() {
    use roost_sdk::Json;
    use roost_sdk::serde_json::Value;

    let long = "0.123456789012345678901234567890";
    for about in [long.into(), format!(r#"{{"ids":[1,{long}]}}"#)] {
        let rung = ring(clock!(Json), clock!(Value), &about);
        // With `arbitrary_precision`, a `Value` keeps every digit.
        let expected = if cfg!(feature = "test-json-features") { long } else { "as another value" };
        assert!(rung.clone().unwrap_or_else(|why| why).contains(expected), "{rung:?}");
        let rounded = about.replace(long, "0.12345678901234568");
        assert!(ring(clock!(Value), clock!(Value), &rounded).is_ok());
    }
    assert!(ring(clock!(Json), clock!(Value), r#"{"b":1e2,"a":[0.10,7]}"#).is_ok());
}
