//! Calls get their share of an object that has more messages than it can handle.

use roost_core::request::Operation;
use roost_sdk::Class as _;
use roost_sim::diarist::{Diarist, Note};
use roost_sim::{Task, diarist_key, ms, plain_request, secs};
use serde_json::json;

use crate::known_bugs::setup::cluster;
use crate::raw::{write, write_request};

// One caller's objects send it a third more messages than it can handle.
#[test]
fn one_callers_messages_get_no_other_callers_reads_refused() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let (greedy, reader) = (sim.node("nyc2"), sim.node("nyc3"));
    write(&mut sim, reader, &diarist_key(hall), "chime", json!({"times": 1}));
    ["receive", "charge"].into_iter().for_each(|method| sim.slow_down(method, ms(20)));
    let read = plain_request(&diarist_key(hall), Operation::Read(Diarist::CALL.diary().into()));
    let mut reads = Vec::new();
    for number in 0..1000 {
        let order = format!("{number}@nyc2");
        sim.begin_task(greedy, &order, Task::Send { to: hall.to_owned() });
        if number % 20 == 0 {
            reads.push(sim.begin_request(reader, read.clone()));
        }
        sim.run_for(ms(15));
    }
    let refused = reads.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_err()).count();
    assert!(refused == 0, "{refused} of 50 reads were refused");
}

// Each write starts a chain of ten timers, while the queue of messages grows.
#[test]
fn calls_that_pass_messages_pass_no_timer_and_every_message_is_still_handled() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let (greedy, caller, key) = (sim.node("nyc2"), sim.node("nyc3"), diarist_key(hall));
    ["receive", "charge"].into_iter().for_each(|method| sim.slow_down(method, ms(20)));
    let chime = write_request(&key, "chime", json!({"times": 10}));
    let read = plain_request(&key, Operation::Read(Diarist::CALL.diary().into()));
    let mut reads = Vec::new();
    for number in 0..300 {
        sim.begin_task(greedy, &format!("{number}@nyc2"), Task::Send { to: hall.to_owned() });
        if number % 10 == 0 {
            sim.begin_request(caller, chime.clone());
            reads.push(sim.begin_request(caller, read.clone()));
        }
        sim.run_for(ms(10));
    }
    for read in reads {
        let diary = sim.wait_for(read).unwrap().answer.unwrap().result.unwrap();
        let diary: Vec<Note> = serde_json::from_slice(&diary).unwrap();
        assert_eq!(diary.iter().filter(|it| matches!(it, Note::Rang { .. })).count() % 10, 0);
    }
    sim.run_for(secs(5));
    let diary = sim.diary(caller, hall).unwrap();
    assert_eq!(diary.iter().filter(|it| matches!(it, Note::Received { .. })).count(), 300);
}
