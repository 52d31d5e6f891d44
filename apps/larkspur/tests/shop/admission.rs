//! In a sale with a queue, a user holds seats only once admitted.

use std::time::Duration;

use larkspur::queue::Queue;
use larkspur::seatmap::SeatMap;
use roost_sdk::http::Request;
use roost_sdk::testing::World;
use roost_sdk::{Class, Outcome};

use crate::{HALL, assert_refused, hall_of};

const SECOND: Duration = Duration::from_secs(1);

fn open_sale(world: &World) {
    let opening = r#"{"seats":9,"admitted_per_second":1}"#;
    let response = world.request(Request::post("/shop/sales/hall").body(opening).unwrap());
    assert_eq!(response.status(), 200);
}

fn join(world: &World, buyer: &str) {
    world.user(buyer).call(HALL, Queue::CALL.join(buyer)).unwrap();
}

fn hold(world: &World, buyer: &str, seat: u64) -> Outcome<()> {
    world.user(buyer).call(HALL, SeatMap::CALL.hold(buyer, [seat].into(), 60_000))
}

#[test]
fn a_user_who_skips_the_queue_or_still_waits_in_it_holds_nothing() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    assert_refused(hold(&world, "eve", 0), "not_admitted");
    join(&world, "ann");
    join(&world, "bob");
    world.advance(SECOND);
    hold(&world, "ann", 0).unwrap();
    assert_refused(hold(&world, "bob", 1), "not_admitted");
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    hold(&world, "bob", 1).unwrap();
    assert_refused(hold(&world, "eve", 2), "not_admitted");
    world.call(HALL, SeatMap::CALL.hold("the press", [2].into(), 1)).unwrap();
}

#[test]
fn a_user_cannot_close_a_hall_that_has_no_queue_by_joining_one() {
    let world = hall_of(3);
    join(&world, "eve");
    world.advance(SECOND);
    hold(&world, "ann", 0).unwrap();
}

#[test]
fn a_hall_that_is_given_a_queue_lets_in_all_who_were_admitted_before() {
    let world = hall_of(9);
    let buyer = |number: u64| format!("{:\u{1}>200}", 2600 - number);
    (0..2600).for_each(|number| join(&world, &buyer(number)));
    world.call(HALL, Queue::CALL.admit(2500)).unwrap();
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    let place = || world.call(HALL, Queue::CALL.position(&buyer(2500))).unwrap().unwrap();
    assert!(!place().admitted && place().admitting, "the hall has yet to hear");
    assert_eq!(world.call(HALL, Queue::CALL.progress()).unwrap().admitted, 0);
    hold(&world, &buyer(2499), 0).unwrap();

    world.advance(SECOND);
    assert!(place().admitted);
    (0..=2500).for_each(|number| assert_refused(hold(&world, &buyer(number), 0), "taken"));
    assert_refused(hold(&world, &buyer(2501), 1), "not_admitted");
}

#[test]
fn a_roll_that_begins_with_several_pages_shown_refuses_none_of_them() {
    let world = World::new(larkspur::app());
    let buyer = |number: u64| format!("{:\u{1}>200}", 2600 - number);
    let shown = || world.call(HALL, Queue::CALL.progress()).unwrap().admitted;
    (0..2600).for_each(|number| join(&world, &buyer(number)));
    world.call(HALL, Queue::CALL.admit(2500)).unwrap();
    assert_eq!(shown(), 2500);

    world.call(HALL, SeatMap::CALL.create(9)).unwrap();
    hold(&world, &buyer(2499), 0).unwrap();
    assert_eq!(shown(), 2500);
    assert_refused(hold(&world, &buyer(2500), 1), "not_admitted");
    (0..2499).for_each(|number| assert_refused(hold(&world, &buyer(number), 0), "taken"));
}

#[test]
fn a_hall_that_is_deleted_and_opened_again_hears_of_every_admission_again() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    join(&world, "ann");
    world.advance(SECOND);
    world.delete::<SeatMap>(HALL);
    open_sale(&world);
    hold(&world, "ann", 0).unwrap();
    assert_refused(hold(&world, "eve", 1), "not_admitted");
}

