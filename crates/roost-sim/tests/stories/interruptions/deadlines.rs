//! Neither a timer nor an expiry erases an object for what it could not take.

use std::sync::Arc;
use std::time::Duration;

use roost_core::owner::backup::{ObjectPage, PageNumber};
use roost_core::request::TimerChoice;
use roost_sdk::runtime::{
    Call, Caller, Claims, ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation,
    Release,
};
use roost_sdk::{App, Timestamp};
use roost_sim::{Sim, metros, ms, secs};
use serde_json::json;

use super::app::{BareHall, BrokenHall, Hall, LIFETIME, MigratedHall, app};
use super::{
    GATEWAY, MANY_SEATS, are_rows_being_placed, books, call, cluster_with_hall, deploy, hall,
    is_write_applied, mail, notes,
};
use crate::raw::{inspect, write_request};

#[test]
fn a_deadline_waits_for_a_message_that_came_during_a_put_back() {
    let mut sim = cluster_with_hall(MANY_SEATS);
    let backup = sim.export();
    let mut steps = backup.replacement(&hall(), 1, Some(TimerChoice::Now));
    let commit = steps.pop().unwrap();
    steps.iter().for_each(|step| sim.replacement_step(&hall(), step).unwrap());
    call(&mut sim, "end_in", json!({"ms": 40}));
    let deadline = sim.now() + ms(40);
    sim.replacement_step(&hall(), &commit).unwrap();
    mail(&mut sim, "spare");
    assert!(sim.now() + ms(15) < deadline);
    sim.run_for(deadline - sim.now());
    assert!(are_rows_being_placed(&sim));
    sim.run_for(secs(3));
    assert_eq!(notes(&mut sim), ["spared"]);
}

#[test]
fn a_deadline_waits_for_a_message_that_came_during_an_import_and_for_no_later_one() {
    for (is_early, expected) in [(true, &["spared"][..]), (false, &["end", "spared on nothing"])] {
        let mut sim = cluster_with_hall(1);
        call(&mut sim, "end_in", json!({"ms": 12_000}));
        let (deadline, mut backup) = (sim.now() + secs(12), sim.export());
        let [page] = backup.objects.remove(&hall()).unwrap().try_into().unwrap();
        let left = deadline - sim.now();
        let mut sim = sim.into_successor(&metros(&[5]), secs(0));
        deploy::<Hall>(&mut sim, 2);
        sim.import(&backup);
        let first = PageNumber { run: 1, index: 0 };
        let ending = ObjectPage { first: false, rows: Vec::new(), ..page.clone() };
        sim.import_page(backup.id, &hall(), ObjectPage { last: false, ..page }, first).unwrap();
        for is_before_deadline in [true, false] {
            if is_early == is_before_deadline {
                mail(&mut sim, "spare");
            }
            sim.run_for(if is_before_deadline { left } else { secs(1) });
        }
        sim.import_page(backup.id, &hall(), ending, first.next()).unwrap();
        sim.run_for(secs(3));
        assert_eq!(notes(&mut sim), expected);
    }
}

#[track_caller]
fn assert_is_kept_and_then_expires(sim: &mut Sim) {
    assert!(inspect(sim, &hall()).exists, "it expired while its writes were refused");
    sim.run_for(2 * LIFETIME + secs(1));
    assert!(!inspect(sim, &hall()).exists, "it no longer expires");
}

#[test]
fn a_failed_migration_that_has_refused_a_write_keeps_its_object_until_it_is_mended() {
    for seats in [1, 1000] {
        let mut sim = cluster_with_hall(seats);
        deploy::<BrokenHall>(&mut sim, 2);
        assert!(!is_write_applied(&mut sim));
        sim.run_for(5 * LIFETIME + secs(5));
        deploy::<MigratedHall>(&mut sim, 3);
        sim.run_for(LIFETIME - secs(1));
        assert_is_kept_and_then_expires(&mut sim);
    }
}

#[test]
fn a_long_migration_that_has_refused_a_write_does_not_end_with_an_expiry() {
    let mut sim = cluster_with_hall(MANY_SEATS);
    deploy::<MigratedHall>(&mut sim, 2);
    sim.slow_down("note", secs(1));
    assert!(!is_write_applied(&mut sim));
    sim.run_for(LIFETIME);
    assert_eq!(inspect(&mut sim, &hall()).schema, Some(1), "the migration is to outlast the span");
    while inspect(&mut sim, &hall()).schema == Some(1) {
        sim.run_for(secs(1));
    }
    sim.run_for(secs(3));
    assert_is_kept_and_then_expires(&mut sim);
}

#[test]
fn writes_that_a_block_or_an_old_build_refuses_keep_their_object_under_any_owner() {
    let obstacles: [fn(&mut Sim); 2] =
        [|sim| sim.nodes().for_each(|id| sim.block(id, "note")), |sim| deploy::<BareHall>(sim, 2)];
    for raise_obstacle in obstacles {
        let mut sim = cluster_with_hall(1);
        raise_obstacle(&mut sim);
        for round in 0..5 {
            sim.begin_request(GATEWAY, write_request(&hall(), "note", json!({"what": ""})));
            sim.run_for(LIFETIME / 3);
            let site = sim.site(["nyc2", "nyc3"][round % 2]);
            sim.begin_move(GATEWAY, &hall(), site);
            sim.run_for(LIFETIME / 3);
        }
        assert_is_kept_and_then_expires(&mut sim);
    }
}

#[test]
fn a_write_that_comes_after_the_expiry_brings_nothing_back() {
    let mut sim = cluster_with_hall(1);
    deploy::<MigratedHall>(&mut sim, 2);
    call(&mut sim, "open", json!({"seats": 1}));
    deploy::<Hall>(&mut sim, 3);
    sim.run_for(LIFETIME + secs(1));
    assert!(!is_write_applied(&mut sim));
    deploy::<MigratedHall>(&mut sim, 4);
    sim.run_for(secs(1));
    assert!(!inspect(&mut sim, &hall()).exists && inspect(&mut sim, &books()).exists);
}

const EARLIER_SPAN: Duration = secs(100);

/// A deploy that has shortened the span at that time, which applies from each object's next write.
struct Shortened(App, Timestamp);

impl Classes for Shortened {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        Classes::class(&self.0, name)
    }

    fn admits(&self, object: (&str, &str), call: &Call, asker: (&Caller, &Claims)) -> bool {
        Classes::admits(&self.0, object, call, asker)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        Classes::invoke(&self.0, invocation)
    }

    fn longest_span_since(&self, _: &str, _: &str, written: Timestamp) -> Duration {
        if written < self.1 { EARLIER_SPAN } else { LIFETIME }
    }
}

#[test]
fn a_refused_write_earns_the_objects_own_span_and_not_a_later_deploys_shorter_one() {
    let mut sim = cluster_with_hall(1);
    sim.run_for(secs(1));
    let now = sim.core(GATEWAY).unwrap().context().now.wall;
    let classes = Arc::new(Shortened(app::<Hall>(), now));
    let release = Release { deploy: DeployNumber(2), classes };
    sim.nodes().for_each(|id| sim.load_deploy(id, release.clone()));
    sim.nodes().for_each(|id| sim.block(id, "note"));
    assert!(!is_write_applied(&mut sim));
    sim.run_for(2 * EARLIER_SPAN - secs(10));
    assert!(inspect(&mut sim, &hall()).exists, "it has fallen to the shorter span");
    sim.run_for(secs(11));
    assert!(!inspect(&mut sim, &hall()).exists);
}
