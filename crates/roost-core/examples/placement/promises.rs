//! What placement promises, on seeded traces.

use std::time::Duration;

use crate::policies::{Roost, best_fixed, replay};
use crate::traces::{START, World};

fn worlds() -> impl Iterator<Item = (u64, World)> {
    (0..20).map(|seed| (seed, World::new(seed)))
}

#[test]
fn shifted_demand_is_followed_within_ten_seconds() {
    for (seed, mut world) in worlds() {
        for rate in [5.0, 50.0, 2000.0] {
            let trace = world.shift(rate);
            let moves = replay(&world.map, &trace, Roost::default()).moves;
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
fn a_cart_follows_its_user_within_five_requests() {
    let mut world = World::new(0);
    let trace = world.traveller();
    let moves = replay(&world.map, &trace, Roost::default()).moves;
    assert_eq!(moves.len(), 4);
    for (continent, moved) in (1..).zip(moves) {
        assert!(moved < trace[30 * continent + 5].0, "on continent {continent}");
    }
}

#[test]
fn even_demand_causes_one_move_at_most() {
    for (seed, mut world) in worlds() {
        for rate in [0.5, 2.0, 20.0, 200.0] {
            let trace = world.even(rate);
            let moves = replay(&world.map, &trace, Roost::default()).moves.len();
            assert!(moves <= 1, "{moves} moves with seed {seed} at {rate}/s");
        }
    }
}

#[test]
fn swings_of_any_period_cost_at_most_a_tenth_more_than_staying_put() {
    // With only a dozen requests in a stay, the best fixed owner wins more than a tenth by luck.
    let stays = (0..=50).map(|step| 0.25 * 1.1f64.powi(step));
    for ((seed, mut world), rate) in worlds().zip([200.0, 200.0, 200.0, 1000.0]) {
        for stay in stays.clone() {
            let trace = world.swings(stay, rate);
            let ratio = replay(&world.map, &trace, Roost::default()).mean_ms
                / best_fixed(&world.map, &trace).mean_ms;
            assert!(ratio <= 1.1, "{ratio:.2} with seed {seed}, stays of {stay:.2} s at {rate}/s");
        }
    }
}

#[test]
fn long_stays_cost_at_most_three_fifths_of_staying_put() {
    for (seed, mut world) in worlds() {
        let trace = world.swings(30.0, 20.0);
        let ratio = replay(&world.map, &trace, Roost::default()).mean_ms
            / best_fixed(&world.map, &trace).mean_ms;
        assert!(ratio <= 0.6, "{ratio:.2} with seed {seed}");
    }
}

#[test]
fn a_steady_tie_between_two_continents_causes_one_move_at_most() {
    for (seed, mut world) in worlds() {
        for rate in [10.0, 100.0] {
            let trace = world.evenly_split(rate);
            let moves = replay(&world.map, &trace, Roost::default()).moves.len();
            assert!(moves <= 1, "{moves} moves with seed {seed} at {rate}/s");
        }
    }
}
