//! A watch shows each change soon after it commits, wherever its object goes.

use std::time::Duration;

use roost_core::io::ClientId;
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, metros, ms, secs};

use crate::raw::confine_to_nyc;
use crate::{cluster_with_register, holds, put};

/// One way across the ocean, and the 250 ms that are promised beyond it.
const PROMPTLY: Duration = ms(38 + 250);

#[track_caller]
fn assert_shows(sim: &mut Sim, watch: ClientId, reply: Option<Reply>, within: Duration) {
    assert!(sim.run_until(within, |sim| sim.watched(watch) == reply), "{:?}", sim.watched(watch));
}

#[test]
fn a_watch_sees_its_object_born_deleted_and_born_again() {
    let mut sim = Sim::new(Seed(7));
    let (register, writer) = (Object::new(Class::Register, "price@nyc2"), sim.node("nyc1"));
    let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
    assert_shows(&mut sim, watch, Some(Reply::Null), PROMPTLY);
    for (value, pause) in [(1, ms(1300)), (2, ms(10)), (3, secs(30))] {
        sim.run_for(pause);
        put(&mut sim, writer, &register, value);
        assert_shows(&mut sim, watch, holds(value), PROMPTLY);
        sim.call(writer, &register, Call::Delete);
        assert_shows(&mut sim, watch, Some(Reply::Null), PROMPTLY);
    }
    sim.finish();
}

#[test]
fn a_watch_keeps_up_with_an_object_that_moves_while_it_is_written() {
    let (mut sim, register, owner) = cluster_with_register();
    let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
    for (round, site) in (0..).zip(["nyc4", "lon1", "nyc2", "lon3", "nyc1"]) {
        sim.begin_move(owner, &register.key, sim.site(site));
        for value in 10 * round + 2..10 * round + 10 {
            put(&mut sim, owner, &register, value);
            assert_shows(&mut sim, watch, holds(value), PROMPTLY);
        }
    }
    sim.finish();
}

#[test]
fn watches_in_every_region_keep_up_through_moves_between_regions() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5; 4]), 1);
    let register = Object::new(Class::Register, "price@nyc1");
    let mut owner = sim.node("nyc1");
    put(&mut sim, owner, &register, 1);
    let watches: Vec<_> = sim.nodes().map(|node| sim.watch(node, &register, Call::Get)).collect();
    let furthest = sim.map().rtt(sim.site("nyc1"), sim.site("gru1")) / 2;
    for (round, site) in (1..).zip(["lon2", "gru3", "sin4", "nyc2", "sin1", "gru5"]) {
        sim.run_for(secs(8));
        sim.begin_move(owner, &register.key, sim.site(site));
        for value in 10 * round..10 * round + 10 {
            owner = sim.owner(&register.key).unwrap_or(owner);
            put(&mut sim, owner, &register, value);
            let all_show = |sim: &Sim| watches.iter().all(|&it| sim.watched(it) == holds(value));
            assert!(sim.run_until(furthest + ms(250), all_show), "{value}, moving to {site}");
        }
    }
    sim.finish();
}

#[test]
fn a_watch_outlives_the_owners_site() {
    let (mut sim, register, owner) = cluster_with_register();
    let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
    sim.run_for(secs(1));
    sim.destroy(owner);
    sim.run_for(secs(2));
    let survivor = sim.node("nyc3");
    put(&mut sim, survivor, &register, 2);
    assert_shows(&mut sim, watch, holds(2), PROMPTLY);
    sim.finish();
}

/// Silences the owner of a busy register that all other nodes watch, and writes to it. Gives how long
/// after the write's answer the last watch showed it.
fn lag_after_losing_the_owner(seed: u64, every_node_calls: bool) -> Duration {
    let mut sim = Sim::in_world(Seed(seed), &metros(&[6, 5, 5]), 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    let others = Vec::from_iter(sim.nodes().filter(|&it| it != owner));
    let watches = Vec::from_iter(others.iter().map(|&it| sim.watch(it, &register, Call::Get)));
    // Each seed loses the owner at another point between two beats.
    for _ in 0..400 + 5 * seed {
        sim.begin(owner, Ask::new(&register, Call::Put { value: 1 }));
        sim.run_for(ms(10));
    }
    sim.crash(owner);
    for &gateway in others.iter().filter(|_| every_node_calls) {
        sim.begin(gateway, Ask::new(&register, Call::Get));
    }
    put(&mut sim, others[0], &register, 2);
    let written_at = sim.now();
    assert!(sim.run_until(secs(3), |sim| watches.iter().all(|&it| sim.watched(it) == holds(2))));
    sim.now() - written_at
}

#[test]
fn watches_turn_to_a_new_leader_as_soon_as_a_call_has_found_it() {
    let lags = Vec::from_iter((0..7).map(|seed| lag_after_losing_the_owner(seed, true)));
    assert!(lags.iter().all(|&lag| lag < ms(250)), "{lags:?}");
}

#[test]
fn a_node_that_only_watches_asks_who_leads_once_a_proof_is_late() {
    let lags = Vec::from_iter((0..7).map(|seed| lag_after_losing_the_owner(seed, false)));
    assert!(lags.iter().all(|&lag| lag < ms(600)), "{lags:?}");
}

#[test]
fn a_watch_from_outside_an_objects_sites_works_without_a_copy() {
    let (mut sim, register, owner) = cluster_with_register();
    confine_to_nyc(&mut sim, &register.key);
    let far = sim.node("lon3");
    let watch = sim.watch(far, &register, Call::Get);
    for value in 2..12 {
        sim.run_for(ms(37 * value));
        put(&mut sim, owner, &register, value);
        assert_shows(&mut sim, watch, holds(value), PROMPTLY);
    }
    assert_eq!(sim.core(far).unwrap().snapshots().stats().bytes, 0);
    sim.finish();
}

/// A node that turns to another holder may still be feeding that very node.
#[test]
fn nodes_that_feed_each_other_do_not_bounce_news_of_an_unborn_object() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let register = Object::new(Class::Register, "price@nyc4");
    let [passer_by, lost, first, owner, last] =
        ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|site| sim.node(site));
    let lasting = [first, owner, last, lost].map(|gateway| {
        sim.run_for(ms(100));
        sim.watch(gateway, &register, Call::Get)
    });
    sim.run_for(secs(1));
    sim.crash(lost);
    let passing = sim.watch(passer_by, &register, Call::Get);
    sim.run_for(ms(100));
    sim.unwatch(passing);

    let packets_before = sim.packets_sent();
    sim.run_for(secs(2));
    let packets = sim.packets_sent() - packets_before;
    assert!(packets < 1000, "{packets} packets, where heartbeats and renewals take about 650");
    put(&mut sim, owner, &register, 1);
    lasting[..3].iter().for_each(|&watch| assert_shows(&mut sim, watch, holds(1), ms(250)));
    sim.finish();
}
