//! What a write costs, and how a member that lacks writes gets them.

use std::ops::Bound;
use std::time::Duration;

use roost_sdk::runtime::{Direction, Rows};
use roost_storage::{MemoryDisk, Patch, Space};
use roost_types::ids::{NodeId, SiteId};
use roost_types::wire::Priority;
use roost_types::wire::raft::ShardMessage;

use super::rig::{Rig, SHARD, ms};

/// Node 1 has just lost its disk, and needs a copy of 10 MB for each second of `span`.
fn emptied_after_large_writes(span: Duration) -> Rig {
    let mut rig = Rig::serving(5, 1, 1);
    rig.row_bytes = 20_000;
    rig.write_for(span);
    rig.restart_with(1, MemoryDisk::default());
    rig
}

#[test]
fn a_new_cluster_elects_each_anchor_once_and_then_stays_quiet() {
    let mut rig = Rig::serving(7, 2, 1);
    let messages = rig.messages;
    rig.run_for(ms(10_000));

    assert_eq!(rig.elections(), rig.map.shards.len() as u64);
    let per_node_second = (rig.messages - messages) / 14 / 10;
    assert!(per_node_second <= 27, "{per_node_second} messages a second from each node");
}

#[test]
fn a_write_waits_for_three_disks() {
    let mut rig = Rig::serving(5, 1, 1);
    (2..5).for_each(|node| rig.machine(node).is_disk_hung = true);
    rig.write();
    rig.run_for(ms(500));
    assert!(rig.acknowledged.is_empty());

    rig.machine(4).is_disk_hung = false;
    rig.run_until(ms(100), |rig| rig.acknowledged.len() == 1);
}

#[test]
fn a_write_costs_little_more_than_two_round_trips_and_three_syncs() {
    let mut rig = Rig::serving(5, 1, 1);
    let (messages, syncs) = (rig.messages, rig.syncs);
    rig.write_for(ms(2000));
    rig.run_for(ms(50));

    assert_eq!(rig.acknowledged.len(), 1000);
    assert!(rig.messages - messages < 5200 && rig.syncs - syncs < 3300);
    assert!(rig.nodes().all(|node| rig.has_everything(node)));
}

#[test]
fn ordinary_jitter_seldom_brings_in_the_other_followers() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.jitter = ms(1) * 3 / 10;
    rig.write_for(ms(4000));
    let counters = &rig.process(0).unwrap().cx.counters;
    assert!(counters.late_commits * 200 < counters.entries, "{counters:?}");
}

#[test]
fn two_links_that_turn_slow_cost_a_few_writes_three_milliseconds() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(200));
    rig.slow.extend([(0, 1), (1, 0), (0, 2), (2, 0)]);
    rig.write_for(ms(2000));

    // The best that is left is the furthest site, at 2.2 ms, and a sync.
    assert!(rig.latencies.iter().all(|&latency| latency < ms(6)));
    assert!(rig.latencies.iter().filter(|&&latency| latency > ms(3)).count() <= 4);
    assert_eq!(rig.elections(), 20);
}

#[test]
fn followers_race_while_other_sites_keep_a_shard_busy_and_no_longer() {
    let mut rig = Rig::serving(5, 1, 1);
    let write_quickly = |rig: &mut Rig| {
        rig.latencies.clear();
        for site in (0..5).cycle().take(400) {
            rig.drive(0, |process| {
                let mut leader = process.shards.leader(SHARD).expect("it leads");
                leader.count_request(&process.cx, SiteId(site));
            });
            rig.write();
            rig.run_for(ms(1) / 2);
        }
    };
    write_quickly(&mut rig);
    rig.slow.extend([(0, 1), (1, 0), (0, 2), (2, 0)]);
    write_quickly(&mut rig);
    // The furthest site is at 2.2 ms, and no write waits until it is asked.
    assert!(rig.latencies.len() > 390 && rig.latencies.iter().all(|&latency| latency < ms(3)));

    rig.slow.clear();
    rig.write_for(ms(1000));
    let messages = rig.messages;
    rig.write_for(ms(2000));
    assert!(rig.messages - messages < 5200);
}

#[test]
fn a_link_that_heals_is_soon_used_again() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.slow.extend([(0, 1), (1, 0), (0, 2), (2, 0)]);
    rig.write_for(ms(2000));
    rig.slow.clear();
    rig.write_for(ms(500));
    assert!(rig.latencies.iter().rev().take(20).all(|&latency| latency < ms(2)));
}

#[test]
fn a_follower_far_behind_catches_up_from_a_copy_while_writes_go_on() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.isolate(3);
    rig.row_bytes = 20_000;
    rig.write_for(ms(1200));
    rig.cuts.clear();
    rig.row_bytes = 8;
    rig.write_for(ms(500));
    assert!(!rig.has_everything(3), "12 MB are still being paced");

    rig.write_for(ms(1000));
    rig.run_until(ms(1000), |rig| rig.has_everything(3));
    assert!(rig.latencies.iter().all(|&latency| latency < ms(6)));
}

