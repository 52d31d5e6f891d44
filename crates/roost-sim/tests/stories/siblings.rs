//! A shard in a small metro loses a site, and a member whose sibling can take its place.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ShardId};
use roost_core::request::Operation;
use roost_core::shard::ShardStatus;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::raw::{answer, pinned};
use crate::{put, time_to_put};

const NEAR: Duration = ms(10);

/// In bytes a second. A slow copy of the shard takes minutes, as that of a large one would.
const SLOW: usize = 400;
const FAST: usize = 1 << 20;

/// A register in `nyc1`, whose shard has a member in each site of the metro, and the rest overseas.
struct Metro {
    sim: Sim,
    register: Object,
    shard: ShardId,
    /// Nearest first.
    members: [NodeId; 5],
    /// The sibling of the second member.
    sibling: NodeId,
    /// In the third member's site.
    gateway: NodeId,
    value: u64,
}

impl Metro {
    fn new(sites: usize) -> Self {
        let mut sim = Sim::in_world(Seed(7), &metros(&[sites, 6 - sites]), 2);
        let (register, first) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
        put(&mut sim, first, &register, 1);
        let pin = plain_request(&register.key, Operation::Place(pinned(true)));
        answer(&mut sim, first, pin);
        let mut members: [NodeId; 5] = sim.members(&register.key).try_into().unwrap();
        members.sort();
        let (shard, _) = sim.holding_lease(&register.key).unwrap();
        let (sibling, gateway) = (sibling_of(&sim, members[1]), members[2]);
        // Keys make rows, so the shard has many pages.
        for key in 0..400 {
            sim.ask(
                first,
                Ask::new(&register, Call::Put { value: 1000 + u64::from(key) }).keyed(key),
            );
        }
        let mut metro = Self { sim, register, shard, members, sibling, gateway, value: 1 };
        metro.pace_copies(SLOW);
        metro.put();
        metro
    }

    fn pace_copies(&mut self, bytes_per_second: usize) {
        self.sim.set_copy_limits(Limits { bytes_per_second, page_bytes: 128, ..Limits::default() });
    }

    fn lose_a_site_and_a_machine(&mut self) {
        self.sim.crash_site(self.sim.site("nyc1"));
        self.sim.crash(self.members[1]);
    }

    fn put(&mut self) -> Duration {
        self.value += 1;
        time_to_put(&mut self.sim, self.gateway, &self.register, self.value)
    }

    fn try_put(&mut self) -> bool {
        self.value += 1;
        self.sim.call(self.gateway, &self.register, Call::Put { value: self.value }).is_some()
    }

    /// Sends a write every 20 ms without waiting for answers, until `done`. Says whether it is.
    fn put_until(&mut self, limit: Duration, done: impl Fn(&Sim) -> bool) -> bool {
        (0..limit.as_millis() / 20).any(|_| {
            self.value += 1;
            let ask = Ask::new(&self.register, Call::Put { value: self.value });
            self.sim.begin(self.gateway, ask);
            self.sim.run_until(ms(20), &done)
        })
    }

    fn put_for(&mut self, span: Duration) {
        self.put_until(span, |_| false);
    }

    /// As its leader sees it.
    fn status(&self) -> ShardStatus {
        status_at(&self.sim, self.sim.owner(&self.register.key).unwrap(), self.shard).unwrap()
    }

    fn finish(mut self) {
        self.sim.set_copy_limits(Limits::default());
        self.sim.finish();
    }
}

fn sibling_of(sim: &Sim, id: NodeId) -> NodeId {
    *sim.map().site(sim.site_of(id)).nodes.iter().find(|&&node| node != id).unwrap()
}

fn status_at(sim: &Sim, id: NodeId, shard: ShardId) -> Option<ShardStatus> {
    sim.statuses(id).into_iter().find(|status| status.shard == shard)
}

