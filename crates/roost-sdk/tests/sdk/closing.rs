//! In a test's world too, a deadline waits for its object's unfinished work.

use std::time::Duration;

use roost_sdk::failed::Cause;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

const DEADLINE: Duration = Duration::from_secs(10);
const LIFETIME: Duration = Duration::from_hours(1);
const STEP: Duration = Duration::from_secs(1);

#[data]
struct Charge {}

impl Effect for Charge {
    const NAME: &'static str = "charge";
    type Output = bool;
}

#[derive(State)]
struct Order {
    stage: Cell<String>,
    seen: Cell<Option<String>>,
}

#[class(expire_after = LIFETIME)]
impl Order {
    /// Booking takes `steps` timers, once it is paid.
    pub fn place(&mut self, turn: &mut Turn<Self>, steps: u32, has_deadline: bool) {
        self.stage.set(&"paying".into());
        turn.run_then(Charge {}, Self::CALL.paid(steps));
        if has_deadline {
            turn.set_timer("lapse", turn.now() + DEADLINE, Self::CALL.lapse());
        }
    }

    pub fn stage(&self) -> String {
        self.stage.get()
    }

    pub fn look_at(&mut self, turn: &mut Turn<Self>, other: String) {
        turn.ask(&other, Self::CALL.stage(), Self::CALL.saw());
        turn.set_timer("lapse", turn.now() + DEADLINE, Self::CALL.lapse());
    }

    pub fn seen(&self) -> Option<String> {
        self.seen.get()
    }

    #[roost(internal)]
    fn saw(&mut self, turn: &mut Turn<Self>, outcome: Outcome<String>) {
        self.seen.set(&outcome.ok());
        turn.cancel_timer("lapse");
    }

    #[roost(internal)]
    fn paid(&mut self, turn: &mut Turn<Self>, steps: u32, outcome: Outcome<bool>) {
        assert_eq!(self.stage.get(), "paying");
        if outcome == Ok(true) {
            self.book(turn, steps);
        }
    }

    #[roost(internal)]
    fn book(&mut self, turn: &mut Turn<Self>, steps: u32) {
        if steps > 0 {
            return turn.set_timer("book", turn.now() + STEP, Self::CALL.book(steps - 1));
        }
        self.stage.set(&"booked".into());
        turn.cancel_timer("lapse");
    }

    #[roost(internal)]
    fn lapse(&mut self, turn: &mut Turn<Self>) {
        turn.delete();
    }
}

fn world_with_a_closing_order(steps: u32, has_deadline: bool) -> World {
    let world = World::new(App::new().with_class::<Order>());
    world.call("o", Order::CALL.place(steps, has_deadline)).unwrap();
    world.advance(if has_deadline { DEADLINE } else { LIFETIME });
    assert_eq!(world.call("o", Order::CALL.stage()).unwrap_err().refusal(), Some("unavailable"));
    world
}

#[test]
fn a_timer_and_an_expiry_wait_for_a_callback_which_may_put_them_off() {
    for (has_deadline, is_paid) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = world_with_a_closing_order(0, has_deadline);
        let charge = world.take_effect::<Charge>().unwrap();
        world.advance(LIFETIME / 2);
        charge.succeed(is_paid);
        assert_eq!(world.exists::<Order>("o"), is_paid);
        assert_eq!(world.call("o", Order::CALL.stage()).unwrap() == "booked", is_paid);
    }
}

#[test]
fn a_deadline_waits_a_minute_for_the_steps_of_a_callback_however_late_that_is() {
    for (steps, stage) in [(59, "booked"), (61, "")] {
        let world = world_with_a_closing_order(steps, true);
        world.advance(LIFETIME / 2);
        world.take_effect::<Charge>().unwrap().succeed(true);
        world.advance(62 * STEP);
        assert_eq!(world.call("o", Order::CALL.stage()).unwrap(), stage);
    }
}

#[test]
fn a_message_is_held_and_its_asker_waits_too() {
    let world = world_with_a_closing_order(0, true);
    world.call("viewer", Order::CALL.look_at("o")).unwrap();
    world.advance(2 * DEADLINE);
    assert_eq!(world.failed()[0].cause, Cause::Closing);
    assert!(world.call("viewer", Order::CALL.seen()).is_err());
    world.take_effect::<Charge>().unwrap().succeed(false);
    assert_eq!(world.call("viewer", Order::CALL.seen()), Ok(Some(String::new())));
}

#[test]
fn a_delete_does_not_wait() {
    let world = world_with_a_closing_order(0, true);
    world.delete::<Order>("o");
    assert_eq!(world.call("o", Order::CALL.stage()), Ok(String::new()));
}
