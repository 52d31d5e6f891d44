//! A shorter `expire_after` that only some nodes have deletes nothing that they did not write.

use roost_core::ids::NodeId;
use roost_sdk::{App, Class};
use roost_sim::{Sim, object_key, secs};
use serde_json::{Value, json};

use super::expiry::{
    HourCode, LastingCode, ShortCode, code, guess_wrong, issued_under, move_to, secret,
};
use crate::raw::{read, write};

/// Gives the build to every node but one, which has no objects.
fn deploy_to_most<Build: Class>(sim: &mut Sim) {
    sim.install(App::new().with_class::<Build>());
    for id in sim.others(&[sim.node("lon4")]) {
        sim.restart(id);
        sim.wait_until_healthy();
    }
}

/// Gives the build of 3 s to the code's owner, once the code is older than that.
fn try_short_span(sim: &mut Sim) {
    sim.run_for(secs(10));
    let node = sim.node("nyc1");
    sim.install(App::new().with_class::<ShortCode>());
    sim.restart(node);
    sim.wait_until_healthy();
    wait_for_owner(sim, node);
}

fn wait_for_owner(sim: &mut Sim, node: NodeId) {
    sim.eventually(secs(60), |sim| {
        (sim.owner(&code()) == Some(node)).then_some(()).ok_or("it is elsewhere".to_owned())
    });
}

fn issue(sim: &mut Sim) {
    write(sim, sim.node("nyc4"), &code(), "issue", json!({"secret": 4711}));
}

fn assert_kept_through_a_refusal(sim: &mut Sim) {
    guess_wrong(sim, 1);
    sim.run_for(secs(10));
    assert_eq!(secret(sim), 4711);
}

#[test]
fn an_added_node_keeps_the_old_objects_that_come_to_it() {
    let mut sim = issued_under::<LastingCode>();
    let codes = Vec::from_iter((0..20).map(|id| object_key("code", &format!("{id}@nyc1"))));
    let gateway = sim.node("nyc1");
    for code in &codes {
        write(&mut sim, gateway, code, "issue", json!({"secret": 1}));
    }
    sim.run_for(secs(10));
    sim.install(App::new().with_class::<ShortCode>());
    let added = sim.add_node(sim.site("nyc1"));
    sim.enlist(added);
    let mut has_had_some = false;
    for _ in 0..15 {
        for code in &codes {
            assert_eq!(read(&mut sim, gateway, code, "secret", json!({})), 1);
            has_had_some |= sim.owner(code) == Some(added);
        }
        sim.run_for(secs(1));
    }
    assert!(has_had_some);
}

#[test]
fn a_second_trial_keeps_what_the_first_wrote() {
    let mut sim = issued_under::<LastingCode>();
    deploy_to_most::<HourCode>(&mut sim);
    issue(&mut sim);
    try_short_span(&mut sim);
    assert_kept_through_a_refusal(&mut sim);
}

#[test]
fn a_refusal_on_another_node_is_no_write_of_the_trial() {
    let mut sim = issued_under::<LastingCode>();
    try_short_span(&mut sim);
    move_to(&mut sim, "lon1");
    sim.run_for(secs(5));
    guess_wrong(&mut sim, 2);
    move_to(&mut sim, "nyc1");
    assert_kept_through_a_refusal(&mut sim);
}

#[test]
fn one_node_that_is_rolled_back_keeps_what_a_longer_span_wrote() {
    for lengthen in [deploy_to_most::<HourCode>, deploy_to_most::<LastingCode>] {
        let mut sim = issued_under::<ShortCode>();
        lengthen(&mut sim);
        issue(&mut sim);
        try_short_span(&mut sim);
        assert_kept_through_a_refusal(&mut sim);
    }
}

/// Issues the code in London under a longer span, and moves it to the one node that has the short.
fn lengthened_but_for_one_node<Build: Class>() -> Sim {
    let mut sim = issued_under::<ShortCode>();
    let last = sim.node("nyc1");
    sim.install(App::new().with_class::<Build>());
    for id in sim.others(&[last]) {
        sim.restart(id);
        sim.wait_until_healthy();
    }
    issue(&mut sim);
    move_to(&mut sim, "lon1");
    issue(&mut sim);
    move_to(&mut sim, "nyc1");
    wait_for_owner(&mut sim, last);
    sim
}

#[test]
fn the_last_node_with_a_short_span_keeps_what_a_longer_one_wrote() {
    for sim in [lengthened_but_for_one_node::<HourCode>, lengthened_but_for_one_node::<LastingCode>]
    {
        assert_kept_through_a_refusal(&mut sim());
    }
}

#[test]
fn what_a_longer_span_wrote_expires_once_its_deploy_is_taken_back() {
    let mut sim = lengthened_but_for_one_node::<LastingCode>();
    sim.install(App::new().with_class::<ShortCode>());
    for id in sim.others(&[sim.node("nyc1")]) {
        sim.restart(id);
        sim.wait_until_healthy();
    }
    sim.run_for(secs(10));
    assert_eq!(secret(&mut sim), Value::Null);
}
