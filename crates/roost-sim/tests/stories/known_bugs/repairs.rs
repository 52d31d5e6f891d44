//! Shards that stop, or stay short of a copy, although enough of their members and spares run.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::ShardStatus;
use roost_sim::{Ask, Call, Object, Sim, ms, secs};
use serde_json::json;

use super::setup::{cluster, crash_all_in, register_in, status_at, takes_a_write_within};
use crate::raw::write_request;

/// A shard that `nyc1` leads, with a register whose keys fill many pages.
struct Shard {
    sim: Sim,
    register: Object,
    id: ShardId,
    /// Nearest first, so the first is the leader.
    members: [NodeId; 5],
    /// In bytes a second.
    copy_pace: usize,
}

impl Shard {
    fn new(sites: &[usize], nodes_per_site: u16) -> Self {
        let mut sim = cluster(sites, nodes_per_site);
        let register = register_in(&mut sim, "nyc1");
        let mut members: [NodeId; 5] = sim.members(&register.key).try_into().unwrap();
        members.sort();
        for key in 0..400 {
            sim.ask(members[0], Ask::new(&register, Call::Put { value: 1 }).keyed(key)).unwrap();
        }
        let id = sim.holding_lease(&register.key).unwrap().0;
        Self { sim, register, id, members, copy_pace: 1 << 20 }
    }

    /// Sends a write every 20 ms without waiting for answers, until `done`. Says whether it is.
    fn write_until(&mut self, limit: Duration, mut done: impl FnMut(&ShardStatus) -> bool) -> bool {
        let (leader, id) = (self.members[0], self.id);
        (0..limit.as_millis() / 20).any(|_| {
            let (bytes_per_second, page_bytes) = (self.copy_pace, 128);
            self.sim.set_copy_limits(Limits { bytes_per_second, page_bytes, ..Limits::default() });
            self.sim.begin(leader, Ask::new(&self.register, Call::Put { value: 2 }));
            self.sim.run_until(ms(20), |sim| done(&status_at(sim, leader, id).unwrap()))
        })
    }

    fn write_for(&mut self, span: Duration) {
        self.write_until(span, |_| false);
    }

    fn write_until_a_stand_in_enters(&mut self) {
        assert!(self.write_until(secs(5), |status| status.voters.len() == 2));
    }

    fn takes_a_write_within(&mut self, limit: Duration) -> bool {
        takes_a_write_within(&mut self.sim, limit, self.members[0], &self.register)
    }
}

// A site is dead, a member pauses, and the far member dies as the paused one's stand-in enters.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_with_three_whole_members_serves_however_its_stand_in_entered() {
    let mut shard = Shard::new(&[4, 1], 2);
    let [leader, _, paused, _, far] = shard.members;
    crash_all_in(&mut shard.sim, "nyc4");
    shard.write_for(secs(2));
    shard.sim.pause(paused);
    shard.write_until_a_stand_in_enters();
    shard.sim.crash(far);
    shard.sim.resume(paused);
    shard.write_for(secs(16));

    let large = write_request(&shard.register.key, "put", json!({"value": "v".repeat(500_000)}));
    let is_answered = |_: &_| shard.sim.request(leader, large.clone()).unwrap().answer.is_ok();
    let answered = (0..24).take_while(is_answered).count();
    assert!(answered == 24, "KNOWN BUG: it stopped after {answered} writes of 0.5 MB");
}

// A site is dead, and the second clean stop comes as the first one's stand-in enters.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_two_clean_restarts_beside_a_dead_site_need_no_operator_as_a_stand_in_enters() {
    let mut shard = Shard::new(&[4, 1], 2);
    let [_, _, first, _, far] = shard.members;
    crash_all_in(&mut shard.sim, "nyc4");
    shard.write_for(secs(2));
    shard.sim.stop_cleanly(&[first]);
    shard.write_until_a_stand_in_enters();
    shard.sim.stop_cleanly(&[far]);
    [first, far].into_iter().for_each(|id| shard.sim.start(id));
    assert!(shard.takes_a_write_within(secs(20)), "KNOWN BUG: it waits for the dead site");
}

// A site is dead, and two more members crash together and return with their disks intact.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_two_crashes_beside_a_dead_site_need_no_operator() {
    let mut shard = Shard::new(&[5], 1);
    let [_, _, first, second, dead] = shard.members;
    shard.sim.crash(dead);
    shard.write_for(secs(2));
    [first, second].into_iter().for_each(|id| shard.sim.restart(id));
    assert!(shard.takes_a_write_within(secs(30)), "KNOWN BUG: it waits for the dead site");
}

// A member is dead, and the nearest spare runs for 5 s in every 8, which is less than a copy takes.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_dead_member_is_replaced_though_the_nearest_spare_keeps_crashing() {
    let mut shard = Shard::new(&[7], 1);
    let (dead, flapping) = (shard.members[4], shard.sim.node("nyc6"));
    shard.copy_pace = 4000;
    shard.sim.crash(dead);
    let is_whole = |it: &ShardStatus| it.voters.len() == 1 && !it.voters[0].contains(&dead);
    let is_replaced = (0..10).any(|_| {
        shard.sim.crash(flapping);
        shard.write_for(secs(3));
        shard.sim.start(flapping);
        shard.write_until(secs(5), is_whole)
    });
    assert!(is_replaced, "KNOWN BUG: after 80 s the shard still has four copies");
}

// A site and a machine are dead, and one of the other three restarts cleanly.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_outlasts_a_clean_restart_beside_two_dead_members() {
    let mut sim = cluster(&[5], 1);
    let (register, gateway) = (register_in(&mut sim, "nyc1"), sim.node("nyc2"));
    ["nyc4", "nyc5"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let restarted = sim.node("nyc3");
    sim.stop_cleanly(&[restarted]);
    sim.start(restarted);
    let answers = takes_a_write_within(&mut sim, secs(10), gateway, &register);
    assert!(answers, "KNOWN BUG: no third member seconds the two that vouch");
}
