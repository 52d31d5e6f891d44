//! Random stories in which a whole metro returns with old disks, which is beyond the promise.
//!
//! Writes are lost, so the history is not checked. But no node may stop, and no id have two owners.

use roost_core::ids::NodeId;

use crate::dice::{Dice, ms, secs};
use crate::shard_threads::SHARD_THREADS;
use crate::{Cue, Seed, Sim, Tally, Traffic, metros};

/// # Panics
///
/// If a node or an invariant does.
pub fn run_rewind(seed: Seed) -> Tally {
    rewind(seed, |_, _| {})
}

/// The same on machines that stay on, so that each has the mark of its last sync.
pub fn run_rewind_with_no_reboot(seed: Seed) -> Tally {
    rewind(seed, Sim::kill)
}

fn rewind(seed: Seed, before_each: fn(&mut Sim, NodeId)) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let sites: &[usize] = dice.pick(&[&[5, 5][..], &[5, 5], &[5, 5, 5]]);
    let mut sim = Sim::wide(seed, &metros(sites), 1, dice.pick(&SHARD_THREADS));
    let mut traffic = Traffic::random(&mut sim);
    sim.wait_until_healthy();
    traffic.run_for(&mut sim, secs(1));
    let anyone = sim.any_node();
    let disks = Vec::from_iter(sim.metro_of(anyone).into_iter().map(|id| (id, sim.copy_disk(id))));
    traffic.run_for(&mut sim, dice.pick(&[ms(5), ms(100), secs(2)]));
    let cue = dice.pick(&[Cue::Write, Cue::Move]).comes(&sim);
    traffic.run_until(&mut sim, ms(100), cue);

    disks.iter().for_each(|&(id, _)| before_each(&mut sim, id));
    disks.into_iter().for_each(|(id, disk)| sim.roll_back_disk(id, disk));
    sim.expect_lost_entries();
    sim.heal();
    traffic.run_for(&mut sim, secs(6));
    let running = sim.nodes().filter_map(|id| sim.core(id));
    let gone_back = running.map(|it| it.shards().gone_back().len() as u64).sum();
    sim.tally.add("shards that have gone back", gone_back);
    std::mem::take(&mut sim.tally)
}
