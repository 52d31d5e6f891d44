//! A callback that was held up never finds what a timer should have ended by then.

use roost_sim::{Sim, secs};
use serde_json::json;

use super::app::MigratedHall;
use super::{MANY_SEATS, call, cluster_with_hall, deploy, hall, is_write_applied, notes};
use crate::raw::inspect;

/// The answer takes about a second.
fn buy_and_cancel_in(sim: &mut Sim, ms: u64) {
    call(sim, "note_in", json!({"what": "cancelled", "ms": ms}));
    call(sim, "buy", json!({"first_ms": 700}));
}

#[test]
fn a_hold_lapses_before_a_payment_that_a_migration_has_held_up_beyond_its_end() {
    for ms in [3000, 300] {
        let mut sim = cluster_with_hall(MANY_SEATS);
        buy_and_cancel_in(&mut sim, ms);
        deploy::<MigratedHall>(&mut sim, 2);
        sim.slow_down("note", secs(1));
        assert!(!is_write_applied(&mut sim));
        assert_eq!(notes(&mut sim), [""; 0]);
        while inspect(&mut sim, &hall()).schema == Some(1) {
            sim.run_for(secs(1));
        }
        sim.run_for(secs(5));
        assert_eq!(notes(&mut sim), ["cancelled", "bought"]);
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_timer_waits_for_a_callback_that_came_in_time_and_has_failed() {
    let mut sim = cluster_with_hall(1);
    sim.nodes().for_each(|id| sim.block(id, "bought"));
    buy_and_cancel_in(&mut sim, 3000);
    sim.run_for(secs(5));
    assert_eq!(notes(&mut sim), [""; 0], "KNOWN BUG: an order that was paid is cancelled");
}
