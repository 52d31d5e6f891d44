//! One or two machines whose clocks stood still make no other member's time late.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Request, SendTime};
use roost_core::time::Timestamp;
use roost_sim::diarist::Note;
use roost_sim::{Seed, Sim, diarist_key, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};

/// A hall of one seat in New York, and the five members there.
fn open_hall(sites: &[usize]) -> (Sim, ObjectKey, Vec<NodeId>) {
    let mut sim = Sim::in_world(Seed(7), &metros(sites), 1);
    let (hall, members) =
        (object_key("seatmap", "gig@nyc1"), sim.nodes().take(5).collect::<Vec<_>>());
    write(&mut sim, members[0], &hall, "create", json!({"seats": 1}));
    sim.run_for(secs(5));
    (sim, hall, members)
}

fn hold(sim: &mut Sim, gateway: NodeId, hall: &ObjectKey, ttl_ms: u64) {
    write(sim, gateway, hall, "hold", json!({"buyer": "ann", "seats": [0], "ttl_ms": ttl_ms}));
}

fn is_held(sim: &mut Sim, gateway: NodeId, hall: &ObjectKey) -> bool {
    read(sim, gateway, hall, "chart", json!({})) == "h"
}

/// Stops all of the machines' clocks `during` a story. They stay paused.
fn freeze(sim: &mut Sim, machines: &[NodeId], during: &dyn Fn(&mut Sim)) {
    match machines {
        [] => during(sim),
        [first, rest @ ..] => sim.hide_pause(*first, |sim| freeze(sim, rest, during)),
    }
}

/// They hear only one right member at first. Two might pull them forward, which is a race.
fn resume_two(sim: &mut Sim, members: &[NodeId]) {
    sim.partition(&members[1..3], &members[3..4]);
    members[1..3].iter().for_each(|&id| sim.resume(id));
    sim.run_for(secs(2));
    sim.mend_links();
}

fn run_until(sim: &mut Sim, end: Duration) {
    sim.run_for(end.saturating_sub(sim.now()));
}

/// Two machines are paused for 8 s with all their clocks, and a third crashes just before they resume.
#[test]
fn a_hold_lasts_its_time_when_its_hall_moves_after_two_machines_were_paused() {
    let (mut sim, hall, members) = open_hall(&[5, 5]);
    freeze(&mut sim, &members[1..3], &|sim| {
        sim.run_for(ms(5500));
        sim.crash(members[4]);
        sim.run_for(ms(2500));
    });
    resume_two(&mut sim, &members);
    sim.run_for(secs(2));
    let due = sim.now() + secs(8);
    hold(&mut sim, members[0], &hall, 8000);
    let (london, site) = (sim.node("lon1"), sim.site("lon1"));
    sim.begin_move(london, &hall, site);
    sim.run_for(secs(3));
    let is_held = is_held(&mut sim, london, &hall);
    assert!(sim.now() + secs(2) < due, "the read came too late to tell");
    assert!(is_held, "a hold of 8 s lapsed {:?} early or more", due - sim.now());
}

/// With one member down, two machines are paused for 8 s with all their clocks.
#[test]
fn a_hold_lapses_on_time_if_two_members_ran_on_while_two_were_paused() {
    let (mut sim, hall, members) = open_hall(&[5]);
    sim.crash(members[4]);
    sim.run_for(secs(3));
    hold(&mut sim, members[0], &hall, 14_000);
    let due = sim.now() + secs(14);
    freeze(&mut sim, &members[1..3], &|sim| sim.run_for(secs(8)));
    resume_two(&mut sim, &members);
    run_until(&mut sim, due + secs(2));
    assert!(!is_held(&mut sim, members[0], &hall), "a hold is 2 s overdue");
}

/// Two machines are paused for 60 s with all their clocks. Two others restart, and the fifth is lost.
#[test]
fn the_time_stays_above_the_logs_when_members_restart_beside_two_paused_ones() {
    let (mut sim, hall, members) = open_hall(&[5]);
    freeze(&mut sim, &members[..2], &|sim| {
        sim.run_for(secs(60));
        hold(sim, members[3], &hall, 1000);
        members[2..].iter().for_each(|&id| sim.crash(id));
        sim.run_for(secs(2));
    });
    // Logs have the time to the second.
    let logged = sim.true_time().0 - 3000;
    members[..2].iter().for_each(|&id| sim.resume(id));
    // Otherwise it is a race whether they hear each other in time.
    sim.partition(&members[2..3], &members[3..4]);
    members[2..4].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(12));
    sim.declare_lost(members[4]);
    sim.run_for(secs(5));
    sim.mend_links();
    sim.run_for(secs(5));
    // The hall is served, so the time is no longer a guess.
    is_held(&mut sim, members[3], &hall);
    let time = sim.core(members[3]).unwrap().context().now.wall.0;
    assert!(time >= logged, "the time is {} ms below the logs", logged - time);
}

