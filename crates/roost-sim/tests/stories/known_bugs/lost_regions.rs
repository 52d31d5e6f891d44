//! The loss of a region should reach only the objects that were in it.

use roost_sim::{Ask, Call, Class, Object, ms, object_key, secs};
use serde_json::json;

use super::setup::{cluster, crash_all_in, put_off_checkpoints, sibling_of};
use crate::raw::write_request;
use crate::{get, holds, put};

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

// Orders in one shard have sent over 256 MiB of messages, each to another sale in a lost region.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_mail_for_many_objects_of_a_lost_region_gets_no_healthy_checkout_refused() {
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
    let healthy = start(&orders[0], "gig@nyc2", "visa");
    assert!(healthy.is_ok(), "KNOWN BUG: a checkout of a healthy sale got {healthy:?}");
}
