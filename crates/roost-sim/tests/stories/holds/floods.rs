//! Timers that come due in great numbers all run, before later calls and behind other objects' calls.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_sdk::{Cell, Class, State, Timestamp, Turn, class};
use roost_sim::{CpuCosts, Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{inspect, read, write};
use crate::restart_in_turn;

#[derive(State)]
struct Countdown {
    left: Cell<u64>,
}

#[class]
impl Countdown {
    pub fn start(&mut self, turn: &mut Turn<Self>, from: u64, after_ms: u64) {
        self.left.set(&from);
        turn.set_timer("tick", turn.now() + Duration::from_millis(after_ms), Self::CALL.tick());
    }

    pub fn left(&self) -> u64 {
        self.left.get()
    }

    #[roost(internal)]
    fn tick(&mut self, turn: &mut Turn<Self>) {
        self.left.set(&(self.left.get() - 1));
        if self.left.get() > 0 {
            turn.set_timer("tick", Timestamp(0), Self::CALL.tick());
        }
    }
}

fn one_metro() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    sim.install(larkspur::app().with_class::<Countdown>());
    restart_in_turn(&mut sim);
    sim
}

fn call(sim: &mut Sim, object: &ObjectKey, method: &str, args: serde_json::Value) {
    write(sim, sim.node("nyc1"), object, method, args);
}

fn held(sim: &mut Sim, hall: &ObjectKey) -> u64 {
    read(sim, sim.node("nyc1"), hall, "counts", json!({}))["held"].as_u64().unwrap()
}

fn hold_until(sim: &mut Sim, hall: &ObjectKey, seats: Vec<u64>, end: Duration) {
    let ttl_ms = (end - sim.now()).as_millis() as u64;
    call(sim, hall, "hold", json!({"buyer": "ann", "seats": seats, "ttl_ms": ttl_ms}));
}

fn turns(sim: &Sim) -> u64 {
    sim.total(|counters| counters.turns)
}

#[test]
fn halls_that_lapse_together_keep_to_the_budget_and_a_call_need_not_wait_for_the_others() {
    const HALLS: u64 = 2_000;
    let mut sim = one_metro();
    let halls: Vec<_> = (0..HALLS).map(|n| object_key("seatmap", &format!("{n}@nyc1"))).collect();
    let end = sim.now() + secs(60);
    for hall in &halls {
        call(&mut sim, hall, "create", json!({"seats": 1}));
        hold_until(&mut sim, hall, vec![0], end);
    }
    let before = turns(&sim);
    sim.run_for(end + ms(10) - sim.now());
    assert!(halls.iter().rev().take(3).all(|hall| held(&mut sim, hall) == 0));
    assert!(turns(&sim) - before < HALLS / 2, "the timers ran as fast as they could");
    sim.run_for(secs(1));
    assert_eq!(turns(&sim) - before, HALLS + 3);
}

#[test]
fn a_halls_callers_wait_for_its_lapsed_holds_to_be_counted_and_not_for_their_removal() {
    const SEATS: u64 = 40_000;
    let (mut sim, hall) = (one_metro(), object_key("seatmap", "arena@nyc1"));
    call(&mut sim, &hall, "create", json!({"seats": SEATS}));
    let end = sim.now() + secs(1);
    let mut slowest = Duration::ZERO;
    for first in (0..SEATS).step_by(1_000) {
        let sent = sim.now();
        hold_until(&mut sim, &hall, (first..first + 1_000).collect(), end);
        slowest = slowest.max(sim.now() - sent);
    }
    let before = turns(&sim);
    // A hold's time runs from when it reached the hall.
    sim.run_for(end + slowest.max(ms(50)) - sim.now());
    assert_eq!(held(&mut sim, &hall), 0);
    assert!(turns(&sim) - before < SEATS / 500);
    hold_until(&mut sim, &hall, vec![SEATS - 1], end + secs(60));
    sim.run_for(secs(10));
    assert_eq!(held(&mut sim, &hall), 1);
}

#[test]
fn timers_that_never_rest_keep_no_other_from_ringing() {
    let mut sim = one_metro();
    let start = |sim: &mut Sim, name: &str, from: u64, after_ms: u64| {
        let countdown = object_key("countdown", &format!("{name}@nyc1"));
        call(sim, &countdown, "start", json!({"from": from, "after_ms": after_ms}));
        countdown
    };
    let end = sim.now() + secs(5);
    for number in 0..400 {
        let after_ms = (end - sim.now()).as_millis() as u64;
        start(&mut sim, &number.to_string(), u64::MAX, after_ms);
    }
    let after_ms = (end - sim.now()).as_millis() as u64 + 50;
    let modest = start(&mut sim, "modest", 1, after_ms);
    sim.run_for(end + ms(200) - sim.now());
    // Unlike a call, this does not run the timers that are due.
    assert!(inspect(&mut sim, &modest).timers.is_empty());
}

#[test]
fn a_call_waits_out_a_long_run_of_timers_and_is_not_refused_for_it() {
    let (mut sim, countdown) = (one_metro(), object_key("countdown", "launch@nyc1"));
    sim.charge_for_cpu(CpuCosts { write: Duration::from_micros(100), ..CpuCosts::MEASURED });
    call(&mut sim, &countdown, "start", json!({"from": 20_000, "after_ms": 0}));
    let (gateway, began) = (sim.node("nyc1"), sim.now());
    assert_eq!(read(&mut sim, gateway, &countdown, "left", json!({})), 0);
    assert!(sim.now() - began > secs(1));
    assert_eq!(sim.total(|counters| counters.shed), 0);
}
