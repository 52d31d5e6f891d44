//! The story of many restores: random files, in random order, each beside a live shop with the same
//! payment server. A copy that opens takes that shop's place, and its buyers send their orders again.

use std::collections::BTreeSet;

use larkspur::checkout::Checkout;
use larkspur::seatmap::SeatMap;
use roost_core::request::Operation;
use roost_sdk::Class;
use serde_json::json;

use crate::dice::{Dice, ms, secs};
use crate::restores::{SALE, Shop, call, check_order, order_id, read};
use crate::{Backup, Seed, Sim, Tally, metros, object_key, plain_request};

const TENANT: &str = "default";

/// # Panics
///
/// If a copy reaches the payment server before `resume`, or serves a client before it opens. And unless
/// the charges that stand when it opens are those of its sold seats and of its orders under way.
pub fn run_rival_restores(seed: Seed) -> Tally {
    let (mut dice, mut tally) = (Dice::new(Seed(!seed.0)), Tally::default());
    let mut live = Sim::in_world(seed, &metros(&[5]), 1);
    let mut files = vec![(live.export(), 0)];
    let mut shop = Shop::open(&mut live);
    for _ in 0..dice.u32(2..=4) {
        for _ in 0..dice.u32(1..=2) {
            shop.run_for(&mut live, dice.span(ms(100)..ms(600)));
            files.extend(shop.export(&mut live).map(|file| (file, shop.seats_tried)));
        }
        let (file, seats_tried) = &files[dice.usize(..files.len())];
        if dice.chance(0.3) {
            rehearse(&mut live, &mut shop, file);
            tally.note("rehearsals");
        }
        let mut copy = live.found_another(&metros(&[5]));
        in_turn(&mut live, &mut copy, |copy| _ = copy.import_shut(file));
        for _ in 0..dice.u32(1..=3) {
            shop.run_for(&mut live, dice.span(ms(1)..ms(300)));
            let span = dice.pick(&[ms(100), secs(12), secs(150)]);
            in_turn(&mut live, &mut copy, |copy| stay_shut(copy, span));
        }
        copy.payments = std::mem::take(&mut live.payments);
        live = copy;
        tally.note(reconcile(&mut live, file));
        shop = Shop::reopen(&mut live, *seats_tried, file.objects.is_empty());
    }
    tally
}

/// Lets the copy run while the live shop stands still.
fn in_turn(live: &mut Sim, copy: &mut Sim, run: impl FnOnce(&mut Sim)) {
    std::mem::swap(&mut live.payments, &mut copy.payments);
    let before = copy.payments.requests;
    run(copy);
    assert_eq!(copy.payments.requests, before, "a copy reached the payment server before `resume`");
    std::mem::swap(&mut live.payments, &mut copy.payments);
}

fn rehearse(live: &mut Sim, shop: &mut Shop, file: &Backup) {
    let mut copy = live.found_another(&metros(&[5]));
    in_turn(live, &mut copy, |copy| {
        copy.import_rehearsal(file);
        let mut buyers = Shop::reopen(copy, shop.seats_tried, file.objects.is_empty());
        buyers.run_for(copy, ms(500));
        copy.run_for(secs(30));
    });
}

fn stay_shut(copy: &mut Sim, span: std::time::Duration) {
    copy.run_for(span);
    let hold = json!({"buyer": "bo", "seats": [0], "ttl_ms": 1000});
    for operation in
        [Operation::Read(call("counts", &json!({}))), Operation::Write(call("hold", &hold))]
    {
        let request = plain_request(&object_key(SeatMap::NAME, SALE), operation);
        let gateway = copy.any_gateway();
        let answer = copy.request(gateway, request).and_then(|it| it.answer.ok());
        assert!(answer.is_none(), "a copy served a client before it opened: {answer:?}");
    }
}

/// Resumes the copy as its operator would, and checks its books. Says how that went.
fn reconcile(sim: &mut Sim, file: &Backup) -> &'static str {
    let (mut args, mut ending) = (json!({}), "copies that opened at once");
    while let Err(failure) = sim.resume_tenant(TENANT, args.clone()) {
        stay_shut(sim, ms(100));
        ending = match failure.refusal() {
            // Some cluster has made the hall anew, since it had a file without one.
            Some("unsure") if args.get("lost_sales").is_none() => {
                args["lost_sales"] = json!([SALE]);
                "copies that named a lost hall"
            }
            Some("unpaid") if args.get("accept").is_none() => {
                args["accept"] = json!(["unpaid"]);
                "copies that named unpaid seats"
            }
            _ => panic!("the copy cannot be resumed: {failure}"),
        };
    }
    let paid = |sim: &Sim, seat| sim.payments.standing_charges(&order_id(seat));
    let paid_at_opening = BTreeSet::from_iter((0..Shop::SEATS).filter(|&it| paid(sim, it) > 0));
    let mut unpaid = 0;
    for seat in 0..Shop::SEATS {
        let order = object_key(Checkout::NAME, &order_id(seat));
        assert!(paid(sim, seat) <= 1, "{order:?} has several standing charges");
        if !file.objects.contains_key(&order) {
            assert!(!paid_at_opening.contains(&seat), "the charge of the lost {order:?} stands");
            sim.expect_another_order(order.id());
        } else if !paid_at_opening.contains(&seat)
            && read(sim, &order, "status", &json!({}))["stage"] == "sold"
        {
            unpaid += 1;
        } else {
            check_order(sim, &order);
        }
    }
    assert_eq!(unpaid > 0, args.get("accept").is_some(), "{unpaid} sold seats are unpaid");
    ending
}
