//! A watch is current or says that it is stalled, and one watch's trouble is not another's.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_sim::{Call, Class, Object, Reply, Seed, Sim, metros, ms, secs};

use crate::raw::confine_to_nyc;
use crate::{cluster_with_register, holds, put};

/// A poll's wait and its round trips across the ocean.
const BY_POLLING: Duration = ms(500);
/// The longest that an answer may be old with no word of a stall.
const UNPROVED: Duration = secs(5);

fn cluster_with_hall() -> (Sim, Object) {
    let (mut sim, hall) = (Sim::new(Seed(7)), Object::new(Class::SeatMap, "hall@nyc1"));
    sim.call(sim.node("nyc1"), &hall, Call::Create { seats: 100 }).unwrap();
    (sim, hall)
}

fn hold(sim: &mut Sim, hall: &Object, seat: u32) {
    let call = Call::Hold { buyer: 1, seats: vec![seat], ttl_ms: 7000 };
    sim.call(sim.node("nyc1"), hall, call).unwrap();
}

/// Watches whether each of that many buyers, who all join, has been admitted.
fn watch_positions(sim: &mut Sim, queue: &Object, buyers: u64) -> Vec<ClientId> {
    for buyer in 0..buyers {
        sim.call(sim.node("nyc1"), queue, Call::Join { buyer }).unwrap();
    }
    confine_to_nyc(sim, &queue.key);
    let far = sim.node("lon1");
    let watches =
        Vec::from_iter((0..buyers).map(|buyer| sim.watch(far, queue, Call::Position { buyer })));
    run_until_all(sim, secs(30), &watches, |sim, watch| sim.watched(watch).is_some());
    watches
}

#[track_caller]
fn run_until_all(
    sim: &mut Sim,
    limit: Duration,
    watches: &[ClientId],
    holds: impl Fn(&Sim, ClientId) -> bool,
) {
    sim.run_until(limit, |sim| watches.iter().rev().all(|&watch| holds(sim, watch)));
    let others = watches.iter().filter(|&&watch| !holds(sim, watch)).count();
    assert_eq!(others, 0, "of {} watches, after {limit:?}", watches.len());
}

#[test]
fn a_slow_watch_holds_up_no_watch_of_another_method() {
    let (mut sim, hall) = cluster_with_hall();
    let (owner, far) = (sim.node("nyc1"), sim.node("lon3"));
    sim.watch(far, &hall, Call::Seat { seat: 0 });
    let counts = sim.watch(far, &hall, Call::Counts);
    sim.run_for(secs(1));
    sim.slow_down("seat", secs(3));
    for seat in 0..40 {
        hold(&mut sim, &hall, seat);
        let truth = sim.call(owner, &hall, Call::Counts);
        assert!(sim.run_until(ms(250), |sim| sim.watched(counts) == truth), "seat {seat}");
    }
    sim.slow_down("seat", ms(0));
    sim.finish();
}

#[test]
fn slow_watches_of_one_method_take_turns() {
    let (mut sim, hall) = cluster_with_hall();
    let far = sim.node("lon3");
    let watches = [0, 1, 2].map(|seat| sim.watch(far, &hall, Call::Seat { seat }));
    sim.run_for(secs(1));
    let free = sim.watched(watches[2]);
    sim.slow_down("seat", ms(190));
    for seat in 0..80 {
        hold(&mut sim, &hall, seat);
        sim.run_for(ms(15));
    }
    assert!(watches.iter().all(|&it| sim.watched(it) != free && !sim.is_stalled(it)));
    sim.slow_down("seat", ms(0));
    sim.finish();
}

#[test]
fn a_watch_whose_handler_hangs_says_that_it_is_stalled() {
    let (mut sim, register, owner) = cluster_with_register();
    let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
    sim.run_for(secs(1));
    sim.slow_down("get", secs(10));
    put(&mut sim, owner, &register, 2);
    assert!(sim.run_until(ms(2500), |sim| sim.is_stalled(watch)));
    sim.slow_down("get", ms(0));
    assert!(sim.run_until(secs(10), |sim| !sim.is_stalled(watch)));
    assert_eq!(sim.watched(watch), holds(2));
    sim.finish();
}

#[test]
fn many_watches_of_a_confined_object_share_one_poll_and_all_see_a_change() {
    let (mut sim, queue) = (Sim::new(Seed(7)), Object::new(Class::Queue, "sale@nyc1"));
    let watches = watch_positions(&mut sim, &queue, 2000);
    let waiting = watches.iter().map(|&it| (it, sim.watched(it)));
    let waiting = std::collections::BTreeMap::from_iter(waiting);

    let turns = sim.total(|counters| counters.turns);
    sim.run_for(secs(6));
    let polls = sim.total(|counters| counters.turns) - turns;
    assert!(polls <= 31, "{polls} polls of an object that did not change");
    assert!(!watches.iter().any(|&it| sim.is_stalled(it)));

    sim.call(sim.node("nyc1"), &queue, Call::Admit { count: 2000 }).unwrap();
    run_until_all(&mut sim, ms(1500), &watches, |sim, it| sim.watched(it) != waiting[&it]);
}

