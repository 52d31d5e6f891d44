//! Audits refund the charges that a restore has lost, and never one that has bought a seat.

use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, TimerChoice};
use roost_sim::{Hazards, Seed, Sim, metros, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, read, write};
use crate::repeated_effects::{
    admit_and_hold, await_stage, check_out, hall, hold, open_sale, open_sale_of, order, restore,
    restore_shut, seats_and_charges,
};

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
    let mut first = open_sale();
    buy(&mut first);
    first.into_successor(&metros(&[5]), secs(5))
}

#[test]
fn a_checkout_is_paid_for_once_if_an_older_export_follows_a_restore() {
    let mut sim = open_sale();
    let (monday, tuesday) = (sim.export(), sim.export());
    for backup in [tuesday, monday] {
        buy(&mut sim);
        sim = restore(sim, &backup);
    }
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn resuming_refunds_a_buyer_who_never_returns_and_another_tenants_audit_does_not() {
    let mut sim = open_sale();
    let backup = sim.export();
    buy(&mut sim);
    assert_eq!(audit(&mut sim, "default"), 0);

    let mut sim = restore_shut(sim, &backup);
    assert_eq!(audit(&mut sim, "def"), 0);
    assert_eq!(sim.payments().standing_charges(order().id()), 1);
    sim.resume_tenant("default", json!({})).unwrap();
    assert_eq!(sim.payments().standing_charges(order().id()), 0);
}

// Last week's show had the same ids, and Ada had the same seat.
#[test]
fn no_audit_refunds_a_sale_of_a_hall_that_was_deleted_before_the_export() {
    let mut sim = open_sale();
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
    let mut sim = open_sale();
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

#[track_caller]
fn assert_stays_shut(sim: &mut Sim, args: Value, code: &str) {
    assert_eq!(sim.resume_tenant("default", args).unwrap_err().refusal(), Some(code));
    assert!(sim.map().refuses_clients("default"));
}

/// Sells the order, and restores a file from before its hall was made.
fn sell_and_lose_the_hall() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let backup = sim.export();
    admit_and_hold(&mut sim);
    buy(&mut sim);
    restore_shut(sim, &backup)
}

// Nothing tells that hall from another shop's.
#[test]
fn a_hall_that_was_made_after_the_export_keeps_the_shop_shut_until_it_is_named_or_accepted() {
    for (args, charges) in [(json!({"lost_sales": ["gig"]}), 1), (json!({"accept": ["unsure"]}), 2)]
    {
        let mut sim = sell_and_lose_the_hall();
        assert_stays_shut(&mut sim, json!({"lost_sales": ["opera"]}), "unsure");
        sim.resume_tenant("default", args).unwrap();
        admit_and_hold(&mut sim);
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), charges));
    }
}

fn restored_beside_a_lost_charge() -> Sim {
    let mut sim = open_sale();
    let backup = sim.export();
    buy(&mut sim);
    restore_shut(sim, &backup)
}

#[test]
fn a_shop_stays_shut_while_its_payment_server_cannot_list_or_is_down() {
    let mut sim = restored_beside_a_lost_charge();
    sim.let_charges_be_listed(false);
    assert_stays_shut(&mut sim, json!({}), "unlisted");
    sim.let_charges_be_listed(true);
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    assert_stays_shut(&mut sim, json!({}), "unlisted");
    sim.heal();
    sim.resume_tenant("default", json!({})).unwrap();
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

// The operator says that the lost charges have been refunded, and no file or list shows otherwise.
#[test]
fn assumed_an_operators_false_word_that_unlisted_charges_are_refunded_leaves_them_standing() {
    let mut sim = restored_beside_a_lost_charge();
    sim.let_charges_be_listed(false);
    sim.resume_tenant("default", json!({"accept": ["unlisted"]})).unwrap();
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 2));
}

#[test]
fn a_rehearsal_beside_its_original_takes_an_order_and_refunds_none_of_the_originals_sales() {
    let mut original = open_sale();
    let backup = original.export();
    buy(&mut original);
    let mut copy = original.into_successor(&metros(&[5]), secs(5));
    let requests = copy.payments().requests;
    copy.import_rehearsal(&backup);
    check_out(&mut copy);
    copy.run_for(secs(700));
    await_stage(&mut copy, &["paying"]);
    assert_eq!(copy.payments().requests, requests);
}

// As in a partial export, whose order was in the lost metro.
#[test]
fn a_charge_that_the_hall_knows_is_refunded_if_the_file_lacks_its_order() {
    let mut sim = open_sale();
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    check_out(&mut sim);
    await_stage(&mut sim, &["paying"]);
    let mut backup = sim.export();
    backup.objects.remove(&order());
    await_stage(&mut sim, &["sold"]);
    assert_eq!(restore(sim, &backup).payments().standing_charges(order().id()), 0);
}

/// Nothing in Tuesday's file tells of the cluster that ran from Monday's, and refunded Ada.
fn restored_from_a_newer_export() -> Sim {
    let mut sim = open_sale_of(2);
    let monday = sim.export();
    buy(&mut sim);
    let tuesday = sim.export();
    let mut sim = restore_shut(restore(sim, &monday), &tuesday);
    assert_stays_shut(&mut sim, json!({"accept": ["unsure", "unlisted"]}), "unpaid");
    sim.resume_tenant("default", json!({"accept": ["unpaid"]})).unwrap();
    sim
}

#[test]
fn sold_seats_whose_charge_was_refunded_keep_the_shop_shut_and_are_named() {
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

// The operator mends the hall with `buy`. Ada's id is then used again, and finds the seat taken.
#[test]
fn an_order_that_gets_no_seats_refunds_no_sale_that_its_hall_forgot_in_a_put_back() {
    let mut sim = open_sale();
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
