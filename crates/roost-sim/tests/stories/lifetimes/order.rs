//! An object's timers, messages and expiry take effect in the order that the manual gives.

use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, List, Outcome, State, Turn, class};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::failed_work::deploy;
use crate::raw::{answer, read, write, write_request};

/// Scaled down, to be reached in a moment.
const LONGEST_CHAIN: u32 = 1000;

const DESK: &str = "desk@nyc1";
const CLERK: &str = "clerk@nyc3";

#[derive(State)]
struct Desk {
    notes: List<String>,
    /// Steps of a job that are still to do.
    left: Cell<u64>,
    is_stopped: Cell<bool>,
}

#[class(expire_after = secs(3600))]
impl Desk {
    /// Sends the desk each of these, in one turn.
    pub fn tell(&mut self, turn: &mut Turn<Self>, orders: Vec<String>) {
        orders.iter().for_each(|order| turn.send(DESK, Self::CALL.obey(order)));
    }

    pub fn obey(&mut self, turn: &mut Turn<Self>, order: String) {
        let now = turn.now();
        match order.as_str() {
            "open" => turn.set_timer("t", now, Self::CALL.obey("close")),
            "work" => {
                self.left.set(&300);
                turn.set_timer("t", now, Self::CALL.step());
            }
            "work and ask" => {
                turn.ask(CLERK, Self::CALL.notes(), Self::CALL.hear());
                return self.obey(turn, "work".to_owned());
            }
            "hold" => turn.set_timer("t", now + ms(1), Self::CALL.obey("release")),
            "hold later" => turn.set_timer("t", now, Self::CALL.obey("hold")),
            "remind" => turn.set_timer("t", now + secs(3610), Self::CALL.report("reminder")),
            "poll" => turn.set_timer("t", now, Self::CALL.poll()),
            "give work" => self.left.set(&300),
            "spin" => turn.set_timer("t", now, Self::CALL.spin("t", false)),
            "spin in the past" => turn.set_timer("t", now, Self::CALL.spin("t", true)),
            "spin many" => (0..40)
                .map(|nth| nth.to_string())
                .for_each(|name| turn.set_timer(&name, now, Self::CALL.spin(&name, false))),
            "tick" => self.tick(turn),
            "stop" => self.is_stopped.set(&true),
            "check" => return self.obey(turn, format!("{} left", self.left.get())),
            "report" => return self.report(turn, format!("{} notes", self.notes.len())),
            "look" => {
                let state = if self.notes.len() == 2 { "released" } else { "held" };
                return self.report(turn, state.to_owned());
            }
            "wait" => return,
            _ => {}
        }
        self.notes.push(&order);
    }

    #[roost(internal)]
    fn hear(&mut self, turn: &mut Turn<Self>, outcome: Outcome<Vec<String>>) {
        outcome.unwrap();
        self.obey(turn, "check".to_owned());
    }

    pub fn report(&mut self, turn: &mut Turn<Self>, what: String) {
        turn.send(CLERK, Self::CALL.obey(&what));
    }

    pub fn step(&mut self, turn: &mut Turn<Self>) {
        self.left.update(|left| *left -= 1);
        if self.left.get() > 0 {
            turn.set_timer("t", turn.now(), Self::CALL.step());
        }
    }

    /// Does nothing but set itself again, until it is stopped or given work.
    pub fn poll(&mut self, turn: &mut Turn<Self>) {
        if self.left.get() > 1 {
            self.left.update(|left| *left -= 1);
        } else if self.left.get() == 1 {
            self.left.set(&0);
            self.report(turn, "done".to_owned());
        }
        if !self.is_stopped.get() {
            turn.set_timer("t", turn.now(), Self::CALL.poll());
        }
    }

    pub fn spin(&mut self, turn: &mut Turn<Self>, name: String, in_the_past: bool) {
        self.left.update(|turns| *turns += 1);
        let at = if in_the_past { roost_sdk::Timestamp(0) } else { turn.now() };
        if !self.is_stopped.get() {
            turn.set_timer(&name, at, Self::CALL.spin(&name, in_the_past));
        }
    }

    pub fn tick(&mut self, turn: &mut Turn<Self>) {
        if !self.is_stopped.get() {
            turn.set_timer("t", turn.now() + ms(1), Self::CALL.tick());
        }
    }

    pub fn notes(&self) -> Vec<String> {
        self.notes.iter_from(0).collect()
    }
}

fn app() -> App {
    App::new().with_class::<Desk>()
}

fn key(id: &str) -> ObjectKey {
    object_key("desk", id)
}

fn cluster() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, app());
    sim.limit_chains(LONGEST_CHAIN);
    sim
}

fn call(sim: &mut Sim, id: &str, order: &str) {
    write(sim, sim.node("nyc1"), &key(id), "obey", json!({"order": order}));
}

fn tell(sim: &mut Sim, orders: &[&str]) {
    write(sim, sim.node("nyc1"), &key(CLERK), "tell", json!({"orders": orders}));
}

fn notes(sim: &mut Sim, id: &str) -> Value {
    read(sim, sim.node("nyc1"), &key(id), "notes", json!({}))
}

/// The desk's notes after these messages.
fn on_a_cluster(orders: &[&str]) -> Value {
    let mut sim = cluster();
    tell(&mut sim, orders);
    sim.run_for(secs(1));
    notes(&mut sim, DESK)
}

fn in_a_world(orders: &[&str]) -> Value {
    let world = World::new(app());
    let orders = Vec::from_iter(orders.iter().map(|it| it.to_string()));
    world.call(CLERK, Desk::CALL.tell(orders)).unwrap();
    json!(world.call(DESK, Desk::CALL.notes()).unwrap())
}

