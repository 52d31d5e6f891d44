//! The loss of a region should reach only the objects that were in it.

use roost_sim::object_key;
use serde_json::json;

use super::setup::{cluster, crash_all_in, put_off_checkpoints};
use crate::raw::write_request;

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
