//! A random story in which most of a shard's members leave, and then the past tries to return.

use roost_core::ids::NodeId;

use crate::dice::{ms, secs};
use crate::{Sim, Traffic};

/// Enough sites to replace four of a shard's five members.
pub const ROOMY_WORLDS: [(&[usize], u16); 2] = [(&[9], 1), (&[5, 4], 1)];

/// Some members are replaced while they are down, and others are removed or declared lost. After a
/// power cut the first five start before the rest, as many as may be with a disk from their time.
pub fn departures(sim: &mut Sim, traffic: &mut Traffic) {
    sim.wait_until_healthy();
    traffic.max_gap = secs(2);
    traffic.run_for(sim, ms(500));
    let shard =
        sim.dice.choice(sim.map.live_shards().collect::<Vec<_>>()).expect("there are shards");
    let mut founders = sim.map.shard(shard).founders.clone();
    sim.dice.shuffle(&mut founders);
    let old_disks: Vec<_> = founders.iter().map(|&id| sim.copy_disk(id)).collect();
    let [absent, leaving] = [0, 1].map(|_| sim.dice.pick(&[1, 2, 2]));

    founders[..absent].iter().for_each(|&id| sim.crash(id));
    traffic.run_for(sim, secs(14));
    for &id in &founders[absent..absent + leaving] {
        depart(sim, traffic, id);
    }
    traffic.run_for(sim, secs(2));

    // While the shards serve, this finds that those who were declared lost have been replaced.
    sim.may_spoil_disk(founders[0]);
    sim.nodes().for_each(|id| sim.crash(id));
    for (at, disk) in old_disks.into_iter().enumerate().skip(absent + leaving) {
        match sim.dice.u8(..4) {
            _ if !sim.may_spoil_disk(founders[at]) => {}
            0 => sim.destroy(founders[at]),
            _ => sim.roll_back_disk(founders[at], disk),
        }
    }
    founders.into_iter().for_each(|id| sim.revive(id));
    traffic.run_for(sim, secs(4));
}

fn depart(sim: &mut Sim, traffic: &mut Traffic, id: NodeId) {
    sim.retire(id);
    if sim.dice.chance(0.3) && sim.may_spoil_disk(id) {
        sim.crash(id);
        sim.declare_lost(id);
        return traffic.run_for(sim, secs(5));
    }
    for _ in 0..20 {
        traffic.run_for(sim, ms(500));
        if sim.try_remove(id) {
            return;
        }
    }
}
