//! Failed work is bounded, goes wherever its object does, and obeys an operator.

use std::ops::Bound;

use roost_core::owner::FailedOrder::{Discard, List, Retry, Show};
use roost_core::request::{Operation, Placement, Problem};
use roost_sdk::failed::{Cause, Kind};
use roost_sdk::runtime::{Direction, Rows};
use roost_sim::{Hazards, Seed, Sim, metros, object_key, plain_request, secs};
use serde_json::json;

use super::builds::{BookThatPanicsAtTwo, good, with_book, without_book};
use super::{
    ann, book, cluster_of, count_failed, deploy, heard, numbers, only_failed, order, post, tell,
};
use crate::raw::{answer, inspect, place, write, write_request};

/// The book has entered 1 and fails at 2. Behind that, 3 waits in the book and 4 at its sender.
fn cluster_stuck_at_two() -> Sim {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    post(&mut sim, &ann(), &[1, 2, 3]);
    post(&mut sim, &ann(), &[4]);
    sim
}

fn fail_effects(sim: &mut Sim, chance: f64) {
    sim.set_hazards(Hazards { failed_effect: chance, ..Hazards::default() });
}

#[test]
fn a_failed_message_is_shown_with_its_sender_arguments_and_error() {
    let mut sim = cluster_stuck_at_two();
    let number = only_failed(&mut sim, &book()).number;
    let shown = order(&mut sim, &book(), Show(number)).unwrap();
    let facts = ["kind", "name", "from", "cause", "error", "arguments"].map(|it| &shown[it]);
    let arguments = r#"{"number":2,"note":"posted"}"#;
    assert_eq!(facts, ["message", "enter", "clerk/ann@nyc1", "crashed", "a bug", arguments]);
}

#[test]
fn a_failed_message_outlasts_a_move_a_failover_and_an_export() {
    let mut sim = cluster_stuck_at_two();
    let number = only_failed(&mut sim, &book()).number;
    let assert_kept = |sim: &mut Sim| {
        sim.run_for(secs(5));
        assert_eq!((only_failed(sim, &book()).number, count_failed(sim)), (number, 1));
        assert_eq!((numbers(sim), heard(sim)), (json!([1]), json!(["ok"])));
    };
    let to_new_york = Placement { site: Some(sim.site("nyc2")), ..Placement::default() };
    place(&mut sim, &book(), to_new_york).result.unwrap();
    assert_kept(&mut sim);
    sim.destroy(sim.owner(&book()).unwrap());
    assert_kept(&mut sim);

    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5, 5]), secs(1));
    deploy(&mut sim, with_book::<BookThatPanicsAtTwo>());
    sim.import(&backup);
    assert_kept(&mut sim);

    post(&mut sim, &ann(), &[5]);
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([1, 2, 3, 4, 5]));
    assert_eq!((heard(&mut sim), count_failed(&sim)), (json!(vec!["ok"; 5]), 0));
}

#[test]
fn the_number_of_failed_work_is_not_given_again_in_a_later_life_of_its_object() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), object_key("diarist", "d@nyc1"));
    let live_once = |sim: &mut Sim| {
        tell(sim, &diarist, "stumble", json!({"until": u64::from(u32::MAX) << 20}));
        let number = only_failed(sim, &diarist).number;
        answer(sim, sim.node("nyc4"), plain_request(&diarist, Operation::Delete));
        sim.eventually(secs(120), |sim| {
            sim.owner(&diarist).map_or(Ok(()), |_| Err("not retired".into()))
        });
        number
    };
    sim.wait_until_healthy();
    assert!(live_once(&mut sim) < live_once(&mut sim));
}

#[test]
fn a_discarded_message_is_never_applied_and_its_sender_hears_so() {
    let mut sim = cluster_stuck_at_two();
    let number = only_failed(&mut sim, &book()).number;
    order(&mut sim, &book(), Discard(number)).unwrap();
    deploy(&mut sim, good());
    assert_eq!(numbers(&mut sim), json!([1, 3, 4]));
    assert_eq!(heard(&mut sim), json!(["ok", "discarded", "ok", "ok"]));
    let too_late = order(&mut sim, &book(), Retry(number)).unwrap_err();
    assert_eq!((too_late.refusal(), count_failed(&sim)), (Some("no_such_work"), 0));
}

#[test]
fn a_failing_timer_is_listed_until_it_is_replaced_or_discarded() {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 1000}));
    assert_eq!(only_failed(&mut sim, &book()).kind, Kind::Timer);
    tell(&mut sim, &book(), "enter_after", json!({"number": 1, "after_ms": 1000}));
    assert_eq!(count_failed(&sim), 0);

    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 1000}));
    let number = only_failed(&mut sim, &book()).number;
    order(&mut sim, &book(), Discard(number)).unwrap();
    deploy(&mut sim, good());
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([1]), 0));
}

