//! Reads rest on clocks, so a pause that stops all of a machine's clocks makes them stale.

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Reply, Sim, secs};

use super::setup::{cluster, register_in};
use crate::snapshots::warm;
use crate::{holds, put};

/// The node misses a write of 2 and the 3 s after it, and then hears a client before any peer.
fn first_answer_after_a_pause(sim: &mut Sim, node: NodeId, ask: Ask) -> Option<Reply> {
    let register = ask.object.clone();
    sim.isolate(&[node]);
    let during = |sim: &mut Sim| {
        put(sim, sim.node("nyc2"), &register, 2);
        sim.run_for(secs(3));
    };
    sim.hide_pause(node, during);
    sim.mend_links();
    sim.resume(node);
    sim.ask(node, ask)
}

// The owner's machine is paused with its clocks, and its packets are lost meanwhile.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_owner_read_is_current_after_a_pause_that_no_clock_shows() {
    let mut sim = cluster(&[5], 1);
    let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    let reply = first_answer_after_a_pause(&mut sim, owner, Ask::new(&register, Call::Get));
    assert!(
        reply.is_none() || reply == holds(2),
        "KNOWN BUG: it read {reply:?} after a write of 2"
    );
}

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
