//! A refusal that nobody hears is listed until an operator ends it. It harms nothing else.

use roost_core::owner::FailedOrder::{Discard, List, Retry, RetryUnlessRefused, Show};
use roost_core::owner::MAX_REFUSED_SENDS;
use roost_sdk::failed::{Cause, Kind};
use roost_sim::metros;

use super::builds::{BookThatPanicsIfUnlucky, UNLUCKY, good, with_book};
use super::*;
use crate::known_bugs::setup::put_off_checkpoints;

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
fn every_refused_send_is_kept_through_a_delete_and_an_expiry() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[1]);
    drop_off(&mut sim, &[UNLUCKY; 200]);
    delete(&mut sim, &book());
    assert_eq!(count_failed(&sim), 200);

    drop_off(&mut sim, &[UNLUCKY, 1]);
    sim.run_for(secs(210));
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([]), 201));
}

#[test]
fn a_receiver_that_is_full_of_refused_sends_holds_up_the_sender_of_the_next() {
    let mut sim = cluster_of(good());
    put_off_checkpoints(&mut sim);
    (0..MAX_REFUSED_SENDS / 5000).for_each(|_| drop_off(&mut sim, &[UNLUCKY; 5000]));
    assert!(sim.run_until(secs(60), |sim| count_failed(sim) == MAX_REFUSED_SENDS));
    drop_off(&mut sim, &[1, UNLUCKY, UNLUCKY, 2]);
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([1]), MAX_REFUSED_SENDS + 1));

    let page = order(&mut sim, &book(), List { after: 0 }).unwrap();
    for work in &page["work"].as_array().unwrap()[..2] {
        order(&mut sim, &book(), Discard(work["number"].as_u64().unwrap())).unwrap();
    }
    sim.run_for(secs(10));
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([1, 2]), MAX_REFUSED_SENDS));
}

#[test]
fn a_refused_send_that_release_0_4_would_drop_after_a_week_is_kept_and_not_run() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[UNLUCKY]);
    let (mut backup, week) = (sim.export(), secs(7 * 24 * 3600));
    let due = (backup.time + week).0.to_be_bytes();
    let rows = &mut backup.objects.get_mut(&book()).unwrap()[0].rows;
    let (task, _) = rows.iter_mut().find(|(row, _)| row.starts_with(b"a\xff")).unwrap();
    *task = [b"a", &due[..], &task[9..]].concat().into();

    sim = sim.into_successor(&metros(&[5]), 2 * week);
    // A run would crash.
    deploy(&mut sim, with_book::<BookThatPanicsIfUnlucky>());
    sim.import(&backup);
    sim.run_for(secs(3));
    assert_eq!(only_failed(&mut sim, &book()).cause, Cause::Errored);
}

#[test]
fn a_callback_that_its_deleted_object_refuses_waits_for_an_operator() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "hire", json!({}));
    tell(&mut sim, &ann(), "mail_and_quit", json!({"panics": false}));
    let callback = only_failed(&mut sim, &ann());
    assert_eq!((callback.kind, callback.cause), (Kind::Callback, Cause::Exhausted));
    order(&mut sim, &ann(), Discard(callback.number)).unwrap();
    sim.run_for(secs(30));
    assert!(!sim.export().objects.contains_key(&ann()));
}

// The id looks like one that never had data, whose refusal may be of a purchase.
#[test]
fn assumed_a_send_that_a_deleted_object_refuses_is_kept_with_its_arguments() {
    let mut sim = cluster_of(good());
    drop_off(&mut sim, &[1]);
    delete(&mut sim, &book());
    assert!(sim.run_until(secs(60), |sim| sim.owner(&book()).is_none()), "it has not retired");
    drop_off(&mut sim, &[UNLUCKY]);
    let number = only_failed(&mut sim, &book()).number;
    let shown = order(&mut sim, &book(), Show(number)).unwrap();
    assert!(shown["arguments"].as_str().unwrap().contains(&UNLUCKY.to_string()));
    assert!(sim.export().objects.contains_key(&book()));
}