/// Three members are down, and a fourth is paused for 8 s with all its clocks. One returns first.
#[test]
fn a_hold_lapses_on_time_if_one_member_ran_on_while_one_was_paused() {
    let (mut sim, hall, members) = open_hall(&[5]);
    hold(&mut sim, members[0], &hall, 20_000);
    let due = sim.now() + secs(20);
    members[2..].iter().for_each(|&id| sim.crash(id));
    freeze(&mut sim, &members[1..2], &|sim| sim.run_for(secs(8)));
    sim.resume(members[1]);
    sim.run_for(secs(1));
    // So it cannot settle on the right member's time before it has heard the paused one.
    sim.partition(&members[..1], &members[2..3]);
    sim.start(members[2]);
    sim.run_for(secs(1));
    sim.mend_links();
    sim.run_for(secs(3));
    members[3..].iter().for_each(|&id| sim.start(id));
    run_until(&mut sim, due + secs(2));
    assert!(!is_held(&mut sim, members[0], &hall), "a hold is 2 s overdue");
}

/// After a power cut, two machines boot with the time at which they stopped, beside one right clock.
#[test]
fn members_wait_for_more_clocks_after_a_power_cut_if_two_of_three_are_slow() {
    let (mut sim, hall, members) = open_hall(&[5]);
    hold(&mut sim, members[0], &hall, 25_000);
    members.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(25));
    let slow = &members[1..3];
    slow.iter().for_each(|&id| sim.step_clock(id, -25_000));
    members[..3].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(5));
    members[3..].iter().for_each(|&id| sim.start(id));
    sim.run_for(secs(1));
    sim.accept_time_after_reboot();
    sim.run_for(secs(4));
    assert!(!is_held(&mut sim, members[0], &hall), "a hold is 10 s overdue");
}

/// Whether a hold of 8 s lasts 3 s, if it follows `first` at a leader that resumes from a pause in
/// which no other could be elected.
fn hold_outlasts_a_resumption(first: fn(&mut Sim, NodeId, &ObjectKey)) -> bool {
    let (mut sim, hall, members) = open_hall(&[5]);
    members[3..].iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(3));
    let owner = sim.owner(&hall).unwrap();
    sim.isolate(&[owner]);
    freeze(&mut sim, &[owner], &|sim| sim.run_for(secs(8)));
    sim.mend_links();
    sim.resume(owner);
    first(&mut sim, owner, &hall);
    hold(&mut sim, owner, &hall, 8000);
    sim.run_for(secs(3));
    is_held(&mut sim, owner, &hall)
}

/// Its first turn comes before any peer's message.
#[test]
fn a_hold_that_a_leader_takes_as_it_resumes_does_not_lose_the_pause() {
    let outlasts = hold_outlasts_a_resumption(|_, _, _| {});
    assert!(outlasts, "a hold of 8 s lapsed within 3 s");
}

/// The read's round trip to the other members puts the leader's time right.
#[test]
fn nor_does_one_that_it_takes_after_an_owner_read() {
    assert!(hold_outlasts_a_resumption(|sim, owner, hall| assert!(!is_held(sim, owner, hall))));
}

/// The hall's leader has just resumed from a pause of 8 s, in which no other could be elected. The
/// last `down` members are down, and the processes of the rest stood still while their clocks ran.
fn resume_leader(threads: usize, down: usize, is_hidden: bool) -> (Sim, ObjectKey, NodeId) {
    resume_leader_after(|_| {}, threads, down, is_hidden)
}

