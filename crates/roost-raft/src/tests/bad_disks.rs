//! Old and emptied disks beside changes of members, fences and old maps.

use std::sync::Arc;

use roost_storage::MemoryDisk;
use roost_storage::copier::Limits;
use roost_types::cluster::{ClusterMap, MapChange};
use roost_types::ids::{NodeId, ShardId, SiteId};

use super::membership::await_members;
use super::recovery::assert_stays_down;
use super::rig::{Rig, SHARD, ms};
use crate::Holding;

/// Nodes 0 and 1 are replaced while they are down, and then `depart` takes 3 and 4 away. After a
/// power cut the first five are back, as far as they can be, and node 2 has a disk from their time.
fn return_to_the_founders(depart: impl Fn(&mut Rig)) {
    let mut rig = Rig::serving(9, 1, 1);
    rig.write_for(ms(100));
    let old = rig.machine(2).disk.clone();
    [0, 1].into_iter().for_each(|node| rig.crash(node));
    await_members(&mut rig, [2, 3, 4, 5, 6]);
    rig.run_for(ms(1000));
    depart(&mut rig);
    await_members(&mut rig, [2, 5, 6, 7, 8]);
    rig.write_for(ms(2000));

    rig.nodes().for_each(|node| rig.crash(node));
    rig.restart_with(2, old);
    [0, 1].into_iter().for_each(|node| rig.start(node));
    assert_stays_down(&mut rig);
    assert!(rig.status(2).unwrap().advice.unwrap().contains("waits for its later members"));

    (5..9).for_each(|node| rig.start(node));
    rig.run_until(ms(10_000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

#[test]
fn one_old_disk_brings_back_no_membership_whose_other_witnesses_were_removed() {
    return_to_the_founders(|rig| {
        rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(3), NodeId(4)])).unwrap());
        await_members(rig, [2, 5, 6, 7, 8]);
        [3, 4].into_iter().for_each(|node| rig.fence(node));
    });
}

#[test]
fn one_old_disk_brings_back_no_membership_whose_other_witnesses_were_declared_lost() {
    return_to_the_founders(|rig| {
        [3, 4].into_iter().for_each(|node| rig.crash(node));
        [3, 4].into_iter().for_each(|node| rig.fence(node));
    });
}

#[test]
fn a_former_member_whose_disk_was_emptied_still_vetoes_by_its_own_map() {
    let mut rig = Rig::serving(7, 1, 1);
    let backups = [0, 1].map(|node| rig.machine(node).disk.clone());
    rig.crash(2);
    rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(3), NodeId(4)])).unwrap());
    await_members(&mut rig, [0, 1, 2, 5, 6]);
    rig.run_until(ms(3000), |rig| rig.status(3).is_none());
    let mut noted = rig.map.clone();
    for (shard, base) in rig.process(3).unwrap().shards.committed_bases() {
        let entry = (base.position.term, base.position.index);
        Arc::make_mut(&mut noted).raise_landmarks(&[(shard, entry)].into());
    }
    rig.write_for(ms(100));

    (3..7).for_each(|node| rig.crash(node));
    (0..).zip(backups).for_each(|(node, disk)| rig.restart_with(node, disk));
    rig.machine(3).disk = MemoryDisk::default();
    rig.start_with_map(3, &noted);
    rig.restart_with(4, MemoryDisk::default());
    rig.start(2);
    assert_stays_down(&mut rig);
}

#[test]
fn an_empty_disk_still_counts_once_a_replaced_member_has_told_it_that_it_is_no_member() {
    let mut rig = Rig::serving(6, 1, 1);
    rig.write_for(ms(100));
    rig.crash(4);
    await_members(&mut rig, [0, 1, 2, 3, 5]);
    rig.run_for(ms(1000));
    [2, 3].into_iter().for_each(|node| rig.crash(node));
    rig.write_for(ms(100));

    [0, 1, 5].into_iter().for_each(|node| rig.crash(node));
    [0, 1, 5].into_iter().for_each(|node| rig.restart_with(node, MemoryDisk::default()));
    [2, 3, 4].into_iter().for_each(|node| rig.start(node));
    assert_stays_down(&mut rig);
    assert!(rig.status(2).unwrap().advice.unwrap().contains("the disks of s0-0 s1-0 s5-0"));
}

