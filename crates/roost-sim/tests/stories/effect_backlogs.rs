//! A node with more effects than it can finish refuses new work, and finishes what it accepted.

use std::ops::Range;
use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::{EFFECT_BACKLOG, EFFECTS_AT_ONCE, EffectLoad};
use roost_core::request::{Outcome, Problem};
use roost_sim::{Hazards, Seed, Sim, diarist_key, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write, write_request};

const SALE: &str = "gig@nyc1";
const SEATS: usize = 10_000;

/// So slow that an effect which had waited for a place would not end within its time.
const BANK_TAKES: Duration = secs(8);

fn hall() -> ObjectKey {
    object_key("seatmap", SALE)
}

fn order(seat: usize) -> ObjectKey {
    object_key("checkout", &format!("ada~{seat}@nyc1"))
}

/// Ada holds every seat, and all objects are on the returned node.
fn open_sale() -> (Sim, NodeId) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (node, queue) = (sim.node("nyc1"), object_key("queue", SALE));
    write(&mut sim, node, &hall(), "create", json!({"seats": SEATS}));
    write(&mut sim, node, &queue, "join", json!({"buyer": "ada"}));
    write(&mut sim, node, &queue, "admit", json!({"count": 1}));
    for seats in Vec::from_iter(0..SEATS).chunks(1000) {
        let hold = json!({"buyer": "ada", "seats": seats, "ttl_ms": 600_000});
        write(&mut sim, node, &hall(), "hold", hold);
    }
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });
    (sim, node)
}

/// Starts an order for each seat, 2,000 a second. Returns how many were accepted.
fn rush(sim: &mut Sim, node: NodeId, seats: Range<usize>) -> usize {
    let mut starts = Vec::new();
    for seats in Vec::from_iter(seats).chunks(50) {
        for &seat in seats {
            let start = json!({"sale": SALE, "seats": [seat], "card": "visa"});
            starts.push(sim.begin_request(node, write_request(&order(seat), "start", start)));
        }
        sim.run_for(ms(25));
    }
    let answers = starts.into_iter().map(|start| sim.wait_for(start).unwrap().answer);
    let is_accepted = |answer: &Result<_, _>| match answer {
        Ok(_) => true,
        Err((Problem::Overloaded, Outcome::NotApplied)) => false,
        Err(other) => panic!("a start ended in {other:?}"),
    };
    answers.filter(is_accepted).count()
}

fn load(sim: &Sim, node: NodeId) -> EffectLoad {
    let core = sim.core(node).unwrap();
    core.effects(core.context().now.instant)
}

fn sold(sim: &mut Sim) -> usize {
    let counts = read(sim, sim.node("nyc4"), &hall(), "counts", json!({}));
    counts["sold"].as_u64().unwrap() as usize
}

fn await_sales(sim: &mut Sim, expected: usize) {
    sim.eventually(secs(120), |sim| match sold(sim) {
        count if count == expected => Ok(()),
        count => Err(format!("{count} of {expected} seats are sold")),
    });
}

#[test]
fn a_rush_is_refused_at_the_backlogs_limit_and_each_accepted_order_is_charged_once_and_sold() {
    let (mut sim, node) = open_sale();
    let accepted = rush(&mut sim, node, 0..SEATS - 1);
    assert!((EFFECTS_AT_ONCE + EFFECT_BACKLOG..SEATS - 1).contains(&accepted), "{accepted}");
    assert_eq!(sim.payments().charged.len(), EFFECTS_AT_ONCE, "the rest have not begun");
    assert!(load(&sim, node).is_overloaded);
    write(&mut sim, node, &object_key("register", "r@nyc1"), "put", json!({"value": 1}));

    await_sales(&mut sim, accepted);
    assert_eq!(load(&sim, node), EffectLoad::default());
    assert_eq!(rush(&mut sim, node, SEATS - 1..SEATS), 1);
    await_sales(&mut sim, accepted + 1);
    assert!(sim.payments().refunded.is_empty());
    assert_eq!(sim.finish().get("effect runs"), accepted as u64 + 1);
}

#[test]
fn effects_that_wait_on_a_node_that_dies_are_run_by_its_successors() {
    let (mut sim, node) = open_sale();
    let accepted = rush(&mut sim, node, 0..3 * EFFECTS_AT_ONCE);
    sim.run_for(secs(1));
    assert_eq!(load(&sim, node).waiting, accepted - EFFECTS_AT_ONCE);
    sim.crash(node);
    sim.run_for(secs(3));

    await_sales(&mut sim, accepted);
    assert!(sim.payments().refunded.is_empty());
    let runs = (accepted + EFFECTS_AT_ONCE) as u64;
    assert_eq!(sim.finish().get("effect runs"), runs, "only those that had begun run twice");
}

