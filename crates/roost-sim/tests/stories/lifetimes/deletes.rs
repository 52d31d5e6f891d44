//! A delete drops no timer that was due before it came.

use roost_core::request::{Operation, Problem};
use roost_sdk::{App, Class, Effect, List, State, Turn, class, data};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, read, write, write_request};
use crate::restart_in_turn;

/// Scaled down, to be reached while one delete waits.
const LONGEST_CHAIN: u32 = 1000;

#[data]
struct Announce {
    token: u64,
}

impl Effect for Announce {
    const NAME: &'static str = "announce";
    type Output = ();
}

#[derive(State)]
struct Auction {
    results: List<u64>,
}

#[class]
impl Auction {
    /// Tells the ledger after so many more timers, the first of which is due after `wait`.
    pub fn close(&mut self, turn: &mut Turn<Self>, steps: u64, wait: u64) {
        match steps.checked_sub(1) {
            Some(steps) => turn.set_timer("t", turn.now() + secs(wait), Self::CALL.close(steps, 0)),
            None => turn.send("ledger@nyc3", Self::CALL.enter(1)),
        }
    }

    pub fn close_the_vase(&mut self, turn: &mut Turn<Self>) {
        turn.send("vase@nyc1", Self::CALL.close(0, 0));
    }

    pub fn spin_with_effect(&mut self, turn: &mut Turn<Self>) {
        self.results.push(&0);
        turn.run(Announce { token: 1 });
        turn.set_timer("spin", turn.now(), Self::CALL.spin_with_effect());
    }

    /// Never ends. If it `writes`, each turn changes a row too.
    pub fn spin(&mut self, turn: &mut Turn<Self>, writes: bool) {
        if writes {
            self.results.push(&0);
        }
        turn.set_timer("spin", turn.now(), Self::CALL.spin(writes));
    }

    pub fn close_and_spin(&mut self, turn: &mut Turn<Self>, steps: u64) {
        self.close(turn, steps, 0);
        self.spin(turn, false);
    }

    /// Two timers that never end, one of which tells the ledger just before it counts as a runaway.
    pub fn run_away(&mut self, turn: &mut Turn<Self>, nth: u32) {
        if nth == 0 {
            self.spin(turn, true);
        } else if nth == LONGEST_CHAIN - 10 {
            turn.set_timer("late", turn.now(), Self::CALL.close(0, 0));
        }
        turn.set_timer("run", turn.now(), Self::CALL.run_away(nth + 1));
    }

    /// As many timers as `count`, each of which only sets itself again.
    pub fn spin_many(&mut self, turn: &mut Turn<Self>, count: u32) {
        (0..count).for_each(|nth| self.spin_as(turn, nth.to_string()));
    }

    pub fn spin_as(&mut self, turn: &mut Turn<Self>, name: String) {
        turn.set_timer(&name, turn.now(), Self::CALL.spin_as(&name));
    }

    /// Counts its turns until its own message has come.
    pub fn poll(&mut self, turn: &mut Turn<Self>, is_first: bool) {
        if is_first {
            turn.send("vase@nyc1", Self::CALL.enter(7));
        }
        if !self.results.iter_from(0).any(|result| result == 7) {
            self.results.push(&0);
            turn.set_timer("poll", turn.now(), Self::CALL.poll(false));
        }
    }

    pub fn enter(&mut self, result: u64) {
        self.results.push(&result);
    }

    pub fn results(&self) -> u64 {
        self.results.len()
    }
}

/// The build before, whose schema is lower.
#[derive(State)]
struct OldAuction {}

#[class(name = "auction", schema = 0)]
impl OldAuction {
    pub fn results(&self) -> u64 {
        0
    }
}

fn deploy(sim: &mut Sim, app: App) {
    sim.install(app);
    restart_in_turn(sim);
}

fn results(sim: &mut Sim) -> serde_json::Value {
    read(sim, sim.node("nyc1"), &object_key("auction", "ledger@nyc3"), "results", json!({}))
}

