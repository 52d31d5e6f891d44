//! A node that is in no shard keeps no time, and serves its clients by that of its neighbours.

use roost_core::ids::NodeId;
use roost_sim::{Call, Class, Object, Sim, ms, secs};

use crate::known_bugs::setup::{cluster, crash_all_in, takes_a_write_within};

fn can_tell_time(sim: &Sim, id: NodeId) -> bool {
    sim.core(id).unwrap().context().clock.can_tell_time()
}

fn cluster_with_retired_node() -> (Sim, NodeId) {
    let mut sim = cluster(&[6], 1);
    let retired = sim.node("nyc6");
    sim.retire(retired);
    assert!(sim.run_until(secs(60), |sim| sim.statuses(retired).is_empty()));
    (sim, retired)
}

/// It has no dispute, so `roost accept-time` passes it by.
#[test]
fn a_node_in_no_shard_takes_writes_just_after_an_accepted_jump() {
    let (mut sim, retired) = cluster_with_retired_node();
    let register = Object::new(Class::Register, "price@nyc1");
    assert!(takes_a_write_within(&mut sim, secs(5), retired, &register));
    for offset_ms in [3_600_000, 0] {
        sim.set_time(offset_ms);
        sim.run_for(secs(5));
        assert!(sim.call(retired, &register, Call::Put { value: 3 }).is_some());
        assert!(can_tell_time(&sim, retired));
    }
}

#[test]
fn a_node_in_no_shard_tells_no_time_once_it_is_cut_off() {
    let (mut sim, retired) = cluster_with_retired_node();
    assert!(!sim.run_until(secs(5), |sim| !can_tell_time(sim, retired)));
    sim.isolate(&[retired]);
    assert!(sim.run_until(secs(3), |sim| !can_tell_time(sim, retired)));
}

#[test]
fn a_node_that_was_replaced_during_a_pause_tells_the_time_until_it_is_back() {
    let mut sim = cluster(&[5], 2);
    let paused = sim.node("nyc2");
    sim.pause(paused);
    sim.run_for(secs(30));
    sim.resume(paused);
    let mut has_left = false;
    for _ in 0..2000 {
        sim.run_for(ms(10));
        has_left |= sim.statuses(paused).is_empty();
        assert!(can_tell_time(&sim, paused), "it has no time at {:?}", sim.now());
    }
    assert!(has_left && !sim.statuses(paused).is_empty());
}

#[test]
fn a_node_that_waits_for_its_metro_tells_the_time_only_if_another_bears_its_clock_out() {
    let mut sim = cluster(&[5, 5], 1);
    let (right, slow) = (sim.node("lon1"), sim.node("lon2"));
    sim.run_for(secs(70));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(60));
    sim.step_clock(slow, -30_000);
    [right, slow].into_iter().for_each(|id| sim.start(id));
    assert!(!sim.run_until(secs(5), |sim| can_tell_time(sim, slow)));
    assert!(can_tell_time(&sim, right) && !sim.core(right).unwrap().context().clock.keeps_time());
}

#[test]
fn a_lone_metro_that_lacks_a_member_after_a_power_cut_tells_the_time_once_it_is_accepted() {
    let mut sim = cluster(&[5], 1);
    sim.run_for(secs(2));
    sim.nodes().for_each(|id| sim.crash(id));
    sim.nodes().take(4).for_each(|id| sim.start(id));
    assert!(!sim.run_until(secs(15), |sim| can_tell_time(sim, NodeId(0))));
    sim.accept_time_after_reboot();
    assert!(sim.run_until(secs(1), |sim| can_tell_time(sim, NodeId(0))));
}