#[test]
fn every_order_is_refunded_once_a_slow_bank_returns_from_an_outage() {
    let (mut sim, node) = open_sale();
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    let orders = 2 * EFFECTS_AT_ONCE;
    assert_eq!(rush(&mut sim, node, 0..orders), orders);
    // The outage ends 5.25 s after the last attempt of each charge.
    sim.run_for(secs(21));
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });

    sim.run_for(secs(6));
    assert_eq!(load(&sim, node).running, EFFECTS_AT_ONCE);
    sim.run_for(2 * BANK_TAKES);
    for seat in 0..orders {
        assert_eq!(read(&mut sim, node, &order(seat), "status", json!({}))["stage"], "refunded");
    }
    assert_eq!(load(&sim, node), EffectLoad::default());
    sim.finish();
}

// Three times as many timers as the backlog's limit come due, and each runs an effect.
#[test]
fn timers_keep_a_backlog_of_effects_within_twice_its_limit() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let node = sim.node("nyc1");
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });
    for tokens in Vec::from_iter(0..3 * EFFECT_BACKLOG).chunks(100) {
        let calls = Vec::from_iter(tokens.iter().map(|token| {
            let diarist = diarist_key(&format!("{}@nyc1", token % 1000));
            let args = json!({"token": token, "after_ms": 30_000});
            sim.begin_request(node, write_request(&diarist, "charge_after", args))
        }));
        calls.into_iter().for_each(|call| assert!(sim.wait_for(call).unwrap().answer.is_ok()));
    }
    let outgrows = sim.run_until(secs(60), |sim| load(sim, node).waiting > 2 * EFFECT_BACKLOG);
    assert!(!outgrows, "{:?}", load(&sim, node));
}

/// Writes to a thousand diarists of the site, 2,000 a second. Returns how many were accepted.
fn flood(sim: &mut Sim, site: &str, method: &str, tokens: Range<usize>) -> usize {
    let (node, mut calls) = (sim.node(site), Vec::new());
    for tokens in Vec::from_iter(tokens).chunks(50) {
        for token in tokens {
            let diarist = diarist_key(&format!("{}@{site}", token % 1000));
            let args = match method {
                "charge_at" => json!({"token": token, "to": format!("till{}@nyc1", token % 4)}),
                _ => json!({"token": token}),
            };
            calls.push(sim.begin_request(node, write_request(&diarist, method, args)));
        }
        sim.run_for(ms(25));
    }
    calls.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_ok()).count()
}

#[test]
fn an_effect_whose_server_hangs_holds_up_no_effect_of_another_name() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let node = sim.node("nyc1");
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });
    flood(&mut sim, "nyc1", "charge", 0..EFFECTS_AT_ONCE + EFFECT_BACKLOG + 100);
    let before = load(&sim, node);
    assert!(before.is_overloaded && before.running == EFFECTS_AT_ONCE, "{before:?}");

    write(&mut sim, node, &diarist_key("other@nyc1"), "notify", json!({"token": 0}));
    sim.run_for(ms(20));
    assert_eq!(load(&sim, node), EffectLoad { running: EFFECTS_AT_ONCE + 1, ..before });
}

#[test]
fn nor_another_tenants_effect_of_the_same_name_or_its_messages() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (node, rival) = (sim.node("nyc1"), ObjectKey::new("rival", "diarist", "a@nyc1").unwrap());
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });
    flood(&mut sim, "nyc1", "charge", 0..EFFECTS_AT_ONCE + EFFECT_BACKLOG + 100);
    let before = load(&sim, node);
    assert!(before.is_overloaded && before.running == EFFECTS_AT_ONCE, "{before:?}");

    write(&mut sim, node, &rival, "charge", json!({"token": 0}));
    write(&mut sim, node, &rival, "charge_at", json!({"token": 1, "to": "b@nyc1"}));
    sim.run_for(ms(200));
    assert_eq!(load(&sim, node), EffectLoad { running: EFFECTS_AT_ONCE + 2, ..before });
}

#[test]
fn messages_from_another_node_keep_a_backlog_of_effects_near_its_limit() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.set_hazards(Hazards { effect_time: Some(BANK_TAKES), ..Hazards::default() });
    let accepted = flood(&mut sim, "nyc2", "charge_at", 0..2 * EFFECT_BACKLOG);
    assert!((EFFECT_BACKLOG..EFFECT_BACKLOG * 3 / 2).contains(&accepted), "{accepted}");
}
