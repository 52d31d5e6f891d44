//! Expiry after a power cut of every machine, which no clock has measured.

use roost_sim::{Sim, secs};
use serde_json::Value;

use super::expiry::{HourCode, issued_under, secret};

fn after_a_power_cut(outage_s: u64, jump_s: i64) -> Sim {
    let mut sim = issued_under::<HourCode>();
    sim.nodes().for_each(|id| sim.crash(id));
    sim.run_for(secs(outage_s));
    sim.nodes().for_each(|id| sim.step_clock(id, 1000 * jump_s));
    sim.nodes().for_each(|id| sim.start(id));
    sim.run_for(secs(10));
    sim.nodes().for_each(|id| sim.step_clock(id, 0));
    sim.run_for(secs(3));
    sim.accept_time_after_reboot();
    sim
}

#[test]
fn an_object_has_the_rest_of_its_span_and_no_more_after_a_power_cut_that_outlasts_it() {
    let mut sim = after_a_power_cut(3700, 0);
    sim.wait_until_healthy();
    sim.set_time(3_590_000);
    assert_eq!(secret(&mut sim), 4711);
    sim.set_time(3_605_000);
    assert_eq!(secret(&mut sim), Value::Null);
}

#[test]
fn clocks_that_all_jump_forward_in_a_power_cut_expire_no_object() {
    assert_eq!(secret(&mut after_a_power_cut(5, 3695)), 4711, "it had most of an hour left");
}
