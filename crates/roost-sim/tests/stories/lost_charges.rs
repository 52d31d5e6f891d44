//! Audits refund the charges that a restore has lost, and never one that has bought a seat.

use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sim::{Sim, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, read, write};
use crate::repeated_effects::{
    await_stage, check_out, hall, hold, open_sale, order, restore, seats_and_charges,
};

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

/// Returns how many charges it has refunded.
fn audit(sim: &mut Sim, tenant: &str) -> usize {
    let (gateway, audit) =
        (sim.node("nyc4"), ObjectKey::new(tenant, "payment_audit", "a").unwrap());
    write(sim, gateway, &audit, "start", json!({"since_ms": 0}));
    sim.eventually(secs(120), |sim| {
        let status = read(sim, gateway, &audit, "status", json!({}));
        (status["stage"] == "done").then_some(()).ok_or(format!("the audit is {status}"))
    });
    read(sim, gateway, &audit, "refunded", json!({})).as_array().unwrap().len()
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