/// Its queue is too long to be indexed in one turn.
fn sale_opened_after_ann_was_admitted() -> World {
    let world = World::new(larkspur::app());
    join(&world, "ann");
    (0..2500).for_each(|number| join(&world, &number.to_string()));
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    open_sale(&world);
    world
}

#[test]
fn a_buyer_who_was_admitted_before_the_sale_opened_holds_at_once() {
    let world = sale_opened_after_ann_was_admitted();
    hold(&world, "ann", 0).unwrap();
    world.advance(SECOND);
    assert_refused(hold(&world, "eve", 1), "not_admitted");
}

#[test]
fn a_sale_whose_queue_admitted_before_it_opened_refuses_skippers_at_once() {
    let held = hold(&sale_opened_after_ann_was_admitted(), "eve", 0);
    assert!(held.is_err(), "the hall is unguarded until it has the earlier admissions");
}

#[test]
fn a_queue_that_was_paced_before_its_hall_was_created_guards_it() {
    let world = World::new(larkspur::app());
    world.call(HALL, Queue::CALL.pace(1)).unwrap();
    join(&world, "ann");
    world.call(HALL, SeatMap::CALL.create(9)).unwrap();
    world.advance(2 * SECOND);
    hold(&world, "ann", 0).unwrap();
    assert_refused(hold(&world, "eve", 1), "not_admitted");
}

#[test]
fn a_sale_that_is_deleted_and_opened_again_forgets_the_old_queues_admissions() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    join(&world, "eve");
    world.delete::<SeatMap>(HALL);
    world.advance(SECOND);
    world.delete::<Queue>(HALL);
    open_sale(&world);
    assert_refused(hold(&world, "eve", 0), "not_admitted");
    join(&world, "ann");
    world.advance(SECOND);
    hold(&world, "ann", 0).unwrap();
    assert_refused(hold(&world, "eve", 1), "not_admitted");
}

#[track_caller]
fn assert_eve_is_kept_out(world: &World) {
    world.advance(10 * SECOND);
    let held = hold(world, "eve", 0);
    assert!(held.is_err(), "a user who never joined holds a seat");
    assert_refused(held, "not_admitted");
}

/// The hall is deleted and made again by `create`, and nobody is admitted afterwards.
#[test]
fn a_hall_that_is_created_again_is_guarded_from_the_next_join_or_pace() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    world.delete::<SeatMap>(HALL);
    world.call(HALL, SeatMap::CALL.create(9)).unwrap();
    world.advance(2 * SECOND);
    join(&world, "ann");
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    assert_eve_is_kept_out(&world);
}

/// The hall is created, and a buyer joins and is admitted, all within a second of the pace.
#[test]
fn a_hall_created_just_after_the_pace_is_guarded_from_the_next_join() {
    let world = World::new(larkspur::app());
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    world.advance(SECOND / 4);
    world.call(HALL, SeatMap::CALL.create(9)).unwrap();
    join(&world, "ann");
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    assert_eve_is_kept_out(&world);
}

#[test]
fn a_hall_that_is_created_after_its_queue_is_guarded_from_its_first_hold() {
    let world = World::new(larkspur::app());
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    join(&world, "ann");
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    for _ in 0..2 {
        world.call(HALL, SeatMap::CALL.create(9)).unwrap();
        assert_refused(hold(&world, "eve", 0), "not_admitted");
        hold(&world, "ann", 0).unwrap();
        world.delete::<SeatMap>(HALL);
    }
}

#[test]
fn a_queue_that_admits_by_hand_guards_a_hall_that_was_open() {
    let world = hall_of(9);
    hold(&world, "bob", 0).unwrap();
    join(&world, "ann");
    (0..2500).for_each(|number| join(&world, &number.to_string()));
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    assert_refused(hold(&world, "eve", 1), "not_admitted");
    hold(&world, "ann", 1).unwrap();
}

#[test]
fn a_hall_whose_queue_is_deleted_while_it_waits_for_the_buyers_opens_again() {
    let world = hall_of(9);
    join(&world, "ann");
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    world.delete::<Queue>(HALL);
    hold(&world, "bob", 0).unwrap();
}
