//! After a restore, work that the old cluster went on to do is done again, and must count once.

use std::collections::{HashMap, HashSet};

use roost_core::ids::ObjectKey;
use roost_core::owner::backup::PageNumber;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::{App, Class, Effect, State, Table, Turn, class, data};
use roost_sim::{Backup, Hazards, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, read, write, write_request};
use crate::restart_in_turn;
use crate::restored_shops::Way;

pub fn hall() -> ObjectKey {
    object_key("seatmap", "gig")
}

pub fn order() -> ObjectKey {
    object_key("checkout", "ada~1")
}

/// Ada is admitted, and holds the only seat.
pub fn admit_and_hold(sim: &mut Sim) {
    admit_and_hold_among(sim, 1);
}

/// The payment server cannot list its charges, so that no audit hides what an order leaves undone.
pub fn admit_and_hold_among(sim: &mut Sim, seats: u64) {
    sim.let_charges_be_listed(false);
    let (gateway, queue) = (sim.node("nyc4"), object_key("queue", "gig"));
    write(sim, gateway, &hall(), "create", json!({"seats": seats}));
    write(sim, gateway, &queue, "join", json!({"buyer": "ada"}));
    write(sim, gateway, &queue, "admit", json!({"count": 1}));
    hold(sim);
}

pub fn hold(sim: &mut Sim) {
    let hold = json!({"buyer": "ada", "seats": [0], "ttl_ms": 600_000});
    write(sim, sim.node("nyc4"), &hall(), "hold", hold);
}

pub fn open_sale() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    admit_and_hold(&mut sim);
    sim
}

pub fn check_out(sim: &mut Sim) {
    sim.expect_another_order(order().id());
    let key = Some(IdempotencyKey { text: "k1".to_owned(), sequence: 0 });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    let request = Request { key, ..write_request(&order(), "start", start) };
    answer(sim, sim.node("nyc4"), request).result.unwrap();
}

#[track_caller]
pub fn await_stage(sim: &mut Sim, stages: &[&str]) {
    sim.eventually(secs(60), |sim| {
        let status = read(sim, sim.node("nyc4"), &order(), "status", json!({}));
        let is_there = stages.iter().any(|stage| status["stage"] == *stage);
        if is_there { Ok(()) } else { Err(format!("the order is {status}")) }
    });
}

/// What an operator does after a restore, if the payment server cannot list its charges.
pub fn resume_payments(sim: &mut Sim) {
    write(sim, sim.node("nyc4"), &hall(), "resume_payments", json!({}));
}

pub fn restore(old: Sim, backup: &Backup) -> Sim {
    let mut sim = old.into_successor(&metros(&[5]), secs(5));
    sim.import(backup);
    sim
}

/// Once the order has ended: the seats that are sold, and the charges that were not refunded.
pub fn seats_and_charges(sim: &mut Sim) -> (Value, usize) {
    await_stage(sim, &["sold", "failed", "refunded"]);
    sim.run_for(secs(10));
    let counts = read(sim, sim.node("nyc4"), &hall(), "counts", json!({}));
    (counts["sold"].clone(), sim.payments().standing_charges(order().id()))
}

// The checkout comes after the export, and is sent again under its key after the restore.
#[test]
fn a_keyed_checkout_that_is_repeated_after_a_restore_is_paid_for_once() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        let (seats, charges) = seats_and_charges(&mut sim);
        assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
    }
}

// The export has the order as it pays, and the old cluster then gives up and refunds it.
#[test]
fn a_restored_order_is_not_sold_on_a_charge_that_was_refunded() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        // The bank acts on each request, and its answer is lost.
        sim.set_hazards(Hazards {
            failed_effect: 1.0,
            effect_time: Some(secs(4)),
            ..Hazards::default()
        });
        check_out(&mut sim);
        await_stage(&mut sim, &["paying"]);
        let backup = sim.export();
        await_stage(&mut sim, &["refunding"]);
        sim.heal();
        await_stage(&mut sim, &["refunded"]);

        let (seats, charges) = seats_and_charges(&mut way.restore(sim, &backup));
        assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
    }
}

