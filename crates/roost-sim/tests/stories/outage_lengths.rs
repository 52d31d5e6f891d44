//! A clock that kept running measures an outage. If none did, an operator must say how long it was.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Sim, object_key, secs};
use serde_json::json;

use crate::raw::write;
use crate::timed_shop::{DAY_MS, HOUR_MS, Shop};

const OUTAGE: Duration = secs(120);

/// Stops the shop's five nodes, of which the first so many reboot, while a second hold falls due.
/// They start with clocks that are out by `offset_ms`.
fn interrupt(shop: &mut Shop, rebooting: u32, offset_ms: i64) {
    shop.hold(1, 100_000);
    for id in 0..5 {
        let stop = if id < rebooting { Sim::crash } else { Sim::kill };
        stop(&mut shop.sim, NodeId(id));
    }
    shop.sim.run_for(OUTAGE);
    shop.step_first_clocks(5, offset_ms);
    (0..5).for_each(|id| shop.sim.start(NodeId(id)));
    shop.sim.run_for(secs(10));
}

#[track_caller]
fn assert_on_time(shop: &mut Shop) {
    shop.assert_nothing_is_lost();
    shop.assert_errors_within(0..=5);
}

#[test]
fn one_machine_that_did_not_reboot_keeps_wrong_clocks_from_measuring_the_outage() {
    for rebooting in [0, 3, 4] {
        for offset_ms in [HOUR_MS, 31 * DAY_MS, -60_000, -40 * DAY_MS] {
            let mut shop = Shop::open();
            interrupt(&mut shop, rebooting, offset_ms);
            // A lone machine that is behind the wall clocks may have been paused.
            if rebooting == 4 && offset_ms > 0 {
                shop.end_wait_by_mending_clocks();
            }
            assert_on_time(&mut shop);
        }
    }
}

#[test]
fn a_node_that_is_still_joining_keeps_fast_clocks_from_measuring_a_power_cut() {
    let mut shop = Shop::open();
    let site = shop.sim.add_site("new", shop.sim.site("nyc1"));
    let joiner = shop.sim.add_node(site);
    shop.sim.run_for(secs(8));
    // The others hear each other before they hear it.
    (0..5).for_each(|id| shop.sim.slow_link(NodeId(id), joiner, Duration::from_millis(200)));
    interrupt(&mut shop, 5, HOUR_MS);
    shop.end_wait_by_mending_clocks();
    assert_on_time(&mut shop);
}

/// No node can tell this from right clocks beside a region that is ahead.
#[test]
fn another_region_casts_doubt_on_clocks_that_are_slow_by_less_than_the_outage() {
    let mut shop = Shop::open_in(&[5, 5]);
    interrupt(&mut shop, 5, -60_000);
    shop.end_wait_by_mending_clocks();
    assert_on_time(&mut shop);
}

#[test]
fn another_region_measures_a_power_cut() {
    for offset_ms in [HOUR_MS, 31 * DAY_MS, -40 * DAY_MS] {
        let mut shop = Shop::open_in(&[5, 5]);
        interrupt(&mut shop, 5, offset_ms);
        assert_on_time(&mut shop);
    }
}

#[test]
fn clocks_that_are_put_right_during_an_outage_leave_the_time_right_if_any_clock_ran() {
    for (sizes, rebooting) in [(&[5][..], 0), (&[5, 5], 5)] {
        let mut shop = Shop::open_in(sizes);
        shop.step_first_clocks(5, 60_000);
        shop.sim.run_for(secs(3));
        interrupt(&mut shop, rebooting, 0);
        assert_on_time(&mut shop);
    }
}

#[test]
fn a_slow_clock_among_the_last_three_members_delays_nothing_if_any_clock_ran() {
    for (sizes, stop) in [(&[5][..], Sim::kill as fn(&mut Sim, NodeId)), (&[5, 5], Sim::crash)] {
        let mut shop = Shop::open_in(sizes);
        shop.hold(1, 100_000);
        (0..5).for_each(|id| stop(&mut shop.sim, NodeId(id)));
        (3..5).for_each(|id| shop.sim.declare_lost(NodeId(id)));
        shop.sim.run_for(OUTAGE);
        shop.step_first_clocks(1, -60_000);
        (0..3).for_each(|id| shop.sim.start(NodeId(id)));
        shop.sim.run_for(secs(10));
        assert_on_time(&mut shop);
    }
}

#[test]
fn a_power_cut_everywhere_of_any_length_stops_the_cluster_until_the_time_is_accepted() {
    for (outage_s, chart) in [(1, "h."), (23 * 3600, ".."), (25 * 3600, "..")] {
        let mut shop = Shop::open();
        shop.cut_power(outage_s, 5, 0, 0);
        shop.give_time();
        shop.assert_errors_within(0..=5);
        assert_eq!(shop.chart(), chart);
    }
}

#[test]
fn clocks_that_falsely_show_a_gap_of_over_a_day_lose_nothing() {
    for wrong in [3, 5] {
        let mut shop = Shop::open();
        shop.cut_power(5, 5, wrong, 25 * HOUR_MS);
        shop.assert_errors_within(-6000..=-5000);
        shop.mend_clocks_and_give_time();
        assert_on_time(&mut shop);
    }
}

#[test]
fn a_process_that_was_down_during_an_accepted_jump_follows_it_as_it_returns() {
    for offset_ms in [-HOUR_MS, 60_000] {
        let mut shop = Shop::open();
        shop.sim.kill(NodeId(0));
        shop.sim.run_for(secs(3));
        shop.sim.set_time(offset_ms);
        shop.sim.start(NodeId(0));
        shop.sim.run_for(secs(5));
        shop.assert_errors_within(offset_ms..=offset_ms + 5);
        shop.assert_nothing_is_lost();
    }
}

/// Its machine's clock gives it the time from before the jump, while the others look for theirs.
#[test]
fn a_process_that_missed_a_jump_back_frees_no_seat_after_the_other_machines_reboot() {
    for missing in [1, 2] {
        let mut shop = Shop::open_in(&[5, 5]);
        let members = Vec::from_iter(shop.sim.nodes().take(5));
        members[..missing].iter().for_each(|&id| shop.sim.kill(id));
        shop.sim.run_for(secs(3));
        shop.sim.set_time(-HOUR_MS);
        shop.sim.run_for(secs(1));
        let hall = object_key("seatmap", "encore@nyc1");
        write(&mut shop.sim, NodeId(2), &hall, "create", json!({"seats": 2}));
        shop.hall = hall;
        shop.hold(0, 600_000);
        shop.sim.nodes().skip(missing).for_each(|id| shop.sim.crash(id));
        // The network returns last, so elections race with the wait for the other metro.
        members.iter().for_each(|&id| shop.sim.isolate(&[id]));
        members.iter().for_each(|&id| shop.sim.start(id));
        shop.sim.run_for(secs(2));
        shop.sim.mend_links();
        shop.sim.run_for(secs(10));
        shop.give_false_time();
        shop.sim.go_without_lost_shards();
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(-HOUR_MS..=5 - HOUR_MS);
    }
}

#[test]
fn a_process_that_missed_a_jump_forward_does_not_keep_a_power_cut_from_counting() {
    let mut shop = Shop::open();
    shop.sim.kill(NodeId(4));
    shop.sim.set_time(300_000);
    interrupt(&mut shop, 4, 300_000);
    shop.give_false_time();
    shop.assert_nothing_is_lost();
}
