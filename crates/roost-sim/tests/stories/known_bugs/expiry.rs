//! An object goes once it has had no write for its class's `expire_after`.

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::{App, Cell, Class, Refusal, State, Turn, class};
use roost_sim::{Sim, object_key, secs};
use serde_json::{Value, json};

use crate::failed_work::{cluster_of, deploy};
use crate::raw::{answer, read, write, write_request};

#[derive(Debug, thiserror::Error, Refusal)]
enum CodeRefusal {
    #[error("that is not the code")]
    Wrong,
}

/// Defines a build of the class `code`.
macro_rules! code {
    ($build:ident $(, $lifetime:expr)?) => {
        #[derive(State)]
        struct $build {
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

fn code() -> ObjectKey {
    object_key("code", "ann@nyc1")
}

fn issued_under<Build: Class>() -> Sim {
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
    let gateway = sim.node("nyc4");
    read(&mut sim, gateway, &code(), "secret", json!({}))
}

// A wrong guess is refused once a second, each under its own idempotency key.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_refused_calls_do_not_put_off_expiry() {
    let secret = secret_after(issued_under::<ShortCode>(), |sim, guess| {
        let key = Some(IdempotencyKey { text: guess.to_string(), sequence: 0 });
        let request = Request { key, ..write_request(&code(), "redeem", json!({"guess": guess})) };
        answer(sim, sim.node("nyc4"), request).result.unwrap_err();
    });
    assert!(secret.is_null(), "KNOWN BUG: a code that lasts 3 s is still {secret} after 15 s");
}

// Another object calls a read-only method once a second.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_messages_that_only_read_do_not_put_off_expiry() {
    let reader = object_key("code", "reader@nyc1");
    let secret = secret_after(issued_under::<ShortCode>(), |sim, _| {
        write(sim, sim.node("nyc4"), &reader, "read_by_message", json!({"id": "ann@nyc1"}));
    });
    assert!(secret.is_null(), "KNOWN BUG: a code that lasts 3 s is still {secret} after 15 s");
}

// The object was last written under a build with no `expire_after`.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_new_expiry_applies_to_objects_that_exist() {
    let mut sim = issued_under::<LastingCode>();
    deploy(&mut sim, App::new().with_class::<ShortCode>());
    sim.run_for(secs(120));
    let secret = secret_after(sim, |_, _| ());
    assert!(secret.is_null(), "KNOWN BUG: a code that lasts 3 s is still {secret} after 2 minutes");
}
