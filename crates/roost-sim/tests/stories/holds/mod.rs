//! Holds lapse on time, and purchases stay, when their site is lost and the clocks disagree.

mod floods;
mod late_snapshots;

use roost_sim::{Seed, Sim, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};

#[test]
fn holds_lapse_within_two_seconds_through_the_loss_of_their_site() {
    for (seed, ttl_ms) in (0..12).zip([20, 400, 3_000].into_iter().cycle()) {
        let mut sim = Sim::new(Seed(seed));
        let (hall, owner) = (object_key("seatmap", "gig@nyc1"), sim.node("nyc1"));
        // The worst case: the hold is timed by the fastest clock, and ended by the slowest.
        sim.step_clock(owner, 250);
        write(&mut sim, owner, &hall, "create", json!({"seats": 2}));
        write(&mut sim, owner, &hall, "hold", json!({"buyer": "ann", "seats": [0], "ttl_ms": 100}));
        write(&mut sim, owner, &hall, "buy", json!({"buyer": "ann", "seats": [0]}));
        let due = sim.now() + ms(ttl_ms);
        let hold = json!({"buyer": "bob", "seats": [1], "ttl_ms": ttl_ms});
        write(&mut sim, owner, &hall, "hold", hold);
        sim.destroy(owner);
        sim.crash(sim.node("nyc2"));

        let gateway = sim.node("nyc5");
        while read(&mut sim, gateway, &hall, "chart", json!({})) != "s." {
            assert!(sim.now() < due + secs(2));
            sim.run_for(ms(10));
        }
        assert!((due..due + secs(2)).contains(&sim.now()));
        sim.finish();
    }
}
