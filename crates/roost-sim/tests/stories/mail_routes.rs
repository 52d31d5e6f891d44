//! Mail goes only to a shard that has answered for its receiver.

use roost_sim::diarist::Note;
use roost_sim::{Sim, Task, diarist_key, object_key, secs};
use serde_json::json;

use crate::confinements::{CARD, stores_the_card};
use crate::known_bugs::setup::{
    cluster, crash_all_in, id_registered_in, nodes_in, pin, put_off_checkpoints,
};
use crate::raw::{confine_to_nyc, write, write_request};

/// Whether a message from a diarist in `nyc2` is received within 30 s.
fn mail_arrives(sim: &mut Sim, to: &str) -> bool {
    let gateway = sim.node("nyc2");
    let received = |sim: &mut Sim| {
        let diary = sim.diary(gateway, to).expect("the receiver answers calls");
        diary.iter().filter(|note| matches!(note, Note::Received { .. })).count()
    };
    let before = received(sim);
    let send = sim.begin_task(gateway, "order@nyc2", Task::Send { to: to.to_owned() });
    assert!(sim.wait_for(send).unwrap().answer.is_ok());
    sim.run_for(secs(30));
    received(sim) > before
}

pub fn create_diarist(sim: &mut Sim, id: &str, site: &str) {
    write(sim, sim.node(site), &diarist_key(id), "chime", json!({"times": 1}));
    pin(sim, &diarist_key(id), site);
}

// The receiver answered mail from London, and left it before London was lost.
#[test]
fn a_message_reaches_an_object_that_has_left_a_lost_region() {
    let (mut sim, hall) = (cluster(&[5, 5], 1), "hall@nyc1");
    create_diarist(&mut sim, hall, "lon1");
    assert!(mail_arrives(&mut sim, hall));
    pin(&mut sim, &diarist_key(hall), "nyc1");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    assert!(mail_arrives(&mut sim, hall), "the message waits for London");
}

// Sender and receiver have always been in New York, but the receiver's registrar is in London.
#[test]
fn a_message_reaches_a_neighbour_whose_registrar_is_lost() {
    let mut sim = cluster(&[5, 5], 1);
    let hall = id_registered_in(&sim, diarist_key("hall").class(), "lon");
    create_diarist(&mut sim, &hall, "nyc1");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    assert!(mail_arrives(&mut sim, &hall), "the message waits for London");
}

