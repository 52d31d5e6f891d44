//! Time never erases unfinished work, and no call sees an object whose deadline waits for that.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::{FailedOrder, FailedPage, FailedReport};
use roost_core::request::{Operation, Outcome, Problem};
use roost_sdk::failed::{Cause, Kind};
use roost_sim::ErrandStep::{self, CancelDeadline, Effect, Wait};
use roost_sim::{
    CpuCosts, ERRAND_LIFETIME, Flaw, Hazards, Seed, Sim, WITNESS, metros, ms, object_key,
    plain_request, run_deadlines, run_seeds, secs,
};
use serde_json::{Value, json};

use crate::known_bugs::setup::{cluster, pin};
use crate::raw::{answer, inspect, read, write, write_request};
use crate::restart_in_turn;

const HELPER: &str = "helper@nyc2";
const GATEWAY: NodeId = NodeId(3);

fn errand() -> ObjectKey {
    object_key("errand", "e@nyc1")
}

fn ask(is_slow: bool) -> ErrandStep {
    ErrandStep::Ask { of: HELPER.into(), is_slow }
}

fn start(sim: &mut Sim, steps: impl IntoIterator<Item = ErrandStep>, within_ms: Option<u64>) {
    let mut steps = Vec::from_iter(steps);
    steps.reverse();
    let args = json!({"steps": steps, "within_ms": within_ms});
    write(sim, GATEWAY, &errand(), "start", args);
}

fn cluster_whose_effects_take(time: Duration) -> Sim {
    let mut sim = cluster(&[5], 1);
    sim.set_hazards(Hazards { effect_time: Some(time), ..Hazards::default() });
    sim
}

fn findings(sim: &mut Sim) -> Value {
    read(sim, GATEWAY, &object_key("witness", WITNESS), "findings", json!({}))
}

#[track_caller]
fn assert_finishes_and_goes(sim: &mut Sim) {
    sim.eventually(secs(120), |sim| match inspect(sim, &errand()).exists {
        true => Err("the errand outlived its deadline".into()),
        false => Ok(()),
    });
    sim.run_for(secs(3));
    assert_eq!(findings(sim), json!([[[errand().id(), "Finished"]], 0]));
    assert!(listed(sim).is_empty());
}

#[track_caller]
fn assert_closing(sim: &mut Sim) {
    let response = sim.request(GATEWAY, write_request(&errand(), "probe", json!({})));
    let problem = Problem::Closing;
    assert_eq!(response.unwrap().answer, Err((problem, Outcome::NotApplied)));
    assert!(inspect(sim, &errand()).exists);
}

fn order(sim: &mut Sim, order: FailedOrder) -> bytes::Bytes {
    let request = plain_request(&errand(), Operation::Failed(order));
    answer(sim, GATEWAY, request).result.unwrap()
}

fn listed(sim: &mut Sim) -> Vec<FailedReport> {
    serde_json::from_slice::<FailedPage>(&order(sim, FailedOrder::List { after: 0 })).unwrap().work
}

/// No build can run the helper's callback, so a slow ask has no answer until the nodes restart.
fn stall_the_helper(sim: &mut Sim) {
    let flaw = Flaw { class: Some("witness"), name: "helped", panics: true };
    sim.nodes().for_each(|id| sim.flaw_build(id, flaw));
}

#[test]
fn a_timer_and_an_expiry_each_wait_for_an_effect_and_for_an_ask() {
    for (step, within_ms) in
        [(Effect, Some(500)), (Effect, None), (ask(true), Some(500)), (ask(true), None)]
    {
        let mut sim = cluster_whose_effects_take(secs(9));
        start(&mut sim, [step], within_ms);
        sim.run_for(ERRAND_LIFETIME + ms(100));
        assert_closing(&mut sim);
        assert_finishes_and_goes(&mut sim);
    }
}

#[test]
fn a_callback_cancels_the_deadline_that_waited_for_it() {
    let mut sim = cluster_whose_effects_take(secs(2));
    start(&mut sim, [Effect, Wait { ms: 200 }, CancelDeadline], Some(500));
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, GATEWAY, &errand(), "exists", json!({})), true);
    sim.run_for(secs(2));
    assert_eq!(findings(&mut sim)[0], json!([[errand().id(), "Finished"]]));
    assert!(inspect(&mut sim, &errand()).exists);
}

