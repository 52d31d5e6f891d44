//! A shard regains its members however busy it is. Sizes and rates are a 64th of the real ones.

use std::time::Duration;

use roost_storage::MemoryDisk;
use roost_storage::copier::Limits;

use super::rig::{Rig, ms};

const SCALE: usize = 64;
const ROW_BYTES: usize = 4096;

/// Offers so many MiB a second, at full scale, until `is_done` or the limit. Says whether it is.
fn load(rig: &mut Rig, rate: u32, limit: Duration, is_done: impl Fn(&Rig) -> bool) -> bool {
    let deadline = rig.now + limit;
    while !is_done(rig) && rig.now < deadline {
        rig.set_copy_limits(Limits::default().scaled_down(SCALE));
        rig.write();
        rig.run_for(ms(250) / rate);
    }
    is_done(rig)
}

fn shard_of(mib: usize, sites: usize) -> Rig {
    let mut rig = Rig::serving(sites, 1, 1);
    rig.row_bytes = ROW_BYTES;
    let is_filled = |rig: &Rig| rig.acknowledged.len() * ROW_BYTES * SCALE >= mib << 20;
    assert!(load(&mut rig, 100, ms(60_000), is_filled));
    rig
}

/// Node 3 has lost its disk, and has about half of its copy.
fn half_way_through_a_copy() -> Rig {
    let mut rig = shard_of(200, 5);
    rig.restart_with(3, MemoryDisk::default());
    assert!(load(&mut rig, 2, ms(10_000), |rig| rig.has_written(3, 400)));
    assert!(!rig.is_healthy(3));
    rig
}

#[track_caller]
fn assert_copy_goes_on(rig: &mut Rig) {
    let is_whole = |rig: &Rig| {
        assert!(rig.has_written(3, 300), "the copy has begun again");
        rig.is_healthy(3)
    };
    assert!(load(rig, 2, ms(10_000), is_whole));
    assert_all_have_everything(rig);
}

#[track_caller]
fn assert_all_have_everything(rig: &mut Rig) {
    rig.run_for(ms(100));
    let members = rig.members();
    let running = members.iter().filter(|&&node| rig.process(node).is_some());
    running.for_each(|&node| assert!(rig.has_everything(node), "node {node} lacks a row"));
}

#[test]
fn a_busy_shard_replaces_each_of_three_members_that_die_in_turn() {
    let mut rig = shard_of(400, 8);
    for (dead, members) in [(1, [0, 2, 3, 4, 5]), (2, [0, 3, 4, 5, 6]), (3, [0, 4, 5, 6, 7])] {
        rig.crash(dead);
        let is_repaired = |rig: &Rig| rig.members() == members.into();
        assert!(load(&mut rig, 8, ms(60_000), is_repaired), "node {dead} was not replaced");
    }
    assert_all_have_everything(&mut rig);
}

#[test]
fn a_follower_that_stops_for_twelve_seconds_returns_under_heavy_load() {
    let mut rig = shard_of(600, 5);
    rig.isolate(3);
    load(&mut rig, 10, ms(12_000), |_| false);
    rig.cuts.clear();

    assert!(load(&mut rig, 10, ms(2000), |rig| !rig.is_healthy(3)), "it needs a copy");
    let has_the_latest = |rig: &Rig| {
        let lately = rig.acknowledged[rig.acknowledged.len() - 5];
        rig.is_healthy(3) && rig.has_written(3, lately)
    };
    assert!(load(&mut rig, 10, ms(40_000), has_the_latest));
    assert_all_have_everything(&mut rig);
}

#[test]
fn an_emptied_node_gets_a_large_busy_shard_in_one_copy() {
    let mut rig = shard_of(1024, 5);
    rig.restart_with(3, MemoryDisk::default());
    assert!(load(&mut rig, 4, ms(2000), |rig| rig.has_written(3, 1)));
    let is_whole = |rig: &Rig| {
        assert!(rig.has_written(3, 1), "the copy has begun again");
        rig.is_healthy(3)
    };
    assert!(load(&mut rig, 4, ms(45_000), is_whole));
    assert_all_have_everything(&mut rig);
}

#[test]
fn writers_are_slowed_for_a_member_that_could_not_catch_up_and_only_until_it_has() {
    let mut rig = shard_of(200, 5);
    // Its window now carries 20 MiB/s.
    rig.slow.extend([(0, 3), (3, 0)]);
    rig.restart_with(3, MemoryDisk::default());
    let (began, before) = (rig.now, rig.acknowledged.len());
    assert!(load(&mut rig, 50, ms(60_000), |rig| rig.is_healthy(3)));
    let mib_per_second = (rig.acknowledged.len() - before) as u64 / 4 / (rig.now - began).as_secs();
    assert!((5..20).contains(&mib_per_second), "{mib_per_second} MiB/s were written");

    rig.slow.clear();
    load(&mut rig, 50, ms(2000), |_| false);
    let before = rig.acknowledged.len();
    load(&mut rig, 50, ms(1000), |_| false);
    assert_eq!(rig.acknowledged.len() - before, 200);
    assert_all_have_everything(&mut rig);
}

