//! Larkspur's orders, under a build that lacks or botches one of their steps.

use roost_core::ids::ObjectKey;
use roost_core::owner::FailedOrder;
use roost_sim::{Flaw, Seed, Sim, metros, object_key, secs};
use serde_json::json;

use super::{count_failed, flaw_every_build, only_failed, order, tell};
use crate::raw::read;

const ORDER: &str = "ada~1";

/// By class, or with none an effect.
const STEPS_BEFORE_THE_LOCK: [(Option<&str>, &str); 3] =
    [(Some("queue"), "position"), (Some("checkout"), "on_place"), (Some("seatmap"), "lock_to_pay")];
const STEPS_UNDER_THE_LOCK: [(Option<&str>, &str); 4] = [
    (Some("checkout"), "on_locked_to_pay"),
    (None, "charge"),
    (Some("checkout"), "on_charged"),
    (Some("seatmap"), "sell"),
];
const STEPS_AFTER_THE_SALE: [(Option<&str>, &str); 2] =
    [(Some("checkout"), "on_sold"), (Some("cart"), "purchased")];

fn hall() -> ObjectKey {
    object_key("seatmap", "gig")
}

/// An order, whose lock lasts 20 s, has got as far as the flaw.
fn order_stuck_at(flaw: Flaw) -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let queue = object_key("queue", "gig");
    flaw_every_build(&mut sim, flaw);
    tell(&mut sim, &hall(), "create", json!({"seats": 1}));
    tell(&mut sim, &queue, "join", json!({"buyer": "ada"}));
    tell(&mut sim, &queue, "admit", json!({"count": 1}));
    tell(&mut sim, &hall(), "hold", json!({"buyer": "ada", "seats": [0], "ttl_ms": 60_000}));
    let start = json!({
        "sale": "gig", "seats": [0], "card": "visa", "cart": ORDER, "pay_within_ms": 20_000,
    });
    tell(&mut sim, &object_key("checkout", ORDER), "start", start);
    assert_eq!(count_failed(&sim), 1, "{flaw:?}");
    sim
}

/// Deploys the fix, and checks that money, seat, cart and order agree.
#[track_caller]
fn assert_ends(mut sim: Sim, expected: &str, flaw: Flaw) {
    sim.heal();
    sim.wait_until_healthy();
    sim.run_for(secs(25));
    let gateway = sim.node("nyc4");
    let status = read(&mut sim, gateway, &object_key("checkout", ORDER), "status", json!({}));
    let seat = read(&mut sim, gateway, &hall(), "seat", json!({"seat": 0}));
    let tickets = read(&mut sim, gateway, &object_key("cart", ORDER), "tickets", json!({}));
    let is_sold = expected == "sold";
    assert_eq!(status["stage"], expected, "{flaw:?}");
    assert_eq!(seat["state"], if is_sold { "sold" } else { "free" }, "{flaw:?}");
    assert_eq!(tickets.as_array().unwrap().len(), usize::from(is_sold), "{flaw:?}");
    assert_eq!(sim.payments().charges(ORDER), 1, "{flaw:?}");
    assert_eq!(sim.payments().standing_charges(ORDER), usize::from(is_sold), "{flaw:?}");
}

#[test]
fn an_order_is_sold_whichever_step_a_short_lived_build_lacks_or_panics_in() {
    let steps = [&STEPS_BEFORE_THE_LOCK[..], &STEPS_UNDER_THE_LOCK, &STEPS_AFTER_THE_SALE];
    for (class, name) in steps.concat() {
        for flaw in [false, true].map(|panics| Flaw { class, name, panics }) {
            assert_ends(order_stuck_at(flaw), "sold", flaw);
        }
    }
}

#[test]
fn a_paid_order_ends_in_one_sale_or_one_refund_if_a_bad_build_outlasts_its_lock() {
    let cases = [(&STEPS_UNDER_THE_LOCK[..], "refunded"), (&STEPS_AFTER_THE_SALE, "sold")];
    for (steps, ending) in cases {
        for &(class, name) in steps {
            let flaw = Flaw { class, name, panics: true };
            let mut sim = order_stuck_at(flaw);
            sim.run_for(secs(30));
            assert_ends(sim, ending, flaw);
        }
    }
}

#[test]
fn a_paid_order_whose_sale_is_discarded_is_refunded() {
    let flaw = Flaw { class: Some("seatmap"), name: "sell", panics: true };
    let mut sim = order_stuck_at(flaw);
    let sell = only_failed(&mut sim, &hall());
    order(&mut sim, &hall(), FailedOrder::Discard(sell.number)).unwrap();
    assert_ends(sim, "refunded", flaw);
}