#[test]
fn an_object_stays_closing_through_a_failover_a_move_and_a_restore() {
    let mut sim = cluster_whose_effects_take(ms(10));
    stall_the_helper(&mut sim);
    start(&mut sim, [ask(true), Wait { ms: 300 }, Wait { ms: 300 }], Some(500));
    sim.run_for(secs(1));
    sim.crash(sim.owner(&errand()).unwrap());
    sim.run_for(secs(5));
    assert_closing(&mut sim);
    pin(&mut sim, &errand(), "nyc3");
    assert_closing(&mut sim);

    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[5]), secs(600));
    stall_the_helper(&mut sim);
    sim.import(&backup);
    sim.run_for(secs(100));
    assert_closing(&mut sim);
    restart_in_turn(&mut sim);
    assert_finishes_and_goes(&mut sim);
}

#[test]
fn a_deadline_waits_for_the_steps_that_an_outage_has_put_behind_it_under_any_owner() {
    let mut sim = cluster(&[5], 1);
    start(&mut sim, (0..9).map(|_| Wait { ms: 1000 }), Some(10_000));
    sim.nodes().for_each(|id| sim.crash(id));
    sim.run_for(secs(5));
    sim.heal();
    sim.wait_until_healthy();
    sim.run_for(secs(2));
    sim.drain(sim.owner(&errand()).unwrap());
    assert_finishes_and_goes(&mut sim);
}

#[test]
fn a_deadline_waits_a_minute_for_steps_and_for_none_that_is_on_time() {
    for (first, lasts) in [(Effect, 59..63), (Wait { ms: 1000 }, 0..3)] {
        let mut sim = cluster_whose_effects_take(secs(1));
        let began = sim.now();
        start(&mut sim, [first].into_iter().chain((0..200).map(|_| Wait { ms: 700 })), Some(1500));
        while inspect(&mut sim, &errand()).exists {
            sim.run_for(ms(250));
        }
        assert!(lasts.contains(&(sim.now() - began).as_secs()), "{:?}", sim.now() - began);
    }
}

// So many wait for the background's budget that each is reviewed before its turn comes.
#[test]
fn a_crowd_of_closing_objects_gets_on_with_its_work() {
    let mut sim = cluster_whose_effects_take(secs(1));
    sim.charge_for_cpu(CpuCosts::DETAILED);
    let args = json!({"steps": [Wait { ms: 50 }, Wait { ms: 50 }, Effect], "within_ms": 1});
    let starts = Vec::from_iter((0..1000).map(|nth| {
        let errand = object_key("errand", &format!("{nth}@nyc1"));
        sim.run_for(ms(1) / 10);
        sim.begin_request(NodeId(0), write_request(&errand, "start", args.clone()))
    }));
    starts.into_iter().for_each(|it| assert!(sim.wait_for(it).unwrap().answer.is_ok()));
    sim.run_for(secs(5));
    let fates = findings(&mut sim)[0].take();
    assert_eq!(fates.as_array().unwrap().iter().filter(|it| it[1] == "Finished").count(), 1000);
}

#[test]
fn a_message_that_comes_after_the_deadline_is_held_and_prolongs_nothing() {
    let mut sim = cluster_whose_effects_take(secs(5));
    start(&mut sim, [Effect], Some(500));
    sim.run_for(secs(1));
    let visit = json!({"errand": errand().id()});
    write(&mut sim, GATEWAY, &object_key("witness", WITNESS), "visit", visit);
    sim.run_for(secs(2));
    let [held] = listed(&mut sim).try_into().unwrap();
    assert_eq!((held.kind, held.cause), (Kind::Message, Cause::Closing));
    assert_eq!(findings(&mut sim)[1], 1);
    sim.run_for(ms(2200));
    assert_eq!(findings(&mut sim)[1], 0, "it is answered as soon as the object has gone");
    assert_finishes_and_goes(&mut sim);
}

#[test]
fn a_message_from_the_object_that_owes_an_answer_is_not_held() {
    let mut sim = cluster_whose_effects_take(secs(5));
    start(&mut sim, [ErrandStep::Ask { of: WITNESS.into(), is_slow: true }], Some(500));
    sim.run_for(secs(1));
    let visit = json!({"errand": errand().id()});
    write(&mut sim, GATEWAY, &object_key("witness", WITNESS), "visit", visit);
    sim.run_for(secs(1));
    assert_eq!(findings(&mut sim)[1], 0);
}