/// Leaves node 2 with part of a copy, and the shard with all five running.
fn copy_in_part(rig: &mut Rig, disk: impl FnOnce(&mut Rig) -> MemoryDisk) {
    rig.row_bytes = 40_000;
    rig.set_copy_limits(Limits::default().scaled_down(256));
    rig.crash(2);
    let disk = disk(rig);
    rig.write_for(ms(200));
    rig.restart_with(2, disk);
    rig.run_until(ms(5000), |rig| rig.status(2).is_some_and(|it| it.holding == Holding::Partial));
    rig.run_for(ms(5));
}

fn empty_two_more_in_a_power_cut(rig: &mut Rig) {
    rig.nodes().for_each(|node| rig.crash(node));
    [0, 1].into_iter().for_each(|node| rig.machine(node).disk = MemoryDisk::default());
    rig.nodes().for_each(|node| rig.start(node));
}

#[test]
fn an_emptied_disk_still_counts_with_part_of_a_copy() {
    let mut rig = Rig::serving(5, 1, 1);
    copy_in_part(&mut rig, |_| MemoryDisk::default());
    empty_two_more_in_a_power_cut(&mut rig);
    assert_eq!(rig.status(2).unwrap().holding, Holding::Partial);
    assert_stays_down(&mut rig);
}

