//! Fixed waits that a slow but working disk or link outlasts.

use roost_sim::{Ask, Call, Sim, ms, secs};

use super::setup::{cluster, register_in, takes_a_write_within};
use crate::{get, holds};

// One survivor's syncs take 500 ms, and the owner's site and one more machine die.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_fails_over_beside_a_slow_disk() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    sim.slow_disk(sim.node("nyc3"), ms(500));
    sim.run_for(secs(2));
    ["nyc1", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let answers = takes_a_write_within(&mut sim, secs(5), gateway, &register);
    assert!(answers, "KNOWN BUG: no election ends in 5 s");
}

// Two members are dead, the links to the other two take 250 ms, and 50 reads come each second.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_busy_owner_answers_reads_over_slow_links() {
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
    assert!(answered >= 450, "KNOWN BUG: {answered} reads were answered while 500 were sent");
}