#[test]
fn a_delete_waits_for_timers_that_are_due() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Auction>());
    let (node, auction) = (sim.node("nyc1"), object_key("auction", "vase@nyc1"));
    write(&mut sim, node, &auction, "enter", json!({"result": 0}));

    sim.begin_request(node, write_request(&auction, "close", json!({"steps": 500, "wait": 0})));
    answer(&mut sim, node, plain_request(&auction, Operation::Delete));
    sim.run_for(secs(1));
    assert_eq!(results(&mut sim), 1);
    assert_eq!(read(&mut sim, node, &auction, "results", json!({})), 0);
}

#[test]
fn a_delete_waits_for_a_due_timer_that_only_a_newer_build_can_run() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Auction>());
    let (node, auction) = (sim.node("nyc1"), object_key("auction", "vase@nyc1"));
    write(&mut sim, node, &auction, "close", json!({"steps": 1, "wait": 60}));
    deploy(&mut sim, App::new().with_class::<OldAuction>());
    sim.run_for(secs(60));

    let delete = sim.request(node, plain_request(&auction, Operation::Delete)).unwrap().answer;
    assert!(matches!(delete, Err((Problem::OldBuild, _))), "{delete:?}");
    deploy(&mut sim, App::new().with_class::<Auction>());
    assert_eq!(results(&mut sim), 1);
}

/// Whether a delete that follows this call gets through, and what the ledger then holds.
fn delete_after(method: &str, args: serde_json::Value) -> Option<serde_json::Value> {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Auction>());
    let (node, auction) = (sim.node("nyc1"), object_key("auction", "vase@nyc1"));
    write(&mut sim, node, &auction, "enter", json!({"result": 0}));
    sim.limit_chains(LONGEST_CHAIN);

    sim.begin_request(node, write_request(&auction, method, args));
    sim.request(node, plain_request(&auction, Operation::Delete)).unwrap().answer.ok()?;
    sim.run_for(secs(1));
    assert_eq!(read(&mut sim, node, &auction, "results", json!({})), 0);
    Some(results(&mut sim))
}

#[test]
fn a_delete_passes_a_timer_that_only_sets_itself_but_no_other_beside_it() {
    assert_eq!(delete_after("spin", json!({"writes": false})), Some(json!(0)));
    assert_eq!(delete_after("close_and_spin", json!({"steps": 500})), Some(json!(1)));
}

#[test]
fn a_delete_passes_a_runaway_timer_that_writes() {
    let deleted = delete_after("spin", json!({"writes": true}));
    assert!(deleted.is_some(), "the object cannot be deleted");
}

#[test]
fn a_delete_passes_two_runaways_but_not_before_their_time() {
    assert_eq!(delete_after("run_away", json!({"nth": 0})), Some(json!(1)));
}

#[test]
fn a_delete_passes_a_runaway_timer_that_runs_effects() {
    let deleted = delete_after("spin_with_effect", json!({}));
    assert!(deleted.is_some(), "one of its effects is always due");
}

#[test]
fn a_delete_passes_any_number_of_runaway_timers() {
    for count in [16, 17, 1000] {
        assert!(delete_after("spin_many", json!({"count": count})).is_some(), "{count}");
    }
}

#[test]
fn so_does_a_message() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Auction>());
    let (node, auction) = (sim.node("nyc1"), object_key("auction", "vase@nyc1"));
    write(&mut sim, node, &auction, "spin_many", json!({"count": 100}));
    write(&mut sim, node, &object_key("auction", "clerk@nyc2"), "close_the_vase", json!({}));
    sim.run_for(ms(300));
    assert_eq!(results(&mut sim), 1);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_message_soon_stops_a_timer_that_polls_for_it_and_writes() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Auction>());
    sim.limit_chains(LONGEST_CHAIN);
    let (node, auction) = (sim.node("nyc1"), object_key("auction", "vase@nyc1"));
    write(&mut sim, node, &auction, "poll", json!({"is_first": true}));
    let turns = read(&mut sim, node, &auction, "results", json!({})).as_u64().unwrap();
    assert!(turns < LONGEST_CHAIN.into(), "KNOWN BUG: it ran until it counted as a runaway");
}
