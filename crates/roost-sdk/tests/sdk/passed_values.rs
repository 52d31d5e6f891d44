//! A value that is passed to other work arrives as it was, or else the work that passed it fails.

use futures_util::FutureExt;
use roost_sdk::serde::{Deserialize, Deserializer};
use roost_sdk::serde_json::Value;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Failure, Json, Outcome, State, Turn, class, data};

type Change = Option<Option<u64>>;

/// The usual way to tell a null from a member that is missing.
#[data]
struct Patch {
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    holder: Change,
}

fn present<'de, D: Deserializer<'de>>(text: D) -> Result<Change, D::Error> {
    Option::deserialize(text).map(Some)
}

#[data]
struct Look {
    change: Change,
}

impl Effect for Look {
    const NAME: &'static str = "look";
    type Output = Change;
}

#[data]
struct Average {}

impl Effect for Average {
    const NAME: &'static str = "average";
    type Output = f64;
}

#[derive(State)]
struct Seat {
    got: Cell<String>,
    echoes: Cell<u64>,
    extra: Cell<Option<Json>>,
}

#[class]
impl Seat {
    pub fn pass(&mut self, turn: &mut Turn<Self>, way: String, value: Option<u64>) {
        let (id, change) = (turn.id(), Some(value));
        match way.as_str() {
            "timer" => turn.set_timer("t", turn.now(), Self::CALL.take(change)),
            "message" => turn.send(id, Self::CALL.take(change)),
            "effect" => turn.run(Look { change }),
            "context" => turn.ask(id, Self::CALL.got(), Self::CALL.take_after(change)),
            "patch" => turn.send(id, Self::CALL.take_patch(Patch { holder: change })),
            "reply" => turn.ask(id, Self::CALL.echo(value), Self::CALL.hear()),
            "unheard" => turn.send(id, Self::CALL.echo(value)),
            _ => panic!("there is no such way"),
        }
    }

    pub fn take(&mut self, change: Change) {
        self.got.set(&format!("{change:?}"));
    }

    pub fn take_patch(&mut self, patch: Patch) {
        self.take(patch.holder);
    }

    pub fn echo(&mut self, value: Option<u64>) -> Change {
        self.echoes.update(|echoes| *echoes += 1);
        Some(value)
    }

    pub fn share(&mut self, among: u32) -> Option<f64> {
        self.echoes.update(|echoes| *echoes += 1);
        Some(1.0 / f64::from(among))
    }

    pub fn ask_for_share(&mut self, turn: &mut Turn<Self>, among: u32) {
        turn.ask(turn.id(), Self::CALL.share(among), Self::CALL.hear_share());
    }

    #[roost(internal)]
    fn hear_share(&mut self, outcome: Outcome<Option<f64>>) {
        self.got.set(&format!("{outcome:?}"));
    }

    pub fn keep(&mut self, value: Json) {
        self.extra.set(&Some(value));
    }

    pub fn look(&mut self, turn: &mut Turn<Self>) {
        turn.run(Look { change: None });
    }

    pub fn look_and_hear(&mut self, turn: &mut Turn<Self>) {
        turn.run_then(Look { change: None }, Self::CALL.hear());
    }

    pub fn ask_for_patch(&mut self, turn: &mut Turn<Self>, patch: Patch) {
        turn.ask(turn.id(), Self::CALL.echo_patch(patch), Self::CALL.hear_patch());
    }

    pub fn echo_patch(&self, patch: Patch) -> Patch {
        patch
    }

    #[roost(internal)]
    fn hear_patch(&mut self, outcome: Outcome<Patch>) {
        self.take_patch(outcome.unwrap());
    }

    pub fn relay(&mut self, turn: &mut Turn<Self>, value: Json) {
        turn.ask(turn.id(), Self::CALL.echo_json(value), Self::CALL.hear_json());
    }

    pub fn echo_json(&self, value: Json) -> (Json, Change) {
        (value, Some(None))
    }

    #[roost(internal)]
    fn hear_json(&mut self, outcome: Outcome<(Json, Change)>) {
        self.keep(outcome.unwrap().0);
    }

    pub fn extra(&self) -> Option<Json> {
        self.extra.get()
    }

    pub fn setting(&self) -> (Option<Value>, Option<Json>) {
        (Some(Value::Null), Some(Json::default()))
    }

    pub fn ask_for_setting(&mut self, turn: &mut Turn<Self>) {
        turn.ask(turn.id(), Self::CALL.setting(), Self::CALL.hear_setting());
        turn.send(turn.id(), Self::CALL.echo(None));
    }

    #[roost(internal)]
    fn hear_setting(&mut self, outcome: Outcome<(Option<Value>, Option<Json>)>) {
        self.got.set(&format!("{outcome:?}"));
    }

    pub fn got(&self) -> String {
        self.got.get()
    }

    pub fn echoes(&self) -> u64 {
        self.echoes.get()
    }

    #[roost(internal)]
    fn take_after(&mut self, change: Change, outcome: Outcome<String>) {
        outcome.unwrap();
        self.take(change);
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<Change>) {
        self.take(outcome.unwrap());
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Seat>())
}

