//! Work that waits for an operator or for another build waits in a restored cluster too.

use roost_core::owner::FailedOrder::Retry;
use roost_sdk::App;
use roost_sdk::failed::Cause;
use roost_sim::{Hazards, Sim, metros, secs};
use serde_json::json;

use super::builds::{good, without_book};
use super::{ann, book, cluster_of, count_failed, deploy, numbers, only_failed, order, post, tell};

fn restored(mut sim: Sim, app: App) -> Sim {
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5, 5]), secs(1));
    deploy(&mut sim, app);
    assert_eq!(sim.import(&backup), backup.objects.len());
    sim.run_for(secs(5));
    sim
}

#[test]
fn an_exhausted_effect_runs_after_a_restore_only_when_told() {
    let mut sim = cluster_of(good());
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    tell(&mut sim, &ann(), "mail_all", json!({"from": 1, "count": 1}));
    sim.set_hazards(Hazards::default());
    let number = only_failed(&mut sim, &ann()).number;

    let mut sim = restored(sim, good());
    let effect = only_failed(&mut sim, &ann());
    assert_eq!((effect.number, effect.cause, effect.tries), (number, Cause::Exhausted, 1));
    assert_eq!((effect.next_try, count_failed(&sim)), (None, 1));
    order(&mut sim, &ann(), Retry(number)).unwrap();
    sim.run_for(secs(3));
    assert_eq!(count_failed(&sim), 0);
}

#[test]
fn unsupported_messages_outlast_a_restore_and_run_in_order_on_a_build_that_has_their_class() {
    let mut sim = cluster_of(without_book());
    post(&mut sim, &ann(), &[1, 2]);
    post(&mut sim, &ann(), &[3]);

    let mut sim = restored(sim, without_book());
    assert_eq!((only_failed(&mut sim, &book()).cause, count_failed(&sim)), (Cause::Unsupported, 1));
    let mut sim = restored(sim, good());
    assert_eq!((numbers(&mut sim), count_failed(&sim)), (json!([1, 2, 3]), 0));
}
