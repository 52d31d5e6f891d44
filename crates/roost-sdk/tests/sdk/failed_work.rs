//! A test's world keeps failed work as a cluster does.

use std::time::Duration;

use roost_sdk::failed::{Cause, Kind};
use roost_sdk::testing::{FailedWork, World};
use roost_sdk::{App, Cell, Class, Effect, List, Outcome, Refusal, State, Turn, class, data};

#[derive(State)]
struct Clerk {
    heard: List<Option<String>>,
}

#[data]
struct Mail {}

impl Effect for Mail {
    const NAME: &'static str = "mail";
    type Output = ();
}

#[derive(Debug, thiserror::Error, Refusal)]
enum Shut {
    #[error("shut")]
    Shut,
}

#[class]
impl Clerk {
    pub fn post(&mut self, turn: &mut Turn<Self>, numbers: Vec<u64>) {
        for number in numbers {
            turn.ask("b", Book::CALL.enter(number), Self::CALL.hear());
        }
    }

    pub fn mail(&mut self, turn: &mut Turn<Self>) {
        turn.run(Mail {});
    }

    pub fn mail_and_quit(&mut self, turn: &mut Turn<Self>, panics: bool) {
        turn.run_then(Mail {}, Self::CALL.object_to(panics));
        turn.delete();
    }

    /// The code of each refusal.
    pub fn heard(&self) -> Vec<Option<String>> {
        self.heard.iter_from(0).collect()
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<()>) {
        self.heard.push(&outcome.err().map(|why| why.refusal().unwrap_or("failed").to_owned()));
    }

    #[roost(internal)]
    fn object_to(&mut self, panics: bool, outcome: Outcome<()>) -> Result<(), Shut> {
        assert!(!panics, "{outcome:?}");
        Err(Shut::Shut)
    }
}

#[derive(State)]
struct Book {
    numbers: List<u64>,
    cursed: Cell<Option<u64>>,
}

#[class(expire_after = Duration::from_hours(1))]
impl Book {
    /// From now on, entering that number panics.
    pub fn curse(&mut self, number: Option<u64>) {
        self.cursed.set(&number);
    }

    pub fn enter(&mut self, number: u64) -> Result<(), Shut> {
        assert!(self.cursed.get() != Some(number), "cursed");
        self.numbers.push(&number);
        if number == 0 { Err(Shut::Shut) } else { Ok(()) }
    }

    pub fn enter_by_timer(&mut self, turn: &mut Turn<Self>, number: u64) {
        turn.set_timer("enter", turn.now(), Self::CALL.enter(number));
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.numbers.iter_from(0).collect()
    }
}

fn app() -> App {
    App::new().with_class::<Clerk>().with_class::<Book>()
}

fn world_that_panics_at_two() -> World {
    let world = World::new(app());
    world.call("b", Book::CALL.curse(Some(2))).unwrap();
    world
}

fn numbers(world: &World) -> Vec<u64> {
    world.call("b", Book::CALL.numbers()).unwrap()
}

fn heard(world: &World) -> Vec<Option<String>> {
    world.call("ann", Clerk::CALL.heard()).unwrap()
}

#[track_caller]
fn only_failed(world: &World, kind: Kind, cause: Cause) -> FailedWork {
    let [work] = <[_; 1]>::try_from(world.failed()).unwrap();
    assert_eq!((work.kind, work.cause), (kind, cause));
    work
}

#[test]
fn messages_wait_in_order_for_a_build_that_can_run_them() {
    let world = World::new(App::new().with_class::<Clerk>());
    world.call("ann", Clerk::CALL.post(vec![1, 0, 2])).unwrap();
    only_failed(&world, Kind::Message, Cause::Unsupported);
    assert_eq!(heard(&world), []);

    world.deploy(app());
    assert_eq!((numbers(&world), world.failed()), (vec![1, 2], vec![]));
    assert_eq!(heard(&world), [None, Some("shut".into()), None]);
}

#[test]
fn a_message_that_panics_holds_up_its_own_sender_and_is_tried_again_with_backoff() {
    let world = world_that_panics_at_two();
    world.call("ann", Clerk::CALL.post(vec![1, 2, 3])).unwrap();
    world.call("bob", Clerk::CALL.post(vec![7])).unwrap();
    world.advance(Duration::from_secs(1));
    assert_eq!(only_failed(&world, Kind::Message, Cause::Crashed).tries, 3);

    world.call("b", Book::CALL.curse(None)).unwrap();
    assert_eq!(numbers(&world), [1, 7]);
    world.advance(Duration::from_secs(1));
    assert_eq!(numbers(&world), [1, 7, 2, 3]);
}

