//! Each charge ends in one sale or one refund.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur::cart::{Cart, Tickets};
use larkspur::checkout::{Checkout, Reason, Stage};
use larkspur::payments::{Charge, Refund, Verdict};
use larkspur::queue::Queue;
use larkspur::seatmap::SeatMap;
use roost_sdk::runtime::{Call, Callback, Changes, Classes, Invocation};
use roost_sdk::testing::World;
use roost_sdk::{Caller, Class, Failure, Outcome, Timestamp};

use crate::{HALL, assert_refused, chart, hall_of};

pub const ORDER: &str = "ann~1";
pub const CART: &str = "ann~cart";

/// The first two, for a second.
fn ann_holds_two_seats(world: &World) {
    world.call(HALL, SeatMap::CALL.hold("ann", [0, 1].into(), 1000)).unwrap();
}

/// Ann has been admitted, and holds two of three seats.
fn ann_at_the_till() -> World {
    let world = hall_of(3);
    world.call(HALL, Queue::CALL.join("ann")).unwrap();
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    ann_holds_two_seats(&world);
    world
}

fn start(world: &World, order: &str, card: Option<&str>, cart: &str) -> Outcome<()> {
    let (card, cart) = (card.map(Into::into), Some(cart.into()));
    world.call(order, Checkout::CALL.start(HALL, [0, 1].into(), card, cart, None))
}

pub fn ann_paying() -> World {
    let world = ann_at_the_till();
    start(&world.user("ann"), ORDER, Some("visa"), CART).unwrap();
    world
}

pub fn stage(world: &World, order: &str) -> Stage {
    world.call(order, Checkout::CALL.status()).unwrap().unwrap()
}

#[test]
fn payment_that_outlasts_the_hold_still_buys_the_seats_and_tells_the_cart() {
    let world = ann_paying();
    let charge = world.take_effect::<Charge>().unwrap();
    assert_eq!(charge.args.amount_cents, 9_000);
    world.advance(Duration::from_secs(60));
    charge.succeed(Verdict::Approved);
    assert_eq!((stage(&world, ORDER), chart(&world)), (Stage::Sold, "ss.".into()));
    let tickets = Tickets { sale: HALL.into(), seats: [0, 1].into() };
    assert_eq!(world.call(CART, Cart::CALL.tickets()), Ok(vec![tickets]));
    assert!(world.take_effect::<Refund>().is_none());
}

#[test]
fn declined_card_frees_the_seats() {
    let world = ann_paying();
    world.take_effect::<Charge>().unwrap().succeed(Verdict::Declined);
    assert_eq!(stage(&world, ORDER), Stage::Failed { reason: Reason::Declined });
    assert_eq!(chart(&world), "...");
}

#[test]
fn late_payment_is_refunded_and_leaves_the_next_order_alone() {
    let world = ann_paying();
    let late = world.take_effect::<Charge>().unwrap();
    let reference = late.args.reference.clone();
    world.advance(Duration::from_mins(2));
    ann_holds_two_seats(&world);
    start(&world, "ann~2", Some("visa"), CART).unwrap();

    late.succeed(Verdict::Approved);
    let refund = world.take_effect::<Refund>().unwrap();
    assert_eq!(refund.args.reference, reference);
    refund.succeed(());
    assert_eq!(stage(&world, ORDER), Stage::Refunded { reason: Reason::PaidTooLate });
    assert_eq!((stage(&world, "ann~2"), chart(&world)), (Stage::Paying, "hh.".into()));
}

#[test]
fn unanswered_charge_is_refunded_however_many_tries_that_takes() {
    let world = ann_paying();
    world.take_effect::<Charge>().unwrap().give_up();
    assert_eq!(chart(&world), "...");
    world.take_effect::<Refund>().unwrap().give_up();
    world.take_effect::<Refund>().unwrap().succeed(());
    assert_eq!(stage(&world, ORDER), Stage::Refunded { reason: Reason::PaymentUnanswered });
}

#[test]
fn seats_being_paid_for_cannot_be_released_or_ordered_twice() {
    let world = ann_paying();
    assert_refused(world.call(HALL, SeatMap::CALL.release("ann", [0].into())), "not_held");
    assert_refused(start(&world, ORDER, Some("visa"), CART), "exists");
    start(&world, "ann~2", Some("visa"), CART).unwrap();
    assert_eq!(stage(&world, "ann~2"), Stage::Failed { reason: Reason::NotHeld });
    assert!(world.take_effect::<Charge>().is_some() && world.take_effect::<Charge>().is_none());
}

#[test]
fn buyer_who_is_still_queueing_is_not_charged() {
    let world = hall_of(3);
    world.call(HALL, Queue::CALL.join("ann")).unwrap();
    ann_holds_two_seats(&world);
    start(&world, ORDER, Some("visa"), CART).unwrap();
    assert_eq!(stage(&world, ORDER), Stage::Failed { reason: Reason::NotAdmitted });
    assert!(world.take_effect::<Charge>().is_none());
}

#[test]
fn user_orders_only_for_themselves_and_only_a_server_gives_seats_away() {
    let world = ann_at_the_till();
    let as_bob = start(&world.user("bob"), ORDER, Some("visa"), CART);
    assert!(matches!(as_bob, Err(Failure::Forbidden(_))));
    assert_refused(start(&world.user("ann"), ORDER, Some("visa"), "bob~cart"), "not_your_cart");
    assert_refused(start(&world.user("ann"), ORDER, None, CART), "card_required");
    start(&world, ORDER, None, CART).unwrap();
    assert_eq!((stage(&world, ORDER), chart(&world)), (Stage::Sold, "ss.".into()));
}

