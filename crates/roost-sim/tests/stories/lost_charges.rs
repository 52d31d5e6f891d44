//! Audits refund the charges that a restore has lost, and never one that has bought a seat.

use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, TimerChoice};
use roost_sim::{Sim, metros, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, read, write};
use crate::repeated_effects::{
    admit_and_hold, assert_held, await_stage, check_out, hall, hold, open_sale, order, restore,
    resume_payments, seats_and_charges,
};
use crate::restored_shops::Way;

fn sale_with_listing() -> Sim {
    let mut sim = open_sale();
    sim.let_charges_be_listed(true);
    sim
}

fn buy(sim: &mut Sim) {
    check_out(sim);
    await_stage(sim, &["sold"]);
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Delete)).result.unwrap();
}

/// Returns the status that it ends with, and how many charges it has refunded.
fn audit_with(sim: &mut Sim, tenant: &str, start: Value) -> (Value, usize) {
    let (gateway, audit) =
        (sim.node("nyc4"), ObjectKey::new(tenant, "payment_audit", "a").unwrap());
    write(sim, gateway, &audit, "start", start);
    sim.eventually(secs(120), |sim| {
        let status = read(sim, gateway, &audit, "status", json!({}));
        (status["stage"] != "running").then_some(()).ok_or("the audit runs".to_owned())
    });
    let status = read(sim, gateway, &audit, "status", json!({}));
    (status, read(sim, gateway, &audit, "refunded", json!({})).as_array().unwrap().len())
}

/// Returns how many charges it has refunded.
fn audit(sim: &mut Sim, tenant: &str) -> usize {
    let (status, refunded) = audit_with(sim, tenant, json!({"since_ms": 0}));
    assert_eq!(status["stage"], "done");
    refunded
}

/// An empty cluster, whose payment server has the charge of a seat that another cluster has sold.
fn second_shop() -> Sim {
    let mut first = sale_with_listing();
    buy(&mut first);
    first.into_successor(&metros(&[5]), secs(5))
}

#[test]
fn a_checkout_is_paid_for_once_if_an_older_export_follows_a_restore() {
    let mut sim = sale_with_listing();
    let (monday, tuesday) = (sim.export(), sim.export());
    for backup in [tuesday, monday] {
        buy(&mut sim);
        sim = restore(sim, &backup);
    }
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn an_audit_refunds_a_buyer_who_never_returns_but_none_of_another_tenant() {
    let mut sim = sale_with_listing();
    let backup = sim.export();
    buy(&mut sim);
    assert_eq!(audit(&mut sim, "default"), 0);

    let mut sim = restore(sim, &backup);
    assert_eq!(audit(&mut sim, "def"), 0);
    assert_eq!(audit(&mut sim, "default"), 1);
    assert_eq!(sim.payments().standing_charges(order().id()), 0);
}

// Last week's show had the same ids, and Ada had the same seat.
#[test]
fn no_audit_refunds_a_sale_of_a_hall_that_was_deleted_before_the_export() {
    let mut sim = sale_with_listing();
    buy(&mut sim);
    delete(&mut sim, &order());
    delete(&mut sim, &hall());
    // By then the order's idempotency key is forgotten.
    sim.run_for(secs(2400));
    let backup = sim.export();

    let mut sim = restore(sim, &backup);
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &hall(), "create", json!({"seats": 1}));
    hold(&mut sim);
    buy(&mut sim);
    assert_eq!(audit(&mut sim, "default"), 0);
    assert_eq!(sim.payments().standing_charges(order().id()), 2);
}

#[test]
fn no_audit_refunds_a_sale_of_a_hall_whose_ledger_is_gone() {
    let mut sim = sale_with_listing();
    buy(&mut sim);
    sim.run_for(secs(5));
    delete(&mut sim, &object_key("payment_ledger", hall().id()));
    assert_eq!(audit(&mut sim, "default"), 0);
}

// That is another shop on the same account, or a cluster whose import is still to come.
#[test]
fn an_audit_refunds_nothing_of_a_hall_that_its_cluster_has_never_had() {
    let mut sim = second_shop();
    let unsure = (json!({"stage": "unsure", "sales": ["gig"]}), 0);
    assert_eq!(audit_with(&mut sim, "default", json!({"since_ms": 0})), unsure);
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &hall(), "create", json!({"seats": 1}));
    assert_eq!(audit_with(&mut sim, "default", json!({"since_ms": 0})), unsure);
}

#[test]
fn the_charges_of_a_hall_that_was_made_after_the_export_are_refunded_once_it_is_named() {
    let mut sim = second_shop();
    let start = |sale| json!({"since_ms": 0, "lost_sales": [sale]});
    assert_eq!(audit_with(&mut sim, "default", start("opera")).1, 0);
    assert_eq!(audit_with(&mut sim, "default", start("gig")), (json!({"stage": "done"}), 1));
}

// Nothing tells it from an order that is sent again to a hall that was made after the export.
#[test]
fn an_order_in_a_restored_shop_leaves_its_namesake_in_another_shop_alone() {
    let mut sim = second_shop();
    let own_file = sim.export();
    let mut sim = restore(sim, &own_file);
    admit_and_hold(&mut sim);
    sim.let_charges_be_listed(true);
    check_out(&mut sim);
    assert_held(&mut sim, "charged_elsewhere");
    resume_payments(&mut sim);
    sim.run_for(secs(120));
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 2));
}

