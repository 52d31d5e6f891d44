//! What is left of an object or a key, and for how long.

mod deletes;
mod expiry;
mod failed_timers;
mod keys;
mod order;
mod power_cuts;
mod sessions;
mod trials;

use std::time::Duration;

use roost_core::request::{Operation, Problem};
use roost_sdk::{App, Cell, Class, Refusal, State, Turn, class};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::known_bugs::setup::id_registered_in;
use crate::raw::{answer, inspect, keyed_append, read, rows_anywhere, write, write_request};
use crate::restart_in_turn;

#[derive(State)]
struct Draft {
    text: Cell<String>,
    views: Cell<u64>,
}

#[class(expire_after = Duration::from_secs(60))]
impl Draft {
    pub fn save(&mut self, turn: &mut Turn<Self>, text: String) {
        self.text.set(&text);
        turn.set_timer("publish", turn.now(), Self::CALL.publish());
    }

    pub fn view(&mut self) {
        self.views.update(|it| *it += 1);
    }

    pub fn text(&self) -> String {
        self.text.get()
    }

    #[roost(internal)]
    fn publish(&mut self) -> Result<(), DraftRefusal> {
        if self.text.take().is_empty() { Err(DraftRefusal::Empty) } else { Ok(()) }
    }
}

#[derive(Debug, thiserror::Error, Refusal)]
enum DraftRefusal {
    #[error("there is nothing to publish")]
    Empty,
}

#[test]
fn a_deleted_object_leaves_nothing_and_its_id_starts_clean_at_a_higher_version() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales@lon3"));
    let (here, there) = (sim.node("nyc1"), sim.node("lon1"));
    write(&mut sim, here, &log, "append", json!({"value": 1}));
    let order = sim.begin_move(here, &log, sim.site("nyc1"));
    sim.wait_for(order);
    let deleted = answer(&mut sim, here, plain_request(&log, Operation::Delete)).version;
    sim.run_for(secs(90));
    assert_eq!(rows_anywhere(&sim, &log), 0);
    assert_eq!(inspect(&mut sim, &log).version, deleted);

    let reborn = answer(&mut sim, there, write_request(&log, "append", json!({"value": 2})));
    assert!(reborn.version > deleted);
    assert_eq!(read(&mut sim, here, &log, "read", json!({})), json!([2]));
}

#[test]
fn a_refused_or_malformed_first_call_creates_nothing() {
    let mut sim = Sim::new(Seed(7));
    let register = object_key("register", &id_registered_in(&sim, "register", "nyc"));
    let gateway = sim.node("nyc1");
    for args in [json!({"expect": 1, "value": 2}), json!({})] {
        assert!(answer(&mut sim, gateway, write_request(&register, "cas", args)).result.is_err());
    }
    sim.run_for(secs(1));
    assert_eq!(rows_anywhere(&sim, &register), 0);
}

#[test]
fn one_that_has_read_the_time_stores_that_until_the_id_is_forgotten() {
    let (mut sim, hall) = (Sim::new(Seed(7)), object_key("seatmap", "hall"));
    let (gateway, args) = (sim.node("nyc1"), json!({"buyer": "ann", "seats": [0]}));
    assert!(answer(&mut sim, gateway, write_request(&hall, "buy", args)).result.is_err());
    sim.run_for(secs(1));
    assert!(rows_anywhere(&sim, &hall) > 0);
    sim.eventually(secs(1200), |sim| match rows_anywhere(sim, &hall) {
        0 => Ok(()),
        rows => Err(format!("{rows} rows are left")),
    });
}

#[test]
fn a_key_outlives_a_clock_that_jumps_ahead_and_is_forgotten_in_the_end() {
    let (mut sim, log) =
        (Sim::in_world(Seed(7), &metros(&[5]), 1), object_key("log", "sales@nyc1"));
    let home = sim.node("nyc1");
    sim.run_for(secs(16 * 60));
    let first = answer(&mut sim, home, keyed_append(&log));
    sim.run_for(ms(5));
    sim.step_clock(home, 24 * 3600 * 1000);
    assert_eq!(answer(&mut sim, home, keyed_append(&log)), first);
    sim.run_for(secs(14 * 60));
    assert_eq!(answer(&mut sim, home, keyed_append(&log)), first);
    sim.run_for(secs(3 * 60));
    assert!(answer(&mut sim, home, keyed_append(&log)).version > first.version);
}

#[test]
fn a_cart_expires_thirty_days_after_its_last_write_though_it_sleeps() {
    const DAY_MS: i64 = 24 * 3600 * 1000;
    let (mut sim, cart) = (Sim::new(Seed(7)), object_key("cart", "ann@nyc1"));
    let home = sim.node("nyc1");
    let exists_on_day = |sim: &mut Sim, day: i64| {
        sim.set_time(day * DAY_MS);
        sim.run_for(secs(90));
        rows_anywhere(sim, &cart) > 0
    };
    write(&mut sim, home, &cart, "add", json!({"item": "scarf", "qty": 1}));
    assert!(exists_on_day(&mut sim, 20));
    write(&mut sim, home, &cart, "add", json!({"item": "scarf", "qty": 1}));
    assert!(exists_on_day(&mut sim, 49));
    assert!(!exists_on_day(&mut sim, 51));
}

#[test]
fn a_timer_that_keeps_refusing_keeps_its_object_closing_unless_it_succeeds_in_time() {
    let (mut sim, draft) = (Sim::new(Seed(7)), object_key("draft", "ann@nyc1"));
    let home = sim.node("nyc1");
    sim.install(App::new().with_class::<Draft>());
    restart_in_turn(&mut sim);
    write(&mut sim, home, &draft, "save", json!({"text": ""}));
    sim.run_for(secs(50));
    write(&mut sim, home, &draft, "save", json!({"text": "done"}));
    sim.run_for(secs(59));
    assert!(inspect(&mut sim, &draft).exists);
    sim.run_for(secs(2));
    assert!(!inspect(&mut sim, &draft).exists);

    write(&mut sim, home, &draft, "save", json!({"text": ""}));
    sim.run_for(secs(130));
    assert_eq!(inspect(&mut sim, &draft).timers.len(), 1);
    let late = sim.request(home, write_request(&draft, "save", json!({"text": "done"})));
    assert_eq!(late.unwrap().answer.unwrap_err().0, Problem::Closing);
}

#[test]
fn none_of_a_deleted_objects_many_timers_rings_in_its_next_life() {
    let (mut sim, diarist) = (Sim::new(Seed(7)), object_key("diarist", "ann@nyc1"));
    let home = sim.node("nyc1");
    let alarm = |token, after_ms| json!({"token": token, "after_ms": after_ms, "to": "bob@nyc1"});
    for token in 0..1500 {
        write(&mut sim, home, &diarist, "alarm", alarm(token, 20_000));
    }
    answer(&mut sim, home, plain_request(&diarist, Operation::Delete));
    // By name it is among the last, which outlive the delete as tasks.
    write(&mut sim, home, &diarist, "alarm", alarm(999, 60_000));
    sim.run_for(secs(30));
    assert_eq!(read(&mut sim, home, &diarist, "diary", json!({})).as_array().unwrap().len(), 1);
    assert_eq!(inspect(&mut sim, &diarist).timers.len(), 1);
}
