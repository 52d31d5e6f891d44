//! Random reboots and cuts under any wall clocks, beside an operator who is honest or mistaken.
//!
//! At each step the simulator holds every leader's time to the truth, and these stories earn no excuse.
//! No clock is near enough to steer by, and no wall clock shares the operator's mistake.

use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_sim::{Seed, Sim, Tally, metros, ms, object_key, run_seeds, secs};
use serde_json::json;

use crate::raw::{read, write};
use crate::timed_shop::{DAY_MS, HOUR_MS};

/// With four sites, a metro's shards have a member in the other.
const WORLDS: [&[usize]; 5] = [&[5], &[5], &[7], &[5, 5], &[4, 5]];
const CLOCK_ERRORS_MS: [i64; 7] = [0, 0, 15_000, -15_000, HOUR_MS, -HOUR_MS, 2 * DAY_MS];
const OPERATORS_ERRORS_MS: [i64; 4] = [0, 0, 3000, -420_000];

fn story(seed: Seed) -> Tally {
    let mut random = fastrand::Rng::with_seed(seed.0);
    let mut sim = Sim::in_world(seed, &metros(random.choice(WORLDS).unwrap()), 1);
    let hall = object_key("seatmap", "gig@nyc1");
    write(&mut sim, NodeId(0), &hall, "create", json!({"seats": 1}));
    let hold = json!({"buyer": "ann", "seats": [0], "ttl_ms": 600_000});
    write(&mut sim, NodeId(0), &hall, "hold", hold);
    for _ in 0..4 {
        interrupt(&mut sim, &mut random);
    }
    sim.heal();
    sim.wait_until_healthy();
    assert_eq!(read(&mut sim, NodeId(0), &hall, "chart", json!({})), "h");
    sim.finish()
}

/// Most machines stop, and most of those reboot. They return with other clocks, and perhaps apart.
fn interrupt(sim: &mut Sim, random: &mut fastrand::Rng) {
    let nodes = Vec::from_iter(sim.nodes());
    let mut share = || random.choice([0.5, 0.9, 1.0, 1.0]).unwrap();
    let (stopping, rebooting, shifted) = (share(), share(), share());
    for &id in &nodes {
        if random.f64() < stopping {
            if random.f64() < rebooting { sim.crash(id) } else { sim.kill(id) }
        }
    }
    sim.run_for(random.choice([ms(10), secs(3), secs(25)]).unwrap());
    let common_ms = random.choice(CLOCK_ERRORS_MS).unwrap();
    for &id in &nodes {
        let own_ms = random.choice(CLOCK_ERRORS_MS).unwrap();
        sim.step_clock(id, if random.f64() < shifted { common_ms } else { own_ms });
    }
    sim.heal();
    if random.bool() {
        sim.isolate(&nodes[..random.usize(1..=5)]);
    }
    for _ in 0..3 {
        sim.run_for(random.choice([ms(100), ms(2500)]).unwrap());
        let error_ms = random.choice(OPERATORS_ERRORS_MS).unwrap();
        nodes.iter().filter(|_| random.u8(..4) > 0).for_each(|&id| sim.order_time(id, error_ms));
    }
}

/// Set `ROOST_REBOOTS` for more seeds.
#[test]
fn the_time_is_right_whatever_the_wall_clocks_show_and_whoever_reboots() {
    let count = std::env::var("ROOST_REBOOTS").map_or(40, |count| count.parse().unwrap());
    let summary = run_seeds(0..count, 4, 20, story);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("clocks mended for an order") > 0);
}

#[cfg(debug_assertions)]
#[test]
fn that_check_catches_an_outage_that_wall_clocks_measure_and_an_order_that_is_not_checked() {
    for bug in [Bug::UnmeasuredOutage, Bug::UncheckedTimeOrder] {
        let planted = |seed| {
            bug.plant();
            story(seed)
        };
        let failures = run_seeds(0..40, 1, 1, planted).failures;
        assert!(failures.iter().any(|it| it.1.contains("leads with a time")), "{failures:?}");
    }
}
