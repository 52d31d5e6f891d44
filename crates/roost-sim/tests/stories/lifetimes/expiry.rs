//! An object goes once it has had no write for its class's `expire_after`.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Refusal, State, Turn, class};
use roost_sim::{Sim, object_key, secs};
use serde_json::{Value, json};

use crate::failed_work::{cluster_of, deploy};
use crate::raw::{answer, read, rows_anywhere, write, write_request};
use crate::restart_in_turn;

#[derive(Debug, thiserror::Error, Refusal)]
pub enum CodeRefusal {
    #[error("that is not the code")]
    Wrong,
}

/// Defines a build of the class `code`.
macro_rules! code {
    ($build:ident $(, $lifetime:expr)?) => {
        #[derive(State)]
        pub struct $build {
            secret: Cell<Option<u64>>,
        }

        #[class(name = "code" $(, expire_after = $lifetime)?)]
        impl $build {
            pub fn issue(&mut self, secret: u64) {
                self.secret.set(&Some(secret));
            }

            pub fn redeem(&mut self, guess: u64) -> Result<(), CodeRefusal> {
                (self.secret.take() == Some(guess)).then_some(()).ok_or(CodeRefusal::Wrong)
            }

            pub fn secret(&self) -> Option<u64> {
                self.secret.get()
            }

            pub fn read_by_message(&mut self, turn: &mut Turn<Self>, id: String) {
                turn.send(&id, Self::CALL.secret());
            }
        }
    };
}

code!(LastingCode);
code!(ShortCode, secs(3));
code!(HourCode, secs(3600));

pub fn code() -> ObjectKey {
    object_key("code", "ann@nyc1")
}

pub fn issued_under<Build: Class>() -> Sim {
    let mut sim = cluster_of(App::new().with_class::<Build>());
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &code(), "issue", json!({"secret": 4711}));
    sim
}

/// What is left after 15 s, in each of which `each_second` is called with the second's number.
fn secret_after(mut sim: Sim, each_second: impl Fn(&mut Sim, u64)) -> Value {
    for second in 0..15 {
        each_second(&mut sim, second);
        sim.run_for(secs(1));
    }
    secret(&mut sim)
}

pub fn guess_wrong(sim: &mut Sim, guess: u64) {
    let key = Some(IdempotencyKey { text: guess.to_string(), sequence: 0 });
    let request = Request { key, ..write_request(&code(), "redeem", json!({"guess": guess})) };
    answer(sim, sim.node("nyc4"), request).result.unwrap_err();
}

pub fn secret(sim: &mut Sim) -> Value {
    read(sim, sim.node("nyc4"), &code(), "secret", json!({}))
}

pub fn move_to(sim: &mut Sim, site: &str) {
    let order = sim.begin_move(sim.node("nyc4"), &code(), sim.site(site));
    sim.wait_for(order);
}

// A wrong guess is refused once a second, each under its own idempotency key.
#[test]
fn refused_calls_do_not_put_off_expiry() {
    let secret = secret_after(issued_under::<ShortCode>(), guess_wrong);
    assert!(secret.is_null(), "a code that lasts 3 s is still {secret} after 15 s");
}

// Another object calls a read-only method once a second.
#[test]
fn messages_that_only_read_do_not_put_off_expiry() {
    let reader = object_key("code", "reader@nyc1");
    let secret = secret_after(issued_under::<ShortCode>(), |sim, _| {
        write(sim, sim.node("nyc4"), &reader, "read_by_message", json!({"id": "ann@nyc1"}));
    });
    assert!(secret.is_null(), "a code that lasts 3 s is still {secret} after 15 s");
}

// The object was last written under a build with no `expire_after`.
#[test]
fn a_new_expiry_applies_to_objects_that_exist() {
    let mut sim = issued_under::<LastingCode>();
    deploy(&mut sim, App::new().with_class::<ShortCode>());
    sim.run_for(secs(120));
    let secret = secret_after(sim, |_, _| ());
    assert!(secret.is_null(), "a code that lasts 3 s is still {secret} after 2 minutes");
}

#[test]
fn the_last_write_is_remembered_through_moves_and_restarts() {
    let mut sim = issued_under::<HourCode>();
    sim.set_time(1_800_000);
    guess_wrong(&mut sim, 1);
    move_to(&mut sim, "lon1");
    restart_in_turn(&mut sim);
    sim.set_time(3_000_000);
    assert_eq!(secret(&mut sim), 4711);
    sim.set_time(3_600_000);
    assert_eq!(secret(&mut sim), Value::Null);
}

