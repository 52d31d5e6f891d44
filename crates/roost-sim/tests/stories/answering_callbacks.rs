//! A call that a callback answers runs once and to its end, and each repeat gets that answer.

use std::time::Duration;

use roost_core::owner::{FailedOrder, FailedPage};
use roost_core::request::{Operation, Outcome, Problem, Request};
use roost_sim::account::Payment;
use roost_sim::{
    Flaw, Seed, Sim, account_key, metros, ms, payment_request, plain_request, run_seeds,
    run_transfers, secs,
};

use crate::raw::answer;
use crate::restart_in_turn;

const ANN: &str = "ann@nyc1";
const BOB: &str = "bob@lon1";
const WAITING: (Problem, Outcome) = (Problem::Unavailable, Outcome::Unknown);

fn payment(token: u64, route: &[&str]) -> Payment {
    let route = route.iter().map(|&id| id.into()).collect();
    Payment { token, cents: 5, route, ..Payment::default() }
}

fn ann_pays_bob() -> Request {
    payment_request(ANN, payment(7, &[BOB]))
}

#[track_caller]
fn assert_paid(sim: &mut Sim, request: Request) {
    assert_eq!(answer(sim, sim.node("nyc2"), request).result.unwrap(), "7");
    assert_eq!([ANN, BOB].map(|id| sim.statement(id).unwrap().0), [-5, 5]);
}

#[track_caller]
fn problem(sim: &mut Sim, request: Request) -> (Problem, Outcome) {
    sim.request(sim.node("nyc2"), request).unwrap().answer.unwrap_err()
}

/// Until the nodes restart.
fn cluster_that_panics_in(name: &'static str) -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[4, 1]), 1);
    let flaw = Flaw { class: Some("account"), name, panics: true };
    sim.nodes().for_each(|id| sim.flaw_build(id, flaw));
    sim
}

/// Set `ROOST_TRANSFERS` for more seeds.
#[test]
fn random_transfers_conserve_every_cent() {
    let count = std::env::var("ROOST_TRANSFERS").map_or(12, |count| count.parse().unwrap());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..count, cores, 20, run_transfers);
    assert_eq!(summary.failures, []);
    assert!(summary.tally.get("calls answered by a callback") > 20 * count);
}

#[test]
fn within_one_site_the_median_is_under_ten_milliseconds() {
    let mut sim = Sim::new(Seed(7));
    let mut times = Vec::from_iter((0..101).map(|token| {
        let (from, to) = (format!("a{}@nyc1", token % 7), format!("b{}@nyc1", token % 11));
        let (began, gateway) = (sim.now(), sim.node("nyc1"));
        answer(&mut sim, gateway, payment_request(&from, payment(token, &[&to]))).result.unwrap();
        let took = sim.now() - began;
        sim.run_for(ms(50));
        took
    }));
    times.sort();
    assert!(times[50] < ms(10), "{times:?}");
}

#[test]
fn the_time_until_a_callback_is_reported_as_a_wait() {
    let mut sim = Sim::new(Seed(7));
    let request = payment_request("a@nyc1", payment(1, &["b@lon1"]));
    let timing = sim.request(sim.node("nyc1"), request).unwrap().timing;
    assert!(timing.wait > ms(50) && timing.turn < ms(50), "{timing:?}");
}

#[test]
fn a_caller_follows_its_object_at_once_if_that_moves_or_changes_its_owner() {
    let disturbances: [fn(&mut Sim); 2] = [
        |sim| _ = sim.begin_move(sim.node("nyc1"), &account_key(ANN), sim.site("nyc3")),
        |sim| sim.drain(sim.node("nyc1")),
    ];
    for (disturb, is_keyed) in disturbances.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut sim, mut request) = (Sim::new(Seed(7)), ann_pays_bob());
        request.key.take_if(|_| !is_keyed);
        let (began, client) = (sim.now(), sim.begin_request(sim.node("nyc2"), request));
        sim.run_for(ms(130));
        disturb(&mut sim);
        assert_eq!(sim.wait_for(client).unwrap().answer.unwrap().result.unwrap(), "7");
        assert_ne!(sim.owner(&account_key(ANN)), Some(sim.node("nyc1")));
        assert!(sim.now() - began < ms(500), "it waited for the gateway's next try");
    }
}

#[test]
fn a_key_and_an_empty_go_between_last_for_as_long_as_the_answer_takes() {
    let mut sim = cluster_that_panics_in("on_passed");
    let request = payment_request(ANN, payment(7, &["first", "second", BOB]));
    assert_eq!(problem(&mut sim, request.clone()), WAITING);
    sim.run_for(Duration::from_mins(40));
    assert_eq!(problem(&mut sim, request.clone()), WAITING);
    restart_in_turn(&mut sim);
    sim.run_for(Duration::from_mins(14));
    assert_paid(&mut sim, request);
}

#[test]
fn a_restored_cluster_answers_a_call_that_was_waiting_at_the_export() {
    for stuck in ["take", "on_taken"] {
        let mut sim = cluster_that_panics_in(stuck);
        assert_eq!(problem(&mut sim, ann_pays_bob()), WAITING);
        let backup = sim.export();
        let mut sim = sim.into_successor(&metros(&[5, 5]), secs(60));
        sim.import(&backup);
        assert_paid(&mut sim, ann_pays_bob());
    }
}

#[test]
fn a_delete_leaves_the_call_to_be_answered() {
    let mut sim = cluster_that_panics_in("take");
    assert_eq!(problem(&mut sim, ann_pays_bob()), WAITING);
    let gateway = sim.node("nyc2");
    answer(&mut sim, gateway, plain_request(&account_key(ANN), Operation::Delete));
    restart_in_turn(&mut sim);
    assert_eq!(answer(&mut sim, gateway, ann_pays_bob()).result.unwrap(), "7");
    assert_eq!(sim.statement(BOB).unwrap().0, 5);
}

#[test]
fn a_late_answer_does_not_take_the_place_of_the_sessions_next() {
    let mut sim = cluster_that_panics_in("on_passed");
    let slow = payment_request(ANN, payment(1, &["first", "cy"]));
    assert_eq!(problem(&mut sim, slow.clone()), WAITING);
    let mut next = Request { key: slow.key.clone(), ..ann_pays_bob() };
    next.key.iter_mut().for_each(|key| key.sequence += 1);
    let gateway = sim.node("nyc2");
    let first = answer(&mut sim, gateway, next.clone());
    restart_in_turn(&mut sim);
    assert_eq!(answer(&mut sim, gateway, next), first);
    assert_eq!(problem(&mut sim, slow), (Problem::KeySuperseded, Outcome::Unknown));
}

#[test]
fn the_caller_of_a_discarded_callback_is_told_that_the_outcome_is_unknown() {
    for is_keyed in [true, false] {
        let (mut sim, mut request) = (cluster_that_panics_in("on_taken"), ann_pays_bob());
        request.key.take_if(|_| !is_keyed);
        let gateway = sim.node("nyc2");
        let client = sim.begin_request(gateway, request);
        sim.run_for(ms(450));
        let mut order = |order| {
            let request = plain_request(&account_key(ANN), Operation::Failed(order));
            answer(&mut sim, gateway, request).result.unwrap()
        };
        let page: FailedPage =
            serde_json::from_slice(&order(FailedOrder::List { after: 0 })).unwrap();
        order(FailedOrder::Discard(page.work[0].number));
        let answer = sim.wait_for(client).unwrap().answer;
        assert_eq!(answer, Err((Problem::CallbackDropped, Outcome::Unknown)));
    }
}
