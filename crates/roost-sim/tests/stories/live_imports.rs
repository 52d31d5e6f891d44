//! An import into a live cluster raises every version, and must not pass for a restore of an order.

use roost_core::request::{Operation, TimerChoice};
use roost_sim::{Backup, Flaw, Hazards, Sim, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, read, write};
use crate::repeated_effects::{
    await_stage, check_out, check_out_too_slowly, hall, hold, open_sale, order, restore,
    seats_and_charges,
};
use crate::restart_in_turn;

fn delete_order(sim: &mut Sim) {
    answer(sim, sim.node("nyc4"), plain_request(&order(), Operation::Delete)).result.unwrap();
}

fn begin_slow_payment(sim: &mut Sim) {
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    check_out(sim);
    await_stage(sim, &["paying"]);
}

/// Until the nodes restart.
fn stall_at(sim: &mut Sim, class: &'static str, name: &'static str) {
    for node in Vec::from_iter(sim.nodes()) {
        sim.flaw_build(node, Flaw { class: Some(class), name, panics: true });
    }
}

fn file_of_nothing(sim: &mut Sim) -> Backup {
    let mut backup = sim.export();
    backup.objects.clear();
    backup
}

#[test]
fn an_order_is_sold_though_a_file_that_has_it_is_imported_as_it_pays() {
    let mut sim = open_sale();
    begin_slow_payment(&mut sim);
    let backup = sim.export();
    assert_eq!(sim.import(&backup), 0);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

// If its id was restored too and then deleted, the receipt is with the registrar when the order starts.
#[test]
fn an_order_is_sold_though_other_objects_are_imported_as_it_pays() {
    for was_restored in [false, true] {
        let mut sim = open_sale();
        if was_restored {
            check_out_too_slowly(&mut sim);
        }
        let backup = sim.export();
        let mut sim = restore(sim, &backup);
        delete_order(&mut sim);
        sim.run_for(secs(1200));

        hold(&mut sim);
        let nothing = file_of_nothing(&mut sim);
        begin_slow_payment(&mut sim);
        sim.import(&nothing);
        await_stage(&mut sim, &["sold"]);
    }
}

#[test]
fn so_is_one_whose_checkout_is_deleted_as_it_pays() {
    let mut sim = open_sale();
    let nothing = file_of_nothing(&mut sim);
    begin_slow_payment(&mut sim);
    sim.import(&nothing);
    delete_order(&mut sim);
    sim.run_for(secs(20));
    assert!(sim.payments().standing_charges(order().id()) == 1, "it was refunded");
}

#[test]
fn so_is_one_that_is_deleted_before_its_hall_answers() {
    let mut sim = open_sale();
    let nothing = file_of_nothing(&mut sim);
    stall_at(&mut sim, "seatmap", "lock_to_pay");
    check_out(&mut sim);
    sim.import(&nothing);
    delete_order(&mut sim);
    restart_in_turn(&mut sim);
    sim.run_for(secs(60));
    assert!(sim.payments().standing_charges(order().id()) == 1, "it was not sold");
}

// The file has the deleted order as it pays, and the old cluster then refunds it.
#[test]
fn a_deleted_order_that_is_restored_as_it_pays_is_not_sold() {
    let mut sim = open_sale();
    sim.set_hazards(Hazards {
        failed_effect: 1.0,
        effect_time: Some(secs(4)),
        ..Hazards::default()
    });
    check_out(&mut sim);
    await_stage(&mut sim, &["paying"]);
    delete_order(&mut sim);
    let backup = sim.export();
    sim.run_for(secs(90));
    sim.heal();
    sim.run_for(secs(20));
    assert_eq!(sim.payments().standing_charges(order().id()), 0);

    let mut sim = restore(sim, &backup);
    sim.run_for(secs(30));
    let (gateway, hall) = (sim.node("nyc4"), object_key("seatmap", "gig"));
    assert_eq!(read(&mut sim, gateway, &hall, "counts", json!({}))["sold"], 0);
}

// The order only waits for its hall, so nothing but the hall can tell that it was restored.
#[test]
fn a_restored_hall_sells_nothing_on_a_lock_from_before_the_export() {
    let mut sim = open_sale();
    stall_at(&mut sim, "seatmap", "sell");
    check_out(&mut sim);
    sim.run_for(secs(5));
    assert_eq!(sim.payments().standing_charges(order().id()), 1);
    let backup = sim.export();

    let mut sim = restore(sim, &backup);
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 0));
    // The seat is free at once.
    hold(&mut sim);
}