#[test]
fn a_sale_outlasts_ten_seconds_in_which_the_bank_fails_each_request_at_once() {
    let mut sim = open_sale();
    sim.set_hazards(Hazards { failed_effect: 1.0, effect_time: Some(ms(5)), ..Hazards::default() });
    check_out(&mut sim);
    sim.run_for(secs(10));
    sim.heal();
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

/// Checks out while the bank acts on each request, and its answer is lost.
fn check_out_and_be_refunded(sim: &mut Sim) {
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    check_out(sim);
    await_stage(sim, &["refunding"]);
    sim.heal();
    await_stage(sim, &["refunded"]);
}

#[test]
fn a_repeated_checkout_pays_anew_if_the_old_cluster_refunded_it() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        check_out_and_be_refunded(&mut sim);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

#[test]
fn a_repeated_checkout_whose_hold_has_lapsed_gets_its_money_back() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = sim.into_successor(&metros(&[5]), secs(700));
        sim.import(&backup);
        way.reopen(&mut sim);
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(0), 0));
    }
}

/// A write to the hall that leaves Ada's hold as it was.
fn hold_again(sim: &mut Sim) {
    let gateway = sim.node("nyc4");
    write(sim, gateway, &hall(), "release", json!({"buyer": "ada", "seats": [0]}));
    hold(sim);
}

#[test]
fn a_checkout_that_is_repeated_after_each_of_two_restores_is_paid_for_once() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let mut backup = sim.export();
        for _ in 0..2 {
            check_out(&mut sim);
            assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
            sim = way.restore(sim, &backup);
            hold_again(&mut sim);
            backup = sim.export();
        }
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

/// Sells the order in a restored cluster, and again in one that is restored after it.
fn charges_after_two_restores(is_exported_again: bool, way: Way) -> usize {
    let mut sim = way.open_sale(1);
    let first = sim.export();
    let mut sim = way.restore(sim, &first);
    let second = if is_exported_again { sim.export() } else { first };
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    let mut sim = way.restore(sim, &second);
    check_out(&mut sim);
    seats_and_charges(&mut sim).1
}

#[test]
fn a_checkout_is_paid_for_once_if_the_file_was_taken_before_a_restored_halls_first_write() {
    for way in Way::all() {
        assert_eq!(charges_after_two_restores(true, way), 1);
    }
}

#[test]
fn a_checkout_is_paid_for_once_if_one_file_is_restored_twice() {
    assert_eq!(charges_after_two_restores(false, Way::Listed), 1);
}

#[test]
fn a_checkout_is_held_after_each_restore_if_the_payment_server_cannot_list_its_charges() {
    let mut sim = open_sale();
    // The operator's word from before a restore must not count after it.
    resume_payments(&mut sim);
    let backup = sim.export();
    for charges in 0..2 {
        sim = restore(sim, &backup);
        check_out(&mut sim);
        assert_held(&mut sim, "charges_unlisted");
        assert_eq!(sim.payments().charges(order().id()), charges);
        if charges == 0 {
            resume_payments(&mut sim);
        } else {
            sim.let_charges_be_listed(true);
        }
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

// The operator vouches for a hall whose lost charge stands, and no file or list shows that charge.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_one_file_that_is_restored_twice_charges_once_though_it_is_resumed_with_no_refund() {
    let charges = charges_after_two_restores(false, Way::Resumed);
    assert!(charges == 1, "KNOWN BUG: {charges} charges stand");
}

#[test]
fn a_hall_that_release_0_3_restored_goes_on_selling_until_its_next_restore() {
    let mut sim = open_sale();
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    sim.install_shop_restored_by_0_3();
    restart_in_turn(&mut sim);
    check_out_too_slowly(&mut sim);
    assert_eq!(sim.payments().charges(order().id()), 1);
    let gateway = sim.node("nyc4");
    answer(&mut sim, gateway, plain_request(&order(), Operation::Delete)).result.unwrap();

    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    assert_held(&mut sim, "charges_unlisted");
}

/// Sells the order, and restores a file from before its hall was made.
fn sell_and_lose_the_hall() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let backup = sim.export();
    admit_and_hold(&mut sim);
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    restore(sim, &backup)
}

/// The order is sent again to a restored cluster in which its hall is made anew.
fn repeat_in_a_hall_that_the_export_lacks(can_list: bool) -> Sim {
    let mut sim = sell_and_lose_the_hall();
    admit_and_hold(&mut sim);
    sim.let_charges_be_listed(can_list);
    check_out(&mut sim);
    sim
}

