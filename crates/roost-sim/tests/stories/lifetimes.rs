//! What is left of an object, a key or a backup, and for how long.

use roost_core::cluster::Slot;
use roost_core::codec;
use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{Exported, Page};
use roost_core::request::{IdempotencyKey, Operation, Problem, Request};
use roost_sdk::runtime::Failure;
use roost_sim::{Errand, Seed, Sim, diarist_key, metros, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, inspect, read, rows_anywhere, write, write_request};

fn keyed_append(log: &ObjectKey) -> Request {
    let key = Some(IdempotencyKey { text: "order-1".to_owned(), sequence: 0 });
    Request { key, ..write_request(log, "append", json!({"value": 1})) }
}

#[test]
fn a_deleted_object_leaves_nothing_and_its_id_starts_clean_at_a_higher_version() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales@lon3"));
    let (here, there) = (sim.node("nyc1"), sim.node("lon1"));
    write(&mut sim, here, &log, "append", json!({"value": 1}));
    let order = sim.begin_move(here, &log, sim.site("nyc1"));
    sim.wait_for(order);
    let deleted = answer(&mut sim, here, plain_request(&log, Operation::Delete)).version;
    sim.run_for(secs(90));
    assert_eq!(rows_anywhere(&sim, &log), 0);
    assert_eq!(inspect(&mut sim, &log).version, deleted);

    let reborn = answer(&mut sim, there, write_request(&log, "append", json!({"value": 2})));
    assert!(reborn.version > deleted);
    assert_eq!(read(&mut sim, here, &log, "read", json!({})), json!([2]));
}

#[test]
fn a_refused_or_malformed_first_call_creates_nothing() {
    let (mut sim, hall) = (Sim::new(Seed(7)), object_key("seatmap", "hall"));
    let gateway = sim.node("nyc1");
    for args in [json!({"buyer": "ann", "seats": [0]}), json!({"buyer": 7})] {
        assert!(answer(&mut sim, gateway, write_request(&hall, "buy", args)).result.is_err());
    }
    sim.run_for(secs(1));
    assert_eq!(rows_anywhere(&sim, &hall), 0);
}

#[test]
fn a_key_outlives_a_clock_that_jumps_ahead_and_is_forgotten_in_the_end() {
    let (mut sim, log) =
        (Sim::in_world(Seed(7), &metros(&[5]), 1), object_key("log", "sales@nyc1"));
    let home = sim.node("nyc1");
    sim.run_for(secs(16 * 60));
    let first = answer(&mut sim, home, keyed_append(&log));
    sim.step_clock(home, 24 * 3600 * 1000);
    sim.run_for(secs(14 * 60));
    assert_eq!(answer(&mut sim, home, keyed_append(&log)), first);
    sim.run_for(secs(3 * 60));
    assert!(answer(&mut sim, home, keyed_append(&log)).version > first.version);
}

/// Reads the object out page by page, appending to it between pages.
fn export_while_writing(sim: &mut Sim, log: &ObjectKey) -> Vec<Page> {
    let (gateway, mut pages, mut cursor) = (sim.node("nyc1"), Vec::new(), None);
    loop {
        let answer = answer(sim, gateway, plain_request(log, Operation::Export(cursor)));
        let Exported { page, next, .. } = codec::decode(&answer.result.unwrap()).unwrap();
        write(sim, gateway, log, "append", json!({"value": "late"}));
        pages.push(page);
        cursor = next;
        if cursor.is_none() {
            return pages;
        }
    }
}

#[test]
fn an_export_shows_one_moment_and_an_import_restores_it_with_its_keys() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    let keyed = answer(&mut sim, gateway, keyed_append(&log));
    for _ in 0..20 {
        write(&mut sim, gateway, &log, "append", json!({"value": "x".repeat(50_000)}));
    }
    let before = read(&mut sim, gateway, &log, "read", json!({}));
    let pages = export_while_writing(&mut sim, &log);
    assert!(pages.len() > 2);

    let mut fresh = Sim::new(Seed(8));
    let import = |page: &Page| plain_request(&log, Operation::Import(Box::new(page.clone())));
    for page in &pages {
        answer(&mut fresh, gateway, import(page)).result.unwrap();
    }
    assert!(read(&mut fresh, gateway, &log, "read", json!({})) == before);
    assert_eq!(answer(&mut fresh, gateway, keyed_append(&log)), keyed);
    let again = answer(&mut fresh, gateway, import(&pages[0])).result;
    assert!(matches!(again, Err(Failure::Refused { code, .. }) if code == "exists"));
}

