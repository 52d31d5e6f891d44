//! Timers, messages and effects take effect once, whatever happens to their object's owner.

use roost_core::request::Operation;
use roost_sdk::Class;
use roost_sim::diarist::{Diarist, Note};
use roost_sim::{Hazards, Seed, Sim, Task, diarist_key, ms, plain_request, secs};
use serde_json::json;

use crate::raw::{inspect, write};
use crate::restart_in_turn;

const ANN: &str = "ann@nyc1";

fn alarm(after_ms: u64) -> Task {
    Task::Alarm { after_ms, to: "bob@lon1".to_owned() }
}

fn tell_ann(sim: &mut Sim, call: roost_sdk::Call<Diarist, ()>) {
    let request = plain_request(&diarist_key(ANN), Operation::Write(call.into()));
    assert!(sim.request(sim.node("nyc1"), request).unwrap().answer.is_ok());
}

fn rings(sim: &mut Sim) -> usize {
    let diary = sim.diary(sim.node("nyc3"), ANN).unwrap();
    diary.iter().filter(|note| matches!(note, Note::Rang { .. })).count()
}

#[test]
fn the_state_behind_a_timers_message_survives_its_owner() {
    for destroyed_after in (495..545).step_by(5) {
        let mut sim = Sim::new(Seed(7));
        let owner = sim.node("nyc1");
        sim.begin_task(owner, ANN, alarm(500));
        sim.run_for(ms(destroyed_after));
        sim.destroy(owner);
        sim.run_for(secs(3));
        assert_eq!(sim.finish().get("messages delivered"), 1);
    }
}

#[test]
fn a_timer_that_sets_itself_for_now_runs_every_time() {
    let mut sim = Sim::new(Seed(7));
    tell_ann(&mut sim, Diarist::CALL.chime(1000));
    sim.run_for(secs(5));
    assert_eq!(rings(&mut sim), 1000);
}

#[test]
fn every_timer_takes_effect_once_while_each_node_restarts_in_turn() {
    let mut sim = Sim::new(Seed(7));
    for n in 1..=20 {
        let set = sim.begin_task(sim.node("nyc1"), ANN, alarm(n * 400));
        sim.wait_for(set);
    }
    restart_in_turn(&mut sim);
    // Only a timer that needed no request to wake it can have told Bob by now.
    assert_eq!(sim.diary(sim.node("lon1"), "bob@lon1").unwrap().len(), 20);
    assert_eq!(sim.finish().get("timers rung"), 20);
}

#[test]
fn an_object_that_deletes_itself_from_its_timer_leaves_nothing_running() {
    let mut sim = Sim::new(Seed(7));
    tell_ann(&mut sim, Diarist::CALL.vanish_after(100));
    sim.run_for(secs(2));
    let turns = sim.total(|counters| counters.turns);
    sim.run_for(secs(30));
    assert_eq!(sim.total(|counters| counters.turns), turns);
    assert_eq!(sim.owner(&diarist_key(ANN)), None);
    assert_eq!(sim.diary(sim.node("lon1"), ANN), Some(Vec::new()));
}

#[test]
fn an_effect_does_not_run_before_its_turn_is_durable() {
    let mut sim = Sim::new(Seed(7));
    let owner = sim.node("nyc1");
    let birth = sim.begin_task(owner, ANN, alarm(0));
    sim.wait_for(birth);
    sim.isolate(&[owner]);
    sim.begin_task(owner, ANN, Task::Charge);
    sim.run_for(secs(2));
    sim.destroy(owner);
    assert_eq!(sim.finish().get("effect runs"), 0);
}

#[test]
fn effects_that_fail_run_again_under_the_same_key() {
    let mut sim = Sim::new(Seed(7));
    sim.set_hazards(Hazards { failed_effect: 0.7, ..Hazards::default() });
    for _ in 0..10 {
        sim.begin_task(sim.node("nyc1"), ANN, Task::Charge);
    }
    sim.run_for(secs(5));
    assert!(sim.finish().get("effect runs") > 10);
}

#[test]
fn a_timer_that_keeps_failing_backs_off_and_is_visible_until_it_succeeds() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), diarist_key(ANN));
    let home = sim.node("nyc1");
    let until = sim.core(home).unwrap().context().now.wall + secs(20);
    write(&mut sim, home, &diarist, "stumble", json!({"until": until}));
    sim.run_for(secs(19));
    let timers = inspect(&mut sim, &diarist).timers;
    assert!(matches!(&timers[..], [timer] if timer.failures == 7), "{timers:?}");
    assert!(timers[0].last_failure.as_ref().is_some_and(|why| why.contains("not yet")));
    sim.run_for(secs(14));
    assert!(inspect(&mut sim, &diarist).timers.is_empty());
}
