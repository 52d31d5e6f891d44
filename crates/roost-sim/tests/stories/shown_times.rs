//! No turn sees an earlier time than the one before it, even if that one stored nothing else.

use roost_core::ids::{NodeId, ObjectKey};
use roost_sim::{Seed, Sim, diarist_key, metros, ms, secs};
use serde_json::json;

use crate::known_bugs::setup::pin;
use crate::raw::{write, write_request};

const HOUR_MS: i64 = 3_600_000;

/// A client that keeps asking a diarist for its time.
struct Asker {
    sim: Sim,
    diarist: ObjectKey,
    latest: u64,
}

impl Asker {
    /// The owner's wall clock is 100 ms fast, which is little enough for it to be followed.
    fn beside_a_fast_clock() -> (Self, NodeId) {
        let (mut sim, diarist) = (Sim::new(Seed(7)), diarist_key("lot@nyc1"));
        let fast = sim.node("nyc1");
        write(&mut sim, fast, &diarist, "chime", json!({"times": 1}));
        pin(&mut sim, &diarist, "nyc1");
        sim.run_for(secs(1));
        sim.step_clock(fast, 100);
        let mut asker = Self { sim, diarist, latest: 0 };
        let is_followed = (0..2000).any(|_| {
            asker.ask(1);
            asker.sim.core(fast).unwrap().context().clock.skew_ms() < 20
        });
        assert!(is_followed);
        asker.ask(1);
        (asker, fast)
    }

    fn of_an_unused_id() -> Self {
        let sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
        Self { sim, diarist: diarist_key("new@nyc1"), latest: 0 }
    }

    #[track_caller]
    fn ask(&mut self, times: u32) {
        let Self { sim, diarist, latest } = self;
        for _ in 0..times {
            let response = sim.request(sim.node("nyc3"), write_request(diarist, "now", json!({})));
            let result = response.unwrap().answer.unwrap().result.unwrap();
            let time: u64 = serde_json::from_slice(&result).unwrap();
            assert!(time >= *latest, "the time went back by {} ms", *latest - time);
            *latest = time;
            sim.run_for(ms(1));
        }
    }

    #[track_caller]
    fn assert_time_runs_on(&mut self) {
        let before = self.latest;
        self.ask(600);
        assert!(self.latest > before + 500, "the time stands still");
    }
}

#[test]
fn an_objects_time_does_not_go_back_when_it_moves_to_a_slower_clock() {
    let (mut asker, _) = Asker::beside_a_fast_clock();
    pin(&mut asker.sim, &asker.diarist, "nyc2");
    asker.assert_time_runs_on();
}

#[test]
fn nor_when_its_leader_hands_over() {
    let (mut asker, fast) = Asker::beside_a_fast_clock();
    asker.sim.drain(fast);
    asker.assert_time_runs_on();
    assert_ne!(asker.sim.owner(&asker.diarist), Some(fast));
}

#[test]
fn nor_that_of_an_id_with_no_data_when_its_leader_dies() {
    let (mut asker, fast) = Asker::beside_a_fast_clock();
    asker.diarist = diarist_key("new@nyc1");
    asker.ask(1);
    asker.sim.step_clock(fast, 0);
    asker.sim.run_for(ms(2));
    asker.sim.kill(fast);
    asker.assert_time_runs_on();
}

#[test]
fn nor_when_the_clock_is_put_right() {
    let (mut asker, fast) = Asker::beside_a_fast_clock();
    asker.sim.step_clock(fast, 0);
    asker.assert_time_runs_on();
}

#[test]
fn an_object_that_is_in_use_runs_on_from_its_last_turn_after_a_jump_back() {
    let (mut asker, _) = Asker::beside_a_fast_clock();
    asker.sim.run_for(secs(5));
    asker.ask(1);
    asker.sim.set_time(-HOUR_MS);
    asker.assert_time_runs_on();
}

/// It has left memory.
#[test]
fn so_does_an_object_that_has_been_idle() {
    let (mut asker, _) = Asker::beside_a_fast_clock();
    asker.sim.run_for(secs(5));
    asker.ask(1);
    asker.sim.run_for(secs(70));
    asker.sim.set_time(-HOUR_MS);
    asker.assert_time_runs_on();
}

#[test]
fn so_does_an_id_with_no_data() {
    let mut asker = Asker::of_an_unused_id();
    asker.ask(1);
    asker.sim.set_time(-HOUR_MS);
    asker.assert_time_runs_on();
}

/// It is then the same as an id that nobody has used, which must have the new time.
#[test]
fn assumed_an_id_with_no_data_follows_an_accepted_jump_back_once_it_is_forgotten() {
    let mut asker = Asker::of_an_unused_id();
    asker.ask(1);
    asker.sim.run_for(secs(60));
    asker.sim.set_time(-HOUR_MS);
    let before = std::mem::take(&mut asker.latest);
    asker.ask(1);
    assert!(asker.latest < before);
}
