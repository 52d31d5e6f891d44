//! A shard whose members have restarted or lost their disks serves again only with every write.

use roost_storage::MemoryDisk;
use roost_types::ids::NodeId;

use super::rig::{Rig, ms};
use crate::ShardRole;

/// Leaves the latest writes on nodes 0, 1 and 2 alone, and returns those disks from before them.
fn write_to_three(rig: &mut Rig) -> [MemoryDisk; 3] {
    let backups = [0, 1, 2].map(|node| rig.machine(node).disk.clone());
    rig.cuts.extend([(0, 3), (0, 4)]);
    rig.write_for(ms(100));
    assert!(!rig.acknowledged.is_empty());
    backups
}

pub fn assert_stays_down(rig: &mut Rig) {
    rig.run_for(ms(1000));
    for _ in 0..100 {
        rig.run_for(ms(50));
        assert_eq!(rig.leader(), None);
    }
}

fn advice(rig: &Rig, node: u32) -> String {
    rig.status(node).unwrap().advice.unwrap()
}

#[test]
fn a_power_cut_everywhere_loses_nothing() {
    let mut rig = Rig::serving(5, 1, 1);
    for _ in 0..3 {
        rig.write_for(ms(700));
        rig.restart_all();
        rig.run_until(ms(1200), Rig::has_leader);
        assert!(rig.leader_has_everything());
    }
}

#[test]
fn two_old_or_empty_disks_wait_for_the_owner_that_has_the_writes() {
    let mut rig = Rig::serving(5, 1, 1);
    let [_, old, _] = write_to_three(&mut rig);
    rig.crash(0);
    rig.restart_with(1, old);
    rig.restart_with(2, MemoryDisk::default());
    rig.cuts.clear();
    assert_stays_down(&mut rig);
    assert_eq!(rig.status(3).unwrap().waits_for, [NodeId(0)]);
    assert_eq!(advice(&rig, 3), "waits for s0-0: start or reconnect them");

    rig.start(0);
    rig.run_until(ms(4000), Rig::is_well);
    assert!(rig.nodes().all(|node| rig.has_everything(node)));
}

#[test]
fn declaring_two_members_lost_lets_the_other_three_recover() {
    let mut rig = Rig::serving(5, 1, 1);
    write_to_three(&mut rig);
    rig.nodes().for_each(|node| rig.crash(node));
    (2..5).for_each(|node| rig.start(node));
    assert_stays_down(&mut rig);

    rig.change_map(|map| [0, 1].into_iter().for_each(|node| map.fence(NodeId(node))));
    rig.run_until(ms(1500), Rig::has_leader);
    assert!(rig.leader_has_everything());

    rig.start(0);
    rig.run_for(ms(3000));
    assert!(!rig.is_healthy(0) && rig.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn recovery_refuses_while_three_disks_are_empty_or_lost() {
    let mut rig = Rig::serving(5, 1, 1);
    write_to_three(&mut rig);
    rig.crash(0);
    rig.change_map(|map| map.fence(NodeId(0)));
    rig.crash(1);
    let kept = rig.machine(1).disk.clone();
    [1, 2].into_iter().for_each(|node| rig.restart_with(node, MemoryDisk::default()));
    assert_stays_down(&mut rig);
    assert!(advice(&rig, 3).contains("the disks of s0-0 s1-0 s2-0"));

    rig.restart_with(1, kept);
    rig.run_until(ms(3000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

#[test]
fn empty_disks_never_found_a_shard() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.nodes().for_each(|node| rig.restart_with(node, MemoryDisk::default()));
    assert_stays_down(&mut rig);

    rig.restart_all();
    assert_stays_down(&mut rig);
}

#[test]
fn a_member_that_restarts_between_the_rounds_makes_recovery_begin_again() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.restart_all();
    rig.creep_until(ms(3000), |rig| rig.status(0).unwrap().role == ShardRole::Recovering);
    let term = rig.status(0).unwrap().term;
    rig.crash(4);
    rig.start(4);
    rig.run_until(ms(3000), Rig::has_leader);

    assert!(rig.status(0).unwrap().term > term);
}

#[test]
fn a_start_holds_little_of_the_log_that_it_replays() {
    let mut rig = Rig::serving(5, 1, 1);
    (rig.row_bytes, rig.machine(3).are_checkpoints_hung) = (20_000, true);
    rig.write_for(ms(600));
    rig.run_for(ms(100));
    rig.crash(3);
    rig.machine(3).are_checkpoints_hung = false;
    rig.start(3);

    let log = rig.process(3).unwrap().shards.replicas[&super::rig::SHARD].member().state.log();
    let held = log.bytes_between(log.base_index(), log.last_index());
    assert!(rig.has_written(3, 280) && held < 1 << 20, "it holds {held} bytes of 6 MB");
    rig.run_until(ms(3000), |rig| rig.is_healthy(3) && rig.has_everything(3));
}
