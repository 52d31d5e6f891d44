//! A deploy may delay messages, timers, callbacks and effects. It never drops them.

mod builds;
mod delays;

use roost_core::ids::ObjectKey;
use roost_sdk::App;
use roost_sim::{Seed, Sim, object_key, secs};
use serde_json::{Value, json};

use crate::raw::{read, write};
use crate::restart_in_turn;

fn ann() -> ObjectKey {
    object_key("clerk", "ann@nyc1")
}

fn book() -> ObjectKey {
    object_key("book", "b@lon1")
}

fn cluster_of(app: App) -> Sim {
    let mut sim = Sim::new(Seed(7));
    sim.install(app);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    sim.run_for(secs(3));
    sim
}

fn deploy(sim: &mut Sim, app: App) {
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
