//! An entry that takes seconds to cross a link costs no lease.

use roost_sdk::{App, Class, List, State, Turn, class};
use roost_sim::{Sim, ms, object_key, secs};
use serde_json::json;

use crate::known_bugs::setup::{cluster, put_off_checkpoints};
use crate::raw::{read, write, write_request};

#[derive(State)]
struct Report {
    parts: List<String>,
}

#[class]
impl Report {
    /// Has timers write 3.5 MB.
    pub fn order(&mut self, turn: &mut Turn<Self>, turns: u64) {
        for number in 1..=turns {
            let due = turn.now() + ms(100 * number);
            turn.set_timer(&number.to_string(), due, Self::CALL.add(35 / turns));
        }
    }

    pub fn add(&mut self, parts: u64) {
        for _ in 0..parts {
            self.parts.push(&"x".repeat(100_000));
        }
    }

    pub fn print(&mut self) -> String {
        self.add(35);
        "x".repeat(3_900_000)
    }

    pub fn parts(&self) -> u64 {
        self.parts.len()
    }
}

/// Over links of 20 Mbit/s. Returns how many elections there are after the first 5 s.
fn late_elections_for_a_report_in(turns: u64) -> u64 {
    late_elections(cluster(&[5], 1), turns)
}

fn late_elections(mut sim: Sim, turns: u64) -> u64 {
    sim.install(App::new().with_class::<Report>());
    put_off_checkpoints(&mut sim);
    sim.run_for(secs(10));
    let (report, gateway) = (object_key("report", "r@nyc1"), sim.node("nyc1"));
    sim.narrow_links(20_000_000);
    write(&mut sim, gateway, &report, "order", json!({"turns": turns}));
    sim.run_for(secs(5));
    let before = sim.total(|counters| counters.elections);
    sim.run_for(secs(5));
    let elections = sim.total(|counters| counters.elections) - before;
    sim.mend_links();
    sim.run_for(secs(10));
    assert_eq!(read(&mut sim, gateway, &report, "parts", json!({})), 35);
    elections
}

#[test]
fn a_timers_large_turn_does_not_depose_leader_after_leader_on_narrow_links() {
    assert_eq!(late_elections_for_a_report_in(35), 0);
    let elections = late_elections_for_a_report_in(1);
    assert!(elections == 0, "no heartbeat passes the entry: {elections} elections");
}

/// A busy object writes and answers megabytes over links of 50 Mbit/s. For a second, those bytes fill buffers
/// beyond its node, where all else waits so long behind them.
fn elections_after_a_large_reply(queued_ms: u64) -> u64 {
    let mut sim = cluster(&[5], 1);
    sim.install(App::new().with_class::<Report>());
    put_off_checkpoints(&mut sim);
    sim.run_for(secs(10));
    let (report, owner, gateway) =
        (object_key("report", "r@nyc1"), sim.node("nyc1"), sim.node("nyc2"));
    let call_for = |sim: &mut Sim, seconds: u32| {
        for _ in 0..100 * seconds {
            sim.begin_request(owner, write_request(&report, "add", json!({"parts": 0})));
            sim.run_for(ms(10));
        }
    };
    call_for(&mut sim, 10);
    let before = sim.total(|counters| counters.elections);
    sim.narrow_links(50_000_000);
    let print = sim.begin_request(gateway, write_request(&report, "print", json!({})));
    sim.run_for(ms(5));
    if queued_ms > 0 {
        sim.others(&[owner]).into_iter().for_each(|id| sim.slow_link(owner, id, ms(2 * queued_ms)));
    }
    call_for(&mut sim, 1);
    sim.mend_links();
    sim.narrow_links(50_000_000);
    call_for(&mut sim, 4);
    assert!(sim.wait_for(print).unwrap().answer.is_ok() || queued_ms > 0);
    sim.total(|counters| counters.elections) - before
}

#[test]
fn a_reply_of_megabytes_on_narrow_links_costs_no_election() {
    assert_eq!(elections_after_a_large_reply(0), 0);
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_nor_does_one_that_fills_the_networks_buffers() {
    let elections = elections_after_a_large_reply(300);
    assert!(elections == 0, "KNOWN BUG: short promises end behind it: {elections} elections");
}
