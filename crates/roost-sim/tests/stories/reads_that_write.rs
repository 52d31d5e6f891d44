//! During a deploy, a gateway may send as a read what writes in the owner's build.

use roost_core::request::{Operation, Problem};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, metros, object_key, plain_request};
use serde_json::json;

use crate::raw::{read, write};

#[test]
fn a_read_writes_nothing_whether_or_not_its_object_has_data() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (gateway, log) = (sim.node("nyc2"), object_key("log", "l@nyc1"));
    for length in 0..2 {
        let append = Call { method: "append".into(), args: r#"{"value": 1}"#.into() };
        let response = sim.request(gateway, plain_request(&log, Operation::Read(append))).unwrap();
        assert!(matches!(response.answer, Err((Problem::OldBuild, _))), "{:?}", response.answer);
        assert_eq!(read(&mut sim, gateway, &log, "length", json!({})), length);
        write(&mut sim, gateway, &log, "append", json!({"value": 1}));
    }
}
