//! An owner that has been replaced never answers, and one that has not keeps its place.

use roost_sim::{Ask, Call, ms, secs};

use crate::{cluster_with_register, get, holds, put};

const HEARTBEAT_PERIOD: std::time::Duration = ms(200);

#[test]
fn a_frozen_owner_is_replaced_and_gives_no_old_value_when_it_thaws() {
    let (mut sim, register, owner) = cluster_with_register();
    let (neighbour, frozen_at) = (sim.node("nyc2"), sim.now());
    sim.pause(owner);
    put(&mut sim, neighbour, &register, 2);
    assert!(sim.now() - frozen_at < secs(2));

    sim.isolate(&[owner]);
    let read = sim.begin(owner, Ask::new(&register, Call::Get));
    sim.resume(owner);
    assert!(sim.wait_for(read).unwrap().answer.is_err());
    sim.finish();
}

#[test]
fn a_cut_off_owner_neither_reads_nor_writes() {
    for (hears, is_heard) in [(false, false), (true, false), (false, true)] {
        let (mut sim, register, owner) = cluster_with_register();
        let (neighbour, others) = (sim.node("nyc2"), sim.others(&[owner]));
        if !hears {
            sim.cut_one_way(&others, &[owner]);
        }
        if !is_heard {
            sim.cut_one_way(&[owner], &others);
        }
        sim.run_for(secs(1));
        put(&mut sim, neighbour, &register, 2);
        assert_eq!(get(&mut sim, owner, &register), None);
        assert_eq!(sim.call(owner, &register, Call::Put { value: 3 }), None);
        sim.finish();
    }
}

#[test]
fn an_owner_that_has_yet_to_notice_its_successor_gives_no_old_value() {
    for phase in 0..10 {
        let (mut sim, register, owner) = cluster_with_register();
        let neighbour = sim.node("nyc2");
        sim.drift_clock(owner, -47_000);
        sim.run_for(secs(2) + ms(23 * phase));
        sim.isolate(&[owner]);
        put(&mut sim, neighbour, &register, 2);
        assert!(sim.core(owner).is_some_and(|node| !node.shards().leads_nothing()));
        assert_eq!(get(&mut sim, owner, &register), None);
        sim.finish();
    }
}

#[test]
fn two_lost_renewals_do_not_cost_the_lease() {
    for phase in 0..12 {
        let (mut sim, register, owner) = cluster_with_register();
        sim.run_for(secs(2) + ms(17 * phase));
        let elections = sim.total(|counters| counters.elections);
        let others = sim.others(&[owner]);
        match phase % 2 {
            0 => sim.cut_one_way(&[owner], &others),
            _ => sim.cut_one_way(&others, &[owner]),
        }
        sim.run_for(2 * HEARTBEAT_PERIOD);
        sim.mend_links();
        for _ in 0..20 {
            assert_eq!(sim.owner(&register.key), Some(owner), "it has lost its lease");
            sim.run_for(ms(50));
        }
        assert_eq!(get(&mut sim, owner, &register), holds(1));
        assert_eq!(sim.total(|counters| counters.elections), elections);
        sim.finish();
    }
}

#[test]
fn an_owner_that_handed_over_gives_no_old_value_inside_its_old_lease() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.drain(owner);
    assert!(sim.run_until(secs(1), |sim| sim.owner(&register.key).is_some_and(|new| new != owner)));
    let successor = sim.owner(&register.key).unwrap();
    sim.isolate(&[owner]);
    put(&mut sim, successor, &register, 2);
    assert_eq!(get(&mut sim, owner, &register), None);
    sim.finish();
}

#[test]
fn a_cut_that_heals_causes_no_election_storm() {
    let (mut sim, ..) = cluster_with_register();
    let cut_off = [sim.node("nyc4"), sim.node("nyc5")];
    let before = sim.total(|counters| counters.elections);
    sim.isolate(&cut_off);
    sim.run_for(secs(10));
    sim.mend_links();
    sim.run_for(secs(30));
    // Each of their eight shards fails over once, and is handed back once.
    assert!(sim.total(|counters| counters.elections) - before <= 16);
    sim.finish();
}

#[test]
fn members_that_restart_keep_the_promises_that_they_have_forgotten() {
    let (mut sim, register, owner) = cluster_with_register();
    let neighbour = sim.node("nyc2");
    sim.pause(owner);
    sim.declare_lost(owner);
    sim.run_for(ms(100));
    sim.others(&[owner]).into_iter().for_each(|id| sim.restart(id));
    sim.stand_by_with_time_for(&sim.nodes().take(5).filter(|&id| id != owner).collect::<Vec<_>>());
    put(&mut sim, neighbour, &register, 2);
    sim.finish();
}