/// The pause begins about 3 s after `before`.
fn resume_leader_after(
    before: fn(&mut Sim),
    threads: usize,
    down: usize,
    is_hidden: bool,
) -> (Sim, ObjectKey, NodeId) {
    let mut sim = Sim::threaded(Seed(7), &metros(&[5]), 1, threads);
    let hall = object_key("seatmap", "gig@nyc1");
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 1}));
    sim.run_for(secs(5));
    before(&mut sim);
    let members = Vec::from_iter(sim.nodes());
    let (up, down) = members.split_at(5 - down);
    down.iter().for_each(|&id| sim.crash(id));
    sim.run_for(ms(3050));
    let owner = sim.owner(&hall).unwrap();
    up.iter().for_each(|&id| sim.pause(id));
    match is_hidden {
        true => sim.hide_pause(owner, |sim| sim.run_for(secs(8))),
        false => drop(sim.pause_machine(owner, |sim| sim.run_for(secs(8)))),
    }
    sim.resume(owner);
    (sim, hall, owner)
}

fn hold_request(hall: &ObjectKey) -> Request {
    write_request(hall, "hold", json!({"buyer": "ann", "seats": [0], "ttl_ms": 8000}))
}

fn stamped(sim: &Sim, request: Request) -> Request {
    let key = Some(IdempotencyKey { text: "first".into(), sequence: 0 });
    Request { key, sent: Some(SendTime::At(sim.true_time())), ..request }
}

#[test]
fn nor_whether_it_has_a_stamp_or_the_wall_clock_shows_the_pause() {
    for (threads, down) in [(0, 0), (0, 2), (2, 0), (2, 2)] {
        for (is_hidden, is_stamped) in [(true, false), (true, true), (false, false)] {
            let (mut sim, hall, owner) = resume_leader(threads, down, is_hidden);
            let request = hold_request(&hall);
            let request = if is_stamped { stamped(&sim, request) } else { request };
            let hold = sim.begin_request(owner, request);
            sim.run_for(ms(5));
            sim.nodes().for_each(|id| sim.resume(id));
            assert!(sim.wait_for(hold).unwrap().answer.unwrap().result.is_ok());
            sim.run_for(secs(7));
            let case = (threads, down, is_hidden, is_stamped);
            assert!(is_held(&mut sim, owner, &hall), "it lapsed early: {case:?}");
        }
    }
}

#[test]
fn a_write_that_reads_no_time_does_not_pass_a_timer_that_fell_due_in_the_pause() {
    let set_timer = |sim: &mut Sim| {
        let timer = json!({"token": 1, "after_ms": 6000});
        write(sim, NodeId(0), &diarist_key("lot@nyc1"), "charge_after", timer);
    };
    for threads in [0, 2] {
        let (mut sim, _, owner) = resume_leader_after(set_timer, threads, 0, true);
        let bid = write_request(&diarist_key("lot@nyc1"), "charge", json!({"token": 2}));
        let bid = sim.begin_request(owner, bid);
        sim.run_for(ms(5));
        sim.nodes().for_each(|id| sim.resume(id));
        assert!(sim.wait_for(bid).unwrap().answer.unwrap().result.is_ok());
        sim.run_for(secs(1));
        let diary = sim.diary(owner, "lot@nyc1").unwrap();
        let place = |token| diary.iter().position(|it| *it == Note::Charged { token }).unwrap();
        assert!(place(1) < place(2), "{diary:?}");
    }
}

#[test]
fn a_clients_stamp_shows_the_pause_though_the_gateway_was_paused_too() {
    let (mut sim, hall, members) = open_hall(&[5]);
    members.iter().for_each(|&id| sim.pause(id));
    freeze(&mut sim, &members[..2], &|sim| sim.run_for(secs(6)));
    members[..2].iter().for_each(|&id| sim.resume(id));
    let hold = sim.begin_request(members[1], stamped(&sim, hold_request(&hall)));
    sim.run_for(ms(20));
    members[2..].iter().for_each(|&id| sim.resume(id));
    assert!(sim.wait_for(hold).unwrap().answer.unwrap().result.is_ok());
    sim.run_for(secs(7));
    assert!(is_held(&mut sim, members[2], &hall));
}

/// As when the client runs on the leader's machine.
#[test]
fn assumed_a_hold_is_short_by_a_pause_that_its_clients_clock_shared_with_the_leaders() {
    let (mut sim, hall, owner) = resume_leader(0, 0, true);
    let sent = Some(SendTime::At(Timestamp(sim.true_time().0 - 8000)));
    let hold = sim.begin_request(owner, Request { sent, ..stamped(&sim, hold_request(&hall)) });
    sim.nodes().for_each(|id| sim.resume(id));
    assert!(sim.wait_for(hold).unwrap().answer.unwrap().result.is_ok());
    sim.run_for(secs(3));
    assert!(!is_held(&mut sim, owner, &hall));
}

