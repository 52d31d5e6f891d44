//! Random faults, aimed at one shard. The simulator does the same to whole nodes.

use std::collections::BTreeSet;

use roost_storage::copier::Limits;
use roost_storage::{KEPT_LOG, MemoryDisk, Patch};
use roost_types::cluster::MapChange;
use roost_types::codec;
use roost_types::ids::NodeId;

use super::rig::{Rig, SHARD, ms};

const NODES: u32 = 7;

struct Chaos {
    rig: Rig,
    backups: Vec<MemoryDisk>,
    /// Nodes that got an old or empty disk or were declared lost, and have not been healthy since.
    forgetful: BTreeSet<u32>,
    retired: BTreeSet<u32>,
    limits: Limits,
}

impl Chaos {
    fn strike(&mut self) {
        let rig = &mut self.rig;
        self.forgetful.retain(|&node| !rig.is_confirmed(node));
        let any = rig.random.u32(..NODES);
        let node = rig.leader().filter(|_| rig.random.u8(..3) == 0).unwrap_or(any);
        match rig.random.u8(..18) {
            0 | 1 => rig.crash(node),
            2 => rig.isolate(node),
            3 => rig.cuts.extend((0..NODES).filter(|_| rig.random.bool()).map(|to| (node, to))),
            4 => rig.cuts.extend((0..NODES).filter(|_| rig.random.bool()).map(|from| (from, node))),
            5 => rig.machine(node).is_paused = true,
            6 => rig.machine(node).is_disk_hung = true,
            7 => rig.drive(node, |process| process.shards.drain(&process.cx)),
            8 => self.backups[node as usize] = rig.machine(node).disk.clone(),
            9 | 10 if self.forgetful.len() < 2 => {
                let old = rig.random.bool().then(|| self.backups[node as usize].clone());
                rig.restart_with(node, old.unwrap_or_default());
                self.forgetful.insert(node);
            }
            11 => rig.mishaps = rig.random.f32() / 8.0,
            12 if rig.random.u8(..3) == 0 => rig.nodes().for_each(|node| rig.crash(node)),
            13 => self.change_map(node),
            _ => self.heal(),
        }
    }

    /// Retires a node, or declares it lost whether or not it still runs.
    fn change_map(&mut self, node: u32) {
        let rig = &mut self.rig;
        if self.retired.len() == 2 || !self.retired.insert(node) {
            return;
        }
        rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(node)])).unwrap());
        if self.forgetful.len() < 2 && rig.random.bool() {
            rig.fence(node);
            self.forgetful.insert(node);
        }
    }

    fn heal(&mut self) {
        let rig = &mut self.rig;
        rig.cuts.clear();
        for node in rig.nodes() {
            (rig.machine(node).is_paused, rig.machine(node).is_disk_hung) = (false, false);
            if rig.process(node).is_none() {
                rig.machine(node).slowness = rig.random.u64(..=10);
                rig.start(node);
            }
        }
    }

    /// As a continuous backup does once it has shipped all that is committed.
    fn keep_log_from_here(&mut self) {
        let Some(node) = self.rig.leader().filter(|&it| !self.rig.machine(it).is_paused) else {
            return;
        };
        self.rig.drive(node, |process| {
            if let Some(mut leader) = process.shards.leader(SHARD).filter(|it| it.has_room()) {
                let index = leader.committed();
                leader.write(&KEPT_LOG, Patch::default().put("", codec::encode(&index)));
                leader.keep_log_for_backup(Some(index));
            }
        });
    }

    fn pass_time(&mut self) {
        let rig = &mut self.rig;
        rig.set_copy_limits(self.limits);
        let longest = rig.random.choice([10, 300, 1500, 1500, 3000, 20_000]).unwrap();
        for _ in 0..10 {
            rig.write();
            let pause = ms(rig.random.u64(..longest)) / 10;
            rig.run_for(pause);
        }
        rig.write_for(ms(10));
    }
}

fn run(seed: u64, limits: Limits, keeps_log: bool) {
    let rig = Rig::serving(NODES as usize, 1, seed);
    let backups = rig.machines.iter().map(|machine| machine.disk.clone()).collect();
    let mut chaos =
        Chaos { rig, backups, forgetful: BTreeSet::new(), retired: BTreeSet::new(), limits };
    chaos.rig.row_bytes = chaos.rig.random.choice([8, 8, 2000, 40_000]).unwrap();
    for round in 0..40 {
        if keeps_log && round % 8 == 0 {
            chaos.keep_log_from_here();
        }
        chaos.strike();
        chaos.pass_time();
    }
    chaos.heal();

    let rig = &mut chaos.rig;
    rig.mishaps = 0.0;
    rig.set_copy_limits(Limits::default());
    rig.run_until(ms(10_000), Rig::all_shards_serve);
    let active: Vec<_> = rig.nodes().filter(|node| !chaos.retired.contains(node)).collect();
    let all_are_healthy = |rig: &Rig| active.iter().all(|&node| rig.is_healthy(node));
    // Repair comes first, since a shard with two members lost cannot spare a third.
    let wanted = BTreeSet::from_iter(
        rig.map.candidates(rig.map.shard(SHARD).anchor).take(5).map(|node| node.0),
    );
    rig.run_for(ms(30_000));
    for &node in &active {
        rig.run_until(ms(10_000), all_are_healthy);
        rig.crash(node); // To end any drain.
        rig.start(node);
    }
    rig.run_until(ms(60_000), |rig| {
        all_are_healthy(rig) && rig.anchors_lead() && rig.members() == wanted
    });
    rig.run_until(ms(1000), |rig| wanted.iter().all(|&node| rig.has_everything(node)));
}

#[test]
fn every_acknowledged_write_survives_random_faults() {
    run_seeds(Limits::default(), false);
}

#[test]
fn every_acknowledged_write_survives_random_faults_that_strike_in_mid_copy() {
    run_seeds(Limits::default().scaled_down(256), false);
}

/// Members that were replaced meanwhile have tombstones from after such a start.
#[test]
fn every_acknowledged_write_survives_random_faults_if_copies_start_far_back() {
    run_seeds(Limits::default().scaled_down(16), true);
}

#[expect(clippy::disallowed_methods, reason = "a longer run is asked for by `SEEDS=first..end`")]
fn run_seeds(limits: Limits, keeps_log: bool) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is first..end");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        assert!(
            std::panic::catch_unwind(|| run(seed, limits, keeps_log)).is_ok(),
            "seed {seed} failed"
        );
    }
}
