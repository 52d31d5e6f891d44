//! A shorter `expire_after` that only some nodes have deletes nothing that they did not write.

use roost_core::ids::NodeId;
use roost_core::storage::Space;
use roost_sdk::{App, Class};
use roost_sim::{Seed, Sim, metros, object_key, secs};
use serde_json::{Value, json};

use super::expiry::{
    HourCode, LastingCode, ShortCode, code, guess_wrong, issued_under, move_to, secret,
};
use crate::failed_work::deploy;
use crate::raw::{read, rows_in, write};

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

fn before_finish_upgrade<Build: Class>() -> Sim {
    let mut sim = Sim::under_wire_4(Seed(7), &metros(&[5, 5]));
    deploy(&mut sim, App::new().with_class::<Build>());
    issue(&mut sim);
    sim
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
fn a_trial_before_finish_upgrade_keeps_old_objects() {
    for mut sim in [before_finish_upgrade::<LastingCode>(), before_finish_upgrade::<HourCode>()] {
        try_short_span(&mut sim);
        assert_kept_through_a_refusal(&mut sim);
        move_to(&mut sim, "lon1");
        assert_eq!(secret(&mut sim), 4711);
    }
}

#[test]
fn a_write_before_finish_upgrade_expires_wherever_it_goes() {
    let mut sim = before_finish_upgrade::<HourCode>();
    move_to(&mut sim, "lon1");
    deploy(&mut sim, App::new().with_class::<HourCode>());
    assert_eq!(secret(&mut sim), 4711);
    sim.set_time(3_700_000);
    assert_eq!(secret(&mut sim), Value::Null);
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

// The interim release, which may return, expires an object only by its alarm.
#[test]
fn an_old_object_keeps_an_alarm_before_finish_upgrade() {
    let mut sim = before_finish_upgrade::<LastingCode>();
    deploy(&mut sim, App::new().with_class::<ShortCode>());
    guess_wrong(&mut sim, 1);
    sim.run_for(secs(1800));
    assert_eq!(secret(&mut sim), 4711);
    assert!(rows_in(&sim, &Space(b"A"[..].into())) > 0, "no shard has an alarm");
}

// The code's last write recorded no span, as those of the interim release do not.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_old_object_expires_before_finish_upgrade_once_every_node_has_the_span() {
    let mut sim = before_finish_upgrade::<LastingCode>();
    deploy(&mut sim, App::new().with_class::<ShortCode>());
    sim.run_for(secs(120));
    let secret = secret(&mut sim);
    assert!(secret.is_null(), "KNOWN BUG: a code that lasts 3 s is {secret} after 2 minutes");
}
