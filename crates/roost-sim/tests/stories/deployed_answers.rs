//! A deploy may change what a method answers, or whom, though nothing stored changes.

use std::collections::HashMap;

use roost_core::request::{IdempotencyKey, Problem, Request};
use roost_sdk::runtime::Caller;
use roost_sdk::{App, Cell, Json, State, class};
use roost_sim::{Call, Sim, ms, secs};
use serde_json::json;

use crate::raw::{answer, confine_to_nyc, write_request};
use crate::{cluster_with_register, holds};

#[derive(State)]
struct Register {
    value: Cell<Json>,
}

/// Larkspur's register, in a build that lets users write and answers otherwise.
#[class]
impl Register {
    #[roost(users)]
    pub fn put(&mut self, value: Json) {
        self.value.set(&value);
    }

    pub fn get(&self) -> u64 {
        700
    }
}

fn deploy_to(sim: &mut Sim, metro: &str) {
    install(sim, App::new().with_class::<Register>(), metro);
}

fn install(sim: &mut Sim, app: App, metro: &str) {
    sim.install(app);
    for site in 1..=5 {
        sim.restart(sim.node(&format!("{metro}{site}")));
        sim.run_for(secs(1));
        sim.wait_until_healthy();
    }
}

#[test]
fn a_watch_that_an_old_owner_first_answered_gets_the_new_builds_answer() {
    for is_confined in [false, true] {
        let (mut sim, register, _) = cluster_with_register();
        if is_confined {
            confine_to_nyc(&mut sim, &register.key);
        }
        deploy_to(&mut sim, "lon");
        let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
        sim.run_for(secs(2));
        deploy_to(&mut sim, "nyc");
        assert!(sim.run_until(secs(12), |sim| sim.watched(watch) == holds(700)), "{is_confined}");
    }
}

/// One watch asks for both, so the other must learn from that one's answer to ask for itself.
#[test]
fn watches_with_no_copy_ask_again_as_soon_as_another_build_owns_their_object() {
    let (mut sim, register, _) = cluster_with_register();
    let (near, far) = (sim.node("nyc1"), sim.node("lon3"));
    sim.call(near, &register, Call::Put { value: 1 });
    confine_to_nyc(&mut sim, &register.key);
    sim.install(App::new().with_class::<Register>());
    let owner = sim.owner(&register.key).unwrap();
    for node in sim.others(&[owner]) {
        sim.restart(node);
        sim.wait_until_healthy();
    }
    let watches = [(); 2].map(|()| sim.watch(far, &register, Call::Get));
    let all_show = |sim: &Sim, value| watches.iter().all(|&it| sim.watched(it) == holds(value));
    assert!(sim.run_until(secs(5), |sim| all_show(sim, 1)));
    assert!(!sim.run_until(secs(11), |sim| watches.iter().any(|&it| sim.is_stalled(it))));

    sim.restart(owner);
    sim.call(far, &register, Call::Get);
    assert!(sim.run_until(secs(1), |sim| all_show(sim, 700)));
}

mod unordered {
    use super::*;

    #[derive(State)]
    pub struct Register {
        value: Cell<Json>,
    }

    #[class]
    impl Register {
        pub fn put(&mut self, value: Json) {
            self.value.set(&value);
        }

        pub fn counts(&self) -> HashMap<&'static str, u64> {
            ["free", "held", "sold", "a", "b", "c", "d", "e"].map(|name| (name, 0)).into()
        }
    }
}

/// The simulator fails a watch that is given one answer twice.
#[test]
fn a_watch_of_a_hash_map_gets_each_version_once() {
    for is_confined in [false, true] {
        let (mut sim, register, _) = cluster_with_register();
        if is_confined {
            confine_to_nyc(&mut sim, &register.key);
        }
        for metro in ["lon", "nyc"] {
            install(&mut sim, App::new().with_class::<unordered::Register>(), metro);
        }
        let watch = sim.watch(sim.node("lon3"), &register, Call::Counts);
        sim.run_for(secs(12));
        assert!(sim.watched(watch).is_some(), "{is_confined}");
    }
}

mod unsteady {
    use super::*;

    thread_local! {
        /// Stands for a limit on time, which a run may or may not meet.
        pub static IS_FAILING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
    }

    #[derive(State)]
    pub struct Register {
        value: Cell<Json>,
    }

    #[class]
    impl Register {
        pub fn get(&self) -> Json {
            assert!(!IS_FAILING.get(), "it ran out of time");
            self.value.get()
        }
    }
}

#[test]
fn a_watch_whose_method_failed_by_chance_gets_its_answer_though_nothing_changes() {
    for is_confined in [false, true] {
        let (mut sim, register, _) = cluster_with_register();
        if is_confined {
            confine_to_nyc(&mut sim, &register.key);
        }
        for metro in ["lon", "nyc"] {
            install(&mut sim, App::new().with_class::<unsteady::Register>(), metro);
        }
        unsteady::IS_FAILING.set(true);
        let watch = sim.watch(sim.node("lon3"), &register, Call::Get);
        sim.allow_failures(watch);
        sim.run_for(secs(20));
        assert_eq!(sim.watched(watch), None);
        assert!(sim.watch_runs(sim.node("lon3")) < 15 && !sim.is_stalled(watch));
        unsteady::IS_FAILING.set(false);
        assert!(sim.run_until(secs(4), |sim| sim.watched(watch) == holds(1)), "{is_confined}");
    }
}

#[test]
fn many_watches_that_run_out_of_time_are_retried_within_one_budget_and_all_recover() {
    let (mut sim, register, _) = cluster_with_register();
    for metro in ["lon", "nyc"] {
        install(&mut sim, App::new().with_class::<unsteady::Register>(), metro);
    }
    let gateway = sim.node("lon3");
    let first = sim.watch(gateway, &register, Call::Get);
    sim.allow_failures(first);
    sim.run_for(secs(5));
    unsteady::IS_FAILING.set(true);
    sim.slow_down("get", ms(35));
    let watches = [(); 60].map(|()| sim.watch(gateway, &register, Call::Get));
    watches.iter().for_each(|&watch| sim.allow_failures(watch));
    sim.run_for(secs(30));
    let runs = sim.watch_runs(gateway);
    assert!((2..=70).contains(&runs), "{runs} runs");
    unsteady::IS_FAILING.set(false);
    assert!(sim.run_until(secs(30), |sim| watches.iter().all(|&it| sim.watched(it) == holds(1))));
}

#[test]
fn an_old_owner_keeps_no_refusal_of_a_method_that_the_new_build_opens_to_users() {
    let (mut sim, register, _) = cluster_with_register();
    deploy_to(&mut sim, "lon");
    let key = Some(IdempotencyKey { text: "first".to_owned(), sequence: 0 });
    let put = write_request(&register.key, "put", json!({"value": 2}));
    let (gateway, put) =
        (sim.node("lon3"), Request { key, caller: Caller::User("ann".into()), ..put });
    let early = sim.request(gateway, put.clone()).unwrap().answer;
    assert!(matches!(early, Err((Problem::OldBuild, _))), "{early:?}");
    deploy_to(&mut sim, "nyc");
    assert!(answer(&mut sim, gateway, put).result.is_ok());
}
