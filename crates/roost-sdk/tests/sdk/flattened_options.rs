//! serde alone reads a flattened option as `Some` whenever its struct requires no member.

use std::collections::BTreeMap;

use roost_sdk::data;
use roost_sdk::serde_json::{self, json};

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
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_flattened_none_is_read_as_none() {
    assert_eq!(read_back(&Ticket::default()), Ticket::default(), "KNOWN BUG");
}
