//! What placement promises, on seeded traces.

use std::time::Duration;

use crate::policies::{Roost, Score, best_fixed, replay};
use crate::traces::{START, Trace, World};

fn worlds() -> impl Iterator<Item = (u64, World)> {
    (0..20).map(|seed| (seed, World::new(seed)))
}

/// Few requests cannot tell the sites of a metro apart, so the object may yet move within it.
#[test]
fn shifted_demand_is_followed_within_ten_seconds() {
    for (seed, mut world) in worlds() {
        for (rate, most_moves) in [(5.0, 3), (50.0, 2), (2000.0, 1)] {
            let trace = world.shift(rate);
            let Score { moves: all, far_moves: moves, .. } =
                replay(&world.map, &trace, Roost::default());
            assert!(all.len() <= most_moves, "{all:?} with seed {seed}, {rate}/s");
            let shift = START + Duration::from_secs(30);
            assert_eq!(moves.len(), 1, "seed {seed}, {rate}/s");
            assert!(
                (shift..shift + Duration::from_secs(10)).contains(&moves[0]),
                "seed {seed}, {rate}/s"
            );
        }
    }
}

#[test]
fn a_hop_that_did_not_pay_does_not_slow_a_shift_abroad() {
    let mut world = World::new(0);
    let trace = world.hop_then_shift();
    let Score { moves, far_moves, .. } = replay(&world.map, &trace, Roost::default());
    let shift = START + Duration::from_secs(110);
    assert!(moves.len() <= 4, "{moves:?}");
    let [there, back] = far_moves[..] else { panic!("{far_moves:?}") };
    assert!(moves.iter().any(|&hop| there < hop && hop < shift), "{moves:?}");
    assert!((shift..shift + Duration::from_secs(10)).contains(&back), "{moves:?}");
}

#[test]
fn a_cart_follows_its_user_within_five_requests() {
    let mut world = World::new(0);
    let trace = world.traveller();
    let moves = replay(&world.map, &trace, Roost::default()).moves;
    assert_eq!(moves.len(), 4);
    for (continent, moved) in (1..).zip(moves) {
        assert!(moved < trace[30 * continent + 5].0, "on continent {continent}");
    }
}

/// A new object's first few requests may agree by chance, and nothing tells them from a rush. So one
/// in five may make one move more than an object that has had sixteen.
fn assert_one_move_at_most(rates: &[f64], trace_at: fn(&mut World, f64) -> Trace) {
    let (mut traces, mut second_moves) = (0, 0);
    for (seed, mut world) in worlds() {
        for &rate in rates {
            let trace = trace_at(&mut world, rate);
            let (first, rest) = trace.split_at(16);
            let known = replay(&world.map, &rest.to_vec(), Roost::after(&world.map, first));
            let new = replay(&world.map, &trace, Roost::default());
            let (new, known) = (new.moves.len(), known.moves.len());
            assert!(new <= 2 && known <= 1, "{new} and {known} moves with seed {seed} at {rate}/s");
            (traces, second_moves) = (traces + 1, second_moves + usize::from(new == 2));
        }
    }
    assert!(5 * second_moves <= traces, "{second_moves} of {traces} new objects moved twice");
}

#[test]
fn even_demand_causes_one_move_at_most() {
    assert_one_move_at_most(&[0.5, 2.0, 20.0, 200.0], World::even);
}

/// From a quarter of a second to half a minute.
fn stays() -> impl Iterator<Item = f64> {
    (0..=50).map(|step| 0.25 * 1.1f64.powi(step))
}

fn over_best_fixed(world: &World, trace: &Trace) -> f64 {
    replay(&world.map, trace, Roost::default()).mean_ms / best_fixed(&world.map, trace).mean_ms
}

#[test]
fn swings_of_any_period_cost_at_most_a_tenth_more_than_staying_put() {
    for ((seed, mut world), rate) in worlds().zip([200.0, 200.0, 200.0, 1000.0]) {
        for stay in stays() {
            let trace = world.swings(stay, rate);
            let ratio = over_best_fixed(&world, &trace);
            assert!(ratio <= 1.1, "{ratio:.2} with seed {seed}, stays of {stay:.2} s at {rate}/s");
        }
    }
}

#[test]
fn so_do_swings_with_requests_at_random_moments() {
    for (seed, mut world) in worlds() {
        for stay in stays() {
            let trace = world.balanced_swings(stay, 50.0);
            let ratio = over_best_fixed(&world, &trace);
            assert!(ratio <= 1.1, "{ratio:.2} with seed {seed} and stays of {stay:.2} s");
        }
    }
}

/// In one sparse trace, hindsight wins more than a tenth by picking the side that happened to send
/// more. So the fixed owner must serve all the traces.
#[test]
fn so_do_sparse_swings_on_average() {
    let mut world = World::new(0);
    for rate in [5.0, 10.0, 20.0] {
        for stay in stays().step_by(2) {
            let traces: Vec<_> = (0..100).map(|_| world.poisson_swings(stay, rate)).collect();
            let total_ms = |trace: &Trace| {
                replay(&world.map, trace, Roost::default()).mean_ms * trace.len() as f64
            };
            let all = traces.concat();
            let mean_ms = traces.iter().map(total_ms).sum::<f64>() / all.len() as f64;
            let ratio = mean_ms / best_fixed(&world.map, &all).mean_ms;
            assert!(ratio <= 1.1, "{ratio:.2} with stays of {stay:.2} s at {rate}/s");
        }
    }
}

#[test]
fn long_stays_cost_at_most_three_fifths_of_staying_put() {
    for (seed, mut world) in worlds() {
        let trace = world.swings(30.0, 20.0);
        let ratio = over_best_fixed(&world, &trace);
        assert!(ratio <= 0.6, "{ratio:.2} with seed {seed}");
    }
}

#[test]
fn a_steady_tie_between_two_continents_causes_one_move_at_most() {
    assert_one_move_at_most(&[10.0, 100.0], World::evenly_split);
}

#[test]
fn a_rush_on_a_new_object_is_followed_within_300_ms_whatever_its_strays() {
    for (seed, mut world) in worlds() {
        for rate in [100.0, 1000.0] {
            let trace = world.rush(rate);
            let moves = replay(&world.map, &trace, Roost::default()).far_moves;
            let last = moves.last().expect("it moves").since(START);
            assert!(last <= Duration::from_millis(300), "{last:?} with seed {seed} at {rate}/s");
        }
    }
}

#[test]
fn a_round_of_five_continents_causes_two_moves_at_most() {
    for (seed, mut world) in worlds() {
        for rate in [5.0, 20.0, 100.0, 1000.0] {
            let trace = world.round(1.0, rate);
            for policy in [Roost::default(), Roost::large()] {
                let moves = replay(&world.map, &trace, policy).moves.len();
                assert!(moves <= 2, "{moves} moves with seed {seed} at {rate}/s");
            }
        }
    }
}