#[test]
fn a_hold_with_a_stamp_or_from_another_node_waits_for_no_check_of_the_time() {
    for (gateway, is_stamped) in [(0, true), (1, false)] {
        let (mut sim, hall, members) = open_hall(&[5]);
        let request = hold_request(&hall);
        let request = if is_stamped { stamped(&sim, request) } else { request };
        let response = sim.request(members[gateway], request).unwrap();
        assert_eq!(response.timing.queue, Duration::ZERO);
    }
}

#[test]
fn a_callers_later_write_does_not_pass_one_that_waits_for_a_check_of_the_time() {
    let (mut sim, hall, members) = open_hall(&[5]);
    let hold = sim.begin_request(members[0], hold_request(&hall));
    let release = write_request(&hall, "release", json!({"buyer": "ann", "seats": [0]}));
    assert!(answer(&mut sim, members[0], release).result.is_ok());
    assert!(sim.wait_for(hold).unwrap().timing.queue > Duration::ZERO);
    assert!(!is_held(&mut sim, members[0], &hall));
}

/// Its nodes have run for long enough to have read London's clocks.
fn open_hall_beside_london() -> (Sim, ObjectKey, Vec<NodeId>) {
    let (mut sim, hall, members) = open_hall(&[5, 5]);
    sim.run_for(secs(65));
    (sim, hall, members)
}

/// Stops New York's monotonic clocks for `span`. Its wall clocks are set `later`.
fn pause_metro(sim: &mut Sim, members: &[NodeId], span: Duration, later: Duration) {
    freeze(sim, members, &|sim| sim.run_for(span));
    if !later.is_zero() {
        members.iter().for_each(|&id| sim.resume(id));
        sim.run_for(later);
    }
    members.iter().for_each(|&id| sim.step_clock(id, 0));
    members.iter().for_each(|&id| sim.resume(id));
}

#[test]
fn a_metro_that_was_paused_catches_up_with_another_once_its_wall_clocks_are_set() {
    for (span, later) in [(8, 0), (40, 0), (40, 15)] {
        let (mut sim, hall, members) = open_hall_beside_london();
        hold(&mut sim, members[0], &hall, 1000 * (span + later));
        pause_metro(&mut sim, &members, secs(span), secs(later));
        sim.run_for(secs(1));
        assert!(!is_held(&mut sim, members[0], &hall), "overdue after a pause of {span} s");
    }
}

#[test]
fn a_hold_that_reaches_that_metro_as_it_resumes_lasts_its_time() {
    let (mut sim, hall, members) = open_hall_beside_london();
    pause_metro(&mut sim, &members, secs(15), Duration::ZERO);
    hold(&mut sim, members[1], &hall, 8000);
    sim.run_for(secs(3));
    sim.accept_time();
    sim.run_for(secs(4));
    assert!(is_held(&mut sim, members[0], &hall));
}

/// London's time is then where New York's wall clocks are, just as after a pause.
#[test]
fn a_metro_that_was_not_paused_does_not_follow_another_that_accepts_a_jump() {
    let (mut sim, hall, members) = open_hall_beside_london();
    hold(&mut sim, members[0], &hall, 600_000);
    sim.nodes().for_each(|id| sim.step_clock(id, 3_600_000));
    sim.run_for(secs(1));
    sim.others(&members).into_iter().for_each(|id| sim.accept_time_at(id));
    sim.run_for(secs(70));
    assert!(is_held(&mut sim, members[0], &hall));
}

/// Its wall clocks stay behind, and three that agree are believed.
#[test]
fn assumed_a_metro_that_was_paused_stays_late_until_its_wall_clocks_are_set() {
    let (mut sim, hall, members) = open_hall_beside_london();
    hold(&mut sim, members[0], &hall, 30_000);
    freeze(&mut sim, &members, &|sim| sim.run_for(secs(40)));
    members.iter().for_each(|&id| sim.resume(id));
    sim.run_for(secs(10));
    assert!(is_held(&mut sim, members[0], &hall), "though the hold is 20 s overdue");
    members.iter().for_each(|&id| sim.step_clock(id, 0));
    sim.run_for(secs(1));
    assert!(!is_held(&mut sim, members[0], &hall));
}