// Orders in one shard have sent 64 MiB of messages to a sale in a lost region.
#[test]
fn mail_for_a_lost_region_gets_no_other_sales_checkout_refused() {
    let mut sim = cluster(&[5, 5], 1);
    put_off_checkpoints(&mut sim);
    crash_all_in(&mut sim, "lon");
    let (gateway, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let shard = sim.map().site(site).shards[0];
    let orders = (0..).map(|number| object_key("checkout", &format!("ada~{number}@nyc1")));
    let in_shard = orders.filter(|order| sim.map().home_shard(site, order) == Some(shard));
    let orders: Vec<_> = in_shard.take(1701).collect();
    let mut start = |order, sale: &str, card: &str| {
        let args = json!({"sale": sale, "seats": [0], "card": card});
        let answer = sim.request(gateway, write_request(order, "start", args)).unwrap().answer;
        answer.map(|answer| drop(answer.result.expect("the order is well formed")))
    };
    let card = "4".repeat(40_000);
    orders[1..].iter().for_each(|order| _ = start(order, "gig@lon1", &card));
    let healthy = start(&orders[0], "gig@nyc2", "visa");
    assert!(healthy.is_ok(), "a checkout of a healthy sale got {healthy:?}");
}

// An order and its sale are confined before their first writes, but the sale's registrar is abroad.
#[test]
fn no_site_outside_a_confinement_stores_its_objects_messages() {
    let mut sim = cluster(&[5, 5], 1);
    let sale = id_registered_in(&sim, "queue", "lon");
    let order = object_key("checkout", "ada~1@nyc1");
    for object in [&object_key("queue", &sale), &object_key("seatmap", &sale), &order] {
        confine_to_nyc(&mut sim, object);
    }
    let (gateway, london) = (sim.node("nyc1"), nodes_in(&sim, "lon"));
    write(&mut sim, gateway, &order, "start", json!({"sale": sale, "seats": [0], "card": CARD}));
    let leaks = sim.run_until(secs(2), |sim| london.iter().any(|&id| stores_the_card(sim, id)));
    assert!(!leaks, "London stores the buyer's card");
}

// The shard that a sale has left still has a pointer to it, and the order's shard still has a hint.
#[test]
fn a_shard_that_an_object_has_left_for_its_confinement_stores_none_of_its_later_messages() {
    let mut sim = cluster(&[5, 5], 1);
    let (gateway, london) = (sim.node("nyc1"), nodes_in(&sim, "lon"));
    let site = sim.site("nyc1");
    let orders = (0..).map(|number| object_key("checkout", &format!("ada~{number}@nyc1")));
    let shard = sim.map().site(site).shards[0];
    let in_shard = orders.filter(|order| sim.map().home_shard(site, order) == Some(shard));
    let orders: Vec<_> = in_shard.take(2).collect();
    let args = |card| json!({"sale": "gig@lon1", "seats": [0], "card": card});
    write(&mut sim, gateway, &orders[0], "start", args("visa"));
    sim.run_for(secs(2));
    for class in ["queue", "seatmap"] {
        confine_to_nyc(&mut sim, &object_key(class, "gig@lon1"));
    }
    write(&mut sim, gateway, &orders[1], "start", args(CARD));
    assert!(!sim.run_until(secs(2), |sim| london.iter().any(|&id| stores_the_card(sim, id))));
}

// The receiver is in a third region, of which the sender's shard has heard nothing.
#[test]
fn a_message_reaches_a_distant_object_whose_registrar_is_lost() {
    let mut sim = cluster(&[5, 5, 5], 2);
    let hall = id_registered_in(&sim, diarist_key("hall").class(), "lon");
    create_diarist(&mut sim, &hall, "sin3");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    assert!(mail_arrives(&mut sim, &hall));
}

#[test]
fn mail_that_waits_for_an_answer_outlasts_its_leader_and_arrives_once() {
    let (mut sim, hall) = (cluster(&[5, 5], 1), "hall@lon1");
    create_diarist(&mut sim, hall, "lon1");
    let (gateway, london, new_york) =
        (sim.node("nyc2"), nodes_in(&sim, "lon"), nodes_in(&sim, "nyc"));
    crash_all_in(&mut sim, "lon");
    for _ in 0..3 {
        let send = sim.begin_task(gateway, "order@nyc2", Task::Send { to: hall.to_owned() });
        assert!(sim.wait_for(send).unwrap().answer.is_ok());
    }
    sim.run_for(secs(2));
    crash_all_in(&mut sim, "nyc");
    london.into_iter().chain(new_york).for_each(|node| sim.restart(node));
    sim.stand_by_with_time();
    sim.run_for(secs(30));
    let diary = sim.diary(gateway, hall).expect("the receiver answers calls");
    assert_eq!(diary.iter().filter(|note| matches!(note, Note::Received { .. })).count(), 3);
}

// Orders in one shard have sent over 256 MiB of messages, each to another sale in a lost region.
#[test]
fn mail_for_many_objects_of_a_lost_region_gets_no_healthy_checkout_refused() {
    let mut sim = cluster(&[5, 5], 1);
    put_off_checkpoints(&mut sim);
    crash_all_in(&mut sim, "lon");
    let (gateway, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let shard = sim.map().site(site).shards[0];
    let orders = (0..).map(|number| object_key("checkout", &format!("ada~{number}@nyc1")));
    let in_shard = orders.filter(|order| sim.map().home_shard(site, order) == Some(shard));
    let orders: Vec<_> = in_shard.take(7001).collect();
    let mut start = |order, sale: &str, card: &str| {
        let args = json!({"sale": sale, "seats": [0], "card": card});
        let answer = sim.request(gateway, write_request(order, "start", args)).unwrap().answer;
        answer.map(|answer| drop(answer.result.expect("the order is well formed")))
    };
    let card = "4".repeat(40_000);
    for (nth, order) in orders.iter().enumerate().skip(1) {
        _ = start(order, &format!("gig{nth}@lon1"), &card);
    }
    assert!(start(&orders[7000], "gig0@lon1", "visa").is_err(), "the bound still holds");
    let healthy = start(&orders[0], "gig@nyc2", "visa");
    assert!(healthy.is_ok(), "a checkout of a healthy sale got {healthy:?}");
}

// London answers for the receivers at once, but its disks are slow to take their mail.
#[test]
fn an_outbox_that_was_full_as_its_region_was_lost_gets_no_healthy_checkout_refused() {
    let mut sim = cluster(&[5, 5], 1);
    put_off_checkpoints(&mut sim);
    nodes_in(&sim, "lon").into_iter().for_each(|id| sim.slow_disk(id, secs(1)));
    let (gateway, site) = (sim.node("nyc1"), sim.site("nyc1"));
    let shard = sim.map().site(site).shards[0];
    let orders = (0..).map(|number| object_key("checkout", &format!("ada~{number}@nyc1")));
    let in_shard = orders.filter(|order| sim.map().home_shard(site, order) == Some(shard));
    let orders: Vec<_> = in_shard.take(3000).collect();
    let starts = |sim: &mut Sim, order, sale: &str, card: &str| {
        let args = json!({"sale": sale, "seats": [0], "card": card});
        sim.request(gateway, write_request(order, "start", args)).unwrap().answer.is_ok()
    };
    let card = "4".repeat(60_000);
    assert!(!orders[1..].iter().all(|order| starts(&mut sim, order, "gig@lon1", &card)));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(10));
    assert!(starts(&mut sim, &orders[0], "gig@nyc2", "visa"));
}
