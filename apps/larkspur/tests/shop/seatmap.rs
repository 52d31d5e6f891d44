//! A seat has one buyer at most. Holds lapse, and purchases never do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larkspur::seatmap::{Counts, Seat, SeatMap, SeatState, Seats, SoldSeat};
use roost_sdk::runtime::{Call, Classes, Invocation};
use roost_sdk::testing::World;
use roost_sdk::{Caller, Class, Failure, Outcome, Timestamp};

use crate::{HALL, assert_refused, chart, hall_of};

fn hold(world: &World, buyer: &str, seats: impl Into<Seats>, ttl_ms: u64) -> Outcome<()> {
    world.call(HALL, SeatMap::CALL.hold(buyer, seats.into(), ttl_ms))
}

fn buy(world: &World, buyer: &str, seats: impl Into<Seats>) -> Outcome<()> {
    world.call(HALL, SeatMap::CALL.buy(buyer, seats.into()))
}

fn counts(world: &World) -> (u64, u64, u64) {
    let Counts { free, held, sold } = world.call(HALL, SeatMap::CALL.counts()).unwrap();
    (free, held, sold)
}

#[test]
fn hold_takes_all_of_its_seats_or_none() {
    let world = hall_of(4);
    hold(&world, "ann", [2], 1000).unwrap();
    assert_refused(hold(&world, "bob", [1, 2], 1000), "taken");
    assert_refused(hold(&world, "bob", [3, 4], 1000), "no_such_seat");
    assert_refused(hold(&world, "ann", [2], 1000), "taken");
    assert_eq!(chart(&world), "..h.");
}

#[test]
fn seat_named_twice_counts_once() {
    let world = hall_of(4);
    let args = r#"{"buyer":"ann","seats":[1,1],"ttl_ms":1000}"#;
    assert_eq!(world.call_json("seatmap", HALL, "hold", args), Ok("null".into()));
    assert_eq!(counts(&world), (3, 1, 0));
}

#[test]
fn only_the_live_holder_buys_or_releases() {
    let world = hall_of(3);
    hold(&world, "ann", [0, 1], 1000).unwrap();
    assert_refused(buy(&world, "bob", [0]), "not_held");
    assert_refused(buy(&world, "ann", [0, 2]), "not_held");
    assert_refused(world.call(HALL, SeatMap::CALL.release("bob", [0].into())), "not_held");
    buy(&world, "ann", [0]).unwrap();
    assert_refused(world.call(HALL, SeatMap::CALL.release("ann", [0].into())), "not_held");
    let seat = Seat { state: SeatState::Sold, buyer: Some("ann".into()) };
    assert_eq!(world.call(HALL, SeatMap::CALL.seat(0)), Ok(seat));
}

#[test]
fn holds_lapse_on_time_and_purchases_never() {
    let world = hall_of(3);
    hold(&world, "ann", [0, 1], 1000).unwrap();
    hold(&world, "bob", [2], 400).unwrap();
    buy(&world, "ann", [0]).unwrap();
    world.advance(Duration::from_millis(999));
    assert_eq!(chart(&world), "sh.");
    world.advance(Duration::from_millis(1));
    assert_eq!(chart(&world), "s..");
    assert_refused(buy(&world, "ann", [1]), "not_held");
}

#[test]
fn whole_hall_can_lapse_at_once() {
    let world = hall_of(100_000);
    for block in 0..5 {
        hold(&world, "ann", Seats::from_iter(block * 20_000..(block + 1) * 20_000), 5).unwrap();
    }
    world.advance(Duration::from_millis(5));
    assert_eq!(counts(&world), (100_000, 0, 0));
}

