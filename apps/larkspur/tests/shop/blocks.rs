//! An order for a block of seats is sold, or refused at once.

use larkspur::checkout::{Checkout, Stage};
use larkspur::queue::Queue;
use larkspur::seatmap::{SeatMap, Seats};
use roost_sdk::Class;
use roost_sdk::testing::World;

use crate::{HALL, hall_of};

/// The stage in which the order is left, unless it is refused.
fn order(buyer: &str, seats: &Seats) -> Option<Stage> {
    let (world, id) = (hall_of(u64::MAX), format!("{buyer}~order"));
    world.call(HALL, Queue::CALL.join(buyer)).unwrap();
    world.call(HALL, Queue::CALL.admit(1)).unwrap();
    for part in Vec::from_iter(seats.iter().copied()).chunks(2_000) {
        let hold = SeatMap::CALL.hold(buyer, part.iter().copied().collect(), 600_000);
        world.call(HALL, hold).unwrap();
    }
    start(&world, &id, seats).then(|| world.call(&id, Checkout::CALL.status()).unwrap().unwrap())
}

fn start(world: &World, id: &str, seats: &Seats) -> bool {
    let started = world.call(id, Checkout::CALL.start(HALL, seats.clone(), None, None, None));
    started.inspect_err(|it| assert_eq!(it.refusal(), Some("too_many_seats"))).is_ok()
}

#[test]
fn order_that_no_turn_could_lock_is_refused_at_once() {
    assert_eq!(order("agency", &(0..25_000).collect()), None);
}

#[test]
fn largest_order_that_is_accepted_is_sold() {
    let long = "\"".repeat(250);
    for (buyer, step, least) in [("agency", 1, 18_000), (&long, 1, 3_000), (&long, 64, 3_000)] {
        let block = |count: u64| (0..count).map(|seat| seat * step).collect();
        let is_accepted = |&count: &u64| {
            start(&World::new(larkspur::app()), &format!("{buyer}~order"), &block(count))
        };
        let largest = Vec::from_iter(1..25_000).partition_point(is_accepted) as u64;
        assert!(largest >= least, "{largest}");
        assert_eq!(order(buyer, &block(largest)), Some(Stage::Sold));
    }
}