fn check_out_in_a_short_outage(sim: &mut Sim) {
    sim.set_hazards(Hazards { failed_effect: 1.0, effect_time: Some(ms(5)), ..Hazards::default() });
    check_out(sim);
    sim.run_for(secs(2));
    sim.heal();
}

#[test]
fn a_listing_that_fails_is_not_taken_for_one_with_no_charge() {
    for is_made_anew in [true, false] {
        let mut sim = sell_and_lose_the_hall();
        if is_made_anew {
            admit_and_hold(&mut sim);
        }
        sim.let_charges_be_listed(true);
        check_out_in_a_short_outage(&mut sim);
        assert_held(&mut sim, "charged_elsewhere");
        assert_eq!(sim.payments().charges(order().id()), 1);
    }
}

#[test]
fn a_new_hall_of_a_resumed_shop_needs_no_operator_after_an_outage_of_a_server_that_cannot_list() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    let (gateway, other) = (sim.node("nyc4"), object_key("seatmap", "opera"));
    write(&mut sim, gateway, &other, "resume_payments", json!({"new_halls": true}));
    admit_and_hold(&mut sim);
    check_out_in_a_short_outage(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn a_checkout_that_is_repeated_in_a_short_outage_is_paid_for_once() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = way.restore(sim, &backup);
        check_out_in_a_short_outage(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

#[test]
fn a_hall_that_is_made_anew_holds_its_orders_while_its_server_says_that_it_cannot_list() {
    let mut sim = repeat_in_a_hall_that_the_export_lacks(false);
    let (gateway, other) = (sim.node("nyc4"), object_key("seatmap", "opera"));
    write(&mut sim, gateway, &other, "resume_payments", json!({}));
    assert_held(&mut sim, "charges_unlisted");
    sim.let_charges_be_listed(true);
    assert_held_and_claim_the_sale(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

/// Deletes Ada's order and its hall, and has her order in a new one.
fn order_in_the_next_hall(sim: &mut Sim) {
    let gateway = sim.node("nyc4");
    for object in [order(), hall()] {
        answer(sim, gateway, plain_request(&object, Operation::Delete)).result.unwrap();
    }
    write(sim, gateway, &hall(), "create", json!({"seats": 1}));
    hold(sim);
    sim.expect_another_order(order().id());
    write(sim, gateway, &order(), "start", json!({"sale": "gig", "seats": [0], "card": "visa"}));
}

#[test]
fn new_halls_are_held_by_their_own_shops_restore_and_by_no_other_import() {
    let mut sim = open_sale();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    sim.run_for(secs(5));
    let (backup, mut nothing) = (sim.export(), sim.export());
    nothing.objects.clear();
    sim.import(&nothing);
    order_in_the_next_hall(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    order_in_the_next_hall(&mut sim);
    assert_held(&mut sim, "charges_unlisted");
}

#[test]
fn deleting_a_held_checkout_cancels_nothing() {
    let mut sim = open_sale();
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    assert_held(&mut sim, "charges_unlisted");
    let gateway = sim.node("nyc4");
    answer(&mut sim, gateway, plain_request(&order(), Operation::Delete)).result.unwrap();
    resume_payments(&mut sim);
    sim.run_for(secs(60));
    assert_eq!(read(&mut sim, gateway, &hall(), "counts", json!({}))["sold"], 1);
}

#[track_caller]
pub fn assert_held(sim: &mut Sim, reason: &str) {
    sim.run_for(secs(70));
    let status = read(sim, sim.node("nyc4"), &order(), "status", json!({}));
    assert_eq!(status, json!({"stage": "held", "reason": reason}));
}

fn assert_held_and_claim_the_sale(sim: &mut Sim) {
    assert_held(sim, "charged_elsewhere");
    let (gateway, start) = (sim.node("nyc4"), json!({"since_ms": 0, "lost_sales": ["gig"]}));
    write(sim, gateway, &object_key("payment_audit", "a"), "start", start);
}

/// Makes the file's halls like those of an earlier release.
fn remove_names_of_halls(backup: &mut Backup) {
    for page in backup.objects.values_mut().flatten() {
        page.rows.retain(|(row, _)| !row.starts_with(b"dname\0"));
    }
}

#[test]
fn a_repeated_checkout_is_paid_for_once_in_a_hall_of_an_earlier_release() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let mut backup = sim.export();
        remove_names_of_halls(&mut backup);
        // Page by page, so that it gets no row of lives.
        let mut sim = sim.into_successor(&metros(&[5]), secs(5));
        for (object, pages) in &backup.objects {
            let number = PageNumber { run: 1, index: 0 };
            sim.import_page(backup.id, object, pages[0].clone(), number).unwrap();
        }
        let backup = sim.export();
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        if let Way::Listed = way {
            // With no name in its label, the listed charge may be another shop's.
            assert_held_and_claim_the_sale(&mut sim);
        }
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

// The second hall's order has the id and the seats of the first's, and is refunded.
#[test]
fn a_refund_in_a_hall_undoes_no_sale_of_a_deleted_hall_with_its_id() {
    let mut sim = open_sale();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    let gateway = sim.node("nyc4");
    for object in [order(), hall()] {
        answer(&mut sim, gateway, plain_request(&object, Operation::Delete)).result.unwrap();
    }
    write(&mut sim, gateway, &hall(), "create", json!({"seats": 1}));
    hold(&mut sim);
    start_too_slowly(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 1));
}

#[test]
fn a_repeated_checkout_is_paid_for_once_if_its_hall_was_made_after_the_export() {
    let mut sim = repeat_in_a_hall_that_the_export_lacks(true);
    assert_held_and_claim_the_sale(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn an_export_of_a_restored_hall_does_not_sell_on_a_charge_that_was_refunded() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let monday = sim.export();
        let mut sim = way.restore(sim, &monday);
        let tuesday = sim.export();
        check_out_too_slowly(&mut sim);

        let mut sim = way.restore(sim, &tuesday);
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

#[test]
fn imports_of_other_objects_do_not_hide_a_charge_from_a_later_restore() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let (backup, mut nothing) = (sim.export(), sim.export());
        nothing.objects.clear();
        for other in ["ada~2", "ada~3"] {
            sim.import(&nothing);
            hold_again(&mut sim);
            // It gets no seat, but has the hall name a payment.
            let start = json!({"sale": "gig", "seats": [1], "card": "visa"});
            let gateway = sim.node("nyc4");
            write(&mut sim, gateway, &object_key("checkout", other), "start", start);
            sim.run_for(secs(5));
        }
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

/// Has the order's id pay and be refunded `tries` times after the export, and then buy.
fn repeat_an_order_whose_id_was_used(tries: usize, way: Way) -> (Value, usize) {
    let mut sim = way.open_sale(1);
    let (backup, gateway) = (sim.export(), sim.node("nyc4"));
    for _ in 0..tries {
        check_out_too_slowly(&mut sim);
        answer(&mut sim, gateway, plain_request(&order(), Operation::Delete));
        hold(&mut sim);
    }
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = way.restore(sim, &backup);
    check_out(&mut sim);
    seats_and_charges(&mut sim)
}

#[test]
fn a_repeated_checkout_is_paid_for_once_though_its_id_was_used_again_after_the_export() {
    for way in Way::all() {
        assert_eq!(repeat_an_order_whose_id_was_used(2, way), (json!(1), 1));
    }
}

// The shop gives all of a buyer's orders one id, and deletes each when it has ended.
#[test]
fn a_repeated_checkout_is_paid_for_once_however_many_other_seats_its_id_has_bought() {
    for way in Way::all() {
        let mut sim = way.open_sale(6);
        let (backup, gateway) = (sim.export(), sim.node("nyc4"));
        for seat in 1..=5 {
            let hold = json!({"buyer": "ada", "seats": [seat], "ttl_ms": 600_000});
            write(&mut sim, gateway, &hall(), "hold", hold);
            sim.expect_another_order(order().id());
            let start = json!({"sale": "gig", "seats": [seat], "card": "visa"});
            write(&mut sim, gateway, &order(), "start", start);
            await_stage(&mut sim, &["sold"]);
            answer(&mut sim, gateway, plain_request(&order(), Operation::Delete));
        }
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        // The five others were not sent again, so their charges stand.
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 5 + 1));
    }
}

#[test]
fn a_repeated_checkout_is_paid_for_once_however_often_its_id_was_used() {
    let (seats, charges) = repeat_an_order_whose_id_was_used(3, Way::Listed);
    assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
}

// Each cluster is restored from one file, and has an order of the same id and seats.
#[test]
fn orders_in_two_copies_of_a_hall_pay_under_references_of_their_own() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        for copies in 1..=2 {
            sim = way.restore(sim, &backup);
            check_out(&mut sim);
            await_stage(&mut sim, &["sold"]);
            assert_eq!(sim.payments().charges(order().id()), copies);
        }
    }
}

#[test]
fn orders_of_two_tenants_pay_under_references_of_their_own() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    admit_and_hold(&mut sim);
    let mut backup = sim.export();
    remove_names_of_halls(&mut backup);
    let of = |tenant, it: &ObjectKey| ObjectKey::new(tenant, it.class(), it.id()).unwrap();
    for (object, pages) in backup.objects.clone() {
        backup.objects.insert(of("south", &object), pages);
    }
    let mut sim = restore(sim, &backup);
    sim.let_charges_be_listed(true);
    for order in [order(), of("south", &order())] {
        sim.expect_another_order(order.id());
        let (gateway, start) =
            (sim.node("nyc4"), json!({"sale": "gig", "seats": [0], "card": "visa"}));
        write(&mut sim, gateway, &order, "start", start);
        sim.run_for(secs(10));
        assert_eq!(read(&mut sim, gateway, &order, "status", json!({}))["stage"], "sold");
    }
    assert_eq!(sim.payments().standing_charges(order().id()), 2);
}

/// The lock lapses before the bank answers, so the order is charged and refunded.
fn start_too_slowly(sim: &mut Sim) {
    sim.expect_another_order(order().id());
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa", "pay_within_ms": 1});
    let gateway = sim.node("nyc4");
    write(sim, gateway, &order(), "start", start);
}

pub fn check_out_too_slowly(sim: &mut Sim) {
    start_too_slowly(sim);
    assert_eq!(seats_and_charges(sim), (json!(0), 0));
}

// One file is restored twice, and the first of those clusters charges and refunds the order.
#[test]
fn a_checkout_is_not_sold_on_a_charge_that_an_earlier_restore_refunded() {
    for way in Way::all() {
        let mut sim = way.open_sale(1);
        let backup = sim.export();
        let mut sim = way.restore(sim, &backup);
        check_out_too_slowly(&mut sim);

        let mut sim = way.restore(sim, &backup);
        check_out(&mut sim);
        let (seats, charges) = seats_and_charges(&mut sim);
        assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
    }
}

#[data]
pub struct Bill {
    /// The simulator plays the handler of any effect that has one.
    token: u64,
    /// Here nothing shows that it is a map.
    #[serde(flatten)]
    lines: HashMap<String, u64>,
    names: HashSet<String>,
}

impl Effect for Bill {
    const NAME: &'static str = "bill";
    type Output = ();
}

#[data]
pub struct ListedBill {
    token: u64,
    list: Vec<u64>,
}

impl Effect for ListedBill {
    const NAME: &'static str = "listed_bill";
    type Output = ();
}

#[derive(State)]
struct Account {
    lines: Table<String, u64>,
}

#[class]
impl Account {
    pub fn bill_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        (0..lines).for_each(|line| self.lines.insert(&line.to_string(), &line));
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.bill());
    }

    pub fn bill_each_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.send_each(lines));
    }

    pub fn bill_in_order_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.send_in_order(lines));
    }

    pub fn bill_lists_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.bill_lists(lines));
    }

    #[roost(internal)]
    fn send_in_order(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for (line, any_id) in (0..).zip((0..lines).collect::<HashSet<_>>()) {
            turn.send("books", Self::CALL.bill_with_id(any_id, line));
        }
    }

    #[roost(internal)]
    fn bill_with_id(&mut self, turn: &mut Turn<Self>, id: u64, token: u64) {
        self.lines.insert(&id.to_string(), &token);
        self.bill_one(turn, token);
    }

    #[roost(internal)]
    fn bill_lists(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for token in 0..lines {
            let list = (0..lines).collect::<HashSet<_>>().into_iter().collect();
            turn.run(ListedBill { token, list });
        }
    }

    #[roost(internal)]
    fn send_each(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for line in (0..lines).collect::<HashSet<_>>() {
            turn.send("books", Self::CALL.bill_one(line));
        }
    }

    #[roost(internal)]
    fn bill_one(&mut self, turn: &mut Turn<Self>, token: u64) {
        turn.run(Bill { token, lines: HashMap::new(), names: HashSet::new() });
    }

    #[roost(internal)]
    fn bill(&mut self, turn: &mut Turn<Self>) {
        let names = self.lines.iter().map(|(name, _)| name).collect();
        turn.run(Bill { token: 0, lines: self.lines.iter().collect(), names });
    }
}

