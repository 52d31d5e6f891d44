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
fn register_compares_numbers_to_the_last_digit() {
    let swaps = |held: &str, expected: &str| {
        let world = World::new(larkspur::app());
        world.call_json("register", "a", "put", &format!(r#"{{"value":{held}}}"#)).unwrap();
        let cas = format!(r#"{{"expect":{expected},"value":0}}"#);
        world.call_json("register", "a", "cas", &cas).is_ok()
    };
    for (held, expected) in [
        ("18446744073709551616", "18446744073709551617"),
        (r#"{"a":[0.1]}"#, r#"{"a":[0.10000000000000000001]}"#),
        ("1e-400", "2e-400"),
        ("1.5", "-1.5"),
        ("1.5", "15"),
        ("1", r#""1""#),
        ("[1]", "[1,1]"),
        (r#"{"a":1}"#, r#"{"b":1}"#),
    ] {
        assert!(!swaps(held, expected), "{held} passed for {expected}");
    }
    for (held, expected) in [
        ("1.10", "1.1"),
        ("0.0120", "12E-3"),
        ("1.0", "1"),
        ("100", "1e+2"),
        ("-0.0", "0"),
        (r#"[ "\u0061", null ]"#, r#"["a",null]"#),
    ] {
        assert!(swaps(held, expected), "{held} did not pass for {expected}");
    }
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
