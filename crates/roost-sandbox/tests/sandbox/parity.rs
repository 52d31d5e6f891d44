//! A TypeScript class and the same class in Rust cannot be told apart.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sandbox::unrestored_bytes;
use roost_sdk::runtime::{Call, Classes, Invocation};
use roost_sdk::testing::World;
use roost_sdk::{App, Caller, Class, Failure, Timestamp};
use serde_json::json;

use crate::rust_seats::Seats;
use crate::support::load;

#[test]
fn random_turns_on_several_threads_give_the_same_answers_and_rows() {
    let (typescript, rust) = (load("seats-and-libraries"), App::new().with_class::<Seats>());
    std::thread::scope(|threads| {
        for seed in 0..4 {
            let apps = [&typescript, &rust];
            threads.spawn(move || compare(apps, seed));
        }
    });
}

fn compare(apps: [&App; 2], seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut rows = Arc::new(BTreeMap::<Bytes, Bytes>::new());
    let (mut applied, mut refused) = (0, 0);
    for step in 0..2000 {
        let (buyer, seat) = (["ann", "b\"ob", "ç🎫"][random.usize(..3)], random.i64(-20..20));
        let (method, args) = match random.u8(..10) {
            0 => ("expire", json!({"seat": seat})),
            1 => ("scan", json!({"rows": seat})),
            2 => ("swap_claims", json!({"claims": [{"buyer": buyer, "until": seat, "other": 1}]})),
            3 => ("hold", json!({"buyer": buyer, "seat": "7", "ttl_ms": 1})),
            _ => ("hold", json!({"buyer": buyer, "seat": seat, "ttl_ms": random.u32(..200)})),
        };
        let call = &Call { method: method.into(), args: args.to_string().into() };
        let caller = &if random.u8(..5) == 0 { Caller::User("ann".into()) } else { Caller::Itself };
        let [ours, theirs] = apps.map(|app| {
            let (time, rows) = (Timestamp(1_800_000_000_000 + step), rows.clone());
            let (class, id, version, schema) = ("seats", "hall", step, Some(1));
            match app.invoke(Invocation {
                class,
                id,
                call,
                caller,
                claims: None,
                time,
                version,
                schema,
                rows,
            }) {
                // Only the wording of this one differs.
                Err(Failure::BadArguments(_)) => Err(Failure::BadArguments(String::new())),
                ended => ended.map(|it| (it.result, it.changes)),
            }
        });
        assert_eq!(ours, theirs, "seed {seed}, step {step}: {call:?}");
        refused += u32::from(ours.as_ref().is_err_and(|it| it.refusal().is_some()));
        for (key, value) in ours.into_iter().flat_map(|(_, changes)| changes.rows) {
            applied += 1;
            match value {
                Some(value) => Arc::make_mut(&mut rows).insert(key, value),
                None => Arc::make_mut(&mut rows).remove(&key),
            };
        }
    }
    assert!(applied > 500 && refused > 200, "{applied} rows written, {refused} turns refused");
    assert_eq!(unrestored_bytes(), [0], "this thread has one instance, and it equals the image");
}

#[test]
fn a_class_can_change_its_language_and_keep_its_objects() {
    let rust = || App::new().with_class::<Seats>();
    assert_eq!(load("seats").manifest(), rust().manifest());

    let world = World::new(rust());
    let hold = |buyer, seat| world.call("hall", Seats::CALL.hold(buyer, seat, 1000));
    hold("ann", 1).unwrap();
    world.deploy(load("seats"));
    assert_eq!(hold("bob", 1).unwrap_err().refusal(), Some("taken"));
    hold("bob", 2).unwrap();
    world.deploy(rust());
    assert_eq!(world.call("hall", Seats::CALL.scan(9)), Ok(2));
}

#[test]
fn a_declaration_describes_its_method_to_hosts_and_clients() {
    let app = load("shop");
    let hold = &app.openapi()["paths"]["/v1/objects/hall/{id}/hold"]["post"];
    assert_eq!(hold["description"], "Holds a seat for a minute.");
    assert_eq!(hold["x-roost-refusals"], json!(["taken"]));
    let arguments = &hold["requestBody"]["content"]["application/json"]["schema"];
    assert_eq!(arguments["properties"]["buyer"], json!({"type": "string", "maxLength": 8}));

    let from_query = app.arguments_from_query("hall", "hold", "buyer=12&seat=12").unwrap();
    assert_eq!(from_query, r#"{"buyer":"12","seat":12}"#);
    assert_eq!(app.class("hall").unwrap().method("buy").unwrap().key_lifetime.as_secs(), 3600);
    assert_eq!(app.effect_timeout("charge").as_secs(), 60);
    let route = &app.openapi()["paths"]["/halls/{hall}/holds"]["post"];
    assert_eq!(
        route["requestBody"]["content"]["application/json"]["schema"]["required"][0],
        "seat"
    );
}
