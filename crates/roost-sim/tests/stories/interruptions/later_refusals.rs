//! A refusal that a callback gives, and that nobody waits for, is kept like any refused `send`.

use roost_core::owner::{FailedOrder, MAX_REFUSED_SENDS};
use roost_sdk::Class;
use roost_sdk::failed::{Cause, Kind};
use roost_sdk::testing::World;
use roost_sim::{ms, secs};
use serde_json::json;

use super::app::{BOOKS, Books, Hall, app};
use super::{GATEWAY, books, call, cluster_with_hall, hall, is_write_applied, mail, notes};
use crate::failed_work::{count_failed, failed, order};
use crate::known_bugs::setup::put_off_checkpoints;
use crate::raw::write;

#[test]
fn it_is_listed_and_runs_again_only_when_an_operator_says_so() {
    for is_timer in [false, true] {
        let mut sim = cluster_with_hall(1);
        match is_timer {
            true => call(&mut sim, "pay_in", json!({"ms": 10})),
            false => mail(&mut sim, "send_payment"),
        }
        for tries in 1..=2 {
            sim.run_for(secs(5));
            assert_eq!(notes(&mut sim), vec!["declined"; tries]);
            let [work] = failed(&mut sim, &hall()).try_into().unwrap();
            assert_eq!(
                (work.kind, work.cause, &*work.name),
                (Kind::Message, Cause::Errored, "pay")
            );
            let next = if tries == 1 { FailedOrder::Retry } else { FailedOrder::Discard };
            order(&mut sim, &hall(), next(work.number)).unwrap();
        }
        assert!(failed(&mut sim, &hall()).is_empty());
    }
}

#[test]
fn a_receiver_that_is_full_of_them_holds_up_the_sender_of_the_next() {
    let mut sim = cluster_with_hall(1);
    put_off_checkpoints(&mut sim);
    let payments = json!({"hall": hall().id(), "count": 4000});
    for _ in 0..=MAX_REFUSED_SENDS / 4000 {
        write(&mut sim, GATEWAY, &books(), "send_payments", payments.clone());
    }
    assert!(sim.run_until(secs(60), |sim| count_failed(sim) >= MAX_REFUSED_SENDS - 1));
    sim.run_for(secs(5));
    // The one that is held up is listed too.
    assert!(count_failed(&sim) <= MAX_REFUSED_SENDS + 1, "{} are kept", count_failed(&sim));
    assert!(is_write_applied(&mut sim));
}

#[test]
fn so_it_is_in_a_world() {
    let world = World::new(app::<Hall>());
    world.call(BOOKS, Books::CALL.send_payment("h")).unwrap();
    world.call("h", Hall::CALL.pay_in(10)).unwrap();
    world.advance(ms(10));
    let failed = Vec::from_iter(world.failed().into_iter().map(|it| (it.kind, it.cause, it.name)));
    assert_eq!(failed, vec![(Kind::Message, Cause::Errored, "pay".to_owned()); 2]);
}
