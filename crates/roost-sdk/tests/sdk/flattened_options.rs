//! serde alone reads a flattened option as `Some` whenever its struct requires no member.

use std::collections::BTreeMap;

use roost_sdk::serde_json::{self, json};
use roost_sdk::{App, State, Table, class, data};

use crate::shapes::{assert_refused, hall, refusal_of_last};

#[data]
#[derive(Default)]
struct Extras {
    note: Option<String>,
}

#[data]
#[derive(Default)]
struct Terse {
    #[serde(skip_serializing_if = "Option::is_none")]
    gate: Option<u8>,
}

#[data]
#[derive(Default)]
struct Ticket {
    seat: u8,
    #[serde(flatten)]
    extras: Option<Extras>,
    #[serde(flatten)]
    terse: Option<Box<Terse>>,
    #[serde(flatten)]
    rest: BTreeMap<String, u8>,
}

fn read_back(ticket: &Ticket) -> Ticket {
    serde_json::from_str(&json!(ticket).to_string()).unwrap()
}

#[test]
fn a_flattened_some_is_read_as_some() {
    for extras in [Some(Extras::default()), Some(Extras { note: Some("aisle".into()) })] {
        for gate in [None, Some(3)] {
            let (terse, rest) = (Some(Terse { gate }.into()), [("row".into(), 1)].into());
            let ticket = Ticket { seat: 7, extras: extras.clone(), terse, rest };
            assert_eq!(read_back(&ticket), ticket);
        }
    }
}

#[test]
fn so_is_one_that_was_stored_before_its_struct_had_a_member() {
    let ticket: Ticket = serde_json::from_str(r#"{"seat":7}"#).unwrap();
    assert_eq!(ticket.extras, Some(Extras::default()));
}

#[test]
fn a_build_that_gains_such_an_option_is_refused() {
    #[data]
    struct Around<T> {
        #[serde(flatten)]
        inner: T,
    }

    #[data]
    struct Address {
        city: String,
        earlier: Vec<Around<Option<Address>>>,
    }

    let first = || hall!({ rows: Table<u8, u8> });
    let gaining = || hall!({ rows: Table<u8, u8>, seats: Table<u8, Ticket> });
    let nested = hall!({ rows: Table<u8, u8>, seats: Table<u8, Vec<Around<Ticket>>> });
    for build in [gaining(), nested] {
        assert_refused([first(), build], "`hall.seats` has a flattened `Option`");
    }
    let sound = hall!({ rows: Table<u8, u8>, seats: Table<u8, (Address, Around<Extras>)> });
    assert_eq!(refusal_of_last([first(), sound]), None);
    let risen = hall!(schema 2 { seats: Table<u8, Ticket> });
    let later = hall!(schema 2 { seats: Table<u8, Ticket>, gates: Table<u8, u8> });
    assert_eq!(refusal_of_last([gaining(), first(), gaining(), risen, later]), None);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_flattened_none_is_read_as_none() {
    assert_eq!(read_back(&Ticket::default()), Ticket::default(), "KNOWN BUG");
}
