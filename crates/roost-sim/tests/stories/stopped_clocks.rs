//! A machine whose clocks stood still while its hypervisor paused it gives no old value, if
//! anything at all shows that time has passed.

use roost_sim::{Ask, Call, ms, secs};

use crate::known_bugs::setup::{cluster, register_in};
use crate::roll_calls::first_answer_after_a_pause;
use crate::snapshots::{keep_reading, read, warm};
use crate::{cluster_with_register, holds, put};

#[test]
fn an_owner_whose_wall_clock_alone_shows_the_pause_gives_up_its_lease() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.isolate(&[owner]);
    sim.pause_machine(owner, |sim| put(sim, sim.node("nyc2"), &register, 2));
    let read = sim.begin(owner, Ask::new(&register, Call::Get));
    sim.resume(owner);
    assert!(sim.wait_for(read).unwrap().answer.is_err());
    sim.finish();
}

#[test]
fn a_reader_whose_clocks_all_stood_still_learns_of_it_from_any_peer() {
    let (mut sim, register, owner) = cluster_with_register();
    let reader = sim.node("lon3");
    warm(&mut sim, &[reader], &register);
    assert_eq!(read(&mut sim, reader, &register, Call::Get), (holds(1), true));
    let nodes: Vec<_> = sim.nodes().collect();
    sim.partition(&nodes[..5], &nodes[5..]);
    let paused_for = sim.pause_machine(reader, |sim| {
        put(sim, owner, &register, 2);
        sim.run_for(secs(5));
    });
    sim.step_clock(reader, -(paused_for.as_millis() as i64));
    sim.resume(reader);
    assert_eq!(read(&mut sim, reader, &register, Call::Get).0, None);
    sim.finish();
}

#[test]
fn a_relay_whose_clock_stood_still_passes_on_no_old_proof() {
    for relay in ["lon1", "lon2", "lon3", "lon4", "lon5"] {
        let (mut sim, register, owner) = cluster_with_register();
        let (nodes, relay): (Vec<_>, _) = (sim.nodes().collect(), sim.node(relay));
        let (nyc, london) = nodes.split_at(5);
        let (readers, get) =
            (sim.others(&[nyc, &[relay]].concat()), Ask::new(&register, Call::Get));
        warm(&mut sim, london, &register);
        warm(&mut sim, london, &register);
        sim.partition(nyc, london);
        sim.pause_machine(relay, |sim| {
            put(sim, owner, &register, 2);
            keep_reading(sim, &readers, &get, ms(100), ms(2100));
        });
        sim.resume(relay);
        keep_reading(&mut sim, &readers, &get, ms(100), secs(2));
        sim.finish();
    }
}

/// Its packets are lost meanwhile, so until it hears a peer it is just as if no time had passed.
#[test]
fn assumed_a_snapshot_is_stale_just_after_a_pause_that_no_clock_shows() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, reader) = (register_in(&mut sim, "nyc1"), sim.node("lon3"));
    warm(&mut sim, &[reader], &register);
    let read = Ask::new(&register, Call::Get).snapshot();
    assert_eq!(
        first_answer_after_a_pause(&mut sim, reader, read),
        holds(1),
        "3 s after a write of 2"
    );
}