#[track_caller]
fn assert_lost<T: std::fmt::Debug>(outcome: Outcome<T>) {
    let is_named =
        matches!(&outcome, Err(Failure::Panicked(why)) if why.contains("`Some` of a null"));
    assert!(is_named, "{outcome:?}");
}

#[test]
fn an_argument_that_would_arrive_as_none_fails_the_turn_that_passes_it() {
    for way in ["timer", "message", "effect", "context"] {
        assert_lost(world().call("a", Seat::CALL.pass(way, None)));
    }
}

#[test]
fn values_that_read_back_arrive() {
    for way in ["timer", "message", "context", "patch", "reply"] {
        let world = world();
        world.call("a", Seat::CALL.pass(way, Some(1))).unwrap();
        assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), "Some(Some(1))", "{way}");
    }
    let world = world();
    world.call("a", Seat::CALL.pass("patch", None)).unwrap();
    assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), "Some(None)");
}

#[test]
fn a_reply_that_is_some_of_none_arrives_as_it_is() {
    let world = world();
    world.call("a", Seat::CALL.pass("unheard", None)).unwrap();
    assert_eq!(world.call_json("seat", "a", "echo", "{}").unwrap(), "null");
    world.call("a", Seat::CALL.pass("reply", None)).unwrap();

    assert_eq!(world.failed(), []);
    assert_eq!(world.call("a", Seat::CALL.echoes()), Ok(3));
    assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), "Some(None)");
}

#[test]
fn so_does_an_output() {
    let world = world();
    world.call("a", Seat::CALL.look_and_hear()).unwrap();
    world.take_effect::<Look>().unwrap().succeed(Some(None));
    assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), "Some(None)");
}

#[test]
fn so_does_a_patch_which_reads_its_null_in_its_own_way() {
    for holder in [None, Some(None), Some(Some(1))] {
        let world = world();
        world.call("a", Seat::CALL.ask_for_patch(Patch { holder })).unwrap();
        assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), format!("{holder:?}"));
    }
}

#[test]
fn json_keeps_every_digit_through_a_message_a_reply_and_a_row() {
    let (world, long) = (world(), "[0.12345678901234567890123,123456789012345678901234567890]");
    world.call_json("seat", "a", "relay", &format!(r#"{{"value": {long}}}"#)).unwrap();
    assert_eq!(world.call_json("seat", "a", "extra", "{}").unwrap(), long);
}

#[test]
fn some_of_a_null_json_is_not_stored_as_none() {
    assert_lost(world().call_json("seat", "a", "keep", r#"{"value": null}"#));
    for value in [r#""null""#, "[null]", "0"] {
        world().call_json("seat", "a", "keep", &format!(r#"{{"value": {value}}}"#)).unwrap();
    }
}

#[test]
fn a_number_that_json_lacks_is_never_a_result_a_reply_or_an_output() {
    let is_named =
        |why: Failure| matches!(why, Failure::Panicked(it) if it.contains("JSON has no"));
    let world = world();
    assert!(world.call("a", Seat::CALL.share(0)).is_err_and(is_named));
    world.call("a", Seat::CALL.ask_for_share(0)).unwrap();
    let heard = world.call("a", Seat::CALL.got()).unwrap();
    assert!(heard.contains("unfit_reply") && heard.contains("JSON has no inf"), "{heard}");
    world.call("a", Seat::CALL.ask_for_share(2)).unwrap();
    assert_eq!(world.failed(), [], "nothing holds up the sender");
    assert_eq!(world.call("a", Seat::CALL.got()).unwrap(), "Ok(Some(0.5))");
    assert_eq!(world.call("a", Seat::CALL.echoes()), Ok(1), "the other turns were undone");

    let app = App::new().with_effect(|_key, _: Average| async { Ok(f64::NAN) });
    let attempt = app.run_effect("average", "key".into(), "{}".into());
    assert!(attempt.now_or_never().unwrap().is_err_and(is_named));
}

#[test]
fn an_effect_with_no_callback_succeeds_whatever_its_output() {
    let app = App::new().with_effect(|_key, _: Look| async { Ok(Some(None)) });
    let attempt = app.attempt_effect("look", "key".into(), "{}".into(), false);
    assert_eq!(attempt.now_or_never().unwrap().unwrap(), "null");

    let world = world();
    world.call("a", Seat::CALL.look()).unwrap();
    world.take_effect::<Look>().unwrap().succeed(Some(None));
    assert!(world.failed().is_empty());
}

#[test]
fn a_json_null_in_a_reply_holds_up_neither_its_callback_nor_its_sender() {
    let world = world();
    world.call("a", Seat::CALL.ask_for_setting()).unwrap();
    assert!(world.call("a", Seat::CALL.got()).unwrap().starts_with("Ok("));
    assert_eq!(world.call("a", Seat::CALL.echoes()), Ok(1));
}

#[test]
fn some_of_a_json_null_does_not_reach_a_callback_as_none() {
    let world = world();
    world.call("a", Seat::CALL.ask_for_setting()).unwrap();
    let got = world.call("a", Seat::CALL.got()).unwrap();
    assert!(!got.contains("None"), "the callback heard {got}");
}