#[test]
fn a_held_order_stays_held_across_a_restore_and_while_the_list_is_away() {
    let mut sim = second_shop();
    let own_file = sim.export();
    let mut sim = restore(sim, &own_file);
    check_out(&mut sim);
    assert_held(&mut sim, "charged_elsewhere");
    let with_order = sim.export();
    let mut sim = restore(sim, &with_order);
    assert_held(&mut sim, "charged_elsewhere");
    sim.let_charges_be_listed(false);
    assert_held(&mut sim, "charges_unlisted");

    sim.let_charges_be_listed(true);
    audit_with(&mut sim, "default", json!({"since_ms": 0, "lost_sales": ["gig"]}));
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 0));
    let checkouts = sim.export().objects.into_keys().filter(|it| it.class() == "checkout");
    assert_eq!(Vec::from_iter(checkouts), [order()]);
}

fn sell_to_bo(sim: &mut Sim, seat: u64) {
    let (gateway, queue) = (sim.node("nyc4"), object_key("queue", "gig"));
    write(sim, gateway, &queue, "join", json!({"buyer": "bo"}));
    write(sim, gateway, &queue, "admit", json!({"count": 1}));
    write(sim, gateway, &hall(), "hold", json!({"buyer": "bo", "seats": [seat], "ttl_ms": 60_000}));
    let start = json!({"sale": "gig", "seats": [seat], "card": "visa"});
    write(sim, gateway, &object_key("checkout", "bo~1"), "start", start);
    sim.run_for(secs(90));
    assert_eq!(sim.payments().standing_charges("bo~1"), 1);
}

#[test]
fn a_trial_purchase_in_a_restored_copy_refunds_no_other_order_of_its_original() {
    let mut sim = Way::Listed.open_sale(2);
    let backup = sim.export();
    buy(&mut sim);
    let mut copy = Way::Listed.restore(sim, &backup);
    sell_to_bo(&mut copy, 1);
    assert_eq!(copy.payments().standing_charges(order().id()), 1);
}

// The original hears nothing of its copy, so its seat stays sold.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_copy_that_sells_beside_its_original_refunds_none_of_the_originals_sales() {
    let mut original = sale_with_listing();
    let backup = original.export();
    buy(&mut original);
    let charge = original.payments().charged.first().unwrap().clone();
    let mut copy = restore(original, &backup);
    check_out(&mut copy);
    copy.run_for(secs(10));
    assert!(!copy.payments().refunded.contains(&charge), "KNOWN BUG: a sold seat is refunded");
}

// To this cluster, a charge that a live original has taken since the export looks the same.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_buyer_who_never_returns_is_refunded_though_nobody_starts_an_audit() {
    let mut sim = sale_with_listing();
    let backup = sim.export();
    buy(&mut sim);
    let mut sim = restore(sim, &backup);
    sim.run_for(secs(700));
    let standing = sim.payments().standing_charges(order().id());
    assert!(standing == 0, "KNOWN BUG: the charge of a lost order stands");
}

/// Nothing in Tuesday's file tells of the cluster that ran from Monday's, and refunded Ada.
fn restored_from_a_newer_export() -> Sim {
    let mut sim = Way::Listed.open_sale(2);
    sim.let_charges_be_listed(true);
    let monday = sim.export();
    buy(&mut sim);
    let tuesday = sim.export();
    let mut sim = restore(sim, &monday);
    assert_eq!(audit(&mut sim, "default"), 1);
    restore(sim, &tuesday)
}

#[test]
fn an_audit_names_the_sold_seats_whose_charge_was_refunded() {
    let mut sim = restored_from_a_newer_export();
    let unpaid = (json!({"stage": "unpaid"}), 0);
    assert_eq!(audit_with(&mut sim, "default", json!({"since_ms": 0})), unpaid);
    let (gateway, audit) = (sim.node("nyc4"), object_key("payment_audit", "a"));
    let charge = sim.payments().charged.first().unwrap().clone();
    let seats = read(&mut sim, gateway, &audit, "unpaid", json!({}));
    assert_eq!(seats, json!({charge: {"sale": "gig", "seats": [0]}}));

    delete(&mut sim, &hall());
    assert_eq!(audit_with(&mut sim, "default", json!({"since_ms": 0})).0["stage"], "done");
    assert_eq!(read(&mut sim, gateway, &audit, "unpaid", json!({})), json!({}));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_newer_export_that_follows_a_restore_has_no_seat_whose_charge_was_refunded() {
    let (seats, charges) = seats_and_charges(&mut restored_from_a_newer_export());
    assert!(seats == charges, "KNOWN BUG: {seats} seat is sold, and {charges} charges stand");
}

// The operator mends the hall with `buy`. Ada's id is then used again, and finds the seat taken.
#[test]
fn an_order_that_gets_no_seats_refunds_no_sale_that_its_hall_forgot_in_a_put_back() {
    let mut sim = sale_with_listing();
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    buy(&mut sim);
    sim.put_back(&backup, &hall(), Some(TimerChoice::Then)).unwrap();
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &hall(), "buy", json!({"buyer": "ada", "seats": [0]}));
    delete(&mut sim, &order());
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    write(&mut sim, gateway, &order(), "start", start);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn a_restored_halls_audits_outlast_a_moment_in_which_the_server_denies_its_list() {
    let mut sim = sale_with_listing();
    let backup = sim.export();
    for _ in 0..2 {
        buy(&mut sim);
        sim.run_for(secs(5));
        sim = restore(sim, &backup);
    }
    sim.deny_lists_after(1);
    buy(&mut sim);
    sim.run_for(secs(5));
    sim.let_charges_be_listed(true);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}
