//! What an export or an import still gets wrong.

use std::time::Duration;

use roost_sim::{Seed, Sim, metros, object_key, secs};
use serde_json::json;

use crate::raw::{inspect, write};

fn successor(sim: Sim, after: Duration) -> Sim {
    sim.into_successor(&metros(&[5, 5]), after)
}

/// A cart is imported a day after it expired in the old cluster.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_import_does_not_start_an_objects_expiry_anew() {
    let (mut sim, cart) = (Sim::new(Seed(7)), object_key("cart", "ann"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &cart, "add", json!({"item": "poster", "qty": 1}));
    let backup = sim.export();

    let mut sim = successor(sim, Duration::from_hours(31 * 24));
    assert_eq!(sim.import(&backup), 1);
    sim.run_for(secs(20));
    assert!(!inspect(&mut sim, &cart).exists, "KNOWN BUG: it is back for another 30 days");
}