#[test]
fn a_timer_that_panics_keeps_its_object_from_expiring_until_it_runs_or_is_discarded() {
    for is_discarded in [false, true] {
        let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
        tell(&mut sim, &book(), "enter", json!({"number": 1}));
        tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 1000}));
        sim.run_for(secs(210));
        assert!(inspect(&mut sim, &book()).exists);
        let number = only_failed(&mut sim, &book()).number;
        if is_discarded {
            order(&mut sim, &book(), Discard(number)).unwrap();
        } else {
            deploy(&mut sim, good());
        }
        assert_eq!(numbers(&mut sim), if is_discarded { json!([]) } else { json!([1, 2]) });
        sim.run_for(secs(201));
        assert_eq!(numbers(&mut sim), json!([]));
    }
}

/// Returns the number of the book's timer too, which has backed off for minutes. The delete has only
/// been sent, so what is sent next comes before the timer's task is dropped.
fn cluster_with_failed_timer_of_deleted_book() -> (Sim, u64) {
    let mut sim = cluster_of(with_book::<BookThatPanicsAtTwo>());
    tell(&mut sim, &book(), "fill_agenda", json!({}));
    tell(&mut sim, &book(), "enter_after", json!({"number": 2, "after_ms": 1000}));
    sim.run_for(secs(135));
    let (number, gateway) = (only_failed(&mut sim, &book()).number, sim.node("nyc4"));
    sim.begin_request(gateway, plain_request(&book(), Operation::Delete));
    (sim, number)
}

#[test]
fn a_delete_leaves_none_of_many_timers_listed_or_stored() {
    let (mut sim, _) = cluster_with_failed_timer_of_deleted_book();
    let page = order(&mut sim, &book(), List { after: 0 }).unwrap();
    assert_eq!(page["work"], json!([]));
    sim.run_for(secs(30));
    assert_eq!((count_failed(&sim), sim.owner(&book())), (0, None));
}

/// Of the book's 2,000 timers, only one has kept its name.
fn cluster_with_timers_as_0_3_0_left_them() -> Sim {
    let mut sim = cluster_of(good());
    tell(&mut sim, &book(), "fill_agenda", json!({}));
    let mut backup = sim.export();
    for page in backup.objects.values_mut().flatten() {
        page.rows.retain(|(row, _)| !row.starts_with(b"t") || row == "t7");
    }
    let mut sim = sim.into_successor(&roost_sim::metros(&[5]), secs(5));
    deploy(&mut sim, good());
    sim.import(&backup);
    sim
}

#[test]
#[cfg(debug_assertions)]
fn timers_that_a_delete_under_0_3_0_left_go_at_an_import_or_after_the_upgrade() {
    let mut sim = cluster_with_timers_as_0_3_0_left_them();
    sim.run_for(secs(60));
    assert_eq!(stored_tasks(&sim), 1);

    roost_core::bugs::Bug::TimersOf0_3.plant();
    let mut sim = cluster_with_timers_as_0_3_0_left_them();
    sim.run_for(secs(60));
    assert!(stored_tasks(&sim) > 1000);
    roost_core::bugs::Bug::uproot();
    crate::restart_in_turn(&mut sim);
    sim.run_for(secs(60));
    assert_eq!(stored_tasks(&sim), 1);
}

fn stored_tasks(sim: &Sim) -> usize {
    let shards = sim.core(sim.owner(&book()).unwrap()).unwrap().shards();
    let spaces =
        shards.readable().map(|it| shards.storage().shard_view(it).space(&(&book()).into()));
    let everything = (Bound::Unbounded, Bound::Unbounded);
    let rows = spaces.flat_map(|it| it.scan(everything, Direction::Ascending, usize::MAX));
    rows.filter(|(row, _)| row.starts_with(b"a")).count()
}

#[test]
#[cfg(debug_assertions)]
fn an_export_has_no_timer_that_a_delete_under_0_3_0_left_without_its_name() {
    roost_core::bugs::Bug::TimersOf0_3.plant();
    let mut sim = cluster_with_timers_as_0_3_0_left_them();
    let rows = sim.export().objects.remove(&book()).unwrap().into_iter().flat_map(|it| it.rows);
    assert_eq!(rows.filter(|(row, _)| row.starts_with(b"a")).count(), 1);
}

#[test]
fn a_new_leader_goes_on_dropping_the_timers_of_a_deleted_object() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &book(), "fill_agenda", json!({}));
    let owner = sim.owner(&book()).unwrap();
    answer(&mut sim, owner, plain_request(&book(), Operation::Delete)).result.unwrap();
    sim.crash(owner);
    sim.run_for(secs(30));
    assert_eq!(sim.owner(&book()), None);
}

