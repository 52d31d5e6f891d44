//! Input that is large, or that no honest source would give, stops nothing.

use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::Page;
use roost_core::request::{IdempotencyKey, Operation, Outcome, Placement, Problem, Request};
use roost_sdk::{Failure, Timestamp};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request};
use serde_json::json;

use crate::raw::{answer, write_request};

#[test]
fn large_objects_that_reach_a_shard_together_make_no_entry_too_large_to_send() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[20, 5]), 1);
    sim.set_checkpoint_bytes(1 << 30);
    let (site, target) = (sim.site("lon1"), sim.node("lon1"));
    let shard = sim.map().site(site).shards[0];
    let register_from = |nyc| {
        let mut keys = (0..).map(|n| object_key("register", &format!("poster{n}@nyc{nyc}")));
        keys.find(|key| sim.map().home_shard(site, key) == Some(shard))
    };
    let registers: Vec<_> = (1..=20).filter_map(register_from).collect();
    let put = write_request(&registers[0], "put", json!({"value": "x".repeat(7 << 19)}));

    sim.pause(target);
    for register in &registers {
        let request = Request { object: register.clone(), birth_site: Some(site), ..put.clone() };
        sim.begin_request(sim.registrar(register).unwrap(), request);
    }
    sim.run_for(ms(120));
    sim.resume(target);

    let all_arrived = |sim: &Sim| registers.iter().all(|key| sim.owner(key) == Some(target));
    assert!(sim.run_until(ms(10_000), all_arrived));
}

#[test]
fn an_import_refuses_what_would_stop_the_shard_that_stored_it() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let (version, time, serial, rows) = (Version(1), Timestamp(0), 0, Vec::new());
    let sound = Page { version, schema: Some(1), time, serial, first: true, last: true, rows };
    let pages = [
        Page { rows: vec![(vec![b'd'; 1 << 16].into(), "1".into())], ..sound.clone() },
        Page { version: Version(u64::MAX), ..sound.clone() },
        Page { serial: u64::MAX, ..sound },
    ];
    let gateway = sim.node("nyc1");
    for page in pages {
        let import = plain_request(&log, Operation::Import(Box::new(page)));
        let refusal = answer(&mut sim, gateway, import).result;
        assert!(matches!(refusal, Err(Failure::BadArguments(_))), "{refusal:?}");
    }
    assert!(ObjectKey::new("default", &"c".repeat(1 << 16), "id").is_err());
}

#[test]
fn an_order_that_began_a_move_is_never_reported_as_not_applied() {
    let (mut sim, register, _) = crate::cluster_with_register();
    let far: Vec<_> = sim.nodes().skip(5).collect();
    sim.isolate(&far);
    let order = sim.begin_move(sim.node("nyc1"), &register.key, sim.site("lon1"));
    sim.run_for(ms(100));
    // Only so many orders wait for one move, so these push the first out.
    for _ in 0..100 {
        sim.run_for(ms(41));
        for _ in 0..16 {
            sim.begin_move(sim.node("nyc1"), &register.key, sim.site("nyc1"));
        }
    }
    let response = sim.wait_for(order).unwrap();
    assert_eq!(response.answer, Err((Problem::Unavailable, Outcome::Unknown)));
}

#[test]
fn a_key_that_placed_an_object_passes_for_no_other_order() {
    let (mut sim, register, gateway) = crate::cluster_with_register();
    let key = Some(IdempotencyKey { text: "once".into(), sequence: 0 });
    let mut send = |operation| {
        let request = Request { key: key.clone(), ..plain_request(&register.key, operation) };
        sim.request(gateway, request).unwrap().answer.map(drop)
    };
    let pin = |pin| Operation::Place(Placement { pin: Some(pin), ..Placement::default() });
    let reused = Err((Problem::KeyReused, Outcome::NotApplied));
    assert_eq!([send(pin(true)), send(pin(true))], [Ok(()), Ok(())]);
    assert_eq!([send(pin(false)), send(Operation::Delete)], [reused, reused]);
}