#[test]
fn watches_that_wait_long_for_their_polls_say_that_they_are_stalled() {
    let (mut sim, queue) = (Sim::new(Seed(7)), Object::new(Class::Queue, "sale@nyc1"));
    let watches = watch_positions(&mut sim, &queue, 300);
    let waiting = watches.iter().map(|&it| (it, sim.watched(it)));
    let waiting = std::collections::BTreeMap::from_iter(waiting);
    sim.slow_down("position", ms(50));
    sim.call(sim.node("nyc1"), &queue, Call::Admit { count: 300 }).unwrap();
    let has_news = |sim: &Sim, it| sim.watched(it) != waiting[&it];
    run_until_all(&mut sim, secs(3), &watches, |sim, it| has_news(sim, it) || sim.is_stalled(it));
    sim.slow_down("position", ms(0));
    run_until_all(&mut sim, secs(10), &watches, |sim, it| has_news(sim, it) && !sim.is_stalled(it));
}

#[test]
fn watches_of_lost_objects_all_stall_in_time_and_hold_up_no_others() {
    let (mut sim, register, owner) = cluster_with_register();
    let (nyc, london): (Vec<_>, Vec<_>) = sim.nodes().partition(|&it| sim.site_of(it).0 < 5);
    let gateway = sim.node("nyc5");
    let lost = Vec::from_iter((0..600).map(|number| {
        sim.watch(gateway, &Object::new(Class::Register, &format!("{number}@lon1")), Call::Get)
    }));
    run_until_all(&mut sim, secs(5), &lost, |sim, it| sim.watched(it).is_some());
    sim.partition(&nyc, &london);
    run_until_all(&mut sim, UNPROVED, &lost, Sim::is_stalled);

    for number in 0..5 {
        let unborn = Object::new(Class::Register, &format!("{number}@nyc2"));
        let watch = sim.watch(gateway, &unborn, Call::Get);
        assert!(sim.run_until(ms(100), |sim| sim.watched(watch) == Some(Reply::Null)));
        sim.run_for(secs(2));
        assert!(!sim.is_stalled(watch));
    }
    put(&mut sim, owner, &register, 2);
    sim.heal();
    run_until_all(&mut sim, secs(10), &lost, |sim, it| !sim.is_stalled(it));
}

#[test]
fn a_watch_of_an_unborn_object_stalls_as_soon_as_any_other() {
    let mut sim = Sim::new(Seed(7));
    let gateway = sim.node("lon3");
    // Each is at another point between two polls when the node is cut off.
    let watches = Vec::from_iter((0..12).map(|number| {
        sim.run_for(ms(450));
        sim.watch(gateway, &Object::new(Class::Register, &format!("{number}@nyc1")), Call::Get)
    }));
    assert!(!sim.run_until(secs(10), |sim| watches.iter().any(|&it| sim.is_stalled(it))));
    sim.isolate(&[gateway]);
    run_until_all(&mut sim, UNPROVED, &watches, Sim::is_stalled);
    sim.finish();
}

#[test]
fn a_new_watch_starts_at_once_beside_thousands_of_unborn_objects() {
    let mut sim = Sim::new(Seed(7));
    let gateway = sim.node("lon3");
    let mut all = Vec::new();
    for second in 0..8 {
        let watches = Vec::from_iter((0..700).map(|number| {
            let cart = Object::new(Class::Register, &format!("{second}-{number}@nyc1"));
            sim.watch(gateway, &cart, Call::Get)
        }));
        sim.run_for(BY_POLLING);
        run_until_all(&mut sim, ms(0), &watches, |sim, it| sim.watched(it).is_some());
        sim.run_for(secs(1) - BY_POLLING);
        all.extend(watches);
        assert!(!all.iter().any(|&it| sim.is_stalled(it)));
    }
}

#[test]
fn no_old_answer_is_current_whichever_thread_of_the_gateway_is_held_up() {
    type Act = fn(&mut Sim, NodeId);
    let threads: [(&str, Act, Act); 3] = [
        ("keeper", Sim::hold_up_keeper, Sim::free_keeper),
        ("watches", Sim::hold_up_watches, Sim::free_watches),
        ("all", Sim::pause, Sim::resume),
    ];
    for (thread, hold_up, free) in threads {
        // These are the owner, the far region's holder, and the nodes that the holder feeds.
        for site in ["nyc1", "lon1", "lon2", "lon3", "lon4", "lon5"] {
            let mut sim = Sim::threaded(Seed(7), &metros(&[5, 5]), 1, 1);
            let register = Object::new(Class::Register, "price@nyc1");
            let (writer, gateway) = (sim.node("nyc2"), sim.node(site));
            put(&mut sim, writer, &register, 1);
            let watch = sim.watch(gateway, &register, Call::Get);
            assert!(!sim.run_until(secs(12), |sim| sim.is_stalled(watch)), "{site} was quiet");

            hold_up(&mut sim, gateway);
            put(&mut sim, writer, &register, 2);
            sim.run_for(UNPROVED);
            let is_wrong = |sim: &Sim| !sim.is_stalled(watch) && sim.watched(watch) != holds(2);
            assert!(!sim.run_until(secs(3), is_wrong), "{thread} of {site}, while held up");
            free(&mut sim, gateway);
            assert!(!sim.run_until(secs(5), is_wrong), "{thread} of {site}, once freed");
            assert!(!sim.is_stalled(watch), "{thread} of {site} stays stalled");
        }
    }
}
