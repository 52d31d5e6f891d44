//! Events reach the nodes that listen, need no disk, and show nothing that is not durable.

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_core::wire::broadcast::{LastBatch, renewer};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, read, rows_anywhere, write, write_request};

fn chat() -> ObjectKey {
    object_key("chat", "c@nyc1")
}

fn types(user: &str) -> Request {
    let key = Some(IdempotencyKey { text: user.into(), sequence: 0 });
    Request { key, ..write_request(&chat(), "types", json!({"user": user})) }
}

fn listen(sim: &mut Sim, node: NodeId) {
    read(sim, node, &chat(), "typing", json!({}));
}

/// With the owner, and a far node that listens.
fn cluster() -> (Sim, NodeId, NodeId) {
    let mut sim = Sim::new(Seed(7));
    let (owner, listener) = (sim.node("nyc1"), sim.node("lon1"));
    write(&mut sim, owner, &chat(), "post", json!({"user": "ann", "text": "hi"}));
    listen(&mut sim, listener);
    (sim, owner, listener)
}

/// Each batch's node, and how many events it has.
fn batches(sim: &mut Sim) -> Vec<(NodeId, usize)> {
    sim.run_for(ms(200));
    sim.broadcasts.drain(..).map(|(node, batch)| (node, batch.events.len())).collect()
}

#[test]
fn an_event_stores_nothing_and_goes_only_to_nodes_that_still_listen() {
    let (mut sim, owner, listener) = cluster();
    let rows = rows_anywhere(&sim, &chat());
    answer(&mut sim, owner, types("ann")).result.unwrap();
    assert_eq!(batches(&mut sim), [(listener, 1)]);
    assert_eq!(rows_anywhere(&sim, &chat()), rows);
    sim.run_for(secs(5));
    answer(&mut sim, owner, types("bob"));
    assert_eq!(batches(&mut sim), []);
}

#[test]
fn an_event_waits_for_the_writes_that_its_turn_could_see() {
    let (mut sim, owner, listener) = cluster();
    sim.nodes().for_each(|id| sim.hang_disk(id));
    sim.begin_request(owner, write_request(&chat(), "post", json!({"user": "ann", "text": "!"})));
    sim.begin_request(owner, types("ann"));
    assert_eq!(batches(&mut sim), []);
    sim.heal();
    assert_eq!(batches(&mut sim), [(listener, 1)]);
}

#[test]
fn a_flood_of_events_goes_in_few_batches() {
    let (mut sim, owner, _) = cluster();
    for user in 0..1000 {
        sim.begin_request(owner, types(&user.to_string()));
        sim.run_for(ms(1) / 10);
    }
    let batches = batches(&mut sim);
    assert!(batches.len() <= 12, "{batches:?}");
    assert_eq!(batches.iter().map(|(_, events)| events).sum::<usize>(), 1000);
}

#[test]
fn listeners_are_told_to_ask_again_after_a_move_and_a_handover() {
    let (mut sim, owner, listener) = cluster();
    sim.begin_move(owner, &chat(), sim.site("nyc3"));
    assert_eq!(batches(&mut sim), [(listener, 0)]);
    listen(&mut sim, listener);
    sim.drain(sim.node("nyc3"));
    sim.run_for(secs(1));
    assert_eq!(batches(&mut sim), [(listener, 0)]);
}

#[test]
fn an_event_that_waits_as_its_object_leaves_goes_ahead_of_the_word_to_ask_again() {
    let (mut sim, owner, listener) = cluster();
    sim.begin_request(owner, write_request(&chat(), "post", json!({"user": "ann", "text": "!"})));
    sim.begin_request(owner, types("ann"));
    sim.begin_move(owner, &chat(), sim.site("nyc3"));
    assert_eq!(batches(&mut sim), [(listener, 1), (listener, 0)]);
}

#[test]
fn a_transient_call_that_its_gateway_tries_again_is_heard_once() {
    let (mut sim, _, listener) = cluster();
    // The turn ends only after the gateway has sent another try.
    sim.slow_down("types", ms(1200));
    answer(&mut sim, listener, types("ann")).result.unwrap();
    sim.run_for(secs(2));
    assert_eq!(batches(&mut sim).iter().map(|(_, events)| events).sum::<usize>(), 1);
}

fn events_heard(sim: &mut Sim) -> usize {
    batches(sim).iter().map(|(_, events)| events).sum()
}

fn keep_listening(sim: &mut Sim, node: NodeId, seconds: u32) {
    for _ in 0..seconds {
        sim.run_for(secs(1));
        listen(sim, node);
    }
}

#[test]
fn a_transient_call_is_heard_once_whether_its_first_try_or_the_answer_to_that_is_lost() {
    for (loses_try, has_key) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut sim, owner, _) = cluster();
        keep_listening(&mut sim, owner, 8);
        let gateway = [sim.node("lon2")];
        let others = sim.others(&gateway);
        match loses_try {
            true => sim.cut_one_way(&gateway, &others),
            false => sim.cut_one_way(&others, &gateway),
        }
        let call = Request { key: types("ann").key.filter(|_| has_key), ..types("ann") };
        sim.begin_request(gateway[0], call);
        keep_listening(&mut sim, owner, 2);
        sim.mend_links();
        keep_listening(&mut sim, owner, 3);
        assert!(sim.poll_all().next().unwrap().1.unwrap().answer.is_ok());
        assert_eq!(events_heard(&mut sim), 1, "{loses_try} {has_key}");
    }
}

#[test]
fn a_transient_call_that_is_tried_again_at_its_objects_next_owner_is_heard_once() {
    let (mut sim, owner, listener) = cluster();
    keep_listening(&mut sim, listener, 8);
    let gateway = sim.node("lon2");
    sim.cut_one_way(&sim.others(&[gateway]), &[gateway]);
    sim.begin_request(gateway, types("ann"));
    assert_eq!(events_heard(&mut sim), 1);
    sim.begin_move(owner, &chat(), sim.site("nyc3"));
    keep_listening(&mut sim, listener, 2);
    sim.mend_links();
    keep_listening(&mut sim, listener, 3);
    assert!(sim.poll_all().all(|(_, response)| response.unwrap().answer.is_ok()));
    assert_eq!(events_heard(&mut sim), 0);
}

#[test]
fn a_stream_of_new_listeners_does_not_draw_an_object_from_its_writer() {
    let (mut sim, chat) = (Sim::new(Seed(7)), object_key("chat", "c"));
    let (writer, far) = (sim.node("nyc1"), sim.node("lon1"));
    for nth in 0..1200 {
        if nth % 20 == 0 {
            write(&mut sim, writer, &chat, "post", json!({"user": "ann", "text": "hi"}));
        }
        let topic = Operation::Read(Call { method: "typing".into(), args: "{}".into() });
        sim.begin_request(far, plain_request(&chat, topic));
        sim.run_for(ms(50));
    }
    assert_eq!(sim.owner(&chat), Some(writer));
}

#[test]
fn a_node_that_renews_its_listening_is_told_the_last_batch_that_was_sent() {
    let (mut sim, owner, listener) = cluster();
    answer(&mut sim, owner, types("ann"));
    sim.run_for(ms(200));
    let topic = Operation::Read(Call { method: "typing".into(), args: "{}".into() });
    let json = answer(&mut sim, listener, Request::new(chat(), topic, renewer())).result.unwrap();
    let (last, sent) = (serde_json::from_slice::<LastBatch>(&json).unwrap(), &sim.broadcasts[0].1);
    assert_eq!((last.leader, last.number, last.yours), (sent.leader, sent.number, sent.number));
}
