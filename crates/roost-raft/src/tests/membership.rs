//! Repair and changes of the map bring a shard back to the five members that it should have.

use std::collections::BTreeSet;

use roost_types::cluster::MapChange;
use roost_types::ids::{NodeId, SiteId};

use super::rig::{Rig, SHARD, ms};

pub fn await_members(rig: &mut Rig, members: [u32; 5]) {
    rig.run_until(ms(30_000), |rig| rig.members() == BTreeSet::from(members));
}

#[test]
fn after_repair_two_more_sites_can_be_lost() {
    let mut rig = Rig::serving(7, 1, 1);
    rig.write_for(ms(500));
    [0, 1].into_iter().for_each(|node| rig.crash(node));
    await_members(&mut rig, [2, 3, 4, 5, 6]);

    [2, 3].into_iter().for_each(|node| rig.crash(node));
    rig.run_until(ms(1100), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

#[test]
fn a_dead_node_is_replaced_by_its_sibling_until_it_returns() {
    let mut rig = Rig::serving(6, 2, 1);
    rig.write_for(ms(100));
    rig.crash(0);
    await_members(&mut rig, [1, 2, 4, 6, 8]);
    rig.run_until(ms(3000), |rig| rig.leader() == Some(1));

    rig.start(0);
    await_members(&mut rig, [0, 2, 4, 6, 8]);
    rig.run_until(ms(10_000), |rig| rig.is_well() && rig.status(1).is_none());
    assert!(rig.has_everything(0) && !rig.has_written(1, 1));
}

#[test]
fn a_new_leader_keeps_the_learner_that_is_to_replace_a_dead_member() {
    let mut rig = Rig::serving(6, 1, 1);
    rig.crash(4);
    rig.run_until(ms(15_000), |rig| rig.members().contains(&5));
    rig.crash(5);
    rig.crash(0);
    rig.run_until(ms(3000), Rig::has_leader);
    rig.run_for(ms(3000));
    assert!(rig.members().contains(&5));
}

/// It has no log, so it knows none of the members. The usual ones are all down.
#[test]
fn a_learner_that_is_dropped_before_its_copy_begins_hears_of_that_from_a_sibling() {
    let mut rig = Rig::serving(6, 2, 1);
    for node in [0, 2, 4, 6, 8] {
        rig.crash(node);
        rig.run_until(ms(30_000), |rig| rig.members().len() == 5 && !rig.members().contains(&node));
    }
    rig.crash(9);
    rig.run_for(ms(9000));
    rig.creep_until(ms(5000), |rig| rig.status(10).is_some());
    assert_eq!(rig.status(10).unwrap().members, []);
    rig.isolate(10);
    rig.start(9);
    await_members(&mut rig, [1, 3, 5, 7, 9]);
    rig.cuts.clear();
    rig.run_until(ms(5000), |rig| rig.status(10).is_none());
}

#[test]
fn a_slow_member_stays() {
    let mut rig = Rig::serving(6, 1, 1);
    rig.slow.extend([(0, 1), (1, 0)]);
    rig.run_for(ms(30_000));
    assert_eq!(rig.members(), (0..5).collect());
}

#[test]
fn repair_adds_no_member_outside_a_confinement() {
    let mut rig = Rig::serving(7, 1, 1);
    let sites = [0, 1, 2, 3, 4, 6].map(SiteId).to_vec();
    rig.drive(0, |process| process.shards.leader(SHARD).unwrap().confine(Some(sites)));
    rig.crash(4);
    await_members(&mut rig, [0, 1, 2, 3, 6]);
}

#[test]
fn tombstones_veto_the_recovery_of_a_membership_that_has_passed() {
    let mut rig = Rig::serving(7, 1, 1);
    let backups = [0, 1].map(|node| rig.machine(node).disk.clone());
    rig.crash(2);
    rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(3), NodeId(4)])).unwrap());
    await_members(&mut rig, [0, 1, 2, 5, 6]);
    rig.run_until(ms(3000), |rig| rig.status(3).is_none() && rig.status(4).is_none());
    rig.write_for(ms(100));

    // The first five members are all there, and none of them has the writes.
    [5, 6].into_iter().for_each(|node| rig.crash(node));
    (0..).zip(backups).for_each(|(node, disk)| rig.restart_with(node, disk));
    rig.start(2);
    rig.run_for(ms(5000));
    assert_eq!(rig.leader(), None);

    [5, 6].into_iter().for_each(|node| rig.start(node));
    rig.run_until(ms(5000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

fn lose(rig: &mut Rig, node: u32) {
    rig.crash(node);
    rig.change_map(|map| map.fence(NodeId(node)));
}

/// Stops as soon as `node` has the entry that ends the replacement of node 4.
fn near_the_end_of_a_repair(node: u32) -> Rig {
    let mut rig = Rig::serving(6, 1, 1);
    lose(&mut rig, 4);
    rig.run_until(ms(30_000), |rig| rig.members().contains(&5));
    rig.creep_until(ms(1000), |rig| !rig.status(node).unwrap().members.contains(&NodeId(4)));
    rig
}

/// For all that node 1 knows, the five that had node 4 still count, and three of them are gone.
fn assert_recovers_without_nodes_0_and_3(mut rig: Rig) {
    assert!(rig.status(1).unwrap().commit < rig.status(2).unwrap().commit);
    [0, 3].into_iter().for_each(|node| lose(&mut rig, node));
    rig.crash(1);
    rig.start(1);
    rig.run_until(ms(3000), Rig::has_leader);
    assert!(rig.leader_has_everything());
}

#[test]
fn a_member_that_missed_the_end_of_a_repair_does_not_hold_up_a_recovery() {
    let mut rig = near_the_end_of_a_repair(1);
    rig.cuts.insert((0, 1));
    rig.run_for(ms(200));
    assert_recovers_without_nodes_0_and_3(rig);
}

#[test]
fn a_member_that_missed_the_end_of_a_repair_leads_the_recovery_if_its_log_is_longest() {
    let mut rig = near_the_end_of_a_repair(0);
    rig.cuts.extend([(0, 2), (0, 3), (0, 5)]);
    rig.write();
    rig.cuts.clear();
    rig.cuts.insert((0, 1));
    rig.run_for(ms(8));
    rig.cuts.extend([(2, 0), (3, 0), (5, 0)]);
    rig.run_for(ms(300));
    assert!(rig.status(1).unwrap().last > rig.status(2).unwrap().last);
    assert_recovers_without_nodes_0_and_3(rig);
}

#[test]
fn a_node_that_joins_gets_its_shards_founded() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.change_map(|map| {
        map.apply(&MapChange::AddNode { site: SiteId(2), absent: Vec::new() }).unwrap()
    });
    rig.add_machines();
    rig.run_until(ms(3000), Rig::is_well);
    assert_eq!(rig.map.shards.len(), 24);
}

#[test]
fn a_retired_anchor_is_emptied_with_no_write_in_doubt() {
    let mut rig = Rig::serving(6, 1, 1);
    rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(0)])).unwrap());
    rig.write_for(ms(8000));
    rig.run_for(ms(10));

    assert_eq!((rig.leader(), rig.members()), (Some(1), (1..6).collect()));
    assert!(rig.process(0).unwrap().status().shards.is_empty());
    assert_eq!(rig.unanswered(), 0);
}
