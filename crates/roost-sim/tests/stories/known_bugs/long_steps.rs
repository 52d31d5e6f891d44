//! A step that outlasts the promises which its node has asked for.

use std::time::Duration;

use roost_sim::{Call, CpuCosts, ms, secs};

use super::setup::{cluster, register_in};
use crate::put;

fn elections_after_one_write_that_takes(cost: Duration) -> u64 {
    let mut sim = cluster(&[5], 1);
    let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    // Only a shard that is in use asks for short promises.
    for _ in 0..1000 {
        put(&mut sim, owner, &register, 1);
        sim.run_for(ms(10));
    }
    let before = sim.total(|counters| counters.elections);
    sim.charge_for_cpu(CpuCosts { write: cost, ..CpuCosts::MEASURED });
    sim.call(owner, &register, Call::Put { value: 2 });
    sim.run_for(secs(2));
    sim.total(|counters| counters.elections) - before
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_one_long_step_on_a_calm_node_costs_no_lease() {
    assert_eq!(elections_after_one_write_that_takes(ms(100)), 0);
    let elections = elections_after_one_write_that_takes(ms(400));
    assert!(elections == 0, "KNOWN BUG: followers took it for dead, in {elections} elections");
}
