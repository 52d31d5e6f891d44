//! Random stories in which shards live on few members: during slow repairs, and through clean stops.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::shard::Holding;
use roost_core::storage::MemoryDisk;

use crate::dice::{ms, secs};
use crate::{Nemesis, Sim, Traffic};

/// Small metros, whose shards have distant members, with a sibling for every node.
pub const SMALL_METROS: [(&[usize], u16); 3] = [(&[4, 1], 2), (&[3, 2], 2), (&[4, 2], 2)];

/// As long as a real node waits for its stop to be synced.
const STOP_LIMIT: Duration = ms(1500);

impl Sim {
    /// Stops the nodes at once, as SIGTERM does.
    pub fn stop_cleanly(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|&id| self.begin_stop(id));
        let has_stopped = |sim: &Self, id| sim.core(id).is_none_or(|it| it.shards().has_stopped());
        self.run_until(STOP_LIMIT, |sim| ids.iter().all(|&id| has_stopped(sim, id)));
        ids.iter().for_each(|&id| self.kill(id));
    }

    fn is_being_filled(&self, id: NodeId) -> bool {
        self.core(id).is_some() && self.statuses(id).iter().any(|it| it.holding == Holding::Partial)
    }

    fn begin_stop(&mut self, id: NodeId) {
        self.deliver(id, Input::Stop.into());
        self.fault(id, "clean stops");
    }
}

/// A site and a neighbour's machine fail. More faults then strike the few whole members and those
/// that are being filled, while copies are slow.
pub fn slow_repairs(sim: &mut Sim, traffic: &mut Traffic) {
    sim.wait_until_healthy();
    traffic.mix.bulky = 0.0;
    traffic.run_for(sim, ms(500));
    let old_disks = copy_disks(sim);
    let bytes_per_second = sim.dice.pick(&[2 << 10, 64 << 10]);
    let limits = Limits { bytes_per_second, ..Limits::default().scaled_down(512) };
    let mut nemesis = Nemesis::random(sim);

    let sites = [0, 1].map(|_| sim.dice.usize(..3)).map(|site| sim.map.sites[site].nodes.clone());
    let machine = sim.dice.pick(&sites[1]);
    sites[0].iter().chain([&machine]).for_each(|&id| sim.crash(id));
    for _ in 0..sim.dice.usize(3..10) {
        sim.set_copy_limits(limits);
        let calm = sim.dice.pick(&[ms(50), ms(700), secs(2), secs(3), secs(11)]);
        traffic.run_for(sim, calm);
        let anyone = sim.any_node();
        let filling: Vec<_> = sim.nodes().filter(|&id| sim.is_being_filled(id)).collect();
        let victim = sim.dice.choice(filling).filter(|_| sim.dice.chance(0.3)).unwrap_or(anyone);
        match sim.dice.u8(..10) {
            0 if sim.may_spoil_disk(victim) => sim.destroy(victim),
            1 if sim.may_spoil_disk(victim) => {
                sim.roll_back_disk(victim, old_disks[victim.0 as usize].clone());
            }
            2 => sim.crash(victim),
            3 => sim.isolate(&[victim]),
            4 => sim.stop_cleanly(&[victim]),
            5 => sim.restart(victim),
            6 => nemesis.run_for(sim, traffic, secs(1)),
            _ => {
                sim.mend_links();
                let returning = sim.nodes().filter(|_| sim.dice.bool()).collect::<Vec<_>>();
                returning.into_iter().for_each(|id| sim.revive(id));
            }
        }
    }
    sim.set_copy_limits(Limits::default());
}

/// While a site is dead, nodes stop cleanly and return. Some return with a disk that had stopped
/// cleanly before, and some are killed before their stop is synced.
pub fn clean_stops(sim: &mut Sim, traffic: &mut Traffic) {
    sim.wait_until_healthy();
    traffic.run_for(sim, ms(300));
    Nemesis::random(sim); // For its network faults.
    let mut stopped_disks = Vec::new();
    for _ in 0..sim.dice.usize(2..8) {
        if sim.dice.chance(0.6) {
            let anyone = sim.any_node();
            sim.crash_site(sim.site_of(anyone));
        }
        let ids: Vec<_> = (0..sim.dice.usize(1..=3)).map(|_| sim.any_node()).collect();
        if sim.dice.chance(0.8) {
            sim.stop_cleanly(&ids);
        } else {
            ids.iter().for_each(|&id| sim.begin_stop(id));
            let wait = sim.dice.span(ms(1)..ms(400));
            traffic.run_for(sim, wait);
            ids.iter().for_each(|&id| sim.crash(id));
        }
        stopped_disks.extend(ids.iter().map(|&id| (id, sim.copy_disk(id))));
        ids.into_iter().for_each(|id| sim.revive(id));
        let calm = sim.dice.pick(&[ms(100), secs(1), secs(3), secs(3)]);
        traffic.run_for(sim, calm);

        for _ in 0..sim.dice.usize(..3) {
            let (id, disk) = sim.dice.choice(&stopped_disks).expect("one has stopped").clone();
            if sim.may_spoil_disk(id) {
                let others = sim.others(&[id]);
                let cut_off: Vec<_> = others.into_iter().filter(|_| sim.dice.chance(0.3)).collect();
                sim.isolate(&cut_off);
                sim.roll_back_disk(id, disk);
                sim.revive(id);
            }
        }
        traffic.run_for(sim, calm);
        sim.mend_links();
        sim.nodes().for_each(|id| sim.revive(id));
        traffic.run_for(sim, calm);
    }
}

fn copy_disks(sim: &Sim) -> Vec<MemoryDisk> {
    sim.nodes().map(|id| sim.copy_disk(id)).collect()
}