#[track_caller]
fn assert_notes(orders: &[&str], expected: &[&str]) {
    assert_eq!(on_a_cluster(orders), json!(expected));
    assert_eq!(in_a_world(orders), json!(expected));
}

#[test]
fn a_message_waits_for_a_timer_that_the_message_before_set_for_now() {
    assert_notes(&["hello", "open", "use"], &["hello", "open", "close", "use"]);
}

#[test]
fn a_message_waits_for_every_step_of_a_job() {
    assert_notes(&["hello", "work", "check"], &["hello", "work", "0 left"]);
}

#[test]
fn a_callback_waits_for_every_step_of_a_job() {
    assert_notes(&["work and ask"], &["work", "0 left"]);
}

#[test]
fn a_message_waits_for_a_timer_that_fell_due_after_it_came() {
    let mut sim = cluster();
    sim.slow_down("obey", ms(5));
    tell(&mut sim, &["wait", "hold", "look"]);
    sim.run_for(secs(1));
    assert_eq!(notes(&mut sim, CLERK), json!(["released"]));
}

#[test]
fn a_message_waits_for_a_timer_that_was_set_and_fell_due_while_it_was_next_in_line() {
    let mut sim = cluster();
    sim.slow_down("obey", ms(5));
    tell(&mut sim, &["wait", "hold later", "use"]);
    sim.run_for(secs(1));
    assert_eq!(notes(&mut sim, DESK), json!(["hold later", "hold", "release", "use"]));
}

#[test]
fn a_message_passes_a_timer_that_only_sets_itself() {
    assert_notes(&["hello", "poll", "stop"], &["hello", "poll", "stop"]);
}

#[test]
fn a_timer_that_only_set_itself_does_the_work_of_one_message_before_the_next() {
    let orders = ["hello", "poll", "give work", "check", "stop"];
    assert_notes(&orders, &["hello", "poll", "give work", "0 left", "stop"]);
}

#[test]
fn no_endless_timers_shut_out_a_message() {
    for endless in ["spin", "spin in the past", "spin many", "tick"] {
        let mut sim = cluster();
        // So the next tick is due as each ends.
        sim.slow_down("tick", ms(5));
        tell(&mut sim, &[endless]);
        sim.run_for(ms(20));
        tell(&mut sim, &["stop"]);
        sim.run_for(secs(2));
        assert_eq!(notes(&mut sim, DESK), json!([endless, "stop"]));
    }
}

#[test]
fn a_delete_waits_for_the_work_that_a_message_gave_to_a_spinning_timer() {
    let mut sim = cluster();
    call(&mut sim, DESK, "poll");
    sim.run_for(ms(200));
    // The delete comes during the message's turn.
    sim.slow_down("obey", ms(200));
    tell(&mut sim, &["give work"]);
    sim.run_for(ms(100));
    let node = sim.node("nyc1");
    answer(&mut sim, node, plain_request(&key(DESK), Operation::Delete));
    sim.run_for(secs(1));
    assert_eq!(notes(&mut sim, CLERK), json!(["done"]));
    assert_eq!(notes(&mut sim, DESK), json!([]));
}

#[test]
fn a_leap_of_the_time_rings_no_timer_that_was_due_after_the_expiry() {
    let mut sim = cluster();
    call(&mut sim, DESK, "remind");
    sim.set_time(3_620_000);
    assert_eq!(notes(&mut sim, DESK), json!([]));
    sim.run_for(secs(1));
    assert_eq!(notes(&mut sim, CLERK), json!([]));
}

#[test]
fn an_outage_rings_a_timer_only_if_it_puts_the_expiry_off_beyond_that() {
    // The timer is due 10 s after the expiry.
    let (gone, kept) = ([json!([]), json!([])], [json!(["remind"]), json!(["reminder"])]);
    for (outage_s, [desk, clerk]) in [(5, gone), (3620, kept)] {
        let mut sim = cluster();
        call(&mut sim, DESK, "remind");
        sim.nodes().for_each(|id| sim.crash(id));
        sim.run_for(secs(outage_s));
        sim.nodes().for_each(|id| sim.restart(id));
        sim.wait_until_healthy();
        sim.run_for(secs(1));
        sim.set_time(3_620_000 - 1000 * outage_s as i64);
        assert_eq!(notes(&mut sim, DESK), desk);
        sim.run_for(secs(1));
        assert_eq!(notes(&mut sim, CLERK), clerk);
    }
}

#[test]
fn a_move_order_puts_no_expiry_off() {
    let mut sim = cluster();
    call(&mut sim, DESK, "hello");
    for (site, time_ms) in [("nyc2", 1_000_000), ("nyc4", 2_000_000), ("nyc5", 3_000_000)] {
        sim.set_time(time_ms);
        let order = sim.begin_move(sim.node("nyc1"), &key(DESK), sim.site(site));
        sim.wait_for(order);
        assert_eq!(notes(&mut sim, DESK), json!(["hello"]));
    }
    sim.set_time(3_610_000);
    assert_eq!(notes(&mut sim, DESK), json!([]));
}

#[test]
fn a_message_finds_its_object_expired_though_other_alarms_hold_the_expiry_up() {
    let mut sim = cluster();
    let node = sim.node("nyc1");
    for nth in 0..2000 {
        call(&mut sim, &format!("{nth}@nyc1"), "hello");
    }
    call(&mut sim, DESK, "hello");
    sim.set_time(3_700_000);
    sim.begin_request(node, write_request(&key(CLERK), "tell", json!({"orders": ["report"]})));
    sim.run_for(secs(5));
    assert_eq!(notes(&mut sim, CLERK), json!(["0 notes"]));
}
