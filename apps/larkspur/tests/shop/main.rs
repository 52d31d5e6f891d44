//! The shop's classes on a hand-driven clock.

mod checkout;
mod seatmap;
mod small_classes;

use std::fmt::Debug;

use larkspur::seatmap::SeatMap;
use roost_sdk::testing::World;
use roost_sdk::{Class, Outcome};

const HALL: &str = "hall";

fn hall_of(seats: u64) -> World {
    let world = World::new(larkspur::app());
    world.call(HALL, SeatMap::CALL.create(seats)).unwrap();
    world
}

fn chart(world: &World) -> String {
    world.call(HALL, SeatMap::CALL.chart(None, None)).unwrap()
}

#[track_caller]
fn assert_refused(outcome: Outcome<impl Debug>, code: &str) {
    assert_eq!(outcome.unwrap_err().refusal(), Some(code));
}