fn order_anew(sim: &mut Sim) {
    delete_order(sim);
    sim.expect_another_order(order().id());
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    write(sim, sim.node("nyc4"), &order(), "start", start);
}

#[track_caller]
fn assert_hall_is_closed(sim: &mut Sim) {
    sim.run_for(secs(5));
    let status = read(sim, sim.node("nyc4"), &order(), "status", json!({}));
    assert_eq!(status, json!({"stage": "failed", "reason": "hall_closed"}));
}

// The hall's books have the payment, and not that it bought the seat.
#[test]
fn a_hall_that_is_put_back_to_the_middle_of_a_sale_takes_no_card_and_refunds_nothing() {
    let mut sim = open_sale();
    begin_slow_payment(&mut sim);
    let locked = sim.export();
    await_stage(&mut sim, &["sold"]);
    sim.put_back(&locked, &hall(), Some(TimerChoice::Then)).unwrap();
    sim.run_for(secs(130));
    hold(&mut sim);
    for _ in 0..2 {
        order_anew(&mut sim);
        assert_hall_is_closed(&mut sim);
    }
    assert_eq!(sim.payments().standing_charges(order().id()), 1);
}

// The file has the hall with the order's lock. The order is sold, or is still paying.
#[test]
fn a_hall_that_is_put_back_gives_no_seat_away_and_names_no_payment_twice() {
    for is_sold_first in [false, true] {
        let mut sim = open_sale();
        let unlocked = sim.export();
        begin_slow_payment(&mut sim);
        let locked = sim.export();
        if is_sold_first {
            await_stage(&mut sim, &["sold"]);
        }
        sim.put_back(&locked, &hall(), Some(TimerChoice::Then)).unwrap();
        assert_eq!(seats_and_charges(&mut sim), (json!(0), usize::from(is_sold_first)));

        sim.put_back(&unlocked, &hall(), Some(TimerChoice::Then)).unwrap();
        order_anew(&mut sim);
        assert_hall_is_closed(&mut sim);
        if is_sold_first {
            // The hall has forgotten a sale, so no order gets past its audit.
            order_anew(&mut sim);
            assert_hall_is_closed(&mut sim);
            let (gateway, audit) = (sim.node("nyc4"), object_key("payment_audit", "gig"));
            let status = read(&mut sim, gateway, &audit, "status", json!({}));
            assert_eq!(status, json!({"stage": "unsure", "sales": ["gig"]}));
            assert_eq!(sim.payments().standing_charges(order().id()), 1);
            write(
                &mut sim,
                gateway,
                &audit,
                "start",
                json!({"since_ms": 0, "lost_sales": ["gig"]}),
            );
            write(&mut sim, gateway, &hall(), "reopen", json!({}));
        }
        order_anew(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

// The file says that the hall's timer is set, and that has rung since.
#[test]
fn holds_still_lapse_in_a_hall_that_is_put_back_without_its_timers() {
    let mut sim = open_sale();
    let (gateway, hall) = (sim.node("nyc4"), object_key("seatmap", "opera"));
    let hold_until_lapsed = |sim: &mut Sim, seat: u64| {
        let hold = json!({"buyer": "ada", "seats": [seat], "ttl_ms": 20_000});
        write(sim, gateway, &hall, "hold", hold);
        let backup = sim.export();
        sim.run_for(secs(25));
        backup
    };
    write(&mut sim, gateway, &hall, "create", json!({"seats": 2}));
    let backup = hold_until_lapsed(&mut sim, 0);
    sim.put_back(&backup, &hall, Some(TimerChoice::Now)).unwrap();
    hold_until_lapsed(&mut sim, 1);
    assert_eq!(read(&mut sim, gateway, &hall, "chart", json!({})), "..");
}
