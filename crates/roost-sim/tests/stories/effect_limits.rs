//! An effect's own limits hold across all the shards of a node, and hold up no other effect.

use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::EffectLoad;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};
use roost_sim::{Hazards, Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write, write_request};
use crate::restart_in_turn;

const ORDERS: usize = 60;

#[data]
struct Narrow {
    token: u64,
}

impl Effect for Narrow {
    const NAME: &'static str = "narrow";
    const MAX_AT_ONCE: u32 = 3;
    type Output = ();
}

#[data]
struct Paced {
    token: u64,
}

impl Effect for Paced {
    const NAME: &'static str = "paced";
    const MAX_PER_SECOND: u32 = 5;
    type Output = ();
}

#[data]
struct Free {
    token: u64,
}

impl Effect for Free {
    const NAME: &'static str = "free";
    type Output = ();
}

#[derive(State)]
struct Order {
    is_done: Cell<bool>,
}

#[class]
impl Order {
    pub fn start(&mut self, turn: &mut Turn<Self>, effect: String, token: u64) {
        match &*effect {
            Narrow::NAME => turn.run_then(Narrow { token }, Self::CALL.on_done()),
            Paced::NAME => turn.run_then(Paced { token }, Self::CALL.on_done()),
            _ => turn.run_then(Free { token }, Self::CALL.on_done()),
        };
    }

    #[roost(internal)]
    fn on_done(&mut self, outcome: Outcome<()>) {
        self.is_done.set(&outcome.is_ok());
    }

    pub fn is_done(&self) -> bool {
        self.is_done.get()
    }
}

fn order(nth: usize) -> ObjectKey {
    object_key("order", &format!("{nth}@nyc1"))
}

/// All orders are on the returned node, and each run takes `effect_time`.
fn rush(effect: &str, effect_time: Duration) -> (Sim, NodeId) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let app = App::new().with_class::<Order>().with_effect(|_, _: Narrow| async { Ok(()) });
    let app = app.with_effect(|_, _: Paced| async { Ok(()) });
    sim.install(app.with_effect(|_, _: Free| async { Ok(()) }));
    restart_in_turn(&mut sim);
    sim.run_for(secs(60));
    sim.set_hazards(Hazards { effect_time: Some(effect_time), ..Hazards::default() });
    let node = sim.node("nyc1");
    let starts = Vec::from_iter((0..ORDERS).map(|nth| {
        let args = json!({"effect": effect, "token": nth});
        sim.begin_request(node, write_request(&order(nth), "start", args))
    }));
    starts.into_iter().for_each(|it| assert!(sim.wait_for(it).unwrap().answer.is_ok()));
    (sim, node)
}

fn load(sim: &Sim, node: NodeId) -> EffectLoad {
    let core = sim.core(node).unwrap();
    core.effects(core.context().now.instant)
}

fn is_done(sim: &mut Sim, nth: usize) -> bool {
    read(sim, sim.node("nyc4"), &order(nth), "is_done", json!({})) == true
}

#[test]
fn no_more_than_the_limit_run_at_once_and_no_place_stays_empty() {
    let ((mut sim, node), mut most) = (rush(Narrow::NAME, secs(1)), 0);
    assert_eq!(load(&sim, node).waiting, ORDERS - 3);
    assert!(sim.run_until(secs(21), |sim| {
        most = most.max(load(sim, node).running);
        load(sim, node) == EffectLoad::default()
    }));
    assert_eq!(most, 3);
    assert!((0..ORDERS).all(|nth| is_done(&mut sim, nth)));
}

#[test]
fn no_second_sees_more_than_the_limit_begin_and_the_rate_is_used() {
    let ((mut sim, node), mut starts) = (rush(Paced::NAME, ms(900)), Vec::new());
    let mut waiting = load(&sim, node).waiting;
    assert!(waiting >= ORDERS - 2, "{waiting}");
    assert!(sim.run_until(ms(12_500), |sim| {
        let left = load(sim, node).waiting;
        starts.extend((left..std::mem::replace(&mut waiting, left)).map(|_| sim.now()));
        left == 0
    }));
    assert!(starts.windows(6).all(|it| it[5] - it[0] >= secs(1)), "{starts:?}");
}

#[test]
fn an_effect_with_no_limit_passes_those_that_wait_for_theirs() {
    let (mut sim, node) = rush(Narrow::NAME, secs(1));
    write(&mut sim, node, &order(ORDERS), "start", json!({"effect": Free::NAME, "token": ORDERS}));
    sim.run_for(ms(1100));
    assert!(is_done(&mut sim, ORDERS));
    assert!(load(&sim, node).waiting > ORDERS / 2);
}

#[test]
fn those_that_wait_on_a_node_that_dies_are_run_by_its_successors_within_the_limit() {
    let (mut sim, node) = rush(Narrow::NAME, secs(1));
    sim.crash(node);
    let others = Vec::from_iter(sim.nodes().filter(|&it| it != node));
    assert!(!sim.run_until(secs(60), |sim| others.iter().any(|&it| load(sim, it).running > 3)));
    assert!((0..ORDERS).all(|nth| is_done(&mut sim, nth)));
}
