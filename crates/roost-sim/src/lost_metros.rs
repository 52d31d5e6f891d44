//! Random stories in which a whole metro fails, in a cluster with wide shards.

use roost_core::ids::NodeId;

use crate::dice::{Dice, ms, secs, us};
use crate::scenario::storm;
use crate::shard_threads::SHARD_THREADS;
use crate::{Call, Class, Cue, Nemesis, Object, Reply, Seed, Sim, Tally, Traffic, metros};

const WORLDS: [(&[usize], u16); 6] = [
    (&[3, 1, 1, 1], 1),
    (&[3, 2, 1], 1),
    (&[3, 3, 1], 1),
    (&[2, 3, 2], 1),
    (&[5, 5, 5], 1),
    (&[3, 2, 1], 2),
];

/// Any metro dies, freezes or is cut off. From 5 s after, all the others must create plain ids. Then
/// it returns, and other faults follow.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_lost_metro(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let (sites, nodes_per_site) = dice.pick(&WORLDS);
    let mut sim = Sim::wide(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    sim.draw_reboots();
    let mut traffic = Traffic::random(&mut sim);
    sim.wait_until_healthy();
    let cue = sim.dice.pick(&[Cue::Write, Cue::Move]).comes(&sim);
    traffic.run_for(&mut sim, ms(500));
    traffic.run_until(&mut sim, ms(500), cue);

    let anyone = sim.any_node();
    let lost = sim.metro_of(anyone);
    if sim.dice.chance(0.3) {
        sim.isolate(&lost);
    } else {
        for &id in &lost {
            let delay = sim.dice.span(us(50)..ms(20));
            traffic.run_for(&mut sim, delay);
            sim.dice.pick(&[Sim::crash, Sim::kill, Sim::pause])(&mut sim, id);
        }
    }
    sim.tally.note("fault: metro lost");
    traffic.run_for(&mut sim, secs(5));
    for value in 0..4 {
        let gateway = sim.dice.pick(&sim.others(&lost));
        let register = Object::new(Class::Register, &format!("new-{value}"));
        let reply = sim.call(gateway, &register, Call::Put { value });
        assert_eq!(reply, Some(Reply::Null), "node {gateway} cannot create {:?}", register.key);
        let gap = sim.dice.pick(&[ms(10), ms(10), secs(4)]);
        traffic.run_for(&mut sim, gap);
    }
    sim.heal();
    storm(&mut sim, &mut traffic);
    sim.finish()
}

/// A running cluster gets its wide shards, and moves its slots there, under any faults.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_widening(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let (sites, nodes_per_site) = dice.pick(&WORLDS[..4]);
    widen_under_faults(Sim::threaded(
        seed,
        &metros(sites),
        nodes_per_site,
        dice.pick(&SHARD_THREADS),
    ))
}

/// As [`run_widening`], in a cluster that has wide shards and has outgrown them.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_doubling(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let found = if dice.bool() { Sim::wide } else { Sim::threaded };
    let mut sim = found(seed, &metros(&[3, 2, 1]), 1, dice.pick(&SHARD_THREADS));
    sim.wait_until_healthy();
    sim.widen();
    sim.add_a_node_to_each_site();
    assert!(!sim.try_widen(), "it has outgrown them");
    widen_under_faults(sim)
}

fn widen_under_faults(mut sim: Sim) -> Tally {
    let end = sim.now() + secs(20);
    let mut traffic = Traffic::random(&mut sim);
    sim.wait_until_healthy();
    traffic.run_for(&mut sim, ms(500));
    let mut nemesis = Nemesis::random(&mut sim);
    while sim.now() < end {
        sim.try_widen();
        traffic.run_for(&mut sim, ms(200));
        sim.try_widen();
        nemesis.run_for(&mut sim, &mut traffic, ms(100));
    }
    sim.heal();
    sim.wait_until_healthy();
    sim.restore_time();
    sim.widen();
    sim.tally.add("slot moves", sim.total(|it| it.slot_moves));
    sim.finish()
}

impl Sim {
    /// Runs until the cluster has all the wide shards that it should.
    pub fn widen(&mut self) {
        // A real node asks this often. Its pings would not stay fresh across longer gaps.
        let give_up = self.now() + secs(300);
        while !self.try_widen() {
            assert!(self.now() < give_up, "it never gets its wide shards");
            self.run_for(ms(500));
        }
    }

    pub fn add_a_node_to_each_site(&mut self) {
        let sites = Vec::from_iter(self.map.site_ids());
        let added = Vec::from_iter(sites.into_iter().map(|site| self.add_node(site)));
        added.into_iter().for_each(|id| self.enlist(id));
    }

    /// The nodes whose sites' names differ from this one's only by their numbers.
    pub fn metro_of(&self, node: NodeId) -> Vec<NodeId> {
        let metro = |node| self.map.site_of(node).name.trim_end_matches(char::is_numeric);
        self.nodes().filter(|&other| metro(other) == metro(node)).collect()
    }
}
