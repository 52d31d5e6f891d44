//! A shape does not show every limit of a type, so a build that cannot read some rows is admitted.

use std::num::NonZeroU32;

use roost_sdk::{App, State, Table, class};

use crate::shapes::{hall, refusal_of_last};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_build_that_takes_fewer_values_of_the_same_json_type_is_refused() {
    let first = || hall!({ seats: Table<u8, u32> });
    assert!(refusal_of_last([first(), hall!({ seats: Table<u8, u8> })]).is_some());
    let refusal = refusal_of_last([first(), hall!({ seats: Table<u8, NonZeroU32> })]);
    assert!(refusal.is_some(), "KNOWN BUG: it is admitted, and cannot read a stored 0");
}
