//! The queue, cart, chat, register and log, mostly as their JSON.

use std::time::Duration;

use larkspur::cart::Cart;
use larkspur::chat::Chat;
use larkspur::queue::{Place, Queue};
use roost_sdk::http::Request;
use roost_sdk::testing::World;
use roost_sdk::{Class, Failure};

use crate::{HALL, assert_refused, chart};

/// Makes each call on one object of `class`, and compares the JSON that comes back.
#[track_caller]
fn play(class: &str, script: &[(&str, &str, &str)]) {
    let world = World::new(larkspur::app());
    for (method, args, expected) in script {
        let answer = world.call_json(class, "a", method, args);
        let answer = answer.unwrap_or_else(|failure| failure.refusal().unwrap().into());
        assert_eq!(answer, *expected, "{method} {args}");
    }
}

#[test]
fn queue_keeps_positions_and_admits_only_those_who_wait() {
    play(
        "queue",
        &[
            ("position", r#"{"buyer":"bob"}"#, "null"),
            ("join", r#"{"buyer":"bob"}"#, "0"),
            ("join", r#"{"buyer":"ann"}"#, "1"),
            ("join", r#"{"buyer":"bob"}"#, "0"),
            ("admit", r#"{"count":1}"#, "1"),
            ("position", r#"{"buyer":"bob"}"#, r#"{"position":0,"admitted":true}"#),
            ("position", r#"{"buyer":"ann"}"#, r#"{"position":1,"admitted":false}"#),
            ("admit", r#"{"count":18446744073709551615}"#, "2"),
            ("buyers", r#"{"limit":1}"#, r#"{"ann":1}"#),
            ("buyers", r#"{"after":"ann"}"#, r#"{"bob":0}"#),
        ],
    );
}

#[test]
fn opened_sale_admits_its_queue_at_a_steady_pace() {
    let world = World::new(larkspur::app());
    let opening = r#"{"seats":3,"admitted_per_second":2}"#;
    for _ in 0..2 {
        let response = world.request(Request::post("/shop/sales/hall").body(opening).unwrap());
        assert_eq!(response.body(), r#"{"free":3,"held":0,"sold":0}"#);
    }
    assert_eq!(chart(&world), "...");
    for buyer in ["ann", "bob", "cy"] {
        world.call(HALL, Queue::CALL.join(buyer)).unwrap();
    }
    for admitted in [2, 3, 3] {
        world.advance(Duration::from_secs(1));
        assert_eq!(world.call(HALL, Queue::CALL.progress()).unwrap().admitted, admitted);
    }
    world.call(HALL, Queue::CALL.join("dee")).unwrap();
    world.advance(Duration::from_secs(1));
    let place = Place { position: 3, admitted: true };
    assert_eq!(world.call(HALL, Queue::CALL.position("dee")), Ok(Some(place)));
}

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
    world.advance(Duration::from_hours(30 * 24));
    assert!(!world.exists::<Cart>("ann~1"));
}

#[test]
fn chat_gives_its_latest_posts_oldest_first() {
    let both = r#"[{"user":"ann","text":"hi"},{"user":"bob","text":"yo"}]"#;
    play(
        "chat",
        &[
            ("recent", r#"{"limit":5}"#, "[]"),
            ("post", r#"{"user":"ann","text":"hi"}"#, "0"),
            ("post", r#"{"user":"bob","text":"yo"}"#, "1"),
            ("recent", r#"{"limit":0}"#, "[]"),
            ("recent", r#"{"limit":1}"#, r#"[{"user":"bob","text":"yo"}]"#),
            ("recent", r#"{"limit":18446744073709551615}"#, both),
            ("read", "", both),
        ],
    );
}

#[test]
fn user_cannot_drown_the_chat_with_one_post() {
    let ann = World::new(larkspur::app()).user("ann");
    assert_eq!(ann.call("room", Chat::CALL.post("ann", &"x".repeat(4_000))), Ok(0));
    assert_refused(ann.call("room", Chat::CALL.post("ann", &"x".repeat(4_001))), "too_long");
}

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
    assert_refused(
        world.call_json("register", "a", "cas", r#"{"expect":1,"value":2}"#),
        "mismatch",
    );
}

#[test]
fn log_reads_by_pages() {
    play(
        "log",
        &[
            ("read", "", "[]"),
            ("append", r#"{"value":null}"#, "0"),
            ("append", r#"{"value":"b"}"#, "1"),
            ("append", r#"{"value":3}"#, "2"),
            ("read", "", r#"[null,"b",3]"#),
            ("read", r#"{"from":1,"limit":1}"#, r#"["b"]"#),
            ("read", r#"{"from":18446744073709551615}"#, "[]"),
        ],
    );
}
