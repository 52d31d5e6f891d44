//! Buyers keep their places, and are admitted in order.

use std::time::Duration;

use larkspur::queue::{Place, Queue};
use larkspur::seatmap::SeatMap;
use roost_sdk::Class;
use roost_sdk::http::Request;
use roost_sdk::testing::World;

use crate::{HALL, chart, hall_of, play};

fn open_sale(world: &World) {
    let opening = r#"{"seats":3,"admitted_per_second":2}"#;
    let response = world.request(Request::post("/shop/sales/hall").body(opening).unwrap());
    assert_eq!(response.body(), r#"{"free":3,"held":0,"sold":0}"#);
}

fn admitted_of_three_in_a_second(world: &World) -> u64 {
    for buyer in ["ann", "bob", "cy"] {
        world.call(HALL, Queue::CALL.join(buyer)).unwrap();
    }
    world.advance(Duration::from_secs(1));
    world.call(HALL, Queue::CALL.progress()).unwrap().admitted
}

#[test]
fn queue_keeps_positions_and_admits_only_those_who_wait() {
    play(
        "queue",
        &[
            ("position", r#"{"buyer":"bob"}"#, "null"),
            ("join", r#"{"buyer":"bob"}"#, "0"),
            ("join", r#"{"buyer":"ann"}"#, "1"),
            ("join", r#"{"buyer":"bob"}"#, "0"),
            ("admit", r#"{"count":1}"#, "1"),
            ("position", r#"{"buyer":"bob"}"#, r#"{"position":0,"admitted":true}"#),
            ("position", r#"{"buyer":"ann"}"#, r#"{"position":1,"admitted":false}"#),
            ("admit", r#"{"count":18446744073709551615}"#, "2"),
            ("buyers", r#"{"limit":1}"#, r#"{"ann":1}"#),
            ("buyers", r#"{"after":"ann"}"#, r#"{"bob":0}"#),
        ],
    );
}

#[test]
fn opened_sale_admits_its_queue_at_a_steady_pace() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    open_sale(&world);
    assert_eq!(chart(&world), "...");
    for buyer in ["ann", "bob", "cy"] {
        world.call(HALL, Queue::CALL.join(buyer)).unwrap();
    }
    for admitted in [2, 3, 3] {
        world.advance(Duration::from_secs(1));
        assert_eq!(world.call(HALL, Queue::CALL.progress()).unwrap().admitted, admitted);
    }
    world.call(HALL, Queue::CALL.join("dee")).unwrap();
    world.advance(Duration::from_secs(1));
    let place = Place { position: 3, admitted: true, admitting: false };
    assert_eq!(world.call(HALL, Queue::CALL.position("dee")), Ok(Some(place)));
}

#[test]
fn repeat_of_the_request_that_opened_a_sale_leaves_it_paused() {
    let world = World::new(larkspur::app());
    open_sale(&world);
    world.call(HALL, Queue::CALL.pace(0)).unwrap();
    open_sale(&world);
    assert_eq!(admitted_of_three_in_a_second(&world), 0);
}

#[test]
fn repeat_finishes_an_opening_that_stopped_after_the_hall() {
    let world = hall_of(3);
    open_sale(&world);
    assert_eq!(admitted_of_three_in_a_second(&world), 2);
}

#[test]
fn each_place_agrees_with_the_progress_after_steps_of_any_length() {
    const BUYERS: u64 = 17_000;
    let world = World::new(larkspur::app());
    world.call(HALL, SeatMap::CALL.create(3)).unwrap();
    for buyer in 0..BUYERS {
        world.call(HALL, Queue::CALL.join(&buyer.to_string())).unwrap();
    }
    for count in [1, 62, 1, 0, 1, 130, 16_500, 1, 64, 1000] {
        let called = world.call(HALL, Queue::CALL.admit(count)).unwrap();
        for wait in [Duration::ZERO, Duration::from_secs(1)] {
            world.advance(wait);
            let shown = world.call(HALL, Queue::CALL.progress()).unwrap().admitted;
            let near = [shown, called].into_iter().flat_map(|it| it.saturating_sub(70)..it + 70);
            for position in near.chain((0..BUYERS).step_by(61)).filter(|&it| it < BUYERS) {
                let (admitted, admitting) = (position < shown, (shown..called).contains(&position));
                let place = world.call(HALL, Queue::CALL.position(&position.to_string())).unwrap();
                assert_eq!(place, Some(Place { position, admitted, admitting }));
            }
        }
    }
}