#[test]
fn order_for_a_cart_that_cannot_exist_is_refused_before_any_charge() {
    let world = ann_at_the_till();
    for cart in [format!("ann~{}", "c".repeat(5000)), "ann~\n".into()] {
        assert_refused(start(&world.user("ann"), ORDER, Some("visa"), &cart), "no_such_cart");
    }
    assert!(world.take_effect::<Charge>().is_none());
}

#[test]
fn order_that_is_deleted_while_paying_still_gets_its_tickets() {
    let world = ann_paying();
    world.delete::<Checkout>(ORDER);
    world.take_effect::<Charge>().unwrap().succeed(Verdict::Approved);
    assert_eq!(chart(&world), "ss.");
    assert_eq!(world.call(CART, Cart::CALL.tickets()).unwrap().len(), 1);
    assert!(!world.exists::<Checkout>(ORDER));
}

#[test]
fn order_that_is_deleted_while_paying_still_gets_its_refund() {
    let world = ann_paying();
    world.delete::<Checkout>(ORDER);
    let charge = world.take_effect::<Charge>().unwrap();
    let reference = charge.args.reference.clone();
    charge.give_up();
    world.take_effect::<Refund>().unwrap().give_up();
    assert_eq!(world.take_effect::<Refund>().unwrap().args.reference, reference);
}

#[test]
fn orders_with_one_id_at_one_time_are_not_refunded_together() {
    let world = ann_paying();
    let first = world.take_effect::<Charge>().unwrap();
    let reference = first.args.reference.clone();
    first.give_up();
    world.delete::<Checkout>(ORDER);
    ann_holds_two_seats(&world);
    start(&world, ORDER, Some("visa"), CART).unwrap();
    assert_ne!(world.take_effect::<Charge>().unwrap().args.reference, reference);
}

#[test]
fn charge_of_a_deleted_order_does_not_pay_for_the_next_with_its_id() {
    let world = ann_paying();
    let first = world.take_effect::<Charge>().unwrap();
    world.delete::<Checkout>(ORDER);
    world.advance(Duration::from_mins(2));
    ann_holds_two_seats(&world);
    start(&world, ORDER, Some("stolen"), CART).unwrap();

    first.succeed(Verdict::Approved);
    world.take_effect::<Refund>().unwrap().succeed(());
    assert_eq!((stage(&world, ORDER), chart(&world)), (Stage::Paying, "hh.".into()));
}

#[test]
fn order_in_a_hall_that_was_made_again_does_not_get_the_last_ones_approval() {
    let world = ann_paying();
    let first = world.take_effect::<Charge>().unwrap().args;
    world.delete::<Checkout>(ORDER);
    world.delete::<SeatMap>(HALL);
    world.advance(Duration::from_millis(1));
    world.call(HALL, SeatMap::CALL.create(3)).unwrap();
    ann_holds_two_seats(&world);
    start(&world, ORDER, Some("visa"), CART).unwrap();
    assert_ne!(world.take_effect::<Charge>().unwrap().args.reference, first.reference);
}

/// As release 0.1.0 stored it, card and all.
const RELEASED_ORDER: &str = r#"{"reference":"ann~1/7","buyer":"ann","sale":"hall","seats":[0],
    "cart":null,"card":"visa","pay_within":{"secs":120,"nanos":0}}"#;

fn released_callback(method: &str) -> Callback {
    Callback { method: method.into(), context: format!(r#"{{"order":{RELEASED_ORDER}}}"#).into() }
}

fn changes_to_released_order(stage: &str, call: &Call) -> Changes {
    let order = RELEASED_ORDER;
    let rows = [("order\0", order.to_owned()), ("stage\0", format!(r#"{{"stage":"{stage}"}}"#))];
    let turn = Invocation {
        class: "checkout",
        id: ORDER,
        call,
        caller: &Caller::Itself,
        claims: None,
        time: Timestamp(8),
        version: 0,
        schema: Some(1),
        rows: Arc::new(BTreeMap::from(rows.map(|(row, json)| (Bytes::from(row), json.into())))),
    };
    larkspur::app().invoke(turn).unwrap().changes
}

#[test]
fn callback_that_the_release_recorded_refunds_its_card() {
    for method in ["on_charged", "on_sold"] {
        let call = released_callback(method).call(Err(&Failure::effect_failed("no answer")));
        let effects = changes_to_released_order("paying", &call).effects;
        assert_eq!(effects[0].args, r#"{"reference":"ann~1/7"}"#);
    }
}

#[test]
fn card_that_an_earlier_build_stored_goes_as_its_order_ends_or_on_request() {
    let sold = released_callback("on_sold").call(Ok(b"null"));
    let forget = Call { method: "forget_card".into(), args: "{}".into() };
    for (stage, call) in [("paying", &sold), ("sold", &forget)] {
        let rows = changes_to_released_order(stage, call).rows;
        let order = rows.get(b"order\0").flatten();
        assert!(str::from_utf8(&order.unwrap()).unwrap().contains(r#""card":null"#));
    }
    assert_eq!(changes_to_released_order("reserving", &forget), Changes::default());
}