#[test]
fn a_write_under_a_build_with_no_expiry_counts_when_the_expiry_is_back() {
    let mut sim = issued_under::<HourCode>();
    sim.run_for(secs(1));
    guess_wrong(&mut sim, 1);
    deploy(&mut sim, App::new().with_class::<LastingCode>());
    sim.set_time(3_000_000);
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &code(), "issue", json!({"secret": 42}));
    deploy(&mut sim, App::new().with_class::<HourCode>());
    sim.set_time(6_000_000);
    assert_eq!(secret(&mut sim), 42);
}

#[test]
fn a_refusal_under_fast_clocks_brings_no_expiry_forward() {
    let mut sim = issued_under::<HourCode>();
    sim.set_time(3_400_000);
    guess_wrong(&mut sim, 1);
    sim.set_time(0);
    sim.run_for(secs(300));
    assert_eq!(secret(&mut sim), 4711);
}

#[test]
fn a_new_expiry_frees_objects_that_nobody_calls() {
    let mut sim = issued_under::<LastingCode>();
    let others = Vec::from_iter((0..200).map(|id| object_key("code", &format!("{id}@nyc1"))));
    let gateway = sim.node("nyc4");
    for other in &others {
        write(&mut sim, gateway, other, "issue", json!({"secret": 1}));
    }
    deploy(&mut sim, App::new().with_class::<ShortCode>());
    sim.run_for(secs(120));
    assert_eq!(others.iter().map(|it| rows_anywhere(&sim, it)).sum::<usize>(), 0);
}

#[test]
fn a_shorter_expiry_that_some_nodes_lack_applies_only_to_later_writes() {
    let mut sim = issued_under::<HourCode>();
    sim.install(App::new().with_class::<ShortCode>());
    for id in sim.others(&[sim.node("nyc4")]) {
        sim.restart(id);
        sim.wait_until_healthy();
    }
    let (gateway, later) = (sim.node("nyc4"), object_key("code", "later@nyc1"));
    sim.run_for(secs(10));
    write(&mut sim, gateway, &later, "issue", json!({"secret": 1}));
    guess_wrong(&mut sim, 1);
    move_to(&mut sim, "lon1");
    sim.run_for(secs(10));
    assert_eq!(read(&mut sim, gateway, &later, "secret", json!({})), Value::Null);

    deploy(&mut sim, App::new().with_class::<HourCode>());
    assert_eq!(secret(&mut sim), 4711);
}

#[test]
fn a_restored_object_expires_an_hour_after_its_last_write_and_not_its_last_refusal() {
    for (minutes_later, expected) in [(57, json!(4711)), (59, Value::Null)] {
        let mut sim = issued_under::<HourCode>();
        sim.run_for(secs(90));
        guess_wrong(&mut sim, 1);
        let backup = sim.export();
        let mut sim = sim.into_successor(&roost_sim::metros(&[5, 5]), secs(600));
        deploy(&mut sim, App::new().with_class::<HourCode>());
        assert_eq!(sim.import(&backup), 1);
        sim.set_time(minutes_later * 60_000);
        sim.run_for(secs(3));
        assert_eq!(secret(&mut sim), expected);
    }
}

#[test]
fn a_world_applies_a_deploys_expiry_to_objects_that_exist() {
    let world = World::new(App::new().with_class::<ShortCode>());
    world.call("ann", ShortCode::CALL.issue(4711)).unwrap();
    world.deploy(App::new().with_class::<LastingCode>());
    world.advance(secs(10));
    assert!(world.exists::<LastingCode>("ann"));
    world.deploy(App::new().with_class::<ShortCode>());
    assert!(!world.exists::<ShortCode>("ann"));
}

#[derive(State)]
struct DoubledCode {
    secret: Cell<Option<u64>>,
}

#[class(name = "code", schema = 2, expire_after = secs(3600))]
impl DoubledCode {
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {
        self.secret.set(&self.secret.get().map(|it| 2 * it));
    }

    pub fn secret(&self) -> Option<u64> {
        self.secret.get()
    }
}

#[test]
fn a_read_that_migrates_does_not_put_off_expiry() {
    let mut sim = issued_under::<HourCode>();
    deploy(&mut sim, App::new().with_class::<DoubledCode>());
    sim.set_time(3_000_000);
    assert_eq!(secret(&mut sim), 9422);
    move_to(&mut sim, "nyc3");
    sim.set_time(3_700_000);
    assert_eq!(secret(&mut sim), Value::Null);
}

#[test]
fn a_read_that_migrates_does_not_put_off_expiry_in_a_world() {
    let world = World::new(App::new().with_class::<HourCode>());
    world.call("ann", HourCode::CALL.issue(4711)).unwrap();
    world.deploy(App::new().with_class::<DoubledCode>());
    world.advance(secs(3000));
    assert_eq!(world.call("ann", DoubledCode::CALL.secret()), Ok(Some(9422)));
    world.advance(secs(700));
    assert!(!world.exists::<DoubledCode>("ann"));
}
