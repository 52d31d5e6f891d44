//! A schedule makes each call once and under one key, whatever else befalls its object.
//! The nodes' calls that set it are made here by hand.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{Operation, Request, TimerChoice};
use roost_sdk::glue::Schedule;
use roost_sdk::runtime::{DeployNumber, Release};
use roost_sdk::{App, Caller, Cell, Class, State, Timestamp, Turn, class};
use roost_sim::diarist::Charge;
use roost_sim::{Seed, Sim, metros, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, read, write};

const GATEWAY: NodeId = NodeId(0);
const ID: &str = "main@nyc1";
const PAYOUT: u64 = 1;

static MIGRATION_FAILS: AtomicBool = AtomicBool::new(true);

macro_rules! office {
    ($build:ident, $($options:tt)*) => {
        #[derive(State)]
        pub struct $build {
            is_spoilt: Cell<bool>,
            is_marked: Cell<bool>,
            reports: Cell<u64>,
        }

        #[class(name = "office", $($options)*)]
        impl $build {
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {
                assert!(!MIGRATION_FAILS.load(Relaxed), "a bug");
            }

            pub fn pay(&mut self, turn: &mut Turn<Self>) {
                assert!(matches!(turn.caller(), Caller::Object(it) if it.id == turn.id()));
                turn.run(Charge { token: PAYOUT });
            }

            pub fn report(&mut self) {
                assert!(!self.is_spoilt.get(), "a bug");
                self.reports.update(|it| *it += 1);
            }

            /// Says whether it was already.
            pub fn mark(&mut self) -> bool {
                let was_marked = self.is_marked.get();
                self.is_marked.set(&true);
                was_marked
            }

            pub fn idle(&mut self) {}

            pub fn spoil(&mut self, on: bool) {
                self.is_spoilt.set(&on);
            }

            pub fn state(&self) -> (bool, u64) {
                (self.is_spoilt.get(), self.reports.get())
            }

            pub fn now(&mut self, turn: &mut Turn<Self>) -> Timestamp {
                turn.now()
            }
        }
    };
}

office!(Office, schema = 1);
office!(MigratedOffice, schema = 2);
office!(PassingOffice, schema = 1, expire_after = secs(5));

/// A cluster, and when its schedules began.
struct Story {
    sim: Sim,
    app: Arc<App>,
    start: Timestamp,
    deploys: u64,
}

fn office() -> ObjectKey {
    object_key("office", ID)
}

impl Story {
    fn new<Build: Class>(periods: &[(&str, u64)]) -> Self {
        Self::within::<Build>(Sim::in_world(Seed(7), &metros(&[5]), 1), periods)
    }

    fn within<Build: Class>(sim: Sim, periods: &[(&str, u64)]) -> Self {
        let mut story = Self { sim, app: Arc::default(), start: Timestamp(0), deploys: 0 };
        story.deploy::<Build>(&[]);
        story.start = serde_json::from_value(story.call("now", json!({}))).unwrap();
        story.deploy::<Build>(periods);
        story.set_schedules();
        story
    }

    /// Each method has a time whenever so many seconds have passed.
    fn deploy<Build: Class>(&mut self, periods: &[(&str, u64)]) {
        let (mut class, start) = (Build::definition(), self.start);
        for &(name, seconds) in periods {
            let next = move |time: Timestamp| {
                Some(start + secs((time.since(start).as_secs() / seconds + 1) * seconds))
            };
            let method = class.methods.iter_mut().find(|it| it.name == name).unwrap();
            method.schedule = Some(Schedule { id: ID, next_after: Box::new(next) });
        }
        self.app = Arc::new(App::new().with_definition(Build::NAME, class));
        self.deploys += 1;
        let release = Release { deploy: DeployNumber(self.deploys), classes: self.app.clone() };
        self.sim.nodes().for_each(|id| self.sim.load_deploy(id, release.clone()));
    }

    fn set_schedules(&mut self) {
        for (_, call) in self.app.schedules() {
            let request = plain_request(&office(), Operation::Write(call));
            let request = Request { caller: Caller::Itself, ..request };
            answer(&mut self.sim, GATEWAY, request).result.unwrap();
        }
    }

    fn call(&mut self, method: &str, args: Value) -> Value {
        write(&mut self.sim, GATEWAY, &office(), method, args)
    }