#[test]
fn an_object_that_stays_closing_is_listed_until_an_operator_ends_its_wait() {
    for is_deleted in [false, true] {
        let mut sim = cluster_whose_effects_take(ms(10));
        stall_the_helper(&mut sim);
        start(&mut sim, [ask(true)], Some(500));
        sim.run_for(secs(65));
        pin(&mut sim, &errand(), "nyc3");
        sim.run_for(secs(65));
        let [deadline] = listed(&mut sim).try_into().unwrap();
        assert_eq!((deadline.cause, &deadline.name[..]), (Cause::Closing, "lapse"));
        assert!(deadline.error.ends_with(&format!("an answer from witness/{HELPER}")));
        let gauges = |sim: &Sim| {
            let cores = sim.nodes().filter_map(|id| sim.core(id));
            cores.map(|it| it.owners().failed_work().of(Cause::Closing)).sum::<u64>()
        };
        assert_eq!(gauges(&sim), 1);

        if is_deleted {
            answer(&mut sim, GATEWAY, plain_request(&errand(), Operation::Delete));
        } else {
            order(&mut sim, FailedOrder::Discard(deadline.number));
        }
        sim.run_for(ms(100));
        assert_eq!((inspect(&mut sim, &errand()).exists, gauges(&sim)), (false, 0));
    }
}

#[test]
fn work_that_began_before_finish_upgrade_is_waited_for_before_it_and_after() {
    for step in [Effect, ask(true)] {
        let mut sim = Sim::before_finish_upgrade(Seed(7), &metros(&[5]));
        sim.set_hazards(Hazards { effect_time: Some(ms(9500)), ..Hazards::default() });
        start(&mut sim, [step], Some(100));
        sim.run_for(ms(200));
        assert_closing(&mut sim);
        sim.put_new_wire_version_in_force();
        assert_closing(&mut sim);
        assert_finishes_and_goes(&mut sim);
    }
}

/// With no record.
#[cfg(debug_assertions)]
fn cluster_that_asks_as_0_4_did() -> Sim {
    roost_core::bugs::Bug::AsksOf0_4.plant();
    Sim::after_skip(Seed(7), &metros(&[5]))
}

/// The helper's build fails in that method until it restarts.
#[cfg(debug_assertions)]
fn upgrade_during_an_ask_that_is_stalled_in(name: &'static str) -> Sim {
    let mut sim = cluster_that_asks_as_0_4_did();
    let flaw = Flaw { class: Some("witness"), name, panics: true };
    sim.nodes().for_each(|id| sim.flaw_build(id, flaw));
    start(&mut sim, [ask(true)], Some(2000));
    roost_core::bugs::Bug::uproot();
    sim.put_new_wire_version_in_force();
    sim.run_for(secs(5));
    sim
}

#[test]
#[cfg(debug_assertions)]
fn a_deadline_waits_for_an_ask_that_release_0_4_sent_and_that_has_yet_to_be_handled() {
    assert_closing(&mut upgrade_during_an_ask_that_is_stalled_in("help"));
}

#[test]
#[cfg(debug_assertions)]
fn so_it_does_if_that_ask_is_handled_after_the_upgrade_and_a_callback_has_yet_to_answer_it() {
    let mut sim = upgrade_during_an_ask_that_is_stalled_in("helped");
    assert_closing(&mut sim);
    restart_in_turn(&mut sim);
    assert_finishes_and_goes(&mut sim);
}

/// The helper has acknowledged the ask, and owes its answer.
#[cfg(debug_assertions)]
fn stop_and_start_during_an_ask(outage: Duration) -> Sim {
    let mut sim = cluster_that_asks_as_0_4_did();
    stall_the_helper(&mut sim);
    start(&mut sim, [ask(true)], None);
    sim.run_for(secs(1));
    sim.nodes().for_each(|id| sim.kill(id));
    roost_core::bugs::Bug::uproot();
    sim.run_for(outage);
    sim.nodes().for_each(|id| sim.restart(id));
    stall_the_helper(&mut sim);
    sim.wait_until_healthy();
    sim
}

#[test]
#[cfg(debug_assertions)]
fn so_does_one_that_fell_due_while_the_cluster_was_stopped_for_its_upgrade() {
    let mut sim = stop_and_start_during_an_ask(ERRAND_LIFETIME * 2);
    sim.run_for(secs(5));
    assert_closing(&mut sim);
    sim.put_new_wire_version_in_force();
    sim.run_for(secs(60));
    assert_closing(&mut sim);
    restart_in_turn(&mut sim);
    assert_finishes_and_goes(&mut sim);
}

