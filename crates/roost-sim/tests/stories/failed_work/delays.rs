//! What happens to work that fails, with no operator.

use roost_sdk::App;
use roost_sim::{Flaw, Sim, object_key, secs, us};
use serde_json::json;

use super::builds::{
    BookThatPanicsAtTwo, BookWithoutArgument, BookWithoutMethod, UNLUCKY, good, with_book,
    without_book,
};
use super::{
    ann, book, cluster_of, count_failed, deploy, flaw_every_build, heard, numbers, only_failed,
    post, tell,
};
use crate::raw::write_request;

fn messages_wait_in_order_under(build: App) {
    let mut sim = cluster_of(build);
    post(&mut sim, &ann(), &[2, 3, 4]);
    post(&mut sim, &ann(), &[5]);
    assert_eq!(heard(&mut sim), json!([]));

    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([2, 3, 4, 5]));
    assert_eq!(heard(&mut sim), json!(["ok", "ok", "ok", "ok"]));
}

#[test]
fn messages_to_a_class_that_the_build_lacks_wait_in_order() {
    messages_wait_in_order_under(without_book());
}

#[test]
fn messages_to_a_method_that_the_build_lacks_wait_in_order() {
    messages_wait_in_order_under(with_book::<BookWithoutMethod>());
}

#[test]
fn messages_with_an_argument_that_the_build_lacks_wait_in_order() {
    messages_wait_in_order_under(with_book::<BookWithoutArgument>());
}

#[test]
fn a_message_whose_handler_panics_runs_after_the_fix_and_its_sender_hears_only_that() {
    messages_wait_in_order_under(with_book::<BookThatPanicsAtTwo>());
}

#[test]
fn a_failed_message_holds_up_only_its_own_sender() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    post(&mut sim, &ann(), &[1, 2, 3]);
    post(&mut sim, &object_key("clerk", "bob@nyc2"), &[7]);
    tell(&mut sim, &book(), "enter", json!({"number": 8}));
    assert_eq!(numbers(&mut sim), json!([1, 7, 8]));
}

#[test]
fn an_object_does_not_expire_while_a_message_to_it_is_kept() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    post(&mut sim, &ann(), &[1, 2]);
    sim.run_for(secs(210));
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([1, 2]));
}

#[test]
fn an_object_does_not_expire_with_a_timer_that_a_rollback_cannot_run() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 100_000}));
    deploy(&mut sim, with_book::<BookWithoutMethod>());
    sim.run_for(secs(210));
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([2]));
}

#[test]
fn a_refusal_is_final_and_holds_nothing_up() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    post(&mut sim, &ann(), &[UNLUCKY, 1]);
    assert_eq!(heard(&mut sim), json!(["no", "ok"]));
    deploy(&mut sim, good());
    assert_eq!((numbers(&mut sim), heard(&mut sim)), (json!([1]), json!(["no", "ok"])));
}

#[test]
fn a_timer_that_has_backed_off_for_minutes_runs_as_soon_as_the_fix_is_deployed() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 1000}));
    sim.run_for(secs(135));
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([2]));
}

#[test]
fn a_new_owner_whose_time_is_behind_does_not_ring_a_failed_timer_early() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 60_000}));
    for offset_ms in [70_000, 0] {
        sim.set_time(offset_ms);
        sim.run_for(secs(5));
    }
    assert_eq!(count_failed(&sim), 1);
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([]));
    sim.run_for(secs(60));
    assert_eq!(numbers(&mut sim), json!([2]));
}

#[test]
fn work_that_fails_while_all_clocks_are_a_day_ahead_is_tried_again_once_they_are_right() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    flaw_every_build(&mut sim, Flaw { class: None, name: "mail", panics: true });
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 0}));
    tell(&mut sim, &ann(), "mail", json!({"token": 1}));
    let tries = |sim: &mut Sim| [book(), ann()].map(|it| only_failed(sim, &it).tries);
    sim.set_time(86_400_000);
    sim.run_for(secs(5));
    sim.set_time(0);
    sim.run_for(secs(5));
    let before = tries(&mut sim);
    sim.run_for(secs(60));
    let after = tries(&mut sim);
    assert!(after[0] > before[0] && after[1] > before[1], "{before:?}, then {after:?}");
}

#[test]
fn an_effect_with_one_attempt_runs_though_its_owner_crashes_as_it_begins() {
    let mut recorded = 0;
    for crash_after in (0..8000).step_by(1000) {
        let mut sim = cluster_of(good());
        tell(&mut sim, &ann(), "hire", json!({}));
        let owner = sim.owner(&ann()).unwrap();
        sim.begin_request(owner, write_request(&ann(), "mail", json!({"token": 1})));
        sim.run_for(us(crash_after));
        sim.crash(owner);
        sim.run_for(secs(15));
        let heard = heard(&mut sim);
        assert!(heard == json!([]) || heard == json!(["ok"]), "{heard} after {crash_after} µs");
        recorded += usize::from(heard != json!([]));
    }
    assert!(recorded > 0, "no crash came late enough");
}

#[test]
fn an_effect_that_the_build_lacks_or_panics_in_uses_up_no_attempt() {
    for panics in [false, true] {
        let mut sim = cluster_of(good());
        flaw_every_build(&mut sim, Flaw { class: None, name: "mail", panics });
        tell(&mut sim, &ann(), "mail", json!({"token": 1}));
        assert_eq!(heard(&mut sim), json!([]));
        deploy(&mut sim, good());
        assert_eq!(heard(&mut sim), json!(["ok"]));
    }
}

#[test]
fn a_callback_that_panics_on_an_empty_object_is_tried_again_with_backoff() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "mail_and_quit", json!({"panics": true}));
    sim.run_for(secs(15));
    assert_eq!(sim.total(|counters| counters.handler_panics), 7);

    tell(&mut sim, &ann(), "hire", json!({}));
    sim.run_for(secs(15));
    assert_eq!(heard(&mut sim), json!(["ok"]));
}