#[test]
fn seats_that_lapse_together_are_free_to_every_call_while_their_rows_are_removed() {
    const SEATS: u64 = 3_000;
    let world = hall_of(SEATS);
    let mut random = fastrand::Rng::with_seed(7);
    // When each seat is free again.
    let mut ends = vec![0; SEATS as usize];
    for _ in 0..1_500 {
        let (now, first) = (world.now().0, random.u64(..SEATS));
        let length = if random.u8(..4) == 0 { random.u64(1..SEATS) } else { 1 };
        let stretch = first..SEATS.min(first + length);
        let is_free = |seat: &u64| ends[*seat as usize] <= now;
        let (free, ttl_ms) = (Seats::from_iter(stretch.filter(is_free)), random.u64(..4) * 6);
        if !is_free(&first) {
            assert_refused(hold(&world, "bob", [first], 1), "taken");
        }
        hold(&world, "ann", free.clone(), ttl_ms).unwrap();
        free.iter().for_each(|&seat| ends[seat as usize] = now + ttl_ms);
        world.advance(Duration::from_millis(random.u64(..3)));

        let is_held = |seat: u64| ends[seat as usize] > world.now().0;
        let expected: String = (0..SEATS).map(|it| if is_held(it) { 'h' } else { '.' }).collect();
        let held = expected.matches('h').count() as u64;
        assert_eq!((counts(&world), chart(&world)), ((SEATS - held, held, 0), expected.clone()));
        let part = world.call(HALL, SeatMap::CALL.chart(Some(first / 2), Some(20))).unwrap();
        assert_eq!(part, expected[first as usize / 2..][..20]);
        let seat = world.call(HALL, SeatMap::CALL.seat(first)).unwrap();
        assert_eq!(seat.state == SeatState::Held, is_held(first));
    }
}

#[test]
fn extreme_sizes_and_times_do_not_overflow() {
    let world = hall_of(u64::MAX);
    hold(&world, "ann", [u64::MAX - 1], u64::MAX).unwrap();
    hold(&world, "bob", [0], 0).unwrap();
    world.advance(Duration::from_hours(1_000_000));
    assert_eq!(counts(&world), (u64::MAX - 1, 1, 0));
    let last = SeatMap::CALL.chart(Some(u64::MAX - 2), Some(usize::MAX));
    assert_eq!(world.call(HALL, last).unwrap(), ".h");
}

#[test]
fn chart_shows_any_stretch_of_the_hall() {
    let world = hall_of(200);
    hold(&world, "ann", [63, 64, 199], 1000).unwrap();
    buy(&world, "ann", [64]).unwrap();
    let stretch = |from, limit| world.call(HALL, SeatMap::CALL.chart(Some(from), Some(limit)));
    for (from, limit, expected) in [(62, 4, ".hs."), (198, 9, ".h"), (65, 0, ""), (u64::MAX, 9, "")]
    {
        assert_eq!(stretch(from, limit).unwrap(), expected);
    }
}

#[test]
fn unborn_hall_is_empty_and_a_hall_is_created_once() {
    let world = World::new(larkspur::app());
    assert_eq!((counts(&world), chart(&world)), ((0, 0, 0), String::new()));
    assert_refused(hold(&world, "ann", [0], 1), "no_such_seat");
    assert_refused(world.call(HALL, SeatMap::CALL.seat(0)), "no_such_seat");
    assert_refused(hall_of(0).call(HALL, SeatMap::CALL.create(5)), "exists");
}

#[test]
fn user_holds_only_as_themselves_for_ten_minutes_and_cannot_skip_payment() {
    let ann = hall_of(2).user("ann");
    assert!(matches!(hold(&ann, "bob", [0], 1000), Err(Failure::Forbidden(_))));
    hold(&ann, "ann", [0], u64::MAX).unwrap();
    assert!(matches!(buy(&ann, "ann", [0]), Err(Failure::Forbidden(_))));
    ann.advance(Duration::from_mins(10) - Duration::from_millis(1));
    assert_eq!(chart(&ann), "h.");
    ann.advance(Duration::from_millis(1));
    assert_eq!(chart(&ann), "..");
}

