//! A leader can hand over whatever its shard is being sent.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::diarist::Note;
use roost_sim::{Hazards, Sim, Task, diarist_key, ms, secs};
use serde_json::json;

use crate::known_bugs::setup::{cluster, pin};
use crate::raw::write;

const HALL: &str = "hall@nyc1";

/// Drains `nyc1`, whose commits cross an ocean, while a diarist in `site` gets a task every 10 ms.
fn drain_beside(sync: Duration, site: &str, task: &Task) {
    let mut sim = cluster(&[2, 5], 1);
    let (drained, gateway) = (sim.node("nyc1"), sim.node(site));
    write(&mut sim, drained, &diarist_key(HALL), "chime", json!({"times": 1}));
    pin(&mut sim, &diarist_key(HALL), "nyc1");
    if !sync.is_zero() {
        sim.nodes().for_each(|id| sim.slow_disk(id, sync));
    }
    let mut orders = (0..).map(|number| match site {
        "nyc1" => HALL.to_owned(),
        _ => format!("{number}@{site}"),
    });
    let mut send = |sim: &mut Sim| {
        sim.begin_task(gateway, &orders.next().unwrap(), task.clone());
        sim.run_for(ms(10));
    };
    (0..200).for_each(|_| send(&mut sim));
    sim.drain(drained);
    let has_handed_over = (0..1000).any(|_| {
        send(&mut sim);
        sim.core(drained).unwrap().shards().leads_nothing()
    });
    assert!(has_handed_over, "it still leads after 10 s");
    sim.undrain(drained);
    sim.finish();
}

#[test]
fn a_drained_node_hands_over_a_shard_that_keeps_getting_messages() {
    drain_beside(ms(0), "lon1", &Task::Send { to: HALL.to_owned() });
}

#[test]
fn a_drained_node_hands_over_a_shard_on_slow_disks_whose_effects_keep_ending() {
    drain_beside(ms(250), "nyc1", &Task::Charge);
}

/// Effects end before, during and after the change of leader. Their timeout is 10 s.
#[test]
fn the_next_leader_gets_the_outputs_of_the_last_ones_effects() {
    let stall = |sim: &mut Sim, leader: NodeId| {
        sim.pause(leader);
        sim.run_for(ms(1500));
        sim.resume(leader);
    };
    for depose in [Sim::drain, stall] {
        let mut sim = cluster(&[5], 1);
        let leader = sim.node("nyc1");
        sim.set_hazards(Hazards { effect_time: Some(ms(50)), ..Hazards::default() });
        for _ in 0..100 {
            sim.begin_task(leader, HALL, Task::Charge);
            sim.run_for(ms(1));
        }
        sim.run_for(ms(20));
        depose(&mut sim, leader);
        sim.run_for(secs(2));
        let diary = sim.diary(sim.node("nyc2"), HALL).unwrap();
        let settled = diary.iter().filter(|it| matches!(it, Note::Settled { .. })).count();
        assert_eq!(settled, 100, "the rest wait for their timeout");
        sim.undrain(leader);
        sim.finish();
    }
}
