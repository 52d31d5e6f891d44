//! A schema does not show what a type's own code refuses, so a build that cannot read some rows is admitted.

use std::net::SocketAddr;

use roost_sdk::{App, State, Table, class};

use crate::shapes::{hall, refusal_of_last};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_build_that_takes_fewer_values_than_its_schema_shows_is_refused() {
    let first = || hall!({ seats: Table<u8, String> });
    assert!(refusal_of_last([first(), hall!({ seats: Table<u8, char> })]).is_some());
    let refusal = refusal_of_last([first(), hall!({ seats: Table<u8, SocketAddr> })]);
    assert!(refusal.is_some(), "KNOWN BUG: it is admitted, and cannot read most texts");
}
