//! Recoveries without nodes that are away, and what those nodes do when they return.

use std::time::Duration;

use roost_storage::MemoryDisk;

use super::membership::await_members;
use super::recovery::assert_stays_down;
use super::rig::{Rig, SHARD, ms};

const AWAY: u32 = 4;

fn has_forked(rig: &Rig, node: u32) -> bool {
    rig.process(node).is_some_and(|it| it.shards.forked().is_some())
}

/// Every node but `AWAY` loses power and returns.
fn restart_the_others(rig: &mut Rig) {
    for node in rig.nodes().filter(|&node| node != AWAY) {
        rig.crash(node);
        rig.start(node);
    }
}

/// Messages of the shards may come long before the news of a waiver.
fn reconnect(rig: &mut Rig) {
    rig.cuts.clear();
    rig.run_for(ms(3000));
    rig.change_map(|_| {});
}

fn recover_without(rig: &mut Rig, nodes: &[u32]) {
    rig.waive(nodes);
    rig.run_until(ms(5000), Rig::all_shards_serve);
}

#[test]
fn a_node_that_was_down_or_cut_off_rejoins_by_itself() {
    for depart in [Rig::crash, Rig::isolate] {
        let mut rig = Rig::serving(5, 1, 1);
        rig.write_for(ms(100));
        depart(&mut rig, AWAY);
        restart_the_others(&mut rig);
        assert_stays_down(&mut rig);
        recover_without(&mut rig, &[AWAY]);
        rig.write_for(ms(100));

        reconnect(&mut rig);
        if rig.process(AWAY).is_none() {
            rig.start(AWAY);
        }
        rig.run_until(ms(10_000), |rig| rig.is_well() && rig.has_everything(AWAY));
        assert!(!has_forked(&rig, AWAY));
    }
}

#[test]
fn a_waiver_ends_the_stop_after_a_dead_site_and_two_crashes() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.crash(AWAY);
    rig.write_for(ms(100));
    [0, 1].into_iter().for_each(|node| rig.crash(node));
    [0, 1].into_iter().for_each(|node| rig.start(node));
    assert_stays_down(&mut rig);
    recover_without(&mut rig, &[AWAY]);
    assert!(rig.leader_has_everything());
}

#[test]
fn a_waiver_does_not_serve_the_next_power_cut() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.crash(AWAY);
    for _ in 0..2 {
        restart_the_others(&mut rig);
        assert_stays_down(&mut rig);
        recover_without(&mut rig, &[AWAY]);
        rig.write_for(ms(100));
    }
    assert!(rig.leader_has_everything());
}

#[test]
fn nodes_that_are_left_out_count_with_emptied_disks() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    [3, AWAY].into_iter().for_each(|node| rig.crash(node));
    rig.restart_with(2, MemoryDisk::default());
    rig.run_for(ms(2000));
    rig.waive(&[3, AWAY]);
    assert_stays_down(&mut rig);
}

/// Only `AWAY` and two nodes whose disks then go back have the last writes.
fn recover_with_too_many_old_disks(sites: usize) -> (Rig, u64) {
    recover_after_losing(Rig::serving(sites, 1, 1), ms(400))
}

fn recover_after_losing(mut rig: Rig, writing: Duration) -> (Rig, u64) {
    rig.write_for(ms(100));
    rig.run_for(ms(100));
    let old = [0, 1].map(|node| (node, rig.machine(node).disk.clone()));
    [2, 3].into_iter().for_each(|node| rig.crash(node));
    rig.write_for(writing);
    rig.run_for(ms(700));
    let lost = *rig.acknowledged.last().unwrap();
    rig.acknowledged.clear();

    rig.isolate(AWAY);
    restart_the_others(&mut rig);
    old.into_iter().for_each(|(node, disk)| rig.restart_with(node, disk));
    rig.run_for(ms(2000));
    recover_without(&mut rig, &[AWAY]);
    (rig, lost)
}

