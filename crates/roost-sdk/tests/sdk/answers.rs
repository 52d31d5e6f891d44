//! Callbacks that answer the caller of the turn that named them.

use roost_sdk::testing::World;
use roost_sdk::{Answer, App, Cell, Class, Effect, Outcome, Refusal, State, Turn, class, data};

#[derive(State)]
struct Till {
    open: Cell<u64>,
}

#[data]
struct Pay {}

impl Effect for Pay {
    const NAME: &'static str = "pay";
    type Output = bool;
}

#[derive(Debug, thiserror::Error, Refusal)]
enum No {
    #[error("the card was declined")]
    Declined,
}

mod quiz {
    #[roost_sdk::data]
    pub struct Answer<T>(pub T);
}

#[class]
impl Till {
    pub fn charge(&mut self, turn: &mut Turn<Self>) -> Answer<Option<()>, No> {
        self.open.update(|open| *open += 1);
        turn.run_then(Pay {}, Self::CALL.paid(1))
    }

    #[roost(internal)]
    fn paid(
        &mut self,
        turn: &mut Turn<Self>,
        retries: u8,
        outcome: Outcome<bool>,
    ) -> Answer<Option<()>, No> {
        if outcome.is_err() && retries > 0 {
            return turn.run_then(Pay {}, Self::CALL.paid(retries - 1));
        }
        self.open.update(|open| *open -= 1);
        if outcome == Ok(true) { Answer::ok(Some(())) } else { Answer::refuse(No::Declined) }
    }

    pub fn charge_at(&mut self, turn: &mut Turn<Self>, till: String) -> Answer<String> {
        turn.ask(&till, Self::CALL.charge(), Self::CALL.charged())
    }

    #[roost(internal)]
    fn charged(&mut self, outcome: Outcome<Option<()>>) -> Answer<String> {
        Answer::ok(outcome.map_or_else(|why| why.to_string(), |it| format!("{it:?}")))
    }

    pub fn refuse_at_once(&mut self) -> Answer<(), No> {
        self.open.set(&9);
        Answer::refuse(No::Declined)
    }

    pub fn forget(&mut self, turn: &mut Turn<Self>) {
        let _ = self.charge(turn);
    }

    pub fn charge_twice(&mut self, turn: &mut Turn<Self>) -> Answer<Option<()>, No> {
        self.forget(turn);
        self.charge(turn)
    }

    pub fn open(&self) -> quiz::Answer<u64> {
        quiz::Answer(self.open.get())
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Till>())
}

fn open(world: &World) -> u64 {
    world.call("t", Till::CALL.open()).unwrap().0
}

#[test]
fn a_call_waits_through_each_step_and_a_refusal_keeps_the_last_ones_changes() {
    let world = world();
    let charge = world.start("t", Till::CALL.charge());
    world.take_effect::<Pay>().unwrap().give_up();
    assert_eq!((charge.answer(), open(&world)), (None, 1));
    world.take_effect::<Pay>().unwrap().succeed(false);
    assert_eq!(charge.answer().unwrap().unwrap_err().refusal(), Some("declined"));
    assert_eq!(open(&world), 0);
}

#[test]
fn an_object_that_asked_hears_the_callbacks_answer_exactly() {
    let world = world();
    let charge = world.start("front", Till::CALL.charge_at("t"));
    world.take_effect::<Pay>().unwrap().succeed(true);
    assert_eq!(charge.answer(), Some(Ok("Some(())".into())));
    assert!(world.call("front", Till::CALL.charge_at("")).unwrap().starts_with("an id has"));
}

#[test]
fn a_call_that_cannot_wait_is_unavailable_and_goes_on() {
    let world = world();
    assert_eq!(world.call("t", Till::CALL.charge()).unwrap_err().refusal(), Some("unavailable"));
    world.take_effect::<Pay>().unwrap().succeed(true);
    assert_eq!(open(&world), 0);
}

#[test]
fn a_first_turn_that_refuses_or_loses_an_answer_changes_nothing() {
    let world = world();
    for (method, complaint) in
        [("refuse_at_once", "declined"), ("forget", "must return"), ("charge_twice", "only one")]
    {
        let failure = world.call_json("till", "t", method, "{}").unwrap_err();
        assert!(failure.to_string().contains(complaint), "{failure}");
    }
    assert!(open(&world) == 0 && world.take_effect::<Pay>().is_none());
}

#[test]
fn clients_are_told_the_callbacks_type_and_refusals() {
    let paths = &App::new().with_class::<Till>().openapi()["paths"];
    assert_eq!(paths["/v1/objects/till/{id}/charge"]["post"]["x-roost-refusals"][0], "declined");
    let success = &paths["/v1/objects/till/{id}/charge_at"]["post"]["responses"]["200"];
    let result = &success["content"]["application/json"]["schema"]["properties"]["result"];
    assert_eq!(result["type"], "string");
}
