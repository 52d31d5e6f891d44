//! The cluster keeps its time, whatever most wall clocks do, until an operator says otherwise.

use roost_core::ids::NodeId;
use roost_sim::{Hazards, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};
use crate::timed_shop::{DAY_MS, HOUR_MS, Shop};
use crate::{cluster_with_register, put, restart_in_turn};

fn assert_a_jump_and_its_end_change_nothing(offset_ms: i64) {
    for wrong in [3, 5] {
        let mut shop = Shop::open();
        for offset_ms in [offset_ms, 0] {
            shop.step_first_clocks(wrong, offset_ms);
            shop.sim.run_for(secs(20));
            shop.assert_nothing_is_lost();
        }
        shop.assert_errors_within(0..=5);
        shop.sim.finish();
    }
}

#[test]
fn clocks_that_go_back_and_are_put_right_free_no_seat_and_delete_no_cart() {
    [-HOUR_MS, -40 * DAY_MS].into_iter().for_each(assert_a_jump_and_its_end_change_nothing);
}

#[test]
fn clocks_that_jump_forward_free_no_seat_and_delete_no_cart() {
    [HOUR_MS, 31 * DAY_MS].into_iter().for_each(assert_a_jump_and_its_end_change_nothing);
}

#[test]
fn clocks_that_step_to_and_fro_take_no_object_further_than_they_ever_went() {
    let mut shop = Shop::open();
    shop.hold(1, 20_000);
    let due = shop.sim.now() + secs(20);
    for offset_ms in [2300, 0].into_iter().cycle() {
        shop.step_first_clocks(3, offset_ms);
        shop.sim.run_for(ms(700));
        if shop.chart() == "h." {
            break;
        }
        // A write fixes the hall's time, which is ahead once the clocks are back.
        let seat = json!({"buyer": "ann", "seats": [0]});
        write(&mut shop.sim, NodeId(2), &shop.hall, "release", seat);
        shop.hold(0, 600_000);
    }
    assert!(shop.sim.now() + ms(2300) > due, "{:?} early", due - shop.sim.now());
}

#[test]
fn members_that_restart_with_fast_clocks_take_the_time_from_two_that_stayed_up_and_wait_beside_one()
{
    for restarted in [3, 4] {
        let mut shop = Shop::open();
        let nodes: Vec<_> = shop.sim.nodes().collect();
        let (restarted, others) = nodes.split_at(restarted);
        restarted.iter().for_each(|&id| shop.sim.crash(id));
        shop.step_first_clocks(5, 31 * DAY_MS);
        // They hear each other first, and could have a leader by the time that they hear more.
        shop.sim.partition(restarted, others);
        restarted.iter().for_each(|&id| shop.sim.start(id));
        shop.sim.run_for(ms(1500));
        shop.sim.heal();
        shop.sim.run_for(secs(10));
        if others.len() == 1 {
            shop.end_wait_by_mending_clocks();
        }
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=250);
    }
}

#[test]
fn two_slow_clocks_after_a_power_cut_lose_nothing_when_they_are_put_right() {
    let mut shop = Shop::open();
    shop.cut_power(5, 4, 2, -40 * DAY_MS);
    shop.mend_clocks_and_give_time();
    shop.sim.run_for(secs(10));
    shop.assert_nothing_is_lost();
}

#[test]
fn an_order_needs_three_right_clocks_however_few_members_return() {
    for (returning, offset_ms) in [(3, -HOUR_MS), (4, -HOUR_MS), (3, 31 * DAY_MS)] {
        let mut shop = Shop::open();
        shop.cut_power(60, returning, 2, offset_ms);
        shop.mend_clocks_and_give_time();
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=5);
    }
}

#[test]
fn with_every_clock_slow_the_nodes_guess_by_their_logs_and_wait() {
    // A quiet node has only checkpoints to keep the time in.
    for (quiet_s, stale_ms) in [(0, 1000), (600, 60_000)] {
        let mut shop = Shop::open();
        shop.sim.run_for(secs(quiet_s));
        shop.cut_power(20, 5, 5, -40 * DAY_MS);
        shop.assert_errors_within(-20_000 - stale_ms..=-20_000);
        shop.mend_clocks_and_give_time();
        shop.assert_errors_within(0..=5);
    }
}