#[test]
fn user_holds_ten_seats_at_once_however_they_ask() {
    let world = hall_of(100);
    let (ann, seats) = (world.user("ann"), Seats::from_iter);
    assert_refused(hold(&ann, "ann", seats(0..11), 1000), "too_many_seats");
    hold(&ann, "ann", seats(0..6), 1000).unwrap();
    hold(&ann, "ann", seats(6..10), 2000).unwrap();
    assert_refused(hold(&ann, "ann", [10], 1000), "too_many_seats");
    hold(&world.user("bob"), "bob", [10], 1000).unwrap();
    hold(&world, "coach party", seats(50..100), 1000).unwrap();

    // A seat that is released, bought or has lapsed makes room for another.
    ann.call(HALL, SeatMap::CALL.release("ann", [6].into())).unwrap();
    buy(&world, "ann", [7]).unwrap();
    world.advance(Duration::from_secs(1));
    hold(&ann, "ann", seats(20..28), 1000).unwrap();
    assert_refused(hold(&ann, "ann", [28], 1000), "too_many_seats");
}

#[test]
fn random_traffic_matches_a_plain_array_of_seats() {
    const SEATS: usize = 12;
    let world = hall_of(SEATS as u64);
    let mut random = fastrand::Rng::with_seed(7);
    // A buyer and the end of their claim, which for a purchase never comes.
    let mut model: [Option<(String, u64)>; SEATS] = Default::default();
    for _ in 0..5000 {
        let (buyer, now) = (random.u8(..3).to_string(), world.now().0);
        let seats = Seats::from_iter((0..2).map(|_| random.u64(..SEATS as u64)));
        let claims = || seats.iter().map(|&seat| &model[seat as usize]);
        let free = claims().all(Option::is_none);
        let held = claims()
            .all(|claim| matches!(claim, Some((by, end)) if *by == buyer && *end < u64::MAX));
        let ttl_ms = random.u64(1..60);
        let (call, allowed, end) = match random.u8(..40) {
            0 => (SeatMap::CALL.buy(&buyer, seats.clone()), held, u64::MAX),
            1..20 => (SeatMap::CALL.release(&buyer, seats.clone()), held, now),
            _ => (SeatMap::CALL.hold(&buyer, seats.clone(), ttl_ms), free, now + ttl_ms),
        };
        assert_eq!(world.call(HALL, call).is_ok(), allowed);
        for &seat in seats.iter().filter(|_| allowed) {
            model[seat as usize] = Some((buyer.clone(), end));
        }
        world.advance(Duration::from_millis(random.u64(..4)));
        for claim in &mut model {
            claim.take_if(|(_, end)| *end <= world.now().0);
        }
        let sold = (0..).zip(&model).filter_map(|(seat, claim)| match claim {
            Some((buyer, u64::MAX)) => Some(SoldSeat { seat, buyer: buyer.clone() }),
            _ => None,
        });
        let sold: Vec<_> = sold.collect();
        let taken = model.iter().flatten().count() as u64;
        assert_eq!(
            counts(&world),
            (SEATS as u64 - taken, taken - sold.len() as u64, sold.len() as u64)
        );
        assert_eq!(world.call(HALL, SeatMap::CALL.sold(None, None)), Ok(sold));
    }
}

#[test]
fn hold_writes_four_rows_in_a_hall_of_any_size() {
    let app = larkspur::app();
    let turn = |call: Call, rows: BTreeMap<Bytes, Bytes>| {
        let (caller, time, rows) = (&Caller::Itself, Timestamp(0), Arc::new(rows));
        let turn = Invocation {
            class: "seatmap",
            id: HALL,
            call: &call,
            caller,
            claims: None,
            time,
            version: 0,
            schema: None,
            rows,
        };
        let written = app.invoke(turn).unwrap().changes.rows.into_iter();
        written.map(|(key, value)| (key, value.unwrap())).collect::<BTreeMap<_, _>>()
    };
    for seats in [10, 100_000, u64::MAX] {
        let created = turn(SeatMap::CALL.create(seats).into(), BTreeMap::new());
        assert_eq!(created.len(), 3);
        assert_eq!(turn(SeatMap::CALL.hold("ann", [9].into(), 1000).into(), created).len(), 4);
    }
}