    fn state(&mut self) -> (bool, u64) {
        serde_json::from_value(read(&mut self.sim, GATEWAY, &office(), "state", json!({}))).unwrap()
    }

    /// As a bank counts them, which ignores the repeats of a key.
    fn payouts(&self) -> usize {
        self.sim.payments().keys_of_token(PAYOUT)
    }
}

#[test]
fn to_set_a_schedule_again_is_no_write() {
    let mut story = Story::new::<Office>(&[("pay", 60)]);
    let version = inspect(&mut story.sim, &office()).version;
    story.set_schedules();
    assert_eq!(inspect(&mut story.sim, &office()).version, version);

    story.deploy::<Office>(&[("pay", 10)]);
    story.set_schedules();
    story.sim.run_for(secs(15));
    assert_eq!(story.payouts(), 1);
}

#[test]
fn a_time_has_the_same_keys_whoever_set_its_timer() {
    let mut story = Story::new::<Office>(&[("pay", 20)]);
    let backup = story.sim.export();
    answer(&mut story.sim, GATEWAY, plain_request(&office(), Operation::Delete));
    story.set_schedules();
    story.sim.run_for(secs(25));
    let runs = story.sim.payments().requests;
    story.sim.put_back(&backup, &office(), Some(TimerChoice::Then)).unwrap();
    story.sim.run_for(secs(3));
    assert_eq!((story.sim.payments().requests, story.payouts()), (runs + 1, 1));
    story.sim.run_for(secs(20));
    assert_eq!(story.payouts(), 2);
}

#[test]
fn a_call_that_is_owed_outlasts_the_next_setting() {
    let mut story = Story::new::<Office>(&[("pay", 100)]);
    story.deploy::<MigratedOffice>(&[("pay", 100)]);
    story.sim.run_for(secs(120));
    MIGRATION_FAILS.store(false, Relaxed);
    story.set_schedules();
    assert_eq!(story.payouts(), 0, "its timer waits for its next try");
    story.sim.run_for(secs(70));
    assert_eq!(story.payouts(), 1);
}

#[test]
fn a_schedule_keeps_no_data_from_expiring() {
    let mut story = Story::new::<PassingOffice>(&[("idle", 2)]);
    story.call("spoil", json!({"on": true}));
    for is_kept in [true, true, false, false] {
        story.sim.run_for(secs(2));
        story.set_schedules();
        assert_eq!(story.state().0, is_kept);
    }
}

#[test]
fn an_expiry_passes_no_scheduled_call_that_fell_due_in_the_same_outage() {
    for world in [
        Sim::in_world(Seed(7), &metros(&[5]), 1),
        Sim::before_finish_upgrade(Seed(7), &metros(&[5])),
    ] {
        let mut story = Story::within::<PassingOffice>(world, &[("report", 3)]);
        story.call("mark", json!({}));
        story.sim.run_for(secs(4));
        assert_eq!(story.state().1, 1);
        story.sim.nodes().for_each(|id| story.sim.kill(id));
        story.sim.run_for(secs(10));
        story.sim.nodes().for_each(|id| story.sim.start(id));
        story.sim.wait_until_healthy();
        story.sim.run_for(secs(1));
        assert!(story.state().1 >= 2, "it has begun again from nothing");
        assert_eq!(story.call("mark", json!({})), true, "its data is gone");
    }
}

#[test]
fn an_expiry_stops_no_schedule_and_does_not_come_again_before_its_next_time() {
    let mut story = Story::new::<PassingOffice>(&[("pay", 30)]);
    story.sim.run_for(secs(70));
    assert_eq!(story.payouts(), 2);
    let version = inspect(&mut story.sim, &office()).version;
    story.sim.run_for(secs(15));
    assert_eq!(inspect(&mut story.sim, &office()).version, version);

    story.call("spoil", json!({"on": true}));
    story.sim.run_for(secs(15));
    assert_eq!((story.state().0, story.payouts()), (false, 3));
}

#[test]
fn a_method_that_fails_holds_up_no_other_and_then_has_one_late_call() {
    let mut story = Story::new::<Office>(&[("pay", 2), ("report", 2)]);
    story.call("spoil", json!({"on": true}));
    story.sim.run_for(secs(21));
    assert_eq!(story.payouts(), 10);

    story.call("spoil", json!({"on": false}));
    story.deploy::<Office>(&[("pay", 2)]);
    story.sim.run_for(secs(40));
    assert_eq!(story.state().1, 1);
}
