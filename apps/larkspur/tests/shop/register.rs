//! A register holds any JSON, as it was written.

use roost_sdk::Failure;
use roost_sdk::testing::World;

use crate::{assert_refused, play};

#[test]
fn register_returns_a_value_as_it_was_written_but_on_one_line() {
    play(
        "register",
        &[
            ("put", "{\"value\":{\"z\":123456789012345678901234567890,\r\n\"a\":1.10}}", "null"),
            ("get", "", r#"{"z":123456789012345678901234567890,"a":1.10}"#),
        ],
    );
}

#[test]
fn register_swaps_only_the_expected_value() {
    play(
        "register",
        &[
            ("get", "", "null"),
            ("cas", r#"{"expect":null,"value":{"a":[0.1],"b":2}}"#, "null"),
            ("cas", r#"{"expect":null,"value":1}"#, "mismatch"),
            ("cas", r#"{"expect":{"b":2,"a":[0.1]},"value":"x"}"#, "null"),
            ("get", "", r#""x""#),
        ],
    );
}

#[test]
fn register_refuses_a_value_that_is_missing_or_nested_too_deeply() {
    let world = World::new(larkspur::app());
    let deep = format!(r#"{{"value":{}{}}}"#, "[".repeat(100_000), "]".repeat(100_000));
    for args in ["{}", &deep] {
        let outcome = world.call_json("register", "a", "put", args);
        assert!(matches!(outcome, Err(Failure::BadArguments(_))));
    }
    assert_eq!(world.call_json("register", "a", "get", ""), Ok("null".into()));
    assert_refused(
        world.call_json("register", "a", "cas", r#"{"expect":1,"value":2}"#),
        "mismatch",
    );
}
