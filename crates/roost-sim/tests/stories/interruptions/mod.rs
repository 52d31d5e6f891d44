//! An object that cannot take calls loses nothing by it, and a put-back leaves it whole.

mod app;
mod callbacks;
mod crossings;
mod deadlines;
mod deletes;
mod later_refusals;
mod outages;
mod put_backs;

use std::sync::Arc;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::Presence;
use roost_core::request::{Operation, Problem};
use roost_sdk::Class;
use roost_sdk::runtime::{DeployNumber, Release};
use roost_sim::{Seed, Sim, metros, object_key, plain_request};
use serde_json::{Value, json};

use self::app::{BOOKS, Hall, app};
use crate::raw::{read, write, write_request};

const GATEWAY: NodeId = NodeId(0);

/// Enough for a migration in steps, and for a put-back that takes many.
const MANY_SEATS: u64 = 20_000;

fn hall() -> ObjectKey {
    object_key("hall", "h@nyc1")
}

fn books() -> ObjectKey {
    object_key("books", BOOKS)
}

fn deploy<Build: Class>(sim: &mut Sim, number: u64) {
    let release = Release { deploy: DeployNumber(number), classes: Arc::new(app::<Build>()) };
    sim.nodes().for_each(|id| sim.load_deploy(id, release.clone()));
}

fn cluster_with_hall(seats: u64) -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy::<Hall>(&mut sim, 1);
    write(&mut sim, GATEWAY, &books(), "enter", json!({"line": ""}));
    call(&mut sim, "open", json!({"seats": seats}));
    sim
}

#[track_caller]
fn call(sim: &mut Sim, method: &str, args: Value) {
    write(sim, GATEWAY, &hall(), method, args);
}

/// Has the books send the hall a message.
fn mail(sim: &mut Sim, method: &str) {
    write(sim, GATEWAY, &books(), method, json!({"hall": hall().id()}));
}

fn is_write_applied(sim: &mut Sim) -> bool {
    let request = write_request(&hall(), "note", json!({"what": "write"}));
    sim.request(GATEWAY, request).unwrap().answer.is_ok_and(|it| it.result.is_ok())
}

fn delete(sim: &mut Sim, hall: &ObjectKey) -> Result<(), Problem> {
    let answer = sim.request(GATEWAY, plain_request(hall, Operation::Delete)).unwrap().answer;
    answer.map(drop).map_err(|(problem, _)| problem)
}

/// What the hall has told the books.
fn notes_of(sim: &mut Sim, hall: &ObjectKey) -> Vec<String> {
    let lines: Vec<String> =
        serde_json::from_value(read(sim, GATEWAY, &books(), "lines", json!({}))).unwrap();
    let prefix = format!("{} ", hall.id());
    lines.iter().filter_map(|it| Some(it.strip_prefix(&prefix)?.to_owned())).collect()
}

fn notes(sim: &mut Sim) -> Vec<String> {
    notes_of(sim, &hall())
}

fn are_rows_being_placed(sim: &Sim) -> bool {
    let Some((shard, leader)) = sim.holding_lease(&hall()) else { return false };
    let rows = sim.core(leader).unwrap().shards().storage().latest(shard, &(&hall()).into());
    matches!(Presence::of(&rows), Presence::Here(header) if header.importing)
}
