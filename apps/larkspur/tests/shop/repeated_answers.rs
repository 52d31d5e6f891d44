//! An answer that reaches an order a second time changes nothing.

use larkspur::cart::Cart;
use larkspur::checkout::{Checkout, Reason, Stage};
use larkspur::payments::{Charge, Refund, Verdict};
use roost_sdk::glue::Members;
use roost_sdk::serde_json::{Value, json};
use roost_sdk::testing::World;
use roost_sdk::{Call, Cell, Class, Failure, State, Turn, class};

use crate::checkout::{CART, ORDER, ann_paying, stage};
use crate::{HALL, chart};

/// Stands for a hall or a queue that has come back with its old replies.
#[derive(State)]
struct Echo {
    sent: Cell<u64>,
}

#[class]
impl Echo {
    pub fn answer(&mut self, turn: &mut Turn<Self>, callback: String, outcome: Value) {
        let order = json!({
            "reference": format!("{ORDER}/{:016x}", 0), "buyer": "ann", "sale": HALL, "seats": [0, 1],
            "cart": CART, "card": "visa", "pay_within": {"secs": 120, "nanos": 0},
        });
        let arguments = Members::default().with("order", &order).with("outcome", &outcome);
        turn.send(ORDER, Call::<Checkout, ()>::new(&callback, arguments));
        self.sent.update(|count| *count += 1);
    }
}

fn answer_again(world: &World, callback: &str, outcome: Value) {
    world.deploy(larkspur::app().with_class::<Echo>());
    world.call("echo", Echo::CALL.answer(callback, outcome)).unwrap();
    assert!(world.failed().is_empty(), "{:?}", world.failed());
}

fn tickets(world: &World) -> usize {
    world.call(CART, Cart::CALL.tickets()).unwrap().len()
}

#[track_caller]
fn assert_is_final(world: &World, expected: (Stage, String, usize)) {
    let answers = [
        ("on_place", json!({"position": 0, "admitted": true})),
        ("on_locked", json!(null)),
        ("on_locked_to_pay", json!({"reference": "again", "lost": []})),
        ("on_sold", json!(null)),
    ];
    for (callback, answer) in answers {
        for outcome in [json!({"Ok": answer}), json!({"Err": Failure::refused("not_held", "")})] {
            answer_again(world, callback, outcome);
            assert_eq!((stage(world, ORDER), chart(world), tickets(world)), expected, "{callback}");
            assert!(
                world.take_effect::<Charge>().is_none() && world.take_effect::<Refund>().is_none()
            );
        }
    }
}

#[test]
fn a_sold_order_stays_sold_with_one_ticket() {
    let world = ann_paying();
    world.take_effect::<Charge>().unwrap().succeed(Verdict::Approved);
    assert_is_final(&world, (Stage::Sold, "ss.".into(), 1));
}

#[test]
fn a_refunded_order_stays_refunded() {
    let world = ann_paying();
    world.take_effect::<Charge>().unwrap().give_up();
    world.take_effect::<Refund>().unwrap().succeed(());
    assert_is_final(
        &world,
        (Stage::Refunded { reason: Reason::PaymentUnanswered }, "...".into(), 0),
    );
}

#[test]
fn the_ticket_of_a_deleted_order_reaches_its_cart_once() {
    let world = ann_paying();
    world.take_effect::<Charge>().unwrap().succeed(Verdict::Approved);
    world.delete::<Checkout>(ORDER);
    answer_again(&world, "on_sold", json!({"Ok": null}));
    assert_eq!(tickets(&world), 1);
}
