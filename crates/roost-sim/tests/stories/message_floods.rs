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

// For 15 s, one caller's objects send it twice as many messages as it can handle.
#[test]
fn an_object_with_more_messages_than_it_can_handle_slows_their_senders() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let greedy = sim.node("nyc2");
    sim.slow_down("receive", ms(20));
    let mut sends = Vec::new();
    for number in 0..1500 {
        let order = format!("{number}@nyc2");
        sends.push(sim.begin_task(greedy, &order, Task::Send { to: hall.to_owned() }));
        sim.run_for(ms(10));
    }
    let accepted = sends.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_ok()).count();
    sim.run_for(secs(5));
    let handled = sim.diary(greedy, hall).expect("it answers calls").len();
    assert!(handled >= accepted, "{handled} of {accepted} were handled 5 s later");
    assert!(accepted > 15 * 50, "it ran dry: only {accepted} were accepted");
}

#[test]
fn a_swamped_receiver_costs_its_senders_no_message_to_another() {
    let (mut sim, greedy) = (cluster(&[5], 1), "sender@nyc2");
    let node = sim.node("nyc2");
    sim.slow_down("receive", ms(20));
    let (mut floods, mut others) = (Vec::new(), Vec::new());
    for number in 0..1000 {
        let to = |to: &str| Task::Send { to: to.to_owned() };
        floods.push(sim.begin_task(node, &format!("{number}@nyc2"), to("hall@nyc1")));
        if number % 20 == 0 {
            others.push(sim.begin_task(node, greedy, to("other@nyc1")));
        }
        sim.run_for(ms(4));
    }
    let mut refused = |calls: Vec<_>| {
        calls.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_err()).count()
    };
    assert!(refused(floods) > 500 && refused(others) == 0);
}

// As for the object that slows its senders, but by way of a clerk.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_senders_are_slowed_though_another_object_passes_their_messages_on() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let greedy = sim.node("nyc2");
    sim.slow_down("receive", ms(20));
    let mut sends = Vec::new();
    for token in 0..1500 {
        let args = json!({"token": token, "way": ["clerk@nyc3", hall]});
        let request = write_request(&diarist_key(&format!("{token}@nyc2")), "pass_on", args);
        sends.push(sim.begin_request(greedy, request));
        sim.run_for(ms(10));
    }
    let accepted = sends.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_ok()).count();
    sim.run_for(secs(5));
    let handled = sim.diary(greedy, hall).expect("it answers calls").len();
    assert!(handled > 15 * 50, "it ran dry: only {handled} were handled");
    assert!(handled >= accepted, "KNOWN BUG: {handled} of {accepted} were handled 5 s later");
}

// They wait at their sender, which has one batch under way, so the hall never sees their number.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_flood_of_messages_that_all_come_from_one_object_is_slowed() {
    let (mut sim, hall) = (cluster(&[5], 1), "hall@nyc1");
    let (greedy, sender) = (sim.node("nyc2"), diarist_key("queue@nyc2"));
    sim.slow_down("receive", ms(20));
    let mut sends = Vec::new();
    for token in 0..1500 {
        let request = write_request(&sender, "pass_on", json!({"token": token, "way": [hall]}));
        sends.push(sim.begin_request(greedy, request));
        sim.run_for(ms(10));
    }
    let accepted = sends.into_iter().filter(|&it| sim.wait_for(it).unwrap().answer.is_ok()).count();
    sim.run_for(secs(8));
    let handled = sim.diary(greedy, hall).expect("it answers calls").len();
    assert!(handled >= accepted, "KNOWN BUG: {handled} of {accepted} were handled 8 s later");
}
