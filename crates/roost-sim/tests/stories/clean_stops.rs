//! A member that stopped cleanly counts again on the word of those that stayed up, unless its disk
//! is an old one.

use roost_core::ids::NodeId;
use roost_core::storage::MemoryDisk;
use roost_sim::{Object, Sim, secs};

use crate::{cluster_with_register, get, holds, put};

fn members(sim: &Sim) -> [NodeId; 5] {
    ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|site| sim.node(site))
}

#[test]
fn a_dead_site_and_two_clean_restarts_do_not_stop_a_shard() {
    let (mut sim, register, _) = cluster_with_register();
    let [first, second, gateway, _, dead] = members(&sim);
    sim.crash(dead);
    for value in 2..5 {
        sim.stop_cleanly(&[first, second]);
        [first, second].into_iter().for_each(|id| sim.start(id));
        assert_eq!(get(&mut sim, gateway, &register), holds(value - 1));
        put(&mut sim, gateway, &register, value);
        sim.run_for(secs(1));
    }
    sim.finish();
}

#[test]
fn the_last_member_to_stop_brings_back_one_that_crashed() {
    let (mut sim, register, _) = cluster_with_register();
    let [stopped, crashed, gateway, _, dead] = members(&sim);
    [dead, crashed].into_iter().for_each(|id| sim.crash(id));
    put(&mut sim, gateway, &register, 2);
    sim.stop_cleanly(&[stopped]);
    sim.run_for(secs(60));
    [stopped, crashed].into_iter().for_each(|id| sim.start(id));
    assert_eq!(get(&mut sim, gateway, &register), holds(2));
    sim.finish();
}

#[test]
fn an_attester_that_has_restarted_vouches_for_nobody() {
    let (mut sim, register, _) = cluster_with_register();
    let [first, second, gateway, attester, dead] = members(&sim);
    sim.crash(dead);
    sim.stop_cleanly(&[first, second]);
    sim.restart(attester);
    [first, second].into_iter().for_each(|id| sim.start(id));
    assert_eq!(get(&mut sim, gateway, &register), None);
    sim.finish();
}

/// Leaves a write on the first three members alone, and gives the second its `stopped_disk` again.
/// It may ask four attesters. If it then counted, it and the last two would elect a leader.
fn return_with_old_disk(sim: &mut Sim, register: &Object, stopped_disk: MemoryDisk) {
    let [first, forgetful, third, behind, far_behind] = members(sim);
    sim.isolate(&[behind, far_behind]);
    sim.run_for(secs(2));
    put(sim, first, register, 2);
    let (shard, _) = sim.holding_lease(&register.key).unwrap();
    sim.crash(first);
    sim.roll_back_disk(forgetful, stopped_disk);
    sim.run_for(secs(2));
    sim.mend_links();
    sim.partition(&[third], &[behind, far_behind]);
    sim.bar_relays();
    sim.start(forgetful);
    let counts = |sim: &Sim| sim.core(forgetful).unwrap().shards().applied(shard).is_some();
    sim.run_until(secs(3), counts);
    sim.isolate(&[third]);
    assert_eq!(get(sim, behind, register), None);
}

fn vouched_for_before(sim: &mut Sim, register: &Object, _: NodeId) {
    let [first, second, third, _, absent] = members(sim);
    sim.isolate(&[absent]);
    sim.stop_cleanly(&[first, second]);
    let stopped_disk = sim.copy_disk(second);
    [second, first].into_iter().for_each(|id| sim.start(id));
    assert_eq!(get(sim, third, register), holds(1));
    sim.run_for(secs(2));
    return_with_old_disk(sim, register, stopped_disk);
}

fn confirmed_by_the_log_before(sim: &mut Sim, register: &Object, _: NodeId) {
    let [_, second, _, _, unaware] = members(sim);
    sim.stop_cleanly(&[second]);
    let stopped_disk = sim.copy_disk(second);
    sim.isolate(&[unaware]);
    sim.start(second);
    sim.run_for(secs(2));
    return_with_old_disk(sim, register, stopped_disk);
}

#[test]
fn an_old_disk_that_had_stopped_cleanly_does_not_count() {
    for story in [vouched_for_before, confirmed_by_the_log_before] {
        let (mut sim, register, owner) = cluster_with_register();
        story(&mut sim, &register, owner);
        sim.finish();
    }
}

#[cfg(debug_assertions)]
mod planted {
    use roost_core::bugs::Bug;

    use super::{confirmed_by_the_log_before, vouched_for_before};
    use crate::bugs::catches;

    const LOSS: &str = "committed entries";

    #[test]
    fn an_attester_that_vouches_twice() {
        catches(Bug::VouchTwice, LOSS, vouched_for_before);
    }

    #[test]
    fn an_attester_that_ignores_its_log() {
        catches(Bug::VouchDespiteLog, LOSS, confirmed_by_the_log_before);
    }

    #[test]
    fn one_voucher() {
        catches(Bug::OneVoucher, LOSS, confirmed_by_the_log_before);
    }
}
