//! A blocked method refuses its calls truthfully, and its other work is kept.

use roost_check::Class;
use roost_core::owner::FailedOrder;
use roost_core::request::{Operation, Outcome, Problem};
use roost_sdk::failed::Cause;
use roost_sim::{Object, Seed, Sim, Traffic, ms, object_key, plain_request, secs};
use serde_json::json;

use super::builds::good;
use super::{ann, book, cluster_of, heard, numbers, only_failed, order, post};
use crate::raw::{answer, keyed_append, read, write, write_request};

fn block_everywhere(sim: &mut Sim, method: &'static str) {
    sim.nodes().for_each(|id| sim.block(id, method));
}

#[test]
fn a_blocked_write_spends_no_key_and_hides_no_first_answer() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "l@nyc1"));
    let gateway = sim.node("lon1");
    block_everywhere(&mut sim, "append");
    for (request, outcome) in [
        (write_request(&log, "append", json!({"value": 0})), Outcome::NotApplied),
        (keyed_append(&log), Outcome::Unknown),
    ] {
        assert_eq!(sim.request(gateway, request).unwrap().answer, Err((Problem::Blocked, outcome)));
    }
    sim.unblock_all();
    let first = answer(&mut sim, gateway, keyed_append(&log));
    block_everywhere(&mut sim, "append");
    assert_eq!(answer(&mut sim, gateway, keyed_append(&log)), first);
    assert_eq!(read(&mut sim, gateway, &log, "read", json!({})), json!([1]));
}

#[test]
fn a_write_that_a_dead_owner_may_have_applied_is_not_denied_by_the_next_which_blocks_it() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "l@nyc1"));
    let (gateway, owner) = (sim.node("lon1"), sim.node("nyc1"));
    write(&mut sim, owner, &log, "append", json!({"value": 0}));
    sim.nodes().filter(|&id| id != owner).for_each(|id| sim.block(id, "append"));
    sim.slow_down("append", secs(1));
    let client = sim.begin_request(gateway, write_request(&log, "append", json!({"value": 1})));
    sim.run_for(ms(200));
    sim.crash(owner);
    assert_eq!(sim.wait_for(client).unwrap().answer, Err((Problem::Blocked, Outcome::Unknown)));
}

#[test]
fn answers_stay_right_while_nodes_disagree_about_a_block_and_crash() {
    let mut sim = Sim::new(Seed(7));
    let logs = ["a@nyc1", "b@nyc2", "c"].map(|id| Object::new(Class::Log, id));
    let mut traffic = Traffic::to(&logs);
    for round in 0..10 {
        sim.unblock_all();
        traffic.run_for(&mut sim, secs(2));
        sim.nodes().filter(|id| (id.0 + round) % 3 != 0).for_each(|id| sim.block(id, "append"));
        traffic.run_for(&mut sim, ms(300));
        sim.restart(sim.node(&format!("nyc{}", round % 2 + 1)));
        traffic.run_for(&mut sim, secs(2));
    }
    sim.unblock_all();
    sim.finish();
}

#[test]
fn a_block_and_a_discard_let_a_delete_pass_a_timer_that_writes_without_end() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), object_key("diarist", "d@nyc1"));
    let (gateway, delete) = (sim.node("nyc2"), plain_request(&diarist, Operation::Delete));
    sim.slow_down("chime", ms(5));
    write(&mut sim, gateway, &diarist, "chime", json!({"times": u32::MAX}));
    assert!(sim.request(gateway, delete.clone()).unwrap().answer.is_err());
    block_everywhere(&mut sim, "chime");
    sim.run_for(secs(5));
    let refused = sim.request(gateway, delete.clone()).unwrap().answer;
    assert_eq!(refused, Err((Problem::Blocked, Outcome::NotApplied)));
    let timer = only_failed(&mut sim, &diarist).number;
    order(&mut sim, &diarist, FailedOrder::Discard(timer)).unwrap();
    answer(&mut sim, gateway, delete).result.unwrap();
    sim.unblock_all();
    sim.run_for(secs(30));
    assert_eq!(read(&mut sim, gateway, &diarist, "diary", json!({})), json!([]));
}

#[test]
fn blocked_messages_wait_in_order_and_each_runs_once_afterwards() {
    let mut sim = cluster_of(good());
    block_everywhere(&mut sim, "enter");
    post(&mut sim, &ann(), &[1, 2, 3]);
    assert_eq!(only_failed(&mut sim, &book()).cause, Cause::Crashed);
    assert_eq!((numbers(&mut sim), heard(&mut sim)), (json!([]), json!([])));
    sim.unblock_all();
    sim.run_for(secs(10));
    assert_eq!((numbers(&mut sim), heard(&mut sim)), (json!([1, 2, 3]), json!(vec!["ok"; 3])));
}
