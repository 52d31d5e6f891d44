//! Calls that share a turn behave as if each had had its own.

use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::{App, Cell, Class, State, Turn, class};
use roost_sim::{Seed, Sim, metros, ms, object_key};
use serde_json::json;

use crate::failed_work::deploy;
use crate::raw::{write, write_request};

#[derive(State)]
struct Dispenser {
    last: Cell<u64>,
}

#[class]
impl Dispenser {
    /// Returns the next number, and `also` does something that a later call must take into account.
    pub fn take(&mut self, turn: &mut Turn<Self>, also: String) -> u64 {
        let number = self.last.get() + 1;
        self.last.set(&number);
        match &*also {
            "send" => turn.send("sink@nyc2", Self::CALL.skip()),
            "ring" => turn.set_timer("skip", turn.now(), Self::CALL.skip()),
            "delete" => turn.delete(),
            "panic" => std::panic::resume_unwind(Box::new("as asked")),
            _ => {}
        }
        number
    }

    pub fn skip(&mut self) {
        self.last.update(|last| *last += 1000);
    }
}

fn take(also: &str) -> Request {
    write_request(&object_key("dispenser", "a@nyc1"), "take", json!({"also": also}))
}

/// Its dispenser has given out the number 1.
fn cluster() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    deploy(&mut sim, App::new().with_class::<Dispenser>());
    let node = sim.node("nyc1");
    write(&mut sim, node, &take("").object, "take", json!({"also": ""}));
    sim
}

/// Sends them at one moment. A call that fails has no number.
fn rush(sim: &mut Sim, requests: impl Iterator<Item = Request>) -> Vec<Option<u64>> {
    let node = sim.node("nyc1");
    let calls = Vec::from_iter(requests.map(|it| sim.begin_request(node, it)));
    let number = |call| serde_json::from_slice(&sim.wait_for(call)?.answer.ok()?.result.ok()?).ok();
    calls.into_iter().map(number).collect()
}

#[test]
fn each_call_sees_the_timers_deletes_and_failures_of_those_before_it() {
    let mut random = fastrand::Rng::with_seed(7);
    let deed = |_| *["ring", "delete", "panic"].get(random.usize(..30)).unwrap_or(&"");
    let deeds = Vec::from_iter((0..600).map(deed));
    let expected = deeds.iter().scan(1, |last, &deed| {
        let number = *last + 1;
        *last = match deed {
            "ring" => number + 1000,
            "delete" => 0,
            "panic" => return Some(None),
            _ => number,
        };
        Some(Some(number))
    });
    assert_eq!(rush(&mut cluster(), deeds.iter().map(|it| take(it))), Vec::from_iter(expected));
}

fn twins_get_one_number() -> bool {
    let key = |nth: u64| Some(IdempotencyKey { text: format!("k{}", nth / 2), sequence: 0 });
    let twins = (0..200).map(|nth| Request { key: key(nth), ..take("") });
    rush(&mut cluster(), twins).into_iter().eq((0..200).map(|nth| Some(2 + nth / 2)))
}

#[test]
fn two_tries_of_a_write_that_come_together_are_applied_once() {
    assert!(twins_get_one_number());
}

/// Every third call sends a message, and is refused after it has run once the receiver is swamped.
fn refused_calls_leave_no_gap() -> bool {
    let mut sim = cluster();
    sim.slow_down("skip", ms(100));
    let mut numbers = Vec::new();
    for round in 0..30 {
        let other = |nth| object_key("dispenser", &format!("{round}-{nth}@nyc1"));
        rush(&mut sim, (0..10).map(|nth| Request { object: other(nth), ..take("send") }));
        numbers.extend(rush(&mut sim, ["send", "", ""].repeat(3).into_iter().map(take)));
        sim.run_for(ms(100));
    }
    assert!(numbers.contains(&None), "no call was refused");
    numbers.into_iter().flatten().zip(2..).all(|(number, next)| number == next)
}

#[test]
fn no_call_sees_the_changes_of_one_that_is_refused_after_it_has_run() {
    assert!(refused_calls_leave_no_gap());
}

#[cfg(debug_assertions)]
mod planted {
    use roost_core::bugs::Bug;

    #[test]
    fn two_tries_in_one_group() {
        Bug::RepeatWithinGroup.plant();
        assert!(!super::twins_get_one_number());
    }

    #[test]
    fn a_later_call_that_is_kept_whatever_it_saw() {
        Bug::UncheckedLaterCall.plant();
        assert!(!super::refused_calls_leave_no_gap());
    }
}