#[test]
fn an_operator_makes_the_time_follow_the_clocks_either_way() {
    for offset_ms in [-HOUR_MS, HOUR_MS] {
        let mut shop = Shop::open();
        shop.sim.set_time(offset_ms);
        shop.sim.run_for(secs(5));
        shop.assert_errors_within(offset_ms..=offset_ms);
        assert_eq!(shop.chart(), if offset_ms < 0 { "h." } else { ".." });
        shop.cut_power(1, 5, 5, offset_ms);
        shop.give_false_time();
        shop.assert_errors_within(offset_ms..=offset_ms + 5);
    }
}

#[test]
fn a_member_that_missed_a_jump_back_does_not_undo_it_after_a_power_cut() {
    let mut shop = Shop::open();
    shop.sim.crash(NodeId(0));
    shop.sim.run_for(secs(3));
    shop.sim.set_time(-DAY_MS);
    shop.sim.run_for(secs(1));
    shop.cut_power(1, 5, 5, -DAY_MS);
    shop.give_false_time();
    shop.assert_errors_within(-DAY_MS..=5 - DAY_MS);
}

#[test]
fn a_jump_back_that_was_accepted_by_mistake_is_undone_with_no_loss() {
    for fails_over in [false, true] {
        let mut shop = Shop::open();
        shop.sim.set_time(-40 * DAY_MS);
        shop.sim.run_for(secs(10));
        assert!(shop.sim.total(|counters| counters.objects_ahead) >= 2);
        shop.sim.set_time(0);
        if fails_over {
            shop.sim.run_for(ms(20));
            shop.cut_power(1, 5, 0, 0);
            shop.give_time();
        }
        shop.sim.run_for(secs(500));
        shop.assert_nothing_is_lost();
        shop.sim.run_for(secs(100));
        assert_eq!(shop.chart(), "..");
    }
}

#[test]
fn clocks_that_are_corrected_by_a_few_seconds_are_followed_with_no_operator() {
    for offset_ms in [-8000, 8000] {
        let mut shop = Shop::open();
        shop.step_first_clocks(5, offset_ms);
        shop.sim.run_for(secs(70));
        shop.assert_errors_within(offset_ms..=offset_ms);
        assert_eq!(shop.sim.total(|counters| counters.objects_ahead), 0);
    }
}

#[test]
fn clocks_that_go_back_and_are_put_right_do_not_end_a_checkouts_lock() {
    let mut shop = Shop::open();
    let (queue, order) = (object_key("queue", "gig@nyc1"), object_key("checkout", "ann~1@nyc1"));
    write(&mut shop.sim, NodeId(2), &queue, "join", json!({"buyer": "ann"}));
    write(&mut shop.sim, NodeId(2), &queue, "admit", json!({"count": 1}));
    shop.sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    let start = json!({"sale": "gig@nyc1", "seats": [0], "card": "visa"});
    write(&mut shop.sim, NodeId(2), &order, "start", start);
    shop.sim.run_for(ms(50));
    for offset_ms in [-HOUR_MS, 0] {
        shop.step_first_clocks(3, offset_ms);
        shop.sim.run_for(ms(400));
    }
    shop.sim.heal();
    shop.sim.run_for(secs(20));
    assert_eq!(read(&mut shop.sim, NodeId(2), &order, "status", json!({}))["stage"], "sold");
}

#[test]
fn the_time_does_not_creep_during_a_long_dispute() {
    let mut shop = Shop::open();
    // Each start gives a monotonic clock its own fraction of a millisecond.
    restart_in_turn(&mut shop.sim);
    shop.step_first_clocks(5, HOUR_MS);
    shop.sim.run_for(secs(500));
    shop.assert_errors_within(0..=5);
}

#[test]
fn a_gateway_forgets_that_a_shards_time_once_differed_from_its_own() {
    let (mut sim, register, _) = cluster_with_register();
    let gateway = sim.node("lon1");
    sim.nodes().take(5).for_each(|id| sim.step_clock(id, -HOUR_MS));
    sim.run_for(secs(1));
    sim.accept_time();
    put(&mut sim, gateway, &register, 2);
    sim.set_time(0);
    sim.run_for(secs(3));
    // A stamp that is refused cannot be replaced if an earlier try of it is in doubt.
    let before = sim.total(|counters| counters.retries);
    put(&mut sim, gateway, &register, 3);
    assert_eq!(sim.total(|counters| counters.retries), before);
}

