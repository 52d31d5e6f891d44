//! Calls to a metro that is down leave a gateway what it needs to find objects elsewhere.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::Request;
use roost_sim::{Ask, Call, Class, Object, Sim, ms, object_key, secs};
use serde_json::json;

use crate::known_bugs::setup::{nodes_in, pin, three_metros};
use crate::raw::write_request;
use crate::{holds, put};

/// Clients that go on calling a metro's ids, each in turn.
pub struct Callers {
    gateways: Vec<NodeId>,
    /// Between two calls at one gateway.
    gap: Duration,
    lost: Vec<ObjectKey>,
    sent: usize,
    /// Makes each call to a lost id so many bytes longer.
    padding: usize,
}

impl Callers {
    fn new(gateways: Vec<NodeId>, gap: Duration, ids: usize, sites: usize) -> Self {
        Self::of_metro("nyc", gateways, gap, ids, sites)
    }

    pub fn of_metro(
        metro: &str,
        gateways: Vec<NodeId>,
        gap: Duration,
        ids: usize,
        sites: usize,
    ) -> Self {
        let lost = |it| object_key("register", &format!("lost{it}@{metro}{}", it % sites + 1));
        Self { gateways, gap, lost: (0..ids).map(lost).collect(), sent: 0, padding: 0 }
    }

    pub fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        let end = sim.now() + span;
        while sim.now() < end {
            if let Some(next) = self.sent.checked_rem(self.lost.len()) {
                for &id in &self.gateways {
                    let args = json!({"value": 1, "padding": "x".repeat(self.padding)});
                    sim.begin_request(id, write_request(&self.lost[next], "put", args));
                }
            }
            self.sent += 1;
            sim.run_for(self.gap);
        }
    }

    /// Writes each of the objects through each gateway meanwhile, and counts the failures.
    pub fn failures_of(&mut self, sim: &mut Sim, objects: &[ObjectKey]) -> usize {
        let pairs = self.gateways.iter().flat_map(|&id| objects.iter().map(move |it| (id, it)));
        let calls = Vec::from_iter(pairs.map(|(id, it)| sim.begin_request(id, write(it))));
        self.run_for(sim, secs(4));
        calls.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_err()).count()
    }
}

fn write(register: &ObjectKey) -> Request {
    write_request(register, "put", json!({"value": 1}))
}

/// Its connections break, so searches begin at once. After a silent crash, inquiries would come first.
fn kill_new_york(sim: &mut Sim) {
    nodes_in(sim, "nyc").into_iter().for_each(|id| sim.kill(id));
}

fn failed_creations_beside_calls_to(lost_ids: usize) -> usize {
    let mut sim = three_metros(3);
    let mut callers = Callers::new(nodes_in(&sim, "sin5"), ms(50), lost_ids, 5);
    kill_new_york(&mut sim);
    callers.run_for(&mut sim, secs(8));
    let new = Vec::from_iter((0..100).map(|it| object_key("register", &format!("new{it}"))));
    callers.failures_of(&mut sim, &new)
}

#[test]
fn plain_ids_are_created_while_clients_call_a_lost_metro() {
    assert_eq!(failed_creations_beside_calls_to(0), 0);
    let failed = failed_creations_beside_calls_to(200);
    assert!(failed == 0, "searches for dead shards starved those of {failed} calls");
}

fn failures_of_evacuated_objects_beside_calls_to(lost_ids: usize) -> usize {
    let mut sim = three_metros(1);
    let (gateway, home) = (sim.node("sin5"), sim.node("nyc1"));
    let left =
        Vec::from_iter((0..100).map(|it| Object::new(Class::Register, &format!("left{it}"))));
    left.iter().for_each(|register| put(&mut sim, home, register, 1));
    for register in &left {
        pin(&mut sim, &register.key, "nyc1");
        assert_eq!(sim.ask(gateway, Ask::new(register, Call::Get).snapshot()), holds(1));
    }
    let left = Vec::from_iter(left.into_iter().map(|register| register.key));
    left.iter().for_each(|register| pin(&mut sim, register, "lon1"));
    sim.run_for(secs(10));
    kill_new_york(&mut sim);
    let mut callers = Callers::new(vec![gateway], ms(1) / 2, lost_ids, 1);
    callers.run_for(&mut sim, secs(6));
    callers.failures_of(&mut sim, &left)
}

#[test]
fn objects_that_have_left_a_lost_metro_are_found_while_clients_call_many_others() {
    assert_eq!(failures_of_evacuated_objects_beside_calls_to(200), 0);
    let failed = failures_of_evacuated_objects_beside_calls_to(20_000);
    assert!(failed == 0, "rechecks of lost objects crowded out {failed} others");
}

// Four seconds of those calls are more than may wait for a leader.
#[test]
fn calls_to_a_lost_metro_leave_others_room_to_wait() {
    let mut sim = three_metros(1);
    let (gateway, owner) = (sim.node("sin5"), sim.node("lon1"));
    let registers = registers_led_by(&mut sim, owner);
    kill_new_york(&mut sim);
    let mut callers = Callers { padding: 3500, ..Callers::new(vec![gateway], ms(1) / 3, 200, 5) };
    callers.run_for(&mut sim, secs(3));
    assert_eq!(callers.failures_of(&mut sim, &registers), 0);
    sim.kill(owner);
    callers.run_for(&mut sim, ms(200));
    assert_eq!(callers.failures_of(&mut sim, &registers), 0);
}

fn registers_led_by(sim: &mut Sim, owner: NodeId) -> Vec<ObjectKey> {
    let site = sim.map().site_of(owner).name.clone();
    let all =
        Vec::from_iter((0..60).map(|it| Object::new(Class::Register, &format!("{it}@{site}"))));
    all.iter().for_each(|register| put(sim, owner, register, 1));
    all.into_iter().map(|it| it.key).filter(|key| sim.owner(key) == Some(owner)).collect()
}

#[test]
fn a_failover_elsewhere_is_found_in_time_while_clients_call_a_lost_metro() {
    let mut sim = three_metros(3);
    let owners = [0, 1, 2, 3, 4].map(|at| nodes_in(&sim, &format!("lon{}", at + 1))[at % 3]);
    let registers = owners.map(|owner| registers_led_by(&mut sim, owner));
    let mut callers = Callers::new(nodes_in(&sim, "sin5"), ms(20), 600, 5);
    kill_new_york(&mut sim);
    callers.run_for(&mut sim, secs(8));
    for (owner, registers) in owners.into_iter().zip(registers) {
        sim.kill(owner);
        callers.run_for(&mut sim, ms(200));
        assert_eq!(callers.failures_of(&mut sim, &registers), 0);
    }
}
