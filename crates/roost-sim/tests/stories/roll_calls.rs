//! An owner read rests on a quorum's answer, and on no clock.

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Reply, Sim, ms, secs};

use crate::known_bugs::setup::{cluster, register_in};
use crate::{get, holds, put};

/// The node misses a write of 2 and the 3 s after it, and then hears a client before any peer.
pub fn first_answer_after_a_pause(sim: &mut Sim, node: NodeId, ask: Ask) -> Option<Reply> {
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
fn an_owner_read_is_current_after_a_pause_that_no_clock_shows() {
    let mut sim = cluster(&[5], 1);
    let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    let reply = first_answer_after_a_pause(&mut sim, owner, Ask::new(&register, Call::Get));
    assert!(reply.is_none() || reply == holds(2), "it read {reply:?} after a write of 2");
}

#[test]
fn so_is_a_refusal_that_writes_nothing() {
    let mut sim = cluster(&[5], 1);
    let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    let swap = Ask::new(&register, Call::Cas { expect: Some(2), value: 3 });
    first_answer_after_a_pause(&mut sim, owner, swap);
    sim.finish();
}

#[test]
fn one_silent_follower_costs_a_read_a_few_milliseconds() {
    for site in ["nyc2", "nyc3", "nyc4", "nyc5"] {
        let mut sim = cluster(&[5], 1);
        let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
        sim.crash(sim.node(site));
        for _ in 0..20 {
            let asked = sim.now();
            assert_eq!(get(&mut sim, owner, &register), holds(1));
            assert!(sim.now() - asked < ms(10), "{:?}", sim.now() - asked);
            sim.run_for(ms(13));
        }
    }
}

// Two members are dead, the links to the other two take 250 ms, and 50 reads come each second.
#[test]
fn a_busy_owner_answers_reads_over_slow_links() {
    let mut sim = cluster(&[5], 1);
    let (register, owner) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    let read_for = |sim: &mut Sim, seconds: u32| {
        for _ in 0..50 * seconds {
            sim.begin(owner, Ask::new(&register, Call::Get));
            sim.run_for(ms(20));
        }
        sim.poll_all().filter(|(_, it)| it.as_ref().unwrap().answer.is_ok()).count()
    };
    assert_eq!(read_for(&mut sim, 2), 100);
    ["nyc4", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    read_for(&mut sim, 2);
    for site in ["nyc2", "nyc3"] {
        sim.slow_link(owner, sim.node(site), ms(250));
    }
    read_for(&mut sim, 30);
    let answered = read_for(&mut sim, 10);
    sim.run_for(secs(10));
    assert_eq!(get(&mut sim, owner, &register), holds(1), "it serves on these links when idle");
    assert!(answered >= 450, "{answered} reads were answered while 500 were sent");
}