fn install_accounts(sim: &mut Sim) {
    sim.install(App::new().with_class::<Account>());
    restart_in_turn(sim);
    // An effect shows its key only until it ends.
    sim.set_hazards(Hazards { effect_time: Some(secs(600)), ..Hazards::default() });
}

fn key_of_bill(sim: &mut Sim, account: &ObjectKey) -> String {
    sim.run_for(secs(65));
    let [bill] = inspect(sim, account).effects.try_into().unwrap();
    bill.key
}

// A timer in the export starts an effect with a `HashMap`, too large to come twice in one order.
#[test]
fn an_effect_with_equal_arguments_keeps_its_key_after_a_restore() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (account, gateway) = (object_key("account", "ada"), sim.node("nyc4"));
    install_accounts(&mut sim);
    write(&mut sim, gateway, &account, "bill_in_a_minute", json!({"lines": 100}));
    let backup = sim.export();
    let old_key = key_of_bill(&mut sim, &account);

    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    install_accounts(&mut sim);
    sim.import(&backup);
    let new_key = key_of_bill(&mut sim, &account);
    assert!(old_key == new_key, "the bill ran under {old_key} and under {new_key}");
}

/// The method sets a timer that is in the export, and that leads to 20 bills of `biller`.
fn keys_changed_by_a_restore(method: &str, biller: &str) -> usize {
    let keys_of_bills = |sim: &mut Sim| {
        sim.run_for(secs(65));
        let bills = inspect(sim, &object_key("account", biller)).effects;
        assert_eq!(bills.len(), 20);
        bills.into_iter().map(|bill| bill.key).collect::<HashSet<_>>()
    };
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (account, gateway) = (object_key("account", "ada"), sim.node("nyc4"));
    install_accounts(&mut sim);
    write(&mut sim, gateway, &account, method, json!({"lines": 20}));
    let backup = sim.export();
    let old_keys = keys_of_bills(&mut sim);

    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    install_accounts(&mut sim);
    sim.import(&backup);
    keys_of_bills(&mut sim).difference(&old_keys).count()
}

