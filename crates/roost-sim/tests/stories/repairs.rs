//! A shard goes on, and gets its fifth copy back, while enough of its members and spares run.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::{Holding, ShardStatus};
use roost_sim::{Ask, Call, Object, Sim, ms, secs};

use crate::known_bugs::setup::{
    cluster, crash_all_in, register_in, status_at, takes_a_write_within,
};

/// A shard that `nyc1` leads, with a register whose keys fill many pages.
pub struct Shard {
    pub sim: Sim,
    register: Object,
    id: ShardId,
    /// Nearest first, so the first is the leader.
    pub members: [NodeId; 5],
    /// In bytes a second.
    pub copy_pace: usize,
}

impl Shard {
    pub fn new(sites: &[usize], nodes_per_site: u16) -> Self {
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
    pub fn write_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&ShardStatus) -> bool,
    ) -> bool {
        let (leader, id) = (self.members[0], self.id);
        (0..limit.as_millis() / 20).any(|_| {
            let (bytes_per_second, page_bytes) = (self.copy_pace, 128);
            self.sim.set_copy_limits(Limits { bytes_per_second, page_bytes, ..Limits::default() });
            self.sim.begin(leader, Ask::new(&self.register, Call::Put { value: 2 }));
            self.sim.run_until(ms(20), |sim| done(&status_at(sim, leader, id).unwrap()))
        })
    }

    pub fn write_for(&mut self, span: Duration) {
        self.write_until(span, |_| false);
    }

    pub fn takes_a_write_within(&mut self, limit: Duration) -> bool {
        takes_a_write_within(&mut self.sim, limit, self.members[0], &self.register)
    }
}

// A site is dead, and a dead member's sibling has become the learner. The far member stops cleanly at
// each moment of the change.
#[test]
fn a_clean_stop_never_crosses_a_change_of_voters_that_needs_it() {
    let mut stages = Vec::new();
    for delay in (0..=900).step_by(30) {
        let mut shard = Shard::new(&[4, 1], 2);
        let [_, _, first, _, far] = shard.members;
        crash_all_in(&mut shard.sim, "nyc4");
        shard.write_for(secs(2));
        shard.sim.stop_cleanly(&[first]);
        assert!(shard.write_until(secs(15), |status| status.members.len() == 6));
        shard.write_for(ms(delay));
        let status = status_at(&shard.sim, shard.members[0], shard.id).unwrap();
        stages.push((status.voters.len(), status.voters.concat().contains(&first)));
        shard.sim.stop_cleanly(&[far]);
        [first, far].into_iter().for_each(|id| shard.sim.start(id));
        assert!(shard.takes_a_write_within(secs(10)), "after {delay} ms");
    }
    stages.dedup();
    assert_eq!(stages, [(1, true), (2, true), (1, false)], "the stops must span the change");
}

// A member is dead, and the nearest spare runs for 5 s in every 8, which is less than a copy takes.
#[test]
fn a_dead_member_is_replaced_though_the_nearest_spare_keeps_crashing() {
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
    assert!(is_replaced, "after 80 s the shard still has four copies");
}

// The nearest spare has begun its copy, and from then on never runs for long enough to go on with it.
#[test]
fn a_learner_that_keeps_restarting_makes_way_for_another_spare() {
    let mut shard = Shard::new(&[7], 1);
    let (dead, flapping) = (shard.members[4], shard.sim.node("nyc6"));
    shard.copy_pace = 4000;
    shard.sim.crash(dead);
    assert!(shard.write_until(secs(20), |it| it.members.contains(&flapping)));
    let is_whole = |it: &ShardStatus| it.voters.len() == 1 && !it.voters[0].contains(&dead);
    let is_replaced = (0..50).any(|_| {
        shard.sim.destroy(flapping);
        shard.write_for(ms(200));
        shard.sim.start(flapping);
        shard.write_until(ms(800), is_whole)
    });
    assert!(is_replaced, "after 50 s the shard still has four copies");
}

#[test]
fn the_only_spare_goes_on_with_its_copy_after_each_crash() {
    let mut shard = Shard::new(&[6], 1);
    let (dead, flapping) = (shard.members[4], shard.sim.node("nyc6"));
    let Shard { sim, register, .. } = &mut shard;
    sim.crash(dead);
    let is_replaced = (0..20).any(|_| {
        sim.kill(flapping);
        sim.run_for(secs(3));
        sim.start(flapping);
        sim.set_copy_limits(Limits {
            bytes_per_second: 4000,
            page_bytes: 128,
            ..Limits::default()
        });
        sim.run_until(secs(5), |sim| !sim.members(&register.key).contains(&dead))
    });
    assert!(is_replaced, "after 160 s the shard still has four copies");
}

// Finishing checks that no answered write is lost, and that all members have the same rows.
#[test]
fn a_rebuild_loses_nothing_wherever_its_sender_or_its_receiver_crashes() {
    for steps in 0..32 {
        let mut shard = Shard::new(&[5], 1);
        let (sender, emptied, id) = (shard.members[0], shard.members[3], shard.id);
        let is_partial = |sim: &Sim| {
            status_at(sim, emptied, id).is_some_and(|it| it.holding == Holding::Partial)
        };
        shard.sim.destroy(emptied);
        shard.sim.restart(emptied);
        shard.write_for(ms(20));
        assert!(shard.sim.run_until(secs(5), is_partial));

        let victim = [sender, emptied][steps as usize % 2];
        shard.sim.begin(sender, Ask::new(&shard.register, Call::Put { value: 3 }));
        shard.sim.crash_after_steps(victim, steps * 3);
        shard.sim.run_for(secs(1));
        shard.sim.restart(victim);
        shard.sim.wait_until_healthy();
        shard.sim.finish();
    }
}
