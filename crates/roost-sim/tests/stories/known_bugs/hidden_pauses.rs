//! Snapshots rest on clocks, so a pause that stops all of a machine's clocks makes them stale.

use roost_sim::{Ask, Call};

use super::setup::{cluster, register_in};
use crate::holds;
use crate::roll_calls::first_answer_after_a_pause;
use crate::snapshots::warm;

// A machine with a snapshot copy is paused with its clocks, and its packets are lost meanwhile.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_snapshot_is_at_most_two_seconds_stale_after_a_pause_that_no_clock_shows() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, reader) = (register_in(&mut sim, "nyc1"), sim.node("lon3"));
    warm(&mut sim, &[reader], &register);
    let read = Ask::new(&register, Call::Get).snapshot();
    let reply = first_answer_after_a_pause(&mut sim, reader, read);
    assert!(reply.is_none() || reply == holds(2), "KNOWN BUG: {reply:?}, 3 s after a write of 2");
}