#[test]
fn a_sibling_votes_only_once_it_has_the_rows_and_writes_are_then_near_again() {
    let mut metro = Metro::new(4);
    metro.lose_a_site_and_a_machine();
    let sibling = metro.sibling;
    metro.put_for(secs(15));
    assert!(metro.put() > NEAR && !metro.status().voters.concat().contains(&sibling));

    metro.pace_copies(FAST);
    metro.put_for(secs(10));
    assert!(metro.put() < NEAR);
    assert_eq!(metro.status().copies().len(), 5);
    metro.finish();
}

#[test]
fn writes_are_near_again_within_three_seconds_of_a_loss_that_leaves_three_near_sites() {
    let losses: [fn(&mut Sim, NodeId); 2] = [Sim::kill, Sim::pause];
    for (sites, lose) in [3, 4].into_iter().flat_map(|sites| losses.map(|lose| (sites, lose))) {
        let mut metro = Metro::new(sites);
        metro.sim.set_copy_limits(Limits::default());
        metro.put_for(secs(1));
        let [first, second, ..] = metro.members;
        let lost = [second, first, sibling_of(&metro.sim, first)];
        lost[..if sites == 3 { 1 } else { 3 }].iter().for_each(|&id| lose(&mut metro.sim, id));
        metro.put_for(secs(3));
        assert!(metro.put() < NEAR, "in a metro of {sites}");
        metro.finish();
    }
}

#[test]
fn a_member_has_time_to_restart_if_no_spare_is_needed_for_a_near_quorum_or_would_make_one() {
    for sites in [2, 4] {
        let mut metro = Metro::new(sites);
        metro.sim.kill(metro.members[1]);
        assert!(!metro.put_until(secs(8), |sim| sim.total(|it| it.copies_begun) > 0));
    }
}

/// Finishing checks that no answered write is lost, and that all members have the same rows.
/// Gives the stages at which the faults fell: how many members there were, and if the sibling voted.
fn disturb_an_early_replacement(delays_ms: impl Iterator<Item = u64>) -> Vec<(usize, bool)> {
    let mut stages = Vec::new();
    for (nth, delay) in delays_ms.enumerate() {
        let mut metro = Metro::new(4);
        metro.sim.set_copy_limits(Limits::default());
        metro.put_for(secs(1));
        metro.lose_a_site_and_a_machine();
        metro.put_for(ms(delay));
        let (status, sibling) = (metro.status(), metro.sibling);
        stages.push((status.members.len(), status.voters.concat().contains(&sibling)));
        let leader = metro.sim.owner(&metro.register.key).unwrap();
        match nth % 4 {
            0 => metro.sim.restart(sibling),
            1 => metro.sim.restart(leader),
            2 => metro.sim.start(metro.members[1]),
            _ => metro.sim.isolate(&[sibling]),
        }
        metro.put_for(secs(2));
        metro.finish();
    }
    stages.dedup();
    stages
}

#[test]
fn an_early_replacement_loses_nothing_whoever_fails_or_returns_at_any_step() {
    let stages = disturb_an_early_replacement((1470..1770).step_by(15));
    assert_eq!(stages, [(5, false), (6, false), (6, true), (5, true)], "they must span the change");
}

#[test]
fn nor_does_it_lose_anything_to_a_fault_shortly_before_or_after() {
    for delays_ms in [(1100..2500).step_by(50), (1300..3000).step_by(100)] {
        let stages = disturb_an_early_replacement(delays_ms);
        let ends = (stages[0], stages[stages.len() - 1]);
        assert_eq!(ends, ((5, false), (5, true)), "they must span the change");
    }
}

#[test]
fn two_clean_restarts_beside_a_dead_site_need_no_operator_however_they_are_timed() {
    for gap in (400..1300).step_by(50) {
        let mut metro = Metro::new(4);
        let [_, second, _, fourth, _] = metro.members;
        metro.sim.crash_site(metro.sim.site("nyc1"));
        metro.put_for(secs(2));
        metro.sim.stop_cleanly(&[second]);
        metro.put_for(ms(gap));
        metro.sim.stop_cleanly(&[fourth]);
        [second, fourth].into_iter().for_each(|id| metro.sim.start(id));
        assert!(metro.try_put(), "with {gap} ms between the stops");
        metro.finish();
    }
}
