//! An entry that takes seconds to cross a link costs no lease.

use roost_sdk::{App, Class, List, State, Turn, class};
use roost_sim::{ms, object_key, secs};
use serde_json::json;

use crate::known_bugs::setup::{cluster, put_off_checkpoints};
use crate::raw::{read, write};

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

    pub fn parts(&self) -> u64 {
        self.parts.len()
    }
}

/// Over links of 20 Mbit/s. Returns how many elections there are after the first 5 s.
fn late_elections_for_a_report_in(turns: u64) -> u64 {
    let mut sim = cluster(&[5], 1);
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