#[test]
fn a_deploy_revives_no_failed_timer_of_a_deleted_object() {
    let (mut sim, _) = cluster_with_failed_timer_of_deleted_book();
    assert_eq!(numbers(&mut sim), json!([]));
    deploy(&mut sim, good());
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([]), 0));
}

#[test]
fn an_order_for_a_deleted_timer_spares_the_next_of_its_name() {
    for what in [Retry, Discard] {
        let (mut sim, number) = cluster_with_failed_timer_of_deleted_book();
        let gateway = sim.node("nyc4");
        let timer = json!({"number": 1, "after_ms": 1000});
        sim.begin_request(gateway, write_request(&book(), "enter_after", timer));
        order(&mut sim, &book(), what(number)).unwrap();
        sim.run_for(secs(3));
        assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([1]), 0));
    }
}

#[test]
fn a_deleted_object_retires_once_its_failed_callback_is_discarded() {
    for panics in [false, true] {
        let mut sim = cluster_of(good());
        tell(&mut sim, &ann(), "mail_and_quit", json!({"panics": panics}));
        let callback = only_failed(&mut sim, &ann());
        assert_eq!((callback.kind, callback.next_try.is_some()), (Kind::Callback, panics));
        order(&mut sim, &ann(), Discard(callback.number)).unwrap();
        sim.run_for(secs(30));
        assert_eq!(sim.owner(&ann()), None);
    }
}

#[test]
fn a_callback_that_refuses_on_an_empty_object_runs_again_only_when_told() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "mail_and_quit", json!({"panics": false}));
    tell(&mut sim, &ann(), "hire", json!({}));
    deploy(&mut sim, good());
    let callback = only_failed(&mut sim, &ann());
    assert_eq!((callback.cause, callback.tries, heard(&mut sim)), (Cause::Exhausted, 1, json!([])));
    order(&mut sim, &ann(), Retry(callback.number)).unwrap();
    assert_eq!((heard(&mut sim), count_failed(&sim)), (json!(["ok"]), 0));
}

#[test]
fn an_exhausted_effect_runs_again_only_when_told_and_only_if_no_callback_has_heard() {
    let mut sim = cluster_of(good());
    fail_effects(&mut sim, 1.0);
    tell(&mut sim, &ann(), "mail", json!({"token": 0}));
    tell(&mut sim, &ann(), "mail_all", json!({"from": 1, "count": 1}));
    fail_effects(&mut sim, 0.0);
    deploy(&mut sim, good());
    let effect = only_failed(&mut sim, &ann());
    assert_eq!((effect.cause, effect.tries, effect.next_try), (Cause::Exhausted, 1, None));

    order(&mut sim, &ann(), Retry(effect.number)).unwrap();
    sim.run_for(secs(3));
    assert_eq!((heard(&mut sim), count_failed(&sim)), (json!(["effect_failed"]), 0));
}

#[test]
fn a_new_owner_tries_the_failed_work_of_many_objects_and_many_senders() {
    let mut sim = cluster_of(without_book());
    let gateway = sim.node("nyc4");
    for number in 0..300 {
        let clerk = object_key("clerk", &format!("c{number}@nyc1"));
        for book in [book().id(), &format!("b{number}@lon1")] {
            write(&mut sim, gateway, &clerk, "post", json!({"book": book, "numbers": [1]}));
        }
    }
    sim.run_for(secs(135));
    assert_eq!(count_failed(&sim), 600);
    deploy(&mut sim, good());
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!(vec![1; 300]), 0));
}

#[test]
fn a_backlog_sheds_requests_and_then_puts_off_timers() {
    const AT_ONCE: u32 = 15_000;
    let mut sim = cluster_of(without_book());
    sim.set_checkpoint_bytes(1 << 30);
    deploy(&mut sim, without_book());
    tell(&mut sim, &ann(), "flood", json!({"book": book().id(), "count": AT_ONCE}));
    // It rests, but each call rings its timer.
    for _ in 0..20 {
        heard(&mut sim);
        sim.run_for(secs(1) / 10);
    }
    let unsent = inspect(&mut sim, &ann()).unsent_messages;
    assert!((200_000..200_000 + AT_ONCE).contains(&unsent), "{unsent}");
    assert!(only_failed(&mut sim, &ann()).error.contains("200000 messages and effects"));

    tell(&mut sim, &ann(), "hire", json!({}));
    let mail = write_request(&ann(), "mail", json!({"token": 1}));
    let shed = sim.request(sim.node("nyc4"), mail).unwrap().answer.unwrap_err();
    assert_eq!(shed.0, Problem::Overloaded);
}
