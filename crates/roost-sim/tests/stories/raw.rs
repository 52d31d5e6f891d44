//! Requests by method name and JSON, for stories about more than the history checker models.

use std::ops::Bound;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::Inspection;
use roost_core::request::{Answer, IdempotencyKey, Operation, Placement, Request};
use roost_sdk::runtime::{Call, Direction, Rows};
use roost_sim::{Sim, plain_request};
use serde_json::{Value, json};

fn call(method: &str, args: &Value) -> Call {
    Call { method: method.to_owned(), args: args.to_string().into() }
}

pub fn write_request(object: &ObjectKey, method: &str, args: Value) -> Request {
    plain_request(object, Operation::Write(call(method, &args)))
}

pub fn keyed_append(log: &ObjectKey) -> Request {
    let key = Some(IdempotencyKey { text: "order-1".to_owned(), sequence: 0 });
    Request { key, ..write_request(log, "append", json!({"value": 1})) }
}

pub fn pinned(pin: bool) -> Placement {
    Placement { pin: Some(pin), ..Placement::default() }
}

#[track_caller]
pub fn answer(sim: &mut Sim, gateway: NodeId, request: Request) -> Answer {
    sim.request(gateway, request).expect("the gateway is up").answer.expect("the object answers")
}

#[track_caller]
fn json(answer: Answer) -> Value {
    serde_json::from_slice(&answer.result.expect("it is not refused")).unwrap()
}

#[track_caller]
pub fn write(
    sim: &mut Sim,
    gateway: NodeId,
    object: &ObjectKey,
    method: &str,
    args: Value,
) -> Value {
    json(answer(sim, gateway, write_request(object, method, args)))
}

#[track_caller]
pub fn read(
    sim: &mut Sim,
    gateway: NodeId,
    object: &ObjectKey,
    method: &str,
    args: Value,
) -> Value {
    json(answer(sim, gateway, plain_request(object, Operation::Read(call(method, &args)))))
}

#[track_caller]
pub fn place(sim: &mut Sim, object: &ObjectKey, placement: Placement) -> Answer {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Place(placement)))
}

#[track_caller]
pub fn confine_to_nyc(sim: &mut Sim, object: &ObjectKey) {
    let confine = Some(sim.map().site_ids().take(5).collect());
    let place = Operation::Place(Placement { confine, ..Placement::default() });
    let placed = sim.request(sim.node("nyc1"), plain_request(object, place));
    assert!(placed.unwrap().answer.unwrap().result.is_ok());
}

#[track_caller]
pub fn inspect(sim: &mut Sim, object: &ObjectKey) -> Inspection {
    let answer = answer(sim, sim.node("nyc4"), plain_request(object, Operation::Inspect));
    serde_json::from_value(json(answer)).unwrap()
}

/// How many rows of the object's space there are on all running nodes together.
pub fn rows_anywhere(sim: &Sim, object: &ObjectKey) -> usize {
    rows_in(sim, &object.into())
}

pub fn rows_in(sim: &Sim, space: &roost_core::storage::Space) -> usize {
    let everything = (Bound::Unbounded, Bound::Unbounded);
    let shards = sim.nodes().filter_map(|id| sim.core(id)).map(|core| core.shards());
    let views = shards
        .flat_map(|shards| shards.readable().map(|shard| shards.storage().committed(shard, space)));
    views.map(|view| view.scan(everything, Direction::Ascending, usize::MAX).len()).sum()
}