fn assert_keeps_its_fork(mut rig: Rig, lost: u64) {
    reconnect(&mut rig);
    rig.run_until(ms(5000), |rig| rig.process(AWAY).unwrap().shards.forked() == Some(SHARD));
    rig.write_for(ms(2000));
    assert!(rig.has_written(AWAY, lost) && !rig.status(AWAY).unwrap().confirmed);
    assert!(rig.leader_has_everything() && !rig.has_written(rig.leader().unwrap(), lost));
    assert!((0..AWAY).all(|node| !has_forked(&rig, node)));
}

#[test]
fn a_node_with_writes_that_the_shard_has_lost_keeps_them_and_never_counts() {
    // The shard's new log is shorter than the old, longer, or trimmed past its end.
    for (writing, row_bytes) in [(ms(20), 8), (ms(1000), 8), (ms(12_000), 4000)] {
        let (mut rig, lost) = recover_with_too_many_old_disks(5);
        rig.row_bytes = row_bytes;
        rig.write_for(writing);
        assert_keeps_its_fork(rig, lost);
    }
}

#[test]
fn it_says_so_if_its_log_no_longer_has_them_all() {
    for (writing, row_bytes, is_cut_short) in [(ms(400), 8, false), (ms(12_000), 4000, true)] {
        let mut rig = Rig::serving(5, 1, 1);
        rig.row_bytes = row_bytes;
        let (mut rig, _) = recover_after_losing(rig, writing);
        reconnect(&mut rig);
        rig.run_until(ms(5000), |rig| rig.process(AWAY).unwrap().shards.forked().is_some());
        let abandoned = rig.process(AWAY).unwrap().shards.abandoned_writes();
        assert_eq!(abandoned[0].is_cut_short, is_cut_short);
    }
}

#[test]
fn it_keeps_them_even_if_it_has_been_replaced() {
    let (mut rig, lost) = recover_with_too_many_old_disks(6);
    rig.write_for(ms(1000));
    await_members(&mut rig, [0, 1, 2, 3, 5]);
    assert_keeps_its_fork(rig, lost);
}

/// Only `AWAY` and two nodes whose disks then go back have the last write.
fn rejoin_with_a_lost_last_write(after_its_commit: fn(&mut Rig)) -> Rig {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    rig.run_for(ms(100));
    let old = [0, 1].map(|node| (node, rig.machine(node).disk.clone()));
    [2, 3].into_iter().for_each(|node| rig.crash(node));
    rig.acknowledged.clear();
    rig.write();
    rig.creep_until(ms(1000), |rig| !rig.acknowledged.is_empty());
    let lost = *rig.acknowledged.last().unwrap();
    after_its_commit(&mut rig);
    rig.acknowledged.clear();

    rig.isolate(AWAY);
    restart_the_others(&mut rig);
    old.into_iter().for_each(|(node, disk)| rig.restart_with(node, disk));
    rig.run_for(ms(2000));
    recover_without(&mut rig, &[AWAY]);
    assert!(!rig.has_written(rig.leader().unwrap(), lost));
    reconnect(&mut rig);
    rig.run_until(ms(10_000), |rig| has_forked(rig, AWAY) || rig.is_well());
    rig
}

#[test]
fn a_node_tells_of_a_lost_write_whose_commit_it_had_not_noted() {
    assert!(has_forked(&rejoin_with_a_lost_last_write(|rig| rig.run_for(ms(700))), AWAY));
    let rig = rejoin_with_a_lost_last_write(|rig| {
        rig.isolate(AWAY);
        rig.crash(AWAY);
        rig.run_for(ms(10));
        rig.start(AWAY);
    });
    let kept_by = |node| {
        let abandoned = rig.process(node).unwrap().shards.abandoned_writes();
        abandoned.iter().map(|it| it.entries.len()).sum::<usize>()
    };
    assert_eq!([0, 1, 2, 3, AWAY].map(kept_by), [0, 0, 0, 0, 1]);
    assert!(!has_forked(&rig, AWAY), "it empties itself for a write that may never have committed");
}
