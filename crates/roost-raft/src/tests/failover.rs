//! A leader that is lost, cut off or drained is replaced, and one that is well is not.

use std::collections::BTreeSet;

use roost_types::ids::ShardId;

use super::rig::{Rig, SHARD, ms};

fn has_new_leader(rig: &Rig) -> bool {
    rig.leader().is_some_and(|leader| leader != 0)
}

fn fault(rig: &Rig, node: u32) -> String {
    rig.process(node).unwrap().status().fault.unwrap()
}

#[test]
fn a_dead_nodes_shards_go_to_four_different_successors() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    rig.crash(0);

    let leaders = |rig: &Rig| (0..4).map(|n| rig.leader_of(ShardId(n))).collect::<BTreeSet<_>>();
    rig.run_until(ms(1100), |rig| !leaders(rig).contains(&None));
    rig.run_until(ms(1000), |rig| leaders(rig) == (1..5).map(Some).collect());
}

#[test]
fn losing_the_leader_and_any_other_member_costs_about_a_second_and_no_write() {
    for other in 1..5 {
        let mut rig = Rig::serving(5, 1, other.into());
        rig.write_for(ms(110));
        rig.crash(0);
        rig.crash(other);

        rig.run_until(ms(1100), Rig::all_shards_serve);
        assert!(rig.leader_has_everything());
    }
}

#[test]
fn three_members_that_all_stand_at_once_settle_on_one() {
    for seed in 0..20 {
        let mut rig = Rig::serving(5, 1, seed);
        [0, 4].into_iter().for_each(|node| rig.crash(node));
        rig.run_for(ms(5)); // For the last heartbeats to land.
        (1..4).for_each(|node| rig.machine(node).is_paused = true);
        rig.run_for(ms(950));
        (1..4).for_each(|node| rig.drive(node, |_| {}));
        rig.run_for(ms(500));
        (1..4).for_each(|node| rig.machine(node).is_paused = false);
        rig.run_until(ms(20), has_new_leader);
    }
}

#[test]
fn a_lease_outlasts_two_lost_renewals() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.isolate(0);
    for _ in 0..590 {
        rig.run_for(ms(1));
        assert!(rig.holds_lease(0, SHARD));
    }
    rig.cuts.clear();
    for _ in 0..1000 {
        rig.run_for(ms(1));
        assert!(rig.holds_lease(0, SHARD));
    }
    assert_eq!(rig.elections(), 20);
}

#[test]
fn a_paused_leader_with_a_slow_clock_loses_its_lease_before_another_gains_one() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.crash(0);
    rig.machine(0).slowness = 10;
    rig.start(0);
    rig.run_until(ms(5000), Rig::is_well);

    rig.write_for(ms(100));
    rig.machine(0).is_paused = true;
    rig.run_until(ms(1100), |rig| (1..5).any(|it| rig.holds_lease(it, SHARD)));
    assert!(!rig.holds_lease(0, SHARD));
}

#[test]
fn a_leader_that_is_cut_off_one_way_is_replaced() {
    for is_deaf in [true, false] {
        let mut rig = Rig::serving(5, 1, 1);
        rig.cuts.extend((1..5).map(|node| if is_deaf { (node, 0) } else { (0, node) }));
        rig.write_for(ms(1300));
        assert!(has_new_leader(&rig));
    }
}

#[test]
fn a_follower_that_was_cut_off_returns_without_an_election() {
    let mut rig = Rig::serving(5, 1, 1);
    let term = rig.status(0).unwrap().term;
    rig.isolate(2);
    rig.write_for(ms(5000));
    rig.cuts.clear();
    rig.run_until(ms(3000), Rig::is_well);

    assert_eq!(rig.status(0).unwrap().term, term);
}

#[test]
fn a_leader_with_a_hung_disk_stands_aside_and_says_why() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.machine(0).is_disk_hung = true;
    rig.write_for(ms(2200));

    assert!(has_new_leader(&rig) && !rig.is_healthy(0));
    assert!(fault(&rig, 0).contains("disk"));

    rig.machine(0).is_disk_hung = false;
    rig.run_until(ms(3000), Rig::is_well);
}

#[test]
fn a_leader_whose_checkpoint_hangs_stands_aside() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.machine(0).are_checkpoints_hung = true;
    rig.row_bytes = 20_000;
    rig.write_for(ms(500));
    rig.run_until(ms(11_000), has_new_leader);

    assert!(fault(&rig, 0).contains("checkpoint"));
    assert!(rig.leader_has_everything());
}

