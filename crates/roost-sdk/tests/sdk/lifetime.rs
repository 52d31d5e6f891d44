//! Timers, deletion, expiry and migration.

use std::time::Duration;

use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, List, State, Timestamp, Turn, class};

const SECOND: Duration = Duration::from_secs(1);

#[derive(State)]
struct Clock {
    rings: List<Timestamp>,
    degrees: Cell<i32>,
}

#[class(expire_after = 100 * SECOND)]
impl Clock {
    pub fn set(&mut self, turn: &mut Turn<Self>, name: String, seconds: u32, repeats: u32) {
        turn.set_timer(&name, turn.now() + seconds * SECOND, Self::CALL.ring(repeats));
    }

    pub fn cancel(&mut self, turn: &mut Turn<Self>, name: String) {
        turn.cancel_timer(&name);
    }

    #[roost(internal)]
    fn ring(&mut self, turn: &mut Turn<Self>, repeats: u32) {
        self.rings.push(&turn.now());
        if repeats > 0 {
            turn.set_timer("again", turn.now(), Self::CALL.ring(repeats - 1));
        }
    }

    pub fn run_away(&mut self, turn: &mut Turn<Self>) {
        if self.degrees.get() == 0 {
            turn.send("a", Self::CALL.stop());
        }
        self.degrees.set(&(self.degrees.get() + 1));
        turn.set_timer("run", turn.now(), Self::CALL.run_away());
    }

    pub fn stop(&mut self, turn: &mut Turn<Self>) -> i32 {
        turn.cancel_timer("run");
        self.degrees.get()
    }

    pub fn smash(&mut self, turn: &mut Turn<Self>) -> usize {
        self.degrees.set(&99);
        turn.delete();
        self.rings.iter_from(0).count() + self.rings.len() as usize + self.degrees.get() as usize
    }

    pub fn warm(&mut self, degrees: i32) {
        self.degrees.set(&degrees);
    }

    pub fn rings(&self) -> Vec<Timestamp> {
        self.rings.iter_from(0).collect()
    }
}

#[derive(State)]
struct FinerClock {
    degrees: Cell<i32>,
    millidegrees: Cell<i32>,
}

#[class(name = "clock", schema = 2)]
impl FinerClock {
    #[roost(migrate)]
    fn migrate(&mut self, from: u32) {
        assert_eq!(from, 1);
        self.millidegrees.set(&(self.degrees.take() * 1000));
    }

    pub fn warmth(&self) -> i32 {
        self.millidegrees.get()
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Clock>())
}

#[test]
fn timer_rings_at_its_time_unless_replaced_or_cancelled() {
    let world = world();
    let start = world.now();
    for (name, seconds) in [("tea", 5), ("egg", 2), ("tea", 3), ("nap", 4)] {
        world.call("a", Clock::CALL.set(name, seconds, 0)).unwrap();
    }
    world.call("a", Clock::CALL.cancel("nap")).unwrap();
    world.advance(10 * SECOND);
    let rings = world.call("a", Clock::CALL.rings()).unwrap();
    assert_eq!(rings, [start + 2 * SECOND, start + 3 * SECOND]);
}

#[test]
fn timer_that_sets_itself_for_now_runs_each_time() {
    let world = world();
    world.call("a", Clock::CALL.set("tea", 0, 999)).unwrap();
    assert_eq!(world.call("a", Clock::CALL.rings()).unwrap().len(), 1000);
}

#[test]
fn message_passes_a_timer_that_writes_and_has_set_itself_for_now_a_million_times() {
    let world = world();
    world.call("a", Clock::CALL.run_away()).unwrap();
    assert_eq!(world.call("a", Clock::CALL.stop()), Ok(1 + 1_000_000));
}

#[test]
fn deleted_object_reads_as_empty_at_once_and_its_timers_never_ring() {
    let world = world();
    world.call("a", Clock::CALL.set("tea", 0, 3)).unwrap();
    world.call("a", Clock::CALL.set("egg", 5, 0)).unwrap();
    assert_eq!(world.call("a", Clock::CALL.smash()), Ok(0));
    world.advance(10 * SECOND);
    assert!(!world.exists::<Clock>("a"));
}

#[test]
fn object_expires_after_its_last_write_however_often_it_is_read() {
    let world = world();
    for _ in 0..2 {
        world.call("a", Clock::CALL.warm(1)).unwrap();
        world.advance(99 * SECOND);
    }
    world.call("a", Clock::CALL.rings()).unwrap();
    assert!(world.exists::<Clock>("a"));
    world.advance(SECOND);
    assert!(!world.exists::<Clock>("a"));
}

#[test]
fn old_state_is_migrated_once_and_old_code_is_refused_afterwards() {
    let world = world();
    world.call("a", Clock::CALL.warm(21)).unwrap();
    world.deploy(App::new().with_class::<FinerClock>());
    assert_eq!(world.call("a", FinerClock::CALL.warmth()), Ok(21_000));
    assert_eq!(world.call("a", FinerClock::CALL.warmth()), Ok(21_000));

    let refusal = world.try_deploy(App::new().with_class::<Clock>()).unwrap_err().to_string();
    assert!(refusal.contains("`clock` has schema 1, and objects may have migrated to 2"));
    assert_eq!(world.call("a", FinerClock::CALL.warmth()), Ok(21_000));
}

#[derive(State)]
struct BriefClock {
    degrees: Cell<i32>,
}

#[class(name = "clock", expire_after = SECOND)]
impl BriefClock {
    pub fn warm(&mut self, degrees: i32) {
        self.degrees.set(&degrees);
    }
}

#[test]
fn a_shorter_span_waits_for_the_next_write_only_in_a_deployed_app() {
    let app = || App::new().with_class::<Clock>();
    for (world, is_kept) in [(World::new(app()), false), (World::of_releases(app()), true)] {
        ["idle", "used"].iter().for_each(|id| world.call(id, Clock::CALL.warm(1)).unwrap());
        world.deploy(App::new().with_class::<BriefClock>());
        world.call("used", BriefClock::CALL.warm(2)).unwrap();
        world.advance(99 * SECOND);
        assert_eq!(["idle", "used"].map(|id| world.exists::<Clock>(id)), [is_kept, false]);
        world.advance(SECOND);
        assert!(!world.exists::<Clock>("idle"));
    }
}