#[test]
#[cfg(debug_assertions)]
fn so_it_does_if_only_the_receiver_knows_of_that_ask_wherever_it_goes() {
    for (is_drained, is_moved) in [(false, false), (true, false), (false, true)] {
        let mut sim = stop_and_start_during_an_ask(ERRAND_LIFETIME / 3);
        let helper = object_key("witness", HELPER);
        if is_drained {
            sim.drain(sim.owner(&helper).unwrap());
        }
        sim.put_new_wire_version_in_force();
        if is_moved {
            pin(&mut sim, &helper, "nyc3");
        }
        sim.run_for(secs(60));
        assert_closing(&mut sim);
        restart_in_turn(&mut sim);
        assert_finishes_and_goes(&mut sim);
    }
}

// An upgraded owner asks, and one of release 0.4.0 takes the answer, and so leaves the record.
#[test]
#[cfg(debug_assertions)]
fn a_deadline_waits_for_no_ask_whose_answer_release_0_4_has_taken() {
    let mut sim = Sim::before_finish_upgrade(Seed(7), &metros(&[5]));
    roost_core::bugs::Bug::KeptAsks.plant();
    start(&mut sim, [ask(false)], Some(5000));
    sim.run_for(secs(2));
    assert_eq!(findings(&mut sim)[0], json!([[errand().id(), "Finished"]]));
    sim.put_new_wire_version_in_force();
    sim.run_for(secs(4));
    assert!(!inspect(&mut sim, &errand()).exists);
}

#[test]
fn a_call_to_an_object_that_stays_closing_is_told_so_at_once() {
    let mut sim = cluster_whose_effects_take(secs(9));
    start(&mut sim, [Effect], Some(500));
    sim.run_for(secs(3));
    let began = sim.now();
    assert_closing(&mut sim);
    assert!(sim.now() - began < ms(100), "{:?}", sim.now() - began);
}

#[test]
fn an_ask_from_before_finish_upgrade_is_waited_for_until_it_is_answered() {
    let mut sim = Sim::before_finish_upgrade(Seed(7), &metros(&[5]));
    stall_the_helper(&mut sim);
    start(&mut sim, [ask(true)], Some(100));
    sim.put_new_wire_version_in_force();
    sim.set_time(59 * 60_000);
    sim.run_for(secs(100));
    assert_closing(&mut sim);
    restart_in_turn(&mut sim);
    assert_finishes_and_goes(&mut sim);
}

#[test]
fn an_import_waits_for_no_answer_that_its_file_cannot_give() {
    let mut sim = cluster_whose_effects_take(ms(10));
    stall_the_helper(&mut sim);
    start(&mut sim, [ask(true)], Some(500));
    sim.run_for(secs(1));
    let mut backup = sim.export();
    backup.objects.remove(&object_key("witness", HELPER)).unwrap();
    let mut sim = sim.into_successor(&metros(&[5]), secs(2));
    sim.import(&backup);
    sim.run_for(secs(1));
    assert!(!inspect(&mut sim, &errand()).exists);
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Set `ROOST_DEADLINES` for more seeds.
#[test]
fn random_errands_finish_before_time_erases_them_and_answer_no_call_after_their_deadlines() {
    let count = std::env::var("ROOST_DEADLINES").map_or(40, |count| count.parse().unwrap());
    let summary = run_seeds(0..count, cores(), 20, run_deadlines);
    assert_eq!(summary.failures, []);
    for sign in ["errands finished", "errands probed", "errands restored"] {
        assert!(summary.tally.get(sign) > 0, "no {sign}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn random_errands_show_each_planted_bug() {
    use roost_core::bugs::Bug;

    for (bug, complaint) in [
        (Bug::ErasedWhileOwed, "found its errand erased"),
        (Bug::ForgottenAsks, "found its errand erased"),
        (Bug::ForgottenSteps, "never finished"),
        (Bug::OpenWhileClosing, "after its deadline"),
    ] {
        let story = |seed| {
            bug.plant();
            run_deadlines(seed)
        };
        let failures = run_seeds(0..40, 2, 1, story).failures;
        assert!(failures.iter().any(|(_, why)| why.contains(complaint)), "{bug:?}: {failures:?}");
    }
}
