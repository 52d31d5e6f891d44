//! A shard goes on, and gets its fifth copy back, while enough of its members and spares run.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::{Holding, OldLeaders, ShardStatus};
use roost_sim::{Ask, Call, Object, Sim, ms, secs};
use serde_json::json;

use crate::known_bugs::setup::{
    cluster, crash_all_in, register_in, status_at, takes_a_write_within,
};
use crate::raw::write_request;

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

    pub fn write_until_a_stand_in_enters(&mut self) {
        assert!(self.write_until(secs(5), |status| status.voters.len() == 2));
    }

    pub fn takes_a_write_within(&mut self, limit: Duration) -> bool {
        takes_a_write_within(&mut self.sim, limit, self.members[0], &self.register)
    }
}

// A site is dead, a member pauses, and the far member dies as the paused one's stand-in enters.
#[test]
fn a_shard_with_three_whole_members_serves_however_its_stand_in_entered() {
    let (mut shard, _old_leaders) = (Shard::new(&[4, 1], 2), OldLeaders::imitate());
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
    assert!(answered == 24, "it stopped after {answered} writes of 0.5 MB");
}

// The same, but the stand-in has taken all the log that it may before its copy ends.
#[test]
fn a_shard_that_has_outrun_its_stand_ins_copy_goes_on_once_that_ends() {
    let (mut shard, _old_leaders) = (Shard::new(&[4, 1], 2), OldLeaders::imitate());
    let [leader, _, paused, _, far] = shard.members;
    shard.copy_pace = 400;
    crash_all_in(&mut shard.sim, "nyc4");
    shard.write_for(secs(2));
    shard.sim.pause(paused);
    shard.write_until_a_stand_in_enters();
    shard.sim.crash(far);
    shard.sim.resume(paused);
    let large = write_request(&shard.register.key, "put", json!({"value": "v".repeat(500_000)}));
    let is_answered = |_: &_| shard.sim.request(leader, large.clone()).unwrap().answer.is_ok();
    assert!((0..24).take_while(is_answered).count() < 24, "the copy was not slow enough");

    shard.copy_pace = 1 << 20;
    let is_repaired = |it: &ShardStatus| it.voters.len() == 1 && !it.voters[0].contains(&far);
    assert!(shard.write_until(secs(30), is_repaired));
    assert!(shard.takes_a_write_within(secs(1)));
}

// A site is dead, and the second clean stop comes as the first one's stand-in enters.
#[test]
fn two_clean_restarts_beside_a_dead_site_need_no_operator_as_a_stand_in_enters() {
    let (mut shard, _old_leaders) = (Shard::new(&[4, 1], 2), OldLeaders::imitate());
    let [_, _, first, _, far] = shard.members;
    crash_all_in(&mut shard.sim, "nyc4");
    shard.write_for(secs(2));
    shard.sim.stop_cleanly(&[first]);
    shard.write_until_a_stand_in_enters();
    shard.sim.stop_cleanly(&[far]);
    [first, far].into_iter().for_each(|id| shard.sim.start(id));
    assert!(shard.takes_a_write_within(secs(20)), "it waits for the dead site");
}

// The same at every moment of the change, and with the change back that the first one's return brings.
#[test]
fn a_clean_stop_never_crosses_a_change_of_voters_that_needs_it() {
    for (is_change_back, delay) in
        [false, true].into_iter().flat_map(|it| [0, 30, 60, 90, 120, 150].map(|delay| (it, delay)))
    {
        let (mut shard, _old_leaders) = (Shard::new(&[4, 1], 2), OldLeaders::imitate());
        let [_, _, first, _, far] = shard.members;
        crash_all_in(&mut shard.sim, "nyc4");
        shard.write_for(secs(2));
        shard.sim.stop_cleanly(&[first]);
        if is_change_back {
            shard.write_for(secs(2));
            shard.sim.start(first);
        } else {
            assert!(shard.write_until(secs(5), |status| status.members.len() == 6));
        }
        shard.write_for(ms(delay));
        shard.sim.stop_cleanly(&[first, far][usize::from(!is_change_back)..]);
        [first, far].into_iter().for_each(|id| shard.sim.start(id));
        assert!(shard.takes_a_write_within(secs(10)), "after {delay} ms, back: {is_change_back}");
    }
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