#[test]
fn a_disk_that_was_only_behind_does_not_count_with_part_of_a_copy() {
    let mut rig = Rig::serving(5, 1, 1);
    copy_in_part(&mut rig, |rig| rig.machine(2).disk.clone());
    empty_two_more_in_a_power_cut(&mut rig);
    assert_eq!(rig.status(2).unwrap().holding, Holding::Partial);
    rig.run_until(ms(10_000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

#[test]
fn an_emptied_disk_counts_no_longer_from_the_moment_that_it_is_confirmed() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    rig.restart_with(2, MemoryDisk::default());
    rig.creep_until(ms(3000), |rig| rig.status(2).is_some_and(|it| it.confirmed));
    empty_two_more_in_a_power_cut(&mut rig);
    rig.run_until(ms(10_000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

/// Adds a node and puts it in service. Returns the map from before, one of its shards, and three
/// other founders of that.
fn with_added_node() -> (Rig, Arc<ClusterMap>, ShardId, [u32; 3]) {
    let mut rig = Rig::serving(5, 1, 1);
    let old = rig.map.clone();
    let addition = MapChange::AddNode { site: SiteId(4), absent: Vec::new() };
    rig.change_map(|map| map.apply(&addition).unwrap());
    rig.add_machines();
    rig.run_until(ms(3000), Rig::is_well);
    rig.change_map(|map| map.apply(&MapChange::Enlist(NodeId(5))).unwrap());
    let shard = rig.map.shard_ids().last().unwrap();
    assert!(!old.has_shard(shard) && old.has_shard(SHARD));
    (rig, old, shard, [0, 1, 2])
}

#[test]
fn a_disk_that_is_newer_than_its_map_keeps_its_shards_until_the_news_comes() {
    let (mut rig, old, shard, three) = with_added_node();
    rig.nodes().for_each(|node| rig.crash(node));
    three.into_iter().for_each(|node| rig.start_with_map(node, &old));
    [3, 4, 5].into_iter().for_each(|node| rig.start(node));
    // Enough for a checkpoint, which must keep them too.
    rig.row_bytes = 400_000;
    rig.run_until(ms(3000), Rig::has_leader);
    rig.write_for(ms(1000));
    assert!(!rig.is_healthy(0) && rig.leader_of(shard).is_none());
    three.into_iter().for_each(|node| rig.crash(node));
    three.into_iter().for_each(|node| rig.start_with_map(node, &old));

    rig.change_map(|_| {});
    rig.run_until(ms(10_000), Rig::is_well);
}

#[test]
fn an_empty_disk_with_an_old_map_does_not_take_a_shard_for_new() {
    let (mut rig, old, shard, three) = with_added_node();
    rig.nodes().for_each(|node| rig.crash(node));
    for node in three {
        rig.machine(node).disk = MemoryDisk::default();
        rig.start_with_map(node, &old);
    }
    [3, 4, 5].into_iter().for_each(|node| rig.start(node));
    rig.change_map(|_| {});
    rig.run_for(ms(6000));
    assert_eq!(rig.leader_of(shard), None);
}

/// Node 0 stops cleanly before three attesters. Two of them are then cut off, still running, and are
/// fenced and replaced. Node 0 comes back among those two alone, with its disk from that stop.
/// So do the `returning` nodes, as they are. Returns whether node 0 is confirmed.
fn fenced_attesters_confirm(with_old_map: bool, returning: &[u32]) -> bool {
    let mut rig = Rig::serving(7, 1, 1);
    rig.crash(4);
    rig.drive(0, |it| it.shards.stop(&mut it.cx));
    rig.run_until(ms(1000), |rig| rig.process(0).unwrap().shards.has_stopped());
    rig.crash(0);
    let (old_disk, old_map) = (rig.machine(0).disk.clone(), rig.map.clone());
    let attesters = [1, 2].map(|node| (node, rig.machine(node).process.take()));

    [0, 4].into_iter().for_each(|node| rig.start(node));
    [1, 2].into_iter().for_each(|node| rig.fence(node));
    await_members(&mut rig, [0, 3, 4, 5, 6]);
    rig.nodes().for_each(|node| rig.crash(node));

    attesters.into_iter().for_each(|(node, process)| rig.machine(node).process = process);
    rig.machine(0).disk = old_disk;
    rig.start_with_map(0, &if with_old_map { old_map } else { rig.map.clone() });
    returning.iter().for_each(|&node| rig.start(node));
    rig.run_for(ms(3000));
    rig.status(0).unwrap().confirmed
}

#[test]
fn fenced_attesters_do_not_confirm_old_data() {
    assert!(!fenced_attesters_confirm(false, &[]));
}

#[test]
fn fenced_attesters_do_not_confirm_a_whole_old_folder() {
    for returning in [&[][..], &[3], &[4]] {
        assert!(!fenced_attesters_confirm(true, returning), "an old disk counts");
    }
}

/// As above, but nodes 0 and 4 both come back with their whole folders from the time of the stop.
fn fenced_attesters_confirm_beside_an_old_folder(returning: &[u32]) -> bool {
    let mut rig = Rig::serving(7, 1, 1);
    rig.restart_all();
    rig.run_until(ms(10_000), Rig::is_well);
    rig.run_for(ms(2000));
    rig.crash(4);
    rig.drive(0, |it| it.shards.stop(&mut it.cx));
    rig.run_until(ms(1000), |rig| rig.process(0).unwrap().shards.has_stopped());
    rig.crash(0);
    let (old_disks, old_map) =
        ([0, 4].map(|it| (it, rig.machine(it).disk.clone())), rig.map.clone());
    let attesters = [1, 2].map(|node| (node, rig.machine(node).process.take()));

    [0, 4].into_iter().for_each(|node| rig.start(node));
    [1, 2].into_iter().for_each(|node| rig.fence(node));
    await_members(&mut rig, [0, 3, 4, 5, 6]);
    rig.nodes().for_each(|node| rig.crash(node));

    attesters.into_iter().for_each(|(node, process)| rig.machine(node).process = process);
    old_disks.into_iter().for_each(|(node, disk)| rig.machine(node).disk = disk);
    returning.iter().for_each(|&node| rig.start_with_map(node, &old_map));
    rig.run_for(ms(3000));
    rig.status(0).unwrap().confirmed
}

// A second folder is restored too, and seconds the two fenced attesters.
#[test]
fn assumed_two_lost_nodes_that_run_on_beside_two_whole_old_folders_confirm_an_old_disk() {
    assert!(!fenced_attesters_confirm_beside_an_old_folder(&[0]));
    assert!(fenced_attesters_confirm_beside_an_old_folder(&[0, 4]));
}
