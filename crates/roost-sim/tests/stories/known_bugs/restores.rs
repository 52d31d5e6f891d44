//! What an export or an import still gets wrong.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_sim::{Seed, Sim, metros, object_key, secs};
use serde_json::json;

use crate::raw::{inspect, write};

fn successor(sim: Sim, after: Duration) -> Sim {
    sim.into_successor(&metros(&[5, 5]), after)
}

fn append(sim: &mut Sim, log: &ObjectKey) {
    write(sim, sim.node("nyc4"), log, "append", json!({"value": 0}));
}

/// One owner's clock is 100 ms ahead, which is too little to be outvoted.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_export_never_has_a_clients_second_write_without_its_first() {
    let mut sim = Sim::new(Seed(7));
    let logs = ["first@nyc1", "second@nyc2"].map(|id| object_key("log", id));
    sim.step_clock(sim.node("nyc1"), 100);
    sim.run_for(secs(3));
    let write_both = &mut |sim: &mut Sim| logs.iter().for_each(|log| append(sim, log));
    for _ in 0..5 {
        write_both(&mut sim);
        let backup = sim.export_while(write_both).unwrap();
        let [first, second] = logs.each_ref().map(|log| backup.objects[log][0].version);
        assert!(
            second <= first,
            "KNOWN BUG: the cut has {second:?} of one, and {first:?} before it"
        );
    }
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