#[test]
fn effects_keep_their_keys_though_the_messages_that_led_to_them_carry_random_ids() {
    assert_eq!(keys_changed_by_a_restore("bill_in_order_in_a_minute", "books"), 0);
}

// The timer walks a `HashSet`, and sends one object a message for each member.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_effects_keep_their_keys_whatever_the_order_of_the_messages_that_led_to_them() {
    let changed = keys_changed_by_a_restore("bill_each_in_a_minute", "books");
    assert!(changed == 0, "KNOWN BUG: {changed} bills ran again under a new key");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_effect_keeps_its_key_though_its_list_was_collected_from_a_hash_table() {
    let changed = keys_changed_by_a_restore("bill_lists_in_a_minute", "ada");
    assert!(changed == 0, "KNOWN BUG: {changed} bills ran again under a new key");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_keyed_request_that_is_repeated_after_a_restore_keeps_its_effects_key() {
    let account = object_key("account", "ada");
    let bill = |sim: &mut Sim| {
        let key = Some(IdempotencyKey { text: "k1".to_owned(), sequence: 0 });
        let request = write_request(&account, "bill_in_a_minute", json!({"lines": 1}));
        answer(sim, sim.node("nyc4"), Request { key, ..request }).result.unwrap();
        key_of_bill(sim, &account)
    };
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    install_accounts(&mut sim);
    let backup = sim.export();
    let old_key = bill(&mut sim);

    let mut sim = restore(sim, &backup);
    install_accounts(&mut sim);
    assert!(bill(&mut sim) == old_key, "KNOWN BUG: the bill ran again under a new key");
}
