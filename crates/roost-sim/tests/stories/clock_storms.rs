//! What random runs found among many steps of the clocks, told step by step.

use roost_core::ids::{NodeId, SiteId};
use roost_sim::{Ask, Call, ms, secs};

use crate::timed_shop::{DAY_MS, HOUR_MS, Shop};
use crate::{cluster_with_register, put};

/// Seeds 2330515060 and 2330529281 of 7224fecd. Readings are in whole milliseconds, so a clock just
/// beyond the tolerance seemed to be within it. The simulator checks each leader's time at each step.
#[test]
fn a_clock_at_the_edge_of_the_tolerance_takes_no_leader_beyond_it() {
    let mut shop = Shop::open();
    for offset_ms in [-127, -126, -125, 125, 126] {
        // Each start gives the monotonic clock another fraction of a millisecond.
        shop.sim.restart(NodeId(3));
        shop.sim.run_for(secs(15));
        for offset_ms in [offset_ms, HOUR_MS, 0] {
            shop.sim.step_clock(NodeId(3), offset_ms);
            shop.sim.run_for(secs(5));
        }
    }
    shop.assert_errors_within(0..=5);
}

/// An operator accepts a jump back of 25 hours, and then its end. All nodes stop before any disk
/// has synced the second order, and start with clocks that are a little slow.
fn stop_as_a_jump_is_accepted(stop: fn(&mut roost_sim::Sim, NodeId)) -> Shop {
    let mut shop = Shop::open();
    shop.sim.set_time(-25 * HOUR_MS);
    shop.step_first_clocks(5, 0);
    shop.sim.run_for(secs(2));
    shop.sim.nodes().for_each(|id| shop.sim.hang_disk(id));
    shop.sim.accept_time();
    shop.sim.run_for(ms(5));
    shop.sim.nodes().for_each(|id| shop.sim.lose_unsynced_writes(id));
    shop.sim.nodes().for_each(|id| stop(&mut shop.sim, id));
    shop.step_first_clocks(5, -3284);
    shop.sim.run_for(ms(500));
    shop.sim.nodes().for_each(|id| shop.sim.start(id));
    shop.sim.run_for(secs(5));
    shop
}

/// Seed 2330526396 of 7224fecd.
#[test]
fn an_accepted_jump_that_no_log_has_yet_outlasts_a_restart_of_every_process() {
    let mut shop = stop_as_a_jump_is_accepted(roost_sim::Sim::kill);
    shop.assert_errors_within(-1000..=0);
    shop.assert_nothing_is_lost();
}

#[test]
fn an_accepted_jump_that_a_power_cut_undoes_needs_another_order() {
    let mut shop = stop_as_a_jump_is_accepted(roost_sim::Sim::crash);
    shop.assert_errors_within(-25 * HOUR_MS - 5000..=-25 * HOUR_MS);
    shop.mend_clocks_and_give_time();
    shop.assert_errors_within(0..=5);
    shop.assert_nothing_is_lost();
}

/// Seed 5000582 of 7224fecd. Running nodes took the stale log for a sign that they had been paused,
/// and found the time anew by the wall clocks.
#[test]
fn a_jump_that_was_undone_does_not_return_with_a_node_that_had_logged_it() {
    for stop in [roost_sim::Sim::crash, roost_sim::Sim::kill] {
        let mut shop = Shop::open();
        let (returning, stopping) = (NodeId(3), NodeId(4));
        shop.step_first_clocks(5, 2 * DAY_MS);
        shop.sim.run_for(secs(1));
        shop.sim.isolate(&[returning, stopping]);
        [returning, stopping].into_iter().for_each(|id| shop.sim.accept_time_at(id));
        shop.sim.run_for(ms(100));
        stop(&mut shop.sim, stopping);
        shop.step_first_clocks(5, 0);
        shop.sim.run_for(secs(3));
        shop.sim.mend_links();
        shop.sim.run_for(secs(3));
        shop.assert_errors_within(0..=5);

        shop.step_first_clocks(5, 2 * DAY_MS + 12 * HOUR_MS);
        shop.sim.start(stopping);
        shop.sim.run_for(secs(10));
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=5);
    }
}

/// Seed 2330528479 of 7224fecd. A write keeps its stamp once a try of it is in doubt, so that stamp
/// must be of the shard's era from the first.
#[test]
fn a_far_gateway_knows_of_a_new_era_before_its_first_write() {
    let (mut sim, register, owner) = cluster_with_register();
    let gateway = sim.node("lon1");
    put(&mut sim, gateway, &register, 2);
    sim.set_time(HOUR_MS);
    put(&mut sim, owner, &register, 3);
    sim.set_time(0);
    put(&mut sim, owner, &register, 4);
    sim.run_for(secs(5));

    let write = sim.begin(gateway, Ask::new(&register, Call::Put { value: 5 }));
    sim.run_for(ms(10));
    sim.restart(owner);
    let answer = sim.wait_for(write).unwrap().answer;
    assert!(answer.is_ok(), "{answer:?}");
}

/// Seed 4010066 of b0f5fb7a. The new node's shards have three right clocks, but only it goes by them.
#[test]
fn the_clock_of_a_node_that_is_joining_does_not_bear_out_an_order() {
    let mut shop = Shop::open();
    shop.sim.add_node(SiteId(0));
    shop.sim.run_for(secs(5));
    shop.step_first_clocks(3, HOUR_MS);
    shop.sim.nodes().for_each(|id| shop.sim.restart(id));
    shop.sim.run_for(secs(5));
    shop.sim.accept_true_time();
    shop.sim.run_for(secs(1));
    assert!(shop.sim.waits_for_time());

    // Its operator must mend a clock.
    shop.sim.wait_until_healthy();
    shop.assert_errors_within(-5..=5);
    shop.assert_nothing_is_lost();
}
