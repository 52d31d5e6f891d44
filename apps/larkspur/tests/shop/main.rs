//! The shop's classes on a hand-driven clock.

mod admission;
mod audit;
mod blocks;
mod cart;
mod chat;
mod checkout;
mod log;
mod queue;
mod register;
mod repeated_answers;
mod seatmap;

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

/// Makes each call on one object of `class`, and compares the JSON that comes back.
#[track_caller]
fn play(class: &str, script: &[(&str, &str, &str)]) {
    let world = World::new(larkspur::app());
    for (method, args, expected) in script {
        let answer = world.call_json(class, "a", method, args);
        let answer = answer.unwrap_or_else(|failure| failure.refusal().unwrap().into());
        assert_eq!(answer, *expected, "{method} {args}");
    }
}