#[test]
fn a_member_that_has_its_copy_gets_all_that_was_written_meanwhile_from_the_log() {
    let mut rig = emptied_after_large_writes(ms(4000));
    // The 40 MB take over a second, in which 12 MB more are written.
    rig.write_for(ms(3000));
    rig.run_for(ms(50));
    assert!(rig.is_healthy(1) && rig.has_everything(1));
}

#[test]
fn a_copy_goes_on_from_where_it_was_after_a_few_seconds_of_silence() {
    let mut rig = emptied_after_large_writes(ms(1000));
    rig.run_until(ms(1000), |rig| rig.has_written(1, 250));
    rig.isolate(1);
    rig.write_for(ms(3000));
    rig.cuts.clear();

    rig.run_until(ms(3000), |rig| {
        assert!(rig.has_written(1, 250), "the copy has begun again");
        rig.has_everything(1)
    });
}

#[test]
fn a_silence_just_after_a_copy_does_not_begin_it_again() {
    let mut rig = emptied_after_large_writes(ms(4000));
    let logged_during_the_copy = 2100;
    let has_it = |_: &_| {
        rig.write_for(ms(2));
        rig.has_written(1, logged_during_the_copy)
    };
    (0..5000).find(has_it).expect("the copy ends");
    rig.isolate(1);
    rig.write_for(ms(1500));
    rig.cuts.clear();
    rig.run_until(ms(4000), |rig| {
        assert!(rig.has_written(1, logged_during_the_copy), "the copy has begun again");
        rig.has_everything(1)
    });
}

#[test]
fn a_late_chunk_of_an_earlier_copy_does_not_stall_the_next() {
    let mut rig = emptied_after_large_writes(ms(1000));
    let first_chunk = |rig: &Rig| {
        let is_chunk = |it: &ShardMessage| it.priority() == Priority::Bulk;
        rig.in_flight().find(|it| is_chunk(it) && it.messages[0].shard == SHARD).cloned()
    };
    rig.creep_until(ms(1000), |rig| first_chunk(rig).is_some());
    let late = first_chunk(&rig).unwrap();
    rig.restart_with(1, MemoryDisk::default());
    rig.run_until(ms(1000), |rig| rig.has_written(1, 200));

    // It gives its leader up, but the leader has not yet given it up.
    rig.cuts.insert((0, 1));
    rig.run_until(ms(1000), |rig| rig.status(1).unwrap().leader.is_none());
    rig.drive(1, |it| it.shards.on_message(&mut it.cx, NodeId(0), late));
    rig.cuts.clear();
    rig.run_until(ms(5000), |rig| rig.is_healthy(1) && rig.has_everything(1));
}

#[test]
fn a_copy_has_every_row_of_a_space_that_takes_several_chunks() {
    let mut rig = Rig::serving(5, 1, 1);
    let (space, keys) = (Space("long".into()), (0..5000u32).map(|n| n.to_be_bytes().to_vec()));
    let patch = keys.fold(Patch::default(), |patch, key| patch.put(key, "row"));
    rig.drive(0, |process| {
        process.shards.leader(SHARD).unwrap().write(&space, patch.clone());
    });
    rig.write_for(ms(500));
    rig.restart_with(1, MemoryDisk::default());
    rig.run_until(ms(3000), |rig| rig.is_healthy(1));

    let all = |rows: &dyn Rows| {
        rows.scan((Bound::Unbounded, Bound::Unbounded), Direction::Ascending, usize::MAX)
    };
    let stored = all(&*rig.machine(0).disk.open().store);
    assert_eq!(stored.iter().filter(|(_, value)| value == "row").count(), 5000, "in the store");
    let copied = all(&rig.process(1).unwrap().shards.storage().committed(SHARD, &space));
    assert!(copied.iter().map(|(key, _)| key).eq(patch.rows.keys()));
}

#[test]
fn a_member_takes_a_copy_no_faster_than_its_checkpoints_store_it() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.row_bytes = 20_000;
    rig.write_for(ms(200));
    rig.machine(1).are_checkpoints_hung = true;
    rig.restart_with(1, MemoryDisk::default());
    rig.run_for(ms(3000));
    assert!(rig.has_written(1, 1) && !rig.has_written(1, 50), "1 MB is far over its backlog");

    rig.machine(1).are_checkpoints_hung = false;
    rig.crash(1);
    rig.start(1);
    rig.run_until(ms(3000), |rig| rig.is_healthy(1) && rig.has_everything(1));
}

#[test]
fn a_node_with_an_empty_disk_counts_only_once_it_has_everything() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(1000));
    rig.restart_with(1, MemoryDisk::default());
    assert!(!rig.is_healthy(1));

    rig.run_until(ms(1000), |rig| rig.process(1).unwrap().shards.applied(SHARD).is_some());
    assert!(rig.has_everything(1));
    rig.run_until(ms(3000), Rig::is_well);
}
