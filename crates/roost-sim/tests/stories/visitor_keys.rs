//! All callers with no token have one scope of keys.

use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::Caller;
use roost_sdk::edge::TRUSTED_CALLER;
use roost_sim::object_key;
use serde_json::json;

use crate::known_bugs::setup::cluster;
use crate::raw::{answer, write_request};

/// It looks random, so the SDK takes it from a visitor.
const KEY: &str = "8e03978e-40d5-43e8-bc93-6894a57f9324";

/// Each sends the key to another gateway, whose route passes it on in a trusted call.
fn each_gets_a_write_of_its_own(senders: [Option<Caller>; 2]) -> bool {
    let (mut sim, log) = (cluster(&[5], 1), object_key("log", "orders@nyc1"));
    let mut gateways = sim.nodes();
    let [first, second] = senders.map(|sender| {
        let mut append = Request {
            caller: Caller::Server(TRUSTED_CALLER.into()),
            key: Some(IdempotencyKey { text: KEY.into(), sequence: 0 }),
            ..write_request(&log, "append", json!({"value": 1}))
        };
        append.scope_key_to(sender.as_ref());
        answer(&mut sim, gateways.next().unwrap(), append).result.unwrap()
    });
    first != second
}

#[test]
fn assumed_two_visitors_who_send_one_key_are_one_caller() {
    assert!(each_gets_a_write_of_its_own([Some(Caller::User("ann".into())), None]));
    assert!(!each_gets_a_write_of_its_own([None, None]));
}