#[test]
fn the_sender_of_a_discarded_message_hears_so_and_its_next_goes_on() {
    let world = world_that_panics_at_two();
    world.call("ann", Clerk::CALL.post(vec![2, 3])).unwrap();
    world.discard(&only_failed(&world, Kind::Message, Cause::Crashed));
    assert_eq!((numbers(&world), heard(&world)), (vec![3], vec![Some("discarded".into()), None]));
}

#[track_caller]
fn assert_closing(world: &World) {
    assert!(world.exists::<Book>("b"));
    assert_eq!(world.call("b", Book::CALL.numbers()).unwrap_err().refusal(), Some("unavailable"));
}

#[test]
fn an_object_does_not_expire_while_a_message_to_it_is_kept() {
    let world = world_that_panics_at_two();
    world.call("ann", Clerk::CALL.post(vec![1, 2])).unwrap();
    world.advance(Duration::from_hours(3));
    assert_closing(&world);
    world.discard(&only_failed(&world, Kind::Message, Cause::Crashed));
    assert!(!world.exists::<Book>("b"));
}

#[derive(State)]
struct OldBook {
    numbers: List<u64>,
    cursed: Cell<Option<u64>>,
}

/// It lacks `enter`.
#[class(name = "book", expire_after = Duration::from_hours(1))]
impl OldBook {
    pub fn is_blank(&self) -> bool {
        self.numbers.is_empty() && self.cursed.get().is_none()
    }
}

#[test]
fn an_object_does_not_expire_with_a_timer_that_a_rollback_cannot_run() {
    let world = world_that_panics_at_two();
    world.call("b", Book::CALL.enter_by_timer(2)).unwrap();
    world.deploy(App::new().with_class::<Clerk>().with_class::<OldBook>());
    world.advance(Duration::from_hours(3));
    only_failed(&world, Kind::Timer, Cause::Unsupported);
    assert!(world.exists::<OldBook>("b"));
    assert_eq!(
        world.call("b", OldBook::CALL.is_blank()).unwrap_err().refusal(),
        Some("unavailable")
    );
}

#[test]
fn an_object_does_not_expire_with_a_timer_that_panics_until_that_is_discarded() {
    let world = world_that_panics_at_two();
    world.call("b", Book::CALL.enter(1)).unwrap();
    world.call("b", Book::CALL.enter_by_timer(2)).unwrap();
    world.advance(Duration::from_hours(3));
    assert_closing(&world);
    world.discard(&only_failed(&world, Kind::Timer, Cause::Crashed));
    assert!(numbers(&world).is_empty());
}

#[test]
fn a_failing_timer_is_kept_until_it_is_replaced() {
    let world = world_that_panics_at_two();
    world.call("b", Book::CALL.enter_by_timer(2)).unwrap();
    only_failed(&world, Kind::Timer, Cause::Crashed);
    world.call("b", Book::CALL.enter_by_timer(3)).unwrap();
    assert_eq!((numbers(&world), world.failed()), (vec![3], vec![]));
}

#[test]
#[should_panic = "book/b/enter failed: cursed"]
fn a_failing_timer_that_the_test_never_looked_at_fails_the_test() {
    world_that_panics_at_two().call("b", Book::CALL.enter_by_timer(2)).unwrap();
}

#[test]
fn an_effect_with_no_callback_and_no_attempts_left_waits_for_a_retry() {
    let world = World::new(app());
    world.call("ann", Clerk::CALL.mail()).unwrap();
    world.take_effect::<Mail>().unwrap().give_up();
    world.deploy(app());
    world.advance(Duration::from_hours(1));
    assert!(world.take_effect::<Mail>().is_none());

    world.retry(&only_failed(&world, Kind::Effect, Cause::Exhausted));
    world.take_effect::<Mail>().unwrap().succeed(());
    assert_eq!(world.failed(), []);
}

#[test]
fn on_an_empty_object_a_callback_that_refuses_is_kept_and_one_that_panics_is_tried_again() {
    let world = World::new(app());
    for panics in [false, true] {
        world.call("ann", Clerk::CALL.mail_and_quit(panics)).unwrap();
        world.take_effect::<Mail>().unwrap().succeed(());
    }
    world.advance(Duration::from_hours(1));
    let kept = Vec::from_iter(world.failed().iter().map(|it| (it.cause, it.tries > 1)));
    assert_eq!(kept, [(Cause::Exhausted, false), (Cause::Crashed, true)]);
}

#[test]
fn an_object_does_not_expire_with_a_timer_that_refuses() {
    let world = World::new(app());
    world.call("b", Book::CALL.enter(1)).unwrap();
    world.call("b", Book::CALL.enter_by_timer(0)).unwrap();
    world.advance(Duration::from_hours(3));
    only_failed(&world, Kind::Timer, Cause::Errored);
    assert_closing(&world);
}
