//! An audit goes on until it has seen all of the payment server's books twice.

use std::time::Duration;

use larkspur::audit::{AuditStage, PaymentAudit};
use larkspur::payments::{ChargePage, ListMarkedCharges, ListedCharge, Refund};
use roost_sdk::Class;
use roost_sdk::testing::World;

const OURS: &str = "tenant=default&sale=gig&order=1";

fn auditing() -> World {
    let world = World::new(larkspur::app());
    world.call("a", PaymentAudit::CALL.start(7, Some(["gig".into()].into()))).unwrap();
    world
}

fn stage(world: &World) -> AuditStage {
    world.call("a", PaymentAudit::CALL.status()).unwrap().unwrap()
}

/// Answers the waiting request, and returns its `after`.
fn list(world: &World, charges: &[(&str, &str)], next: Option<&str>) -> Option<String> {
    let listed = |&(reference, label): &(&str, &str)| ListedCharge {
        reference: reference.into(),
        label: Some(label.into()),
    };
    let request = world.take_effect::<ListMarkedCharges>().unwrap();
    let after = request.args.0.after.clone();
    request.succeed(
        ChargePage::Listed {
            charges: charges.iter().map(listed).collect(),
            next: next.map(Into::into),
        }
        .into(),
    );
    after
}

#[test]
fn an_audit_follows_pages_outlasts_failures_and_finds_a_charge_that_arrives_late() {
    let world = auditing();
    list(&world, &[("early", OURS)], Some("page 2"));
    world.take_effect::<ListMarkedCharges>().unwrap().give_up();
    world.take_effect::<Refund>().unwrap().give_up();
    world.take_effect::<Refund>().unwrap().succeed(());
    world.advance(Duration::from_secs(1));
    assert_eq!(list(&world, &[], None).as_deref(), Some("page 2"));

    world.advance(Duration::from_mins(1));
    assert_eq!(list(&world, &[("late", OURS)], None), None);
    assert_eq!(stage(&world), AuditStage::Running);
    world.take_effect::<Refund>().unwrap().succeed(());
    assert_eq!(stage(&world), AuditStage::Done);
    assert_eq!(
        world.call("a", PaymentAudit::CALL.refunded(None, None)).unwrap(),
        ["early", "late"]
    );
}

#[test]
fn an_audit_refunds_nothing_that_it_did_not_ask_for() {
    let world = auditing();
    list(
        &world,
        &[("a", "tenant=default2&sale=gig"), ("b", "tea"), ("c", "tenant=default&sale=")],
        None,
    );
    assert!(world.take_effect::<Refund>().is_none() && world.failed().is_empty());
}

#[test]
fn an_audit_fails_if_the_server_cannot_list_or_never_answers() {
    let world = auditing();
    world
        .take_effect::<ListMarkedCharges>()
        .unwrap()
        .succeed(ChargePage::Unsupported("404".into()).into());
    assert_eq!(stage(&world), AuditStage::Failed { error: "404".into() });

    let world = auditing();
    while let Some(request) = world.take_effect::<ListMarkedCharges>() {
        request.give_up();
        world.advance(Duration::from_hours(24));
    }
    assert!(matches!(stage(&world), AuditStage::Failed { .. }));
}
