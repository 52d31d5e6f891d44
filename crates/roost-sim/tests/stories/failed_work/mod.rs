//! A deploy may delay messages, timers, callbacks and effects. It never drops them.

mod blocks;
mod builds;
mod callbacks;
mod checkouts;
mod delays;
mod keeping;
mod newer_schema;
mod refusals;
mod restores;
mod results;
mod running_effects;

use roost_core::ids::ObjectKey;
use roost_core::owner::{FailedOrder, FailedPage, FailedReport};
use roost_core::request::Operation;
use roost_sdk::{App, Outcome};
use roost_sim::{Flaw, Seed, Sim, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, read, write};
use crate::restart_in_turn;

fn ann() -> ObjectKey {
    object_key("clerk", "ann@nyc1")
}

fn book() -> ObjectKey {
    object_key("book", "b@lon1")
}

pub fn cluster_of(app: App) -> Sim {
    let mut sim = Sim::new(Seed(7));
    sim.install(app);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    sim.run_for(secs(3));
    sim
}

pub fn deploy(sim: &mut Sim, app: App) {
    sim.install(app);
    restart_in_turn(sim);
    sim.run_for(secs(3));
}

/// Calls the object, and leaves time for all that follows.
fn tell(sim: &mut Sim, object: &ObjectKey, method: &str, args: Value) {
    write(sim, sim.node("nyc4"), object, method, args);
    sim.run_for(secs(3));
}

fn post(sim: &mut Sim, clerk: &ObjectKey, numbers: &[u64]) {
    tell(sim, clerk, "post", json!({"book": book().id(), "numbers": numbers}));
}

fn numbers(sim: &mut Sim) -> Value {
    read(sim, sim.node("nyc4"), &book(), "numbers", json!({}))
}

fn heard(sim: &mut Sim) -> Value {
    read(sim, sim.node("nyc4"), &ann(), "heard", json!({}))
}

fn flaw_every_build(sim: &mut Sim, flaw: Flaw) {
    sim.nodes().for_each(|id| sim.flaw_build(id, flaw));
}

pub fn order(sim: &mut Sim, object: &ObjectKey, order: FailedOrder) -> Outcome<Value> {
    let answer = answer(sim, sim.node("nyc4"), plain_request(object, Operation::Failed(order)));
    answer.result.map(|json| serde_json::from_slice(&json).unwrap())
}

pub fn failed(sim: &mut Sim, object: &ObjectKey) -> Vec<FailedReport> {
    let page = order(sim, object, FailedOrder::List { after: 0 }).unwrap();
    serde_json::from_value::<FailedPage>(page).unwrap().work
}

#[track_caller]
fn only_failed(sim: &mut Sim, object: &ObjectKey) -> FailedReport {
    let [work] = failed(sim, object).try_into().unwrap();
    work
}

/// The sum of the nodes' gauges.
pub fn count_failed(sim: &Sim) -> u64 {
    let cores = sim.nodes().filter_map(|id| sim.core(id));
    cores.map(|core| core.owners().failed_work().total()).sum()
}
