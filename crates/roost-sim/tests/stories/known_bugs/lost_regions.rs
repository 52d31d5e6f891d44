//! The loss of a region should reach only the objects that were in it.

use roost_core::ids::NodeId;
use roost_sim::diarist::Note;
use roost_sim::{Ask, Call, Class, Object, Sim, Task, diarist_key, ms, object_key, secs};
use serde_json::json;

use super::setup::{
    cluster, crash_all_in, id_registered_in, nodes_in, pin, put_off_checkpoints, register_in,
    sibling_of,
};
use crate::raw::{write, write_request};
use crate::{get, holds, put};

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

fn create_diarist(sim: &mut Sim, id: &str, site: &str) {
    write(sim, sim.node(site), &diarist_key(id), "chime", json!({"times": 1}));
    pin(sim, &diarist_key(id), site);
}

// The receiver answered mail from London, and left it before London was lost.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_message_reaches_an_object_that_has_left_a_lost_region() {
    let (mut sim, hall) = (cluster(&[5, 5], 1), "hall@nyc1");
    create_diarist(&mut sim, hall, "lon1");
    assert!(mail_arrives(&mut sim, hall));
    pin(&mut sim, &diarist_key(hall), "nyc1");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    assert!(mail_arrives(&mut sim, hall), "KNOWN BUG: the message waits for London");
}

// Sender and receiver have always been in New York, but the receiver's registrar is in London.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_message_reaches_a_neighbour_whose_registrar_is_lost() {
    let mut sim = cluster(&[5, 5], 1);
    let hall = id_registered_in(&sim, diarist_key("hall").class(), "lon");
    create_diarist(&mut sim, &hall, "nyc1");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    assert!(mail_arrives(&mut sim, &hall), "KNOWN BUG: the message waits for London");
}

// Gateways in a third region read the object while it was in London.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_every_gateway_reaches_an_object_that_has_left_a_lost_region() {
    let mut sim = cluster(&[5, 5, 5], 1);
    let (register, gateways) = (register_in(&mut sim, "nyc1"), nodes_in(&sim, "sin"));
    pin(&mut sim, &register.key, "lon1");
    gateways.iter().for_each(|&it| assert_eq!(get(&mut sim, it, &register), holds(1)));
    sim.run_for(secs(70));
    pin(&mut sim, &register.key, "nyc1");
    sim.run_for(secs(10));
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    let fails = |&gateway: &NodeId| (0..3).all(|_| get(&mut sim, gateway, &register).is_none());
    let failing: Vec<_> = gateways.into_iter().filter(fails).collect();
    assert!(failing.is_empty(), "KNOWN BUG: {failing:?} still look for it in London");
}

// A first write names a birth site whose shards stopped 12 s ago.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_new_object_stays_at_its_registrar_if_its_birth_site_does_not_answer() {
    let mut sim = cluster(&[5, 5], 1);
    crash_all_in(&mut sim, "lon");
    sim.run_for(secs(12));
    let (register, gateway) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc2"));
    let birth_site = Some(sim.site("lon1"));
    let first = Ask { birth_site, ..Ask::new(&register, Call::Put { value: 1 }) };
    assert!(sim.ask(gateway, first).is_some());
    sim.run_for(secs(5));
    assert!(get(&mut sim, gateway, &register) == holds(1), "KNOWN BUG: it is out of reach");
}

// London's shards of one lane have stopped, and its users write through the other lane.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_demand_moves_no_object_into_a_stopped_shard() {
    let mut sim = cluster(&[5, 5], 2);
    let (home, london) = (sim.node("nyc1"), sim.node("lon1"));
    let registers = (0..8).map(|number| Object::new(Class::Register, &format!("{number}@nyc1")));
    let registers: Vec<_> = registers.collect();
    registers.iter().for_each(|register| put(&mut sim, home, register, 1));
    ["lon3", "lon4", "lon5"].into_iter().for_each(|it| sim.crash(sibling_of(&sim, sim.node(it))));
    sim.run_for(secs(12));
    for _ in 0..30 {
        for register in &registers {
            sim.begin(london, Ask::new(register, Call::Put { value: 2 }));
        }
        sim.run_for(ms(100));
    }
    sim.run_for(secs(10));
    let lost = registers.iter().filter(|it| get(&mut sim, home, it).is_none()).count();
    assert!(lost == 0, "KNOWN BUG: {lost} of 8 objects are out of reach");
}

// Orders in one shard have sent 64 MiB of messages to a sale in a lost region.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_mail_for_a_lost_region_gets_no_other_sales_checkout_refused() {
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
    assert!(healthy.is_ok(), "KNOWN BUG: a checkout of a healthy sale got {healthy:?}");
}