#[test]
fn mail_waits_for_an_import_without_writing_and_outlives_the_owner() {
    let (mut sim, bob) = (Sim::new(Seed(7)), diarist_key("bob@lon1"));
    let [gateway, owner] = ["lon2", "lon1"].map(|site| sim.node(site));
    let empty = answer(&mut sim, gateway, plain_request(&bob, Operation::Export(None)));
    let Exported { page, .. } = codec::decode(&empty.result.unwrap()).unwrap();
    let import = |first, last| {
        plain_request(&bob, Operation::Import(Box::new(Page { first, last, ..page.clone() })))
    };
    answer(&mut sim, owner, import(true, false)).result.unwrap();
    for sender in ["ann@nyc1", "ann@nyc1", "cat@nyc2"] {
        sim.begin_errand(sim.node("nyc1"), sender, Errand::Send { to: bob.id().to_owned() });
    }
    sim.run_for(secs(10));

    let shard = sim.map().registrar(Slot::of(&bob));
    let last_entry = |sim: &Sim| sim.core(owner).unwrap().shards().applied(shard).unwrap();
    let before = last_entry(&sim);
    sim.run_for(secs(2));
    assert_eq!(last_entry(&sim), before);

    sim.destroy(owner);
    answer(&mut sim, gateway, import(false, true)).result.unwrap();
    assert_eq!(sim.finish().get("messages delivered"), 3);
}

#[test]
fn an_object_of_a_newer_schema_is_left_untouched_and_its_calls_may_be_retried() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &log, "append", json!({"value": 1}));
    let page = Page { schema: Some(99), ..export_while_writing(&mut sim, &log).remove(0) };
    let newer = object_key("log", "newer");
    let imported =
        answer(&mut sim, gateway, plain_request(&newer, Operation::Import(Box::new(page))));

    let response = sim.request(gateway, keyed_append(&newer)).unwrap();
    assert!(matches!(response.answer, Err((Problem::Unavailable, _))));
    assert_eq!(inspect(&mut sim, &newer).version, imported.version);
}

#[test]
fn a_cart_expires_thirty_days_after_its_last_write_though_it_sleeps() {
    const DAY_MS: i64 = 24 * 3600 * 1000;
    let (mut sim, cart) = (Sim::new(Seed(7)), object_key("cart", "ann@nyc1"));
    let home = sim.node("nyc1");
    let exists_on_day = |sim: &mut Sim, day: i64| {
        sim.nodes().for_each(|id| sim.step_clock(id, day * DAY_MS));
        sim.run_for(secs(90));
        rows_anywhere(sim, &cart) > 0
    };
    write(&mut sim, home, &cart, "add", json!({"item": "scarf", "qty": 1}));
    assert!(exists_on_day(&mut sim, 20));
    write(&mut sim, home, &cart, "add", json!({"item": "scarf", "qty": 1}));
    assert!(exists_on_day(&mut sim, 49));
    assert!(!exists_on_day(&mut sim, 51));
}

#[test]
fn a_timer_that_keeps_failing_backs_off_and_is_visible_until_it_succeeds() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), object_key("diarist", "ann@nyc1"));
    let home = sim.node("nyc1");
    let until = sim.core(home).unwrap().context().now.wall + secs(20);
    write(&mut sim, home, &diarist, "stumble", json!({"until": until}));
    sim.run_for(secs(19));
    let timers = inspect(&mut sim, &diarist).timers;
    assert!(matches!(&timers[..], [timer] if timer.failures == 7), "{timers:?}");
    assert!(timers[0].last_failure.as_ref().is_some_and(|why| why.contains("not yet")));
    sim.run_for(secs(14));
    assert!(inspect(&mut sim, &diarist).timers.is_empty());
}

#[test]
fn none_of_a_deleted_objects_many_timers_rings_in_its_next_life() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), object_key("diarist", "ann@nyc1"));
    let home = sim.node("nyc1");
    let alarm = |token, after_ms| json!({"token": token, "after_ms": after_ms, "to": "bob@nyc1"});
    for token in 0..1500 {
        write(&mut sim, home, &diarist, "alarm", alarm(token, 20_000));
    }
    answer(&mut sim, home, plain_request(&diarist, Operation::Delete));
    // By name it is among the last, which outlive the delete as tasks.
    write(&mut sim, home, &diarist, "alarm", alarm(999, 60_000));
    sim.run_for(secs(30));
    assert_eq!(read(&mut sim, home, &diarist, "diary", json!({})).as_array().unwrap().len(), 1);
    assert_eq!(inspect(&mut sim, &diarist).timers.len(), 1);
}
