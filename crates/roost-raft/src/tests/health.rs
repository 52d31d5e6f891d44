//! What members tell an operator is true.

use roost_types::ids::NodeId;

use super::rig::{Rig, ms};

/// Node 0 leads, and these members have missed so much that they will need copies.
fn cut_off_and_left_behind(members: &[u32]) -> Rig {
    let mut rig = Rig::serving(5, 1, 1);
    members.iter().for_each(|&member| rig.isolate(member));
    rig.run_for(ms(11_000));
    rig.row_bytes = 40_000;
    rig.write_for(ms(1500));
    rig
}

#[test]
fn a_shard_with_a_lease_but_too_few_current_copies_does_not_count_as_serving() {
    let mut rig = cut_off_and_left_behind(&[1, 2]);
    // They answer heartbeats, but can store no more of their copies.
    [1, 2].into_iter().for_each(|member| rig.machine(member).are_checkpoints_hung = true);
    rig.cuts.clear();
    rig.run_for(ms(1500));
    rig.crash(4);
    rig.run_for(ms(2500));

    assert_eq!(rig.leader(), Some(0));
    assert!([0, 3].iter().all(|&node| !rig.status(node).unwrap().serving && !rig.is_healthy(node)));
    let status = rig.status(0).unwrap();
    assert_eq!(status.copies(), [NodeId(0), NodeId(3)]);
    assert!(status.advice.unwrap().starts_with("cannot commit"));
}

#[test]
fn survivors_of_a_stopped_shard_are_not_healthy() {
    let mut rig = Rig::serving(5, 1, 1);
    (0..2).for_each(|node| rig.crash(node));
    rig.run_for(ms(4000));
    assert!((2..5).all(|node| rig.is_healthy(node)));
    rig.crash(2);
    rig.run_for(ms(2000));
    assert!(!rig.is_healthy(3) && !rig.is_healthy(4));
}

#[test]
fn a_member_that_returns_behind_is_never_healthy_before_it_has_caught_up() {
    let mut rig = cut_off_and_left_behind(&[1]);
    rig.cuts.clear();
    rig.creep_until(ms(10_000), |rig| rig.is_healthy(1));
    assert!(rig.has_everything(1));
}

#[test]
fn a_handover_makes_no_member_unhealthy() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.run_for(ms(1000));
    rig.drive(0, |process| process.shards.drain(&process.cx));
    for _ in 0..1000 {
        rig.run_for(ms(1));
        assert!(rig.nodes().all(|node| rig.is_healthy(node)));
    }
    assert_ne!(rig.leader(), Some(0));
}

#[test]
fn a_member_that_hears_but_is_not_heard_is_unhealthy_within_two_seconds() {
    // With eight sites, it is replaced in its shards meanwhile.
    for (sites, mute, is_busy) in [(5, 0, false), (5, 4, true), (8, 0, true), (8, 4, false)] {
        let mut rig = Rig::serving(sites, 1, 1);
        rig.run_for(ms(1000));
        rig.cuts.extend(rig.nodes().map(|other| (mute, other)));
        let pass = if is_busy { Rig::write_for } else { Rig::run_for };
        pass(&mut rig, ms(2000));
        for _ in 0..200 {
            assert!(!rig.is_healthy(mute), "node {mute}, busy: {is_busy}");
            pass(&mut rig, ms(100));
        }
        rig.cuts.clear();
        rig.run_until(ms(10_000), |rig| rig.is_healthy(mute));
    }
}