#[test]
fn a_restart_of_all_nodes_does_not_settle_a_dispute() {
    for (wrong, after_ms) in [(3, 31 * DAY_MS), (5, 31 * DAY_MS), (5, 0)] {
        let mut shop = Shop::open();
        shop.step_first_clocks(wrong, 31 * DAY_MS);
        shop.sim.run_for(secs(3));
        shop.cut_power(20, 5, wrong, after_ms);
        match after_ms {
            0 => shop.give_time(),
            _ => shop.mend_clocks_and_give_time(),
        }
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=5);
    }
}

#[test]
fn members_whose_clocks_jump_while_they_are_down_wait_for_those_that_are_out_of_reach() {
    let mut shop = Shop::open();
    let nodes: Vec<_> = shop.sim.nodes().collect();
    let (restarted, others) = nodes.split_at(3);
    restarted.iter().for_each(|&id| shop.sim.crash(id));
    shop.step_first_clocks(3, HOUR_MS);
    shop.sim.partition(restarted, others);
    restarted.iter().for_each(|&id| shop.sim.start(id));
    shop.sim.run_for(secs(120));
    shop.sim.mend_links();
    shop.sim.run_for(secs(10));
    shop.assert_nothing_is_lost();
    shop.assert_errors_within(0..=5);
}

#[test]
fn clocks_that_jump_forward_in_a_power_cut_free_no_seat() {
    for (wrong, offset_ms) in [(3, HOUR_MS), (4, HOUR_MS), (5, HOUR_MS), (5, 5000)] {
        let mut shop = Shop::open();
        shop.cut_power(5, 5, wrong, offset_ms);
        shop.mend_clocks_and_give_time();
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=5);
    }
}

/// No node can tell this from an outage of an hour.
#[test]
fn assumed_an_operator_whose_clock_is_as_fast_as_three_wall_clocks_frees_seats_early() {
    let mut shop = Shop::open();
    shop.cut_power(5, 5, 3, HOUR_MS);
    shop.give_false_time();
    assert_eq!(shop.chart(), "..");
}

#[test]
fn three_fast_clocks_free_no_seat_while_a_sixth_machine_has_yet_to_boot() {
    let mut shop = Shop::open();
    let late = shop.sim.add_node(shop.sim.site("nyc5"));
    shop.sim.enlist(late);
    shop.sim.run_for(secs(5));
    shop.reboot_all(5, 3, HOUR_MS);
    shop.sim.start(late);
    shop.sim.run_for(secs(10));
    shop.end_wait_by_mending_clocks();
    shop.give_time();
    shop.assert_nothing_is_lost();
}

/// That metro takes the order, and passes the time on.
#[test]
fn nor_do_five_beside_a_metro_that_boots_with_right_ones() {
    let mut shop = Shop::open_in(&[5, 5]);
    shop.reboot_all(10, 5, HOUR_MS);
    shop.give_time();
    shop.assert_nothing_is_lost();
}

#[test]
fn clocks_that_lose_part_of_a_power_cut_keep_no_seat_held() {
    for (returning, slow) in [(5, 5), (5, 4), (5, 3), (3, 1), (3, 2), (4, 3)] {
        for offset_ms in [-60_000, -5500] {
            let mut shop = Shop::open();
            shop.hold(1, 100_000);
            shop.cut_power(120, returning, slow, offset_ms);
            shop.mend_clocks_and_give_time();
            shop.assert_nothing_is_lost();
            shop.assert_errors_within(0..=5);
        }
    }
}

#[test]
fn two_wrong_clocks_after_a_power_cut_need_no_mending() {
    for (wrong, offset_ms) in [(1, -60_000), (1, HOUR_MS), (2, -60_000), (2, HOUR_MS)] {
        let mut shop = Shop::open();
        shop.cut_power(120, 5, wrong, offset_ms);
        shop.give_time();
        shop.assert_nothing_is_lost();
        shop.assert_errors_within(0..=5);
    }
}

#[test]
fn one_mended_clock_beside_two_lost_members_gives_the_right_time_once_accepted() {
    let mut shop = Shop::open();
    shop.step_first_clocks(1, 60_000);
    shop.sim.run_for(secs(5));
    shop.hold(1, 100_000);
    shop.cut_power(120, 3, 1, 0);
    shop.give_time();
    shop.assert_nothing_is_lost();
}

#[test]
fn a_jump_back_that_is_undone_by_a_restart_of_all_nodes_frees_no_seat() {
    let mut shop = Shop::open();
    shop.sim.set_time(-HOUR_MS);
    shop.sim.run_for(secs(10));
    shop.cut_power(1, 5, 5, 0);
    shop.give_time();
    assert_eq!(shop.chart(), "h.", "a hold of ten minutes lapsed in seconds");
}
