//! However late a timer or an expiry runs, no snapshot or watch shows for long what came before it.

use std::time::Duration;

use roost_sdk::{Cell, Class as _, State, Turn, class};
use roost_sim::{Call, Class, Object, Seed, Sim, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, write};
use crate::restart_in_turn;
use crate::snapshots::read;

/// How old a snapshot may be.
const FRESH: Duration = secs(2);

#[derive(State)]
struct Note {
    is_written: Cell<bool>,
}

#[class(expire_after = Duration::from_secs(5))]
impl Note {
    pub fn write(&mut self) {
        self.is_written.set(&true);
    }

    pub fn is_written(&self) -> bool {
        self.is_written.get()
    }
}

#[derive(State)]
struct Bell {
    has_rung: Cell<bool>,
}

#[class]
impl Bell {
    pub fn set(&mut self, turn: &mut Turn<Self>, after_ms: u64) {
        turn.set_timer("ring", turn.now() + Duration::from_millis(after_ms), Self::CALL.ring());
    }

    #[roost(internal)]
    fn ring(&mut self) {
        self.has_rung.set(&true);
    }
}

/// Returns when the flood begins. It keeps nyc1's background work busy for many seconds.
fn cluster_before_a_flood() -> (Sim, Duration) {
    let mut sim = Sim::new(Seed(7));
    sim.install(larkspur::app().with_class::<Bell>().with_class::<Note>());
    restart_in_turn(&mut sim);
    sim.slow_down("ring", ms(9));
    let (owner, begins) = (sim.node("nyc1"), sim.now() + secs(15));
    for number in 0..1500 {
        let (bell, after_ms) = (format!("{number}@nyc1"), (begins - sim.now()).as_millis() as u64);
        write(&mut sim, owner, &object_key("bell", &bell), "set", json!({ "after_ms": after_ms }));
    }
    sim.run_for(begins - secs(4) - sim.now());
    (sim, begins)
}

/// A hall with one hold, and when that ends.
fn hall_before_a_flood() -> (Sim, Object, Duration) {
    let (mut sim, _) = cluster_before_a_flood();
    let (hall, owner) = (Object::new(Class::SeatMap, "hall@nyc1"), sim.node("nyc1"));
    sim.call(owner, &hall, Call::Create { seats: 1 }).unwrap();
    sim.call(owner, &hall, Call::Hold { buyer: 1, seats: vec![0], ttl_ms: 5000 }).unwrap();
    let ends = sim.now() + secs(5);
    (sim, hall, ends)
}

#[test]
fn no_snapshot_shows_a_hold_that_lapsed_during_a_flood() {
    // The leader, a follower, and a node with a copy.
    for site in ["nyc1", "nyc3", "lon3"] {
        let (mut sim, hall, ends) = hall_before_a_flood();
        let (gateway, mut was_local) = (sim.node(site), false);
        let (held, _) = read(&mut sim, gateway, &hall, Call::Counts);
        while sim.now() < ends + FRESH {
            was_local |= read(&mut sim, gateway, &hall, Call::Counts).1;
            sim.run_for(ms(100));
        }
        let (counts, _) = read(&mut sim, gateway, &hall, Call::Counts);
        assert!(was_local && counts.is_some() && counts != held, "{counts:?} at {site}");
        sim.finish();
    }
}

#[test]
fn a_watch_shows_that_a_hold_lapsed_during_a_flood() {
    let (mut sim, hall, ends) = hall_before_a_flood();
    let watch = sim.watch(sim.node("lon3"), &hall, Call::Counts);
    sim.run_for(secs(1));
    let held = sim.watched(watch);
    assert!(sim.run_until(ends + FRESH - sim.now(), |sim| sim.watched(watch) != held));
    assert!(held.is_some() && sim.now() > ends - ms(100) && !sim.is_stalled(watch));
    sim.finish();
}

#[test]
fn no_snapshot_shows_an_object_that_expired_during_a_flood() {
    let (mut sim, _) = cluster_before_a_flood();
    let (note, owner) = (object_key("note", "memo@nyc1"), sim.node("nyc1"));
    write(&mut sim, owner, &note, "write", json!({}));
    sim.run_for(secs(5) + FRESH);
    let call = roost_sdk::runtime::Call { method: "is_written".to_owned(), args: "{}".into() };
    let read = roost_core::request::Operation::SnapshotRead { call, min_version: <_>::default() };
    assert_eq!(answer(&mut sim, owner, plain_request(&note, read)).result.unwrap(), "false");
}
