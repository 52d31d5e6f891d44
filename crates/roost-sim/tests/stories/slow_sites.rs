//! A site whose links are all slow delays an election that needs its vote, and does not prevent it.

use std::time::Duration;

use roost_sim::{Cue, Seed, Sim, metros, ms, secs};

use crate::known_bugs::setup::{nodes_in, register_in, status_at, takes_a_write_within};

fn slow_down(sim: &mut Sim, site: &str, round_trip: Duration) {
    let slow = sim.node(site);
    sim.others(&[slow]).into_iter().for_each(|id| sim.slow_link(slow, id, round_trip));
    sim.run_for(secs(5));
}

fn recovers_from_a_power_cut_with_one_site_at(round_trip: Duration, limit: Duration) -> bool {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    slow_down(&mut sim, "nyc5", round_trip);
    sim.nodes().for_each(|id| sim.crash(id));
    sim.nodes().for_each(|id| sim.start(id));
    sim.stand_by_with_time();
    let recovers = sim.run_until(limit, |sim| sim.health().is_ok());
    sim.mend_links();
    sim.finish();
    recovers
}

#[test]
fn shards_recover_from_a_power_cut_beside_a_slow_site() {
    for round_trip in [350, 500, 700, 1200].map(ms) {
        assert!(
            recovers_from_a_power_cut_with_one_site_at(round_trip, secs(10)),
            "at {round_trip:?}"
        );
    }
}

#[test]
fn shards_recover_beside_a_site_whose_round_trips_take_seconds() {
    for round_trip in [1700, 2500].map(ms) {
        let recovers = recovers_from_a_power_cut_with_one_site_at(round_trip, secs(30));
        assert!(recovers, "at {round_trip:?}");
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_shards_recover_beside_a_site_whose_round_trips_take_five_seconds() {
    let recovers = recovers_from_a_power_cut_with_one_site_at(secs(5), secs(30));
    assert!(recovers, "KNOWN BUG: each member's answer is awaited for 4 s at most");
}

/// Seed 5007686, at about e61c7ee0. The votes wait in its sockets, so its voters only seem slow.
#[test]
fn a_candidate_that_was_paused_waits_no_longer_for_a_voter_that_is_lost_meanwhile() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.restart_all();
    let stands = Cue::Candidacy.comes(&sim);
    assert!(sim.run_until(secs(5), stands));
    let candidate = sim.last_stepped();
    sim.pause(candidate);
    sim.run_for(secs(60));
    let lost = sim.others(&[candidate])[0];
    sim.crash(lost);
    sim.declare_lost(lost);
    sim.resume(candidate);
    sim.finish();
}

#[test]
fn a_shard_fails_over_in_time_though_its_third_member_is_slow() {
    for (seed, slow) in (0..9).zip(["nyc2", "nyc3", "nyc4"].into_iter().cycle()) {
        let mut sim = Sim::in_world(Seed(seed), &metros(&[5]), 1);
        let register = register_in(&mut sim, "nyc1");
        let gateway = sim.node(if slow == "nyc2" { "nyc3" } else { "nyc2" });
        slow_down(&mut sim, slow, ms(500));
        ["nyc1", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
        assert!(takes_a_write_within(&mut sim, secs(5), gateway, &register), "seed {seed}");
    }
}

/// Two members die as a third is cut from the others. The only way round is by another continent.
pub fn fails_over_in_time_by_a_detour_of(round_trip_ms: f64, seed: u64) -> bool {
    let (mut topology, leg_ms) = (metros(&[5, 1]), round_trip_ms / 2.0);
    for site in 0..5 {
        (topology.rtt_ms[site][5], topology.rtt_ms[5][site]) = (leg_ms, leg_ms);
    }
    let mut sim = Sim::in_world(Seed(seed), &topology, 1);
    let register = register_in(&mut sim, "nyc1");
    let [owner, gateway, other, beyond, dead] = nodes_in(&sim, "nyc").try_into().unwrap();
    sim.run_for(secs(3));
    sim.partition(&[gateway, other], &[beyond]);
    [owner, dead].into_iter().for_each(|id| sim.crash(id));
    let is_in_time = takes_a_write_within(&mut sim, secs(5), gateway, &register);
    assert!(takes_a_write_within(&mut sim, secs(5), gateway, &register), "it never recovers");
    is_in_time
}

#[test]
fn a_shard_fails_over_in_time_by_a_long_detour() {
    assert!((0..5).all(|seed| fails_over_in_time_by_a_detour_of(220.0, seed)));
}

#[test]
fn a_successor_waits_for_the_slow_vote_that_it_needs() {
    for slow in ["nyc2", "nyc3"] {
        let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
        let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
        slow_down(&mut sim, slow, ms(500));
        ["nyc4", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
        assert!(takes_a_write_within(&mut sim, secs(5), owner, &register));
        let (shard, _) = sim.holding_lease(&register.key).expect("it serves");
        let term = |sim: &Sim| status_at(sim, owner, shard).expect("it is a member").term;
        let before = term(&sim);
        sim.drain(owner);
        assert!(
            sim.run_until(secs(5), |sim| sim.owner(&register.key).is_some_and(|it| it != owner))
        );
        assert_eq!(term(&sim), before.next(), "with {slow} slow");
    }
}