#[test]
fn writers_do_not_wait_for_a_member_that_has_died_in_mid_copy() {
    let mut rig = half_way_through_a_copy();
    rig.crash(3);
    load(&mut rig, 50, ms(1000), |_| false);
    let before = rig.acknowledged.len();
    load(&mut rig, 50, ms(3000), |_| false);
    assert!(rig.acknowledged.len() - before >= 599);
}

#[test]
fn a_copy_goes_on_under_a_new_leader() {
    let mut rig = half_way_through_a_copy();
    // So that the next leader must have kept more of the log than a follower usually does.
    rig.isolate(3);
    load(&mut rig, 4, ms(3000), |_| false);
    rig.crash(0);
    rig.cuts.clear();
    rig.run_until(ms(2000), Rig::has_leader);
    rig.start(0);
    assert_copy_goes_on(&mut rig);
}

#[test]
fn a_copy_goes_on_after_a_long_silence() {
    let mut rig = half_way_through_a_copy();
    rig.isolate(3);
    load(&mut rig, 1, ms(30_000), |_| false);
    rig.cuts.clear();
    assert_copy_goes_on(&mut rig);
}

#[test]
fn a_copy_goes_on_after_its_receiver_restarts() {
    let mut rig = half_way_through_a_copy();
    rig.crash(3);
    rig.start(3);
    assert_copy_goes_on(&mut rig);
}

/// Once the leader's own thread read them, and a slow store held its node for seconds.
#[test]
fn a_copy_whose_rows_cannot_be_read_holds_up_no_write() {
    let mut rig = shard_of(50, 5);
    rig.machine(0).are_reads_hung = true;
    rig.restart_with(3, MemoryDisk::default());
    let before = rig.acknowledged.len();
    load(&mut rig, 10, ms(2000), |_| false);
    assert!(rig.process(0).unwrap().cx.counters.copies_begun > 0);
    assert!(!rig.has_written(3, 1), "rows were read outside a task");
    assert_eq!(rig.acknowledged.len() - before, 80);
    assert!(rig.latencies[before..].iter().all(|&latency| latency < ms(5)));
}

#[test]
fn a_copy_loses_nothing_whenever_its_sender_or_its_receiver_crashes() {
    for (step, victim) in (0..40).zip([0, 3].into_iter().cycle()) {
        let mut rig = shard_of(8, 5);
        rig.restart_with(3, MemoryDisk::default());
        rig.creep_until(ms(3000), |rig| rig.process(0).unwrap().cx.counters.copies_begun > 0);
        load(&mut rig, 250, ms(7) * step, |_| false);
        rig.crash(victim);
        rig.start(victim);
        assert!(load(&mut rig, 10, ms(10_000), |rig| rig.is_healthy(3) && rig.is_healthy(0)));
        assert_all_have_everything(&mut rig);
    }
}

#[test]
fn a_member_in_mid_copy_helps_to_commit_nothing() {
    let mut rig = half_way_through_a_copy();
    [1, 2].into_iter().for_each(|node| rig.machine(node).is_disk_hung = true);
    rig.run_for(ms(20));
    let before = rig.acknowledged.len();
    load(&mut rig, 8, ms(500), |_| false);
    assert_eq!(rig.acknowledged.len(), before);
}

#[test]
fn a_burst_at_a_new_leader_does_not_leave_behind_a_far_member_that_has_yet_to_answer() {
    let mut rig = half_way_through_a_copy();
    rig.slow.extend([0, 1, 2, 4].into_iter().flat_map(|node| [(node, 3), (3, node)]));
    rig.crash(0);
    rig.creep_until(ms(3000), Rig::has_leader);
    // Writers who had waited offer more than the backlog within one of its round trips.
    load(&mut rig, 1000, ms(400), |_| false);
    rig.slow.clear();
    rig.start(0);
    assert_copy_goes_on(&mut rig);
}

#[test]
fn a_copy_goes_on_as_soon_as_its_receiver_has_room_again() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.row_bytes = 20_000;
    rig.write_for(ms(200));
    rig.restart_with(3, MemoryDisk::default());
    rig.creep_until(ms(3000), |rig| rig.has_written(3, 1));

    rig.machine(3).is_disk_hung = true;
    rig.run_for(ms(100));
    assert!(!rig.process(3).unwrap().shards.storage().takes_copies() && !rig.has_everything(3));
    let before = rig.messages;
    rig.run_for(ms(100));
    assert!(rig.messages - before < 20, "pieces are sent again to a member that has no room");

    // The sender's own timeout is still 300 ms away.
    rig.machine(3).is_disk_hung = false;
    rig.creep_until(ms(200), |rig| rig.has_everything(3));
}

#[test]
fn slowed_writers_do_not_rush_into_one_entry_that_outgrows_the_backlog() {
    let mut rig = half_way_through_a_copy();
    let backlog_bytes = Limits::default().scaled_down(SCALE).backlog_bytes;
    let before = rig.acknowledged.len();
    rig.write_at_once((2 * backlog_bytes / ROW_BYTES) as u64);
    rig.run_for(ms(100));
    assert!(rig.acknowledged.len() > before + 1, "the writers share an entry");
    assert_copy_goes_on(&mut rig);
}