#[test]
fn a_quiet_node_whose_checkpoint_never_ends_stands_aside_and_says_why() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.machine(0).are_checkpoints_hung = true;
    rig.run_until(ms(180_000), has_new_leader);

    assert!(fault(&rig, 0).contains("checkpoint"), "{}", fault(&rig, 0));
}

/// Each checkpoint that is being held takes one step a second.
fn crawl_for(rig: &mut Rig, seconds: u32) {
    for _ in 0..seconds {
        let held = rig.machines.iter().filter_map(|machine| machine.held_checkpoint.as_ref());
        held.for_each(|checkpoint| checkpoint.headway().note());
        rig.run_for(ms(1000));
    }
}

fn stands_aside(rig: &Rig, node: u32) -> bool {
    rig.process(node).unwrap().status().fault.is_some()
}

fn write_until_behind(rig: &mut Rig, node: u32) {
    rig.row_bytes = 2000;
    rig.write_until(ms(5000), |rig| rig.process(node).unwrap().shards.storage().is_behind());
}

#[test]
fn nodes_whose_checkpoints_all_take_minutes_go_on_serving() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.machines.iter_mut().for_each(|machine| machine.are_checkpoints_hung = true);
    crawl_for(&mut rig, 200);
    rig.write_for(ms(10));
    rig.run_until(ms(100), |rig| rig.unanswered() == 0 && rig.all_shards_serve());

    write_until_behind(&mut rig, 0);
    crawl_for(&mut rig, 30);
    assert!(rig.all_shards_serve() && !rig.nodes().any(|node| stands_aside(&rig, node)));
}

#[test]
fn the_one_node_whose_checkpoint_crawls_gives_up_the_lead_and_stands_aside_once_it_is_outrun() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.machine(0).are_checkpoints_hung = true;
    write_until_behind(&mut rig, 0);
    crawl_for(&mut rig, 12);
    assert!(has_new_leader(&rig) && !stands_aside(&rig, 0));

    rig.write_until(ms(5000), |rig| stands_aside(rig, 0));
    assert!(fault(&rig, 0).contains("too slow"), "{}", fault(&rig, 0));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_shard_serves_though_the_checkpoints_of_three_followers_crawl() {
    let mut rig = Rig::serving(5, 1, 1);
    (2..5).for_each(|node| rig.machine(node).are_checkpoints_hung = true);
    write_until_behind(&mut rig, 4);
    crawl_for(&mut rig, 5);
    assert!(rig.all_shards_serve());
    rig.write_for(ms(3000));
    crawl_for(&mut rig, 12);
    assert!(rig.all_shards_serve(), "KNOWN BUG: all three stand aside, to bound their memory");
}

#[test]
fn draining_and_restarting_every_node_leaves_no_write_in_doubt() {
    let mut rig = Rig::serving(5, 1, 1);
    for node in rig.nodes() {
        rig.drive(node, |process| process.shards.drain(&process.cx));
        rig.write_for(ms(20));
        assert!(rig.process(node).unwrap().shards.leads_nothing());
        assert!(rig.all_shards_serve());

        rig.crash(node);
        rig.write_for(ms(300));
        rig.start(node);
        rig.write_until(ms(3000), |rig| rig.is_healthy(node));
    }
    rig.write_for(ms(3000));
    rig.run_for(ms(10));
    assert_eq!(rig.unanswered(), 0);
    assert!(rig.latencies.iter().all(|&latency| latency < ms(10)));
    rig.run_until(ms(30_000), Rig::is_well);
}

#[test]
fn an_anchor_that_keeps_failing_waits_longer_for_its_shards_each_time() {
    let mut rig = Rig::serving(5, 1, 1);
    let waits = [(); 4].map(|()| {
        rig.crash(0);
        rig.run_until(ms(1100), has_new_leader);
        rig.start(0);
        let started = rig.now;
        rig.run_until(ms(10_000), |rig| rig.leader() == Some(0));
        rig.now - started
    });
    assert!(waits.is_sorted() && waits[3] > waits[0] * 3, "{waits:?}");
}

/// The third vote could come from a backer whose disk hangs, or from a member that missed the request.
#[test]
fn a_candidate_asks_again_for_every_vote_that_it_lacks() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    let term = rig.status(1).unwrap().term;
    rig.crash(0);
    rig.cuts.insert((1, 2));
    rig.machine(3).is_disk_hung = true;
    rig.creep_until(ms(1500), |rig| rig.status(4).unwrap().term > term);
    rig.run_for(ms(10));
    assert!(!rig.has_leader() && rig.status(1).unwrap().term > term);

    rig.cuts.clear();
    rig.run_until(ms(1000), has_new_leader);
}
