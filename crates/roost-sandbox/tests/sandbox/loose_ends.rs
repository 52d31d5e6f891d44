//! What an app leaves open is neither cut short nor lost in silence.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Classes, Completion, Effect, Invocation};
use roost_sdk::testing::World;
use roost_sdk::{App, Caller, KeyRef, Timestamp, console, limits};
use serde_json::Value;

use crate::support::load;

fn invoke(app: &App, class: &str, call: &Call) -> Completion {
    let caller = &Caller::Itself;
    let (time, rows) = (Timestamp(1), Arc::new(BTreeMap::<Bytes, Bytes>::new()));
    let turn = Invocation {
        class,
        id: "a",
        call,
        caller,
        claims: None,
        time,
        version: 0,
        schema: None,
        rows,
    };
    app.invoke(turn).unwrap()
}

fn effects_of(app: &App, class: &str, method: &str) -> Vec<Effect> {
    invoke(app, class, &Call { method: method.into(), args: Bytes::new() }).changes.effects
}

fn success_of(effects: &[Effect]) -> Call {
    effects[0].then.as_ref().unwrap().call(Ok(b"true"))
}

#[test]
fn an_infinite_limit_is_the_greatest_and_not_the_default() {
    let app = load("loose-ends");
    let attempts = effects_of(&app, "voucher", "cancel").into_iter().map(|it| it.max_attempts);
    assert_eq!(Vec::from_iter(attempts), [u32::MAX, 10]);
    let lifetime = |name| app.class("voucher").unwrap().method(name).unwrap().key_lifetime;
    assert_eq!((lifetime("cancel"), lifetime("redeem").as_secs()), (limits::KEY_LIFETIME, 900));
}

#[test]
fn a_turn_says_whether_it_read_the_time() {
    let app = load("shop");
    let reads_time = |method: &str| {
        invoke(&app, "cart", &Call { method: method.into(), args: Bytes::new() }).changes.reads_time
    };
    assert_eq!(["remind", "clear"].map(reads_time), [true, false]);
}

#[test]
fn the_failure_of_a_call_that_nobody_awaits_is_logged() {
    assert_eq!(World::new(load("loose-ends")).request(http::Request::new("")).status(), 200);
    let lines = console::take().unwrap_or_default().lines;
    let [(_, warning), (_, error)] = &lines[..] else { panic!("{lines:?}") };
    assert!(warning.contains("ended before its calls") && error.contains("spent"), "{lines:?}");
}

#[test]
fn a_rust_worlds_route_does_not_deny_a_write_whose_answer_is_still_to_come() {
    let world = World::new(load("answers"));
    let response = world.request(http::Request::post("/charges").body("t").unwrap());
    let problem: Value = serde_json::from_slice(response.body()).unwrap();
    assert_eq!((response.status().as_u16(), problem["outcome"].as_str()), (503, Some("unknown")));
    assert_eq!(world.call_json("till", "t", "count", "{}").unwrap(), "1");
}

#[test]
fn a_callback_names_the_method_that_it_answers() {
    let app = load("answers");
    let context = |class, method| effects_of(&app, class, method).remove(0).then.unwrap().context;
    let stored: Value = serde_json::from_slice(&context("desk", "reserve")).unwrap();
    let answers = stored["roost:answers"].as_array().unwrap();
    assert_eq!(Vec::from_iter(answers.iter().map(|it| &it["method"])), ["reserve"]);
    assert_eq!(context("till", "charge"), "{}");
}

// A second pass would take as much of the turn's time again, which a large answer does not have.
#[test]
fn an_answer_is_not_taken_again_as_the_type_that_it_has() {
    let app = load("copied-answers");
    let is_copied = |method| {
        let issued = success_of(&effects_of(&app, "booth", method));
        let answer: Value = serde_json::from_slice(&invoke(&app, "booth", &issued).result).unwrap();
        answer["isCopy"] == true
    };
    assert_eq!(["reserve", "reserveWithNote"].map(is_copied), [false, true]);
}

#[test]
fn a_call_that_waits_while_a_deploy_widens_its_callbacks_result_gets_only_its_own_methods() {
    let (old, new) = (load("answers"), load("changed-answers"));
    let issued = success_of(&effects_of(&old, "booth", "reserve"));
    assert_eq!(invoke(&new, "widened", &issued).result, r#"{"seat":"A1"}"#);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_range_reads_a_row_whose_key_has_a_word_that_the_release_lacks() {
    let seats_under = |word: &str| {
        let mut key = b"sold\0".to_vec();
        KeyRef::encode(word, &mut key);
        let rows = Arc::new(BTreeMap::from([(Bytes::from(key), Bytes::from("1"))]));
        let (call, caller) =
            (&Call { method: "count".into(), args: Bytes::new() }, &Caller::Itself);
        let (class, time) = ("stand", Timestamp(1));
        let turn = Invocation {
            class,
            id: "a",
            call,
            caller,
            claims: None,
            time,
            version: 0,
            schema: None,
            rows,
        };
        load("loose-ends").invoke(turn).map(|done| done.result)
    };
    assert_eq!(seats_under("floor").unwrap(), "1");
    assert!(seats_under("vip").is_ok(), "KNOWN BUG: the range fails");
}

#[test]
fn a_deploy_that_changes_a_methods_result_strands_no_callback_that_answers_for_it() {
    let (old, new) = (load("answers"), load("changed-answers"));
    let checked = success_of(&effects_of(&old, "desk", "reserve"));
    let issued = success_of(&invoke(&old, "desk", &checked).changes.effects);
    assert_eq!(invoke(&new, "widened", &issued).result, r#"{"seat":"A1","fee":250}"#);
    assert_eq!(invoke(&new, "renamed", &issued).result, r#"{"place":"A1"}"#);
}

#[test]
fn a_methods_default_fills_what_its_callback_left_out_and_not_a_null() {
    let app = load("answers");
    let checked = success_of(&effects_of(&app, "plan", "upgrade"));
    assert_eq!(invoke(&app, "plan", &checked).result, r#"{"seats":null,"guests":4}"#);
}
