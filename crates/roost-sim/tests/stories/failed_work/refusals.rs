//! A refusal that nobody hears is listed, unless its object was deleted. It harms nothing else.

use roost_core::owner::FailedOrder::{Discard, Retry, RetryUnlessRefused};
use roost_sdk::failed::{Cause, Kind, MAX_REFUSED_SENDS};
use roost_sim::metros;

use super::builds::{BookThatPanicsIfUnlucky, UNLUCKY, good, with_book};
use super::*;

fn drop_off(sim: &mut Sim, numbers: &[u64]) {
    tell(sim, &ann(), "drop_off", json!({"book": book().id(), "numbers": numbers}));
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Delete)).result.unwrap();
}

#[test]
fn a_refused_send_is_listed_holds_up_no_other_and_runs_again_only_when_told() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[1, UNLUCKY, 2]);
    deploy(&mut sim, with_book::<BookThatPanicsIfUnlucky>());
    drop_off(&mut sim, &[3]);
    let send = only_failed(&mut sim, &book());
    assert_eq!((send.kind, send.cause), (Kind::Message, Cause::Errored));
    assert_eq!((send.tries, send.next_try, numbers(&mut sim)), (1, None, json!([1, 2, 3])));

    // While it crashes it holds its sender up, and then no longer.
    order(&mut sim, &book(), Retry(send.number)).unwrap();
    drop_off(&mut sim, &[4]);
    assert_eq!(numbers(&mut sim), json!([1, 2, 3]));
    deploy(&mut sim, good());
    assert_eq!(only_failed(&mut sim, &book()).cause, Cause::Errored);
    assert_eq!(numbers(&mut sim), json!([1, 2, 3, 4]));
}

#[test]
fn a_retry_in_bulk_leaves_a_send_that_was_refused_after_it_was_listed() {
    let mut sim = cluster_of(with_book::<BookThatPanicsIfUnlucky>());
    drop_off(&mut sim, &[1, UNLUCKY]);
    let retry = RetryUnlessRefused(only_failed(&mut sim, &book()).number);
    order(&mut sim, &book(), retry).unwrap();
    deploy(&mut sim, good());
    let refused = only_failed(&mut sim, &book());
    assert_eq!((RetryUnlessRefused(refused.number), refused.cause), (retry, Cause::Errored));

    let late = order(&mut sim, &book(), retry);
    sim.run_for(secs(1));
    assert_eq!(only_failed(&mut sim, &book()).tries, refused.tries);
    assert_eq!(late.unwrap_err().refusal(), Some("no_such_work"));
}

#[test]
fn to_discard_a_refused_send_lets_nothing_pass_a_later_one_that_crashes() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[UNLUCKY]);
    let refused = only_failed(&mut sim, &book()).number;
    deploy(&mut sim, with_book::<BookThatPanicsIfUnlucky>());
    drop_off(&mut sim, &[UNLUCKY, 1]);
    order(&mut sim, &book(), Discard(refused)).unwrap();
    sim.run_for(secs(3));
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([]), 1));
}

#[test]
fn refused_sends_are_bounded_and_go_with_a_delete_or_an_expiry() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[UNLUCKY; 2 * MAX_REFUSED_SENDS]);
    assert_eq!(count_failed(&sim), MAX_REFUSED_SENDS as u64);
    delete(&mut sim, &book());
    assert_eq!(count_failed(&sim), 0);

    drop_off(&mut sim, &[1, UNLUCKY]);
    assert_eq!(count_failed(&sim), 1);
    sim.run_for(secs(210));
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([]), 0));
}

#[test]
fn after_a_week_a_refused_send_is_dropped_and_not_run() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[UNLUCKY]);
    let backup = sim.export();
    for (days, kept) in [(6, 1), (2, 0)] {
        sim = sim.into_successor(&metros(&[5]), secs(days * 24 * 3600));
        // A run would crash, and so be kept.
        deploy(&mut sim, with_book::<BookThatPanicsIfUnlucky>());
        sim.import(&backup);
        sim.run_for(secs(3));
        assert_eq!(count_failed(&sim), kept);
    }
}

#[test]
fn a_callbacks_refusal_is_final_if_its_object_was_deleted() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "hire", json!({}));
    tell(&mut sim, &ann(), "mail_and_quit", json!({"panics": false}));
    assert_eq!(count_failed(&sim), 0);
    sim.run_for(secs(30));
    assert!(!sim.export().objects.contains_key(&ann()));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_send_that_a_deleted_object_refuses_is_dropped_however_late_it_comes() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[1]);
    delete(&mut sim, &book());
    assert!(sim.run_until(secs(60), |sim| sim.owner(&book()).is_none()), "it has not retired");
    drop_off(&mut sim, &[UNLUCKY]);
    assert_eq!(count_failed(&sim), 0, "KNOWN BUG: it looks like an id that never had data");
}
