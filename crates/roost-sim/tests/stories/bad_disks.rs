//! A node with an old, empty or damaged disk neither votes nor answers from it.

use roost_sim::{Call, Class, Object, Reply, Seed, Sim, secs};

use crate::{cluster_with_register, get, holds, put};

#[test]
fn two_followers_with_bad_disks_make_requests_wait_for_the_owner() {
    let (mut sim, register, owner) = cluster_with_register();
    let [old, empty, behind, far_behind] =
        ["nyc2", "nyc3", "nyc4", "nyc5"].map(|site| sim.node(site));
    let old_disk = sim.copy_disk(old);
    sim.isolate(&[behind, far_behind]);
    put(&mut sim, owner, &register, 2);

    sim.crash(owner);
    sim.roll_back_disk(old, old_disk);
    sim.destroy(empty);
    sim.mend_links();
    [old, empty].into_iter().for_each(|id| sim.start(id));
    for gateway in [old, empty, behind] {
        assert_eq!(get(&mut sim, gateway, &register), None);
    }

    sim.start(owner);
    sim.wait_until_healthy();
    assert_eq!(get(&mut sim, behind, &register), holds(2));
    sim.finish();
}

#[test]
fn a_flipped_bit_in_a_candidates_log_loses_nothing() {
    for writes in 2..14 {
        let (mut sim, register, owner) = cluster_with_register();
        (2..=writes).for_each(|value| put(&mut sim, owner, &register, value));
        let successor = sim.node("nyc2");
        sim.flip_bit(successor);
        sim.crash(owner);
        sim.start(successor);
        assert_eq!(get(&mut sim, successor, &register), holds(writes));
        sim.finish();
    }
}

/// A torn write may leave noise in the whole of each sector that it touched.
#[test]
fn a_power_cut_everywhere_in_the_middle_of_writes_loses_none_that_was_acknowledged() {
    for seed in 0..12 {
        let mut sim = Sim::new(Seed(seed));
        let (register, owner) = (Object::new(Class::Register, "r@nyc1"), sim.node("nyc1"));
        put(&mut sim, owner, &register, 1);
        sim.run_for(secs(1));
        put(&mut sim, owner, &register, 2);
        // No sync ends from here on, so the power goes with a write in flight on every member.
        sim.nodes().for_each(|id| sim.hang_disk(id));
        assert_eq!(sim.call(owner, &register, Call::Put { value: 3 }), None);
        sim.nodes().for_each(|id| sim.crash(id));
        sim.heal();
        sim.wait_until_healthy();
        let found = get(&mut sim, owner, &register);
        assert!(found == holds(2) || found == holds(3), "seed {seed}: {found:?}");
        sim.finish();
    }
}

#[test]
fn a_replica_that_missed_a_delete_never_brings_the_old_data_back() {
    let mut sim = Sim::new(Seed(7));
    let log = Object::new(Class::Log, "sales@nyc1");
    let [anchor, neighbour] = ["nyc1", "nyc2"].map(|site| sim.node(site));
    for value in [1, 2] {
        sim.call(anchor, &log, Call::Append { value });
    }
    sim.crash(anchor);
    assert_eq!(sim.call(neighbour, &log, Call::Delete), Some(Reply::Null));
    assert_eq!(sim.call(neighbour, &log, Call::Append { value: 3 }), Some(Reply::Number(0)));

    sim.start(anchor);
    sim.begin_move(neighbour, &log.key, sim.site("nyc1"));
    assert!(sim.run_until(secs(30), |sim| sim.owner(&log.key) == Some(anchor)));
    let values = sim.call(anchor, &log, Call::Read { from: 0, limit: 10 });
    assert_eq!(values, Some(Reply::Values(vec![3])));
    sim.finish();
}

#[test]
fn recovery_waits_for_a_missing_member_until_it_is_declared_lost() {
    let (mut sim, register, owner) = cluster_with_register();
    let gateway = sim.node("nyc2");
    sim.restart_all();
    sim.destroy(owner);
    sim.run_for(secs(10));
    assert_eq!(get(&mut sim, gateway, &register), None);

    sim.declare_lost(owner);
    assert_eq!(get(&mut sim, gateway, &register), holds(1));
    sim.finish();
}

#[test]
fn three_empty_disks_never_give_an_answer() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.nodes().for_each(|id| sim.crash(id));
    ["nyc1", "nyc2", "nyc3"].into_iter().for_each(|site| sim.destroy(sim.node(site)));
    sim.heal();
    sim.stand_by_with_time();
    sim.run_for(secs(20));
    assert_eq!(get(&mut sim, owner, &register), None);
}

#[test]
fn a_member_that_forgot_its_vote_is_no_help_to_the_owner_that_it_deposed() {
    let (mut sim, register, owner) = cluster_with_register();
    let [ally, forgetful, rival] = ["nyc2", "nyc3", "nyc4"].map(|site| sim.node(site));
    // Slow clocks keep the old owner from giving up for a while after the election.
    sim.nodes().for_each(|id| sim.drift_clock(id, if id == owner { -47_000 } else { 47_000 }));
    sim.run_for(secs(2));
    let before_voting = sim.copy_disk(forgetful);
    sim.isolate(&[owner, ally]);
    put(&mut sim, rival, &register, 2);

    sim.roll_back_disk(forgetful, before_voting);
    sim.mend_links();
    sim.isolate(&[owner, ally, forgetful]);
    sim.start(forgetful);
    assert!(sim.core(owner).is_some_and(|node| !node.shards().leads_nothing()));
    assert_eq!(sim.call(owner, &register, Call::Put { value: 3 }), None);
    sim.finish();
}
