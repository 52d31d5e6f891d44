//! A cart adds up, and is its owner's for as long as it is used.

use std::time::Duration;

use larkspur::cart::Cart;
use roost_sdk::testing::World;
use roost_sdk::{Class, Failure};

use crate::play;

#[test]
fn cart_adds_up_and_refuses_to_overflow() {
    play(
        "cart",
        &[
            ("items", "", "{}"),
            ("add", r#"{"item":"tea","qty":2}"#, "null"),
            ("add", r#"{"item":"tea","qty":3}"#, "null"),
            ("add", r#"{"item":"jam","qty":0}"#, "null"),
            ("add", r#"{"item":"tea","qty":18446744073709551615}"#, "too_many"),
            ("items", "", r#"{"tea":5}"#),
            ("remove", r#"{"item":"tea"}"#, "null"),
            ("remove", r#"{"item":"tea"}"#, "null"),
            ("items", "", "{}"),
        ],
    );
}

#[test]
fn cart_is_its_owners_alone_and_goes_after_a_month() {
    let world = World::new(larkspur::app());
    world.user("ann").call("ann~1", Cart::CALL.add("tea", 1)).unwrap();
    let peek = world.user("bob").call("ann~1", Cart::CALL.items());
    assert!(matches!(peek, Err(Failure::Forbidden(_))));
    world.advance(Duration::from_hours(30 * 24 - 1));
    assert!(world.exists::<Cart>("ann~1"));
    world.advance(Duration::from_hours(1));
    assert!(!world.exists::<Cart>("ann~1"));
}
