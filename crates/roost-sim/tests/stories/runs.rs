//! Calls that share a turn come to just what they would have one by one.

use std::time::Duration;

use fastrand::Rng;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::ClientId;
use roost_core::request::{Answer, IdempotencyKey, Operation, Problem, Request};
use roost_core::storage::Room;
use roost_sdk::runtime::{self, Caller};
use roost_sdk::{App, Cell, Class as _, List, Refusal, State, Table, Turn, class, data};
use roost_sim::{
    Ask, Call, Class, Hazards, Object, Seed, Sim, Tally, metros, ms, object_key, secs, us,
};
use serde_json::json;

use crate::failed_work::deploy;

/// The name under which the simulator counts the calls that followed another in its turn.
const IN_RUNS: &str = "call in a run";

/// One step of a generated method.
#[data]
pub enum Step {
    Get { key: u64 },
    Scan { from: u64, limit: u64, is_backward: bool },
    Count,
    Set { key: u64, bytes: u64 },
    Remove { key: u64 },
    Add { amount: u64 },
    Push,
    Version,
    RingNow,
    RingLater,
    Cancel,
    Send,
    Delete,
    Refuse,
    Panic,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum Declined {
    #[error("as asked")]
    AsAsked,
}

/// Does as each call's arguments say, and answers with all that it saw.
#[derive(State)]
struct Machine {
    sum: Cell<u64>,
    table: Table<u64, String>,
    list: List<u64>,
}

#[class]
impl Machine {
    #[roost(users)]
    pub fn act(
        &mut self,
        turn: &mut Turn<Self>,
        steps: Vec<Step>,
    ) -> Result<Vec<String>, Declined> {
        let mut seen = Vec::new();
        for step in steps {
            match step {
                Step::Set { key, bytes } => {
                    let value = format!("{}{}", self.sum.get(), ".".repeat(bytes as usize));
                    self.table.insert(&key, &value);
                }
                Step::Remove { key } => self.table.remove(&key),
                Step::Add { amount } => self.sum.update(|sum| *sum += amount),
                Step::Push => seen.push(self.list.push(&self.sum.get()).to_string()),
                Step::Version => seen.push(turn.version().to_string()),
                Step::RingNow => turn.set_timer("now", turn.now(), Self::CALL.ring()),
                Step::RingLater => {
                    turn.set_timer("later", turn.now() + Duration::from_hours(1), Self::CALL.ring())
                }
                Step::Cancel => turn.cancel_timer("later"),
                Step::Send => turn.send("sink@nyc2", Self::CALL.note(self.sum.get())),
                Step::Delete => turn.delete(),
                Step::Refuse => return Err(Declined::AsAsked),
                Step::Panic => std::panic::resume_unwind(Box::new("as asked")),
                read => seen.extend(self.look(vec![read])),
            }
        }
        Ok(seen)
    }

    #[roost(users)]
    pub fn look(&self, steps: Vec<Step>) -> Vec<String> {
        let show = |(key, value): (u64, String)| {
            format!("{key}={}/{}", value.trim_matches('.'), value.len())
        };
        let see = |step| match step {
            Step::Get { key } => Vec::from_iter(self.table.get(&key).map(|it| show((key, it)))),
            Step::Scan { from, limit, is_backward: true } => {
                self.table.range(..=from).rev().take(limit as usize).map(show).collect()
            }
            Step::Scan { from, limit, .. } => {
                self.table.range(from..).take(limit as usize).map(show).collect()
            }
            _ => vec![format!("{} {}", self.sum.get(), self.list.len())],
        };
        steps.into_iter().flat_map(see).collect()
    }

    #[roost(users)]
    pub fn noted(&self) -> Vec<u64> {
        self.list.iter_from(0).collect()
    }

    #[roost(internal)]
    fn ring(&mut self) {
        self.sum.update(|sum| *sum += 1000);
    }

    #[roost(internal)]
    fn note(&mut self, sum: u64) {
        self.list.push(&sum);
    }
}

const KEYS: u64 = 40;

fn any_step(random: &mut Rng) -> Step {
    let key = random.u64(..KEYS);
    match random.u32(..200) {
        0..20 => Step::Get { key },
        20..50 => Step::Scan { from: key, limit: random.u64(1..12), is_backward: random.bool() },
        50..60 => Step::Count,
        // Some fill a run's rows, and some are more than a turn may write.
        60 => Step::Set { key, bytes: [40_000, 40_000, 5 << 20][random.usize(..3)] },
        61..100 => Step::Set { key, bytes: random.u64(..300) },
        100..125 => Step::Remove { key },
        125..150 => Step::Add { amount: random.u64(1..10) },
        150..162 => Step::Push,
        162..174 => Step::Version,
        174..177 => Step::RingNow,
        177..181 => Step::RingLater,
        181..184 => Step::Cancel,
        184..190 => Step::Send,
        190 => Step::Delete,
        191..196 => Step::Refuse,
        _ => Step::Panic,
    }
}

/// They are all one user's, so they keep their order.
fn request(
    object: &ObjectKey,
    kind: fn(runtime::Call) -> Operation,
    method: &str,
    args: serde_json::Value,
) -> Request {
    let call = runtime::Call { method: method.into(), args: args.to_string().into() };
    Request::new(object.clone(), kind(call), Caller::User("ann".into()))
}

fn machine() -> ObjectKey {
    object_key("machine", "a@nyc1")
}

fn act(steps: &[Step]) -> Request {
    request(&machine(), Operation::Write, "act", json!({"steps": steps}))
}

/// Reads and writes, with repeats, reused keys and a session among them.
fn any_calls(random: &mut Rng, count: usize) -> Vec<Request> {
    let mut calls = Vec::<Request>::new();
    for nth in 0..count {
        let steps = Vec::from_iter((0..random.usize(..5)).map(|_| any_step(random)));
        let key = |text: String, sequence| Some(IdempotencyKey { text, sequence });
        let recent = nth.checked_sub(random.usize(1..6)).map(|it| calls[it].clone());
        calls.push(match (random.u32(..100), recent) {
            (0..20, _) => request(&machine(), Operation::Read, "look", json!({"steps": steps})),
            (20..35, _) => act(&steps),
            (35..39, Some(recent)) => recent,
            (39..41, Some(recent)) => Request { key: recent.key, ..act(&steps) },
            (41..43, Some(Request { key: Some(bare), operation, .. })) => {
                let key = key(format!("\"{}\"", bare.name()), bare.sequence);
                Request { key, operation, ..act(&[]) }
            }
            (43..47, _) => Request { key: key("session".into(), nth as u64), ..act(&steps) },
            _ => Request { key: key(format!("k{nth}"), 0), ..act(&steps) },
        });
    }
    calls
}

/// The machine exists, and stays where it is.
fn cluster(threads: usize) -> Sim {
    let mut sim = Sim::threaded(Seed(7), &metros(&[5]), 1, threads);
    deploy(&mut sim, App::new().with_class::<Machine>());
    ask_together(&mut sim, NodeId(0), &[act(&[Step::Push])]);
    crate::raw::place(&mut sim, &machine(), crate::raw::pinned(true));
    sim
}

fn ask_together(sim: &mut Sim, gateway: NodeId, calls: &[Request]) -> Vec<Result<Answer, Problem>> {
    let clients = Vec::from_iter(calls.iter().map(|it| sim.begin_request(gateway, it.clone())));
    let answer = |client| sim.wait_for(client).expect("it ends").answer.map_err(|it| it.0);
    clients.into_iter().map(answer).collect()
}

/// The machine's shard thread finds them all waiting.
fn send_at_once<const N: usize>(
    sim: &mut Sim,
    gateway: NodeId,
    calls: [&Request; N],
) -> [ClientId; N] {
    ask_together(sim, gateway, &[act(&[])]);
    let owner = sim.node("nyc1");
    sim.hold_up_shard_threads(owner);
    let clients = calls.map(|it| sim.begin_request(gateway, it.clone()));
    sim.run_for(ms(4));
    sim.free_shard_threads(owner);
    clients
}

/// Every answer with its version, and then what a new leader has and what the sink was sent.
fn transcript(seed: u64, together: usize) -> (Vec<Result<Answer, Problem>>, Tally) {
    let (mut sim, calls) = (cluster(seed as usize % 3), any_calls(&mut Rng::with_seed(seed), 400));
    let (owner, other) = (sim.node("nyc1"), sim.node("nyc3"));
    // Without a stamp, the owner's own clients' writes wait for a check of the time.
    let gateway = if seed.is_multiple_of(2) { other } else { owner };
    let mut answers = Vec::new();
    for batch in calls.chunks(together) {
        answers.extend(ask_together(&mut sim, gateway, batch));
    }
    sim.run_for(secs(1));
    sim.crash(owner);
    let all = [Step::Count, Step::Scan { from: 0, limit: KEYS, is_backward: false }];
    let last = [
        request(&machine(), Operation::Read, "look", json!({"steps": all})),
        request(&object_key("machine", "sink@nyc2"), Operation::Read, "noted", json!({})),
    ];
    let repeats = calls.iter().rev().filter(|it| it.key.is_some()).take(40);
    for call in last.iter().chain(repeats) {
        answers.extend(ask_together(&mut sim, other, std::slice::from_ref(call)));
    }
    (answers, sim.finish())
}

fn compare_with_lone_calls(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let ((alone, lone_tally), (together, tally)) = (transcript(seed, 1), transcript(seed, 50));
        for (nth, (alone, together)) in alone.iter().zip(&together).enumerate() {
            assert_eq!(alone, together, "answer {nth} of seed {seed} differs in a run");
        }
        assert_eq!(lone_tally.get(IN_RUNS), 0);
        assert!(tally.get(IN_RUNS) > 100, "seed {seed} had {} such calls", tally.get(IN_RUNS));
    }
}

#[test]
fn generated_calls_are_answered_together_as_they_are_one_by_one() {
    compare_with_lone_calls(0..12);
}

fn next_leader_goes_on_from_a_run() {
    let mut sim = cluster(1);
    let (gateway, push) = (sim.node("nyc3"), act(&[Step::Push]));
    let clients = send_at_once(&mut sim, gateway, [&push; 5]);
    let [.., last] = clients.map(|client| sim.wait_for(client).unwrap().answer.unwrap());
    sim.crash(sim.node("nyc1"));
    let next = ask_together(&mut sim, gateway, &[push]).remove(0).unwrap();
    assert_eq!(next.version, last.version.next(), "the header is unsaved");
    assert_eq!(next.result, Ok(r#"["6"]"#.into()));
    assert_eq!(sim.finish().get(IN_RUNS), 4);
}

#[test]
fn a_new_leader_has_the_version_of_a_runs_last_call() {
    next_leader_goes_on_from_a_run();
}

/// On short disks the owner refuses a write after it has run, unless it mostly removes.
fn refusals_leave_no_trace() {
    let mut sim = cluster(1);
    sim.nodes().for_each(|id| sim.set_room(id, Room::Short));
    sim.run_for(secs(2));
    let look = request(&machine(), Operation::Read, "look", json!({"steps": [Step::Count]}));
    let calls = [act(&[Step::Add { amount: 1 }]), look];
    let calls = Vec::from_iter(calls.iter().cycle().take(40).cloned());
    let gateway = sim.node("nyc3");
    for pair in ask_together(&mut sim, gateway, &calls).chunks(2) {
        assert_eq!(pair[0], Err(Problem::DiskFull));
        let seen = pair[1].clone().unwrap().result.unwrap();
        assert_eq!(seen, r#"["0 1"]"#, "a read saw a refused write");
    }
    sim.nodes().for_each(|id| sim.set_room(id, Room::Ample));
    assert!(sim.finish().get(IN_RUNS) > 0);
}

#[test]
fn no_call_sees_the_changes_of_one_that_is_refused_after_it_has_run() {
    refusals_leave_no_trace();
}

#[test]
fn a_slow_read_in_a_run_holds_up_neither_the_calls_before_it_nor_those_of_others_after_it() {
    let mut sim = cluster(1);
    sim.slow_down("look", ms(900));
    let (gateway, add) = (sim.node("nyc3"), act(&[Step::Add { amount: 1 }]));
    let look = request(&machine(), Operation::Read, "look", json!({"steps": [Step::Count]}));
    let look = Request { caller: Caller::User("bo".into()), ..look };
    let clients = send_at_once(&mut sim, gateway, [&add, &add, &look, &add, &add]);
    sim.run_for(ms(100));
    assert_eq!(sim.requests_in_flight(), 1);
    let answers = clients.map(|client| sim.wait_for(client).unwrap().answer.unwrap());
    assert_eq!(answers[2].result, Ok(r#"["2 1"]"#.into()));
    assert_eq!(answers.each_ref().map(|it| it.version.0 - answers[0].version.0), [0, 1, 1, 2, 3]);
    assert!(sim.finish().get(IN_RUNS) >= 2);
}

#[test]
fn objects_that_wait_together_in_a_shard_get_a_call_each_in_turn() {
    let mut sim = cluster(1);
    let shard_of = |sim: &Sim, key: &ObjectKey| sim.map().home_shard(sim.site("nyc1"), key);
    let ids = (0..).map(|nth| object_key("machine", &format!("{nth}@nyc1")));
    let mut neighbours = ids.filter(|it| shard_of(&sim, it) == shard_of(&sim, &machine()));
    let objects = [machine(), neighbours.next().unwrap()];
    let calls = objects.map(|object| Request { object, ..act(&[Step::Push]) });
    let gateway = sim.node("nyc1");
    ask_together(&mut sim, gateway, &calls);
    let calls = Vec::from_iter(calls.iter().cycle().take(40).cloned());
    assert!(ask_together(&mut sim, gateway, &calls).iter().all(Result::is_ok));
    assert_eq!(sim.finish().get(IN_RUNS), 0);
}

/// Bursts from every site, while turns are slow, threads stall, and the objects move and lose their owners.
fn rush_under_faults(seed: u64) -> Tally {
    let mut sim = Sim::threaded(Seed(seed), &metros(&[5]), 1, seed as usize % 3);
    let mut random = Rng::with_seed(seed);
    let objects = [Object::new(Class::Queue, "q@nyc1"), Object::new(Class::Register, "r@nyc1")];
    sim.set_hazards(Hazards {
        slow_turn: 0.002,
        held_batch: 0.05,
        late_post: 0.01,
        ..Hazards::default()
    });
    let mut asks = Vec::<Ask>::new();
    for _ in 0..40 {
        let (object, gateway) = (&objects[random.usize(..2)], sim.any_gateway());
        for _ in 0..random.usize(2..40) {
            let number = asks.len() as u64;
            let call = match (object.class, random.u8(..10)) {
                (Class::Queue, 0..7) => Call::Join { buyer: random.u64(..=number) },
                (Class::Queue, _) => Call::Position { buyer: random.u64(..=number) },
                (_, 0..4) => Call::Put { value: number },
                (_, 4..7) => Call::Cas { expect: number.checked_sub(1), value: number },
                _ => Call::Get,
            };
            let ask = match (random.u8(..10), asks.last()) {
                (0, Some(last)) if last.key.is_some() => last.clone(),
                (1..8, _) if !call.is_read_only() => Ask::new(object, call).keyed(number as u32),
                _ => Ask::new(object, call),
            };
            sim.begin(gateway, asks.push_mut(ask).clone());
        }
        sim.run_for(us(random.u64(..3000)));
        match (random.u8(..20), sim.owner(&object.key)) {
            (0, Some(owner)) => {
                sim.crash(owner);
                sim.run_for(secs(1));
                sim.revive(owner);
                sim.wait_until_healthy();
            }
            (1..4, _) => {
                let (to, gateway) = (sim.any_node(), sim.any_gateway());
                sim.begin_move(gateway, &object.key, sim.site_of(to));
            }
            _ => sim.run_for(ms(random.u64(..100))),
        }
    }
    sim.finish()
}

#[test]
fn runs_keep_every_promise_through_slow_turns_moves_and_failovers() {
    let mut all = Tally::default();
    (0..24).for_each(|seed| all.merge(&rush_under_faults(seed)));
    assert!(all.get(IN_RUNS) > 3000 && all.get("fault: slow turn") > 10, "{all:?}");
}

#[cfg(debug_assertions)]
mod planted {
    use roost_core::bugs::Bug;

    use super::*;
    use crate::bugs::assert_caught;

    #[test]
    fn a_later_call_that_passes_a_timer_or_a_delete() {
        assert_caught(Bug::UncheckedLaterCall, "differs in a run", || {
            compare_with_lone_calls(0..2)
        });
    }

    #[test]
    fn a_later_call_that_is_kept_though_it_saw_a_refused_write() {
        assert_caught(Bug::UncheckedLaterCall, "saw a refused write", refusals_leave_no_trace);
    }

    #[test]
    fn two_tries_in_one_run() {
        assert_caught(Bug::RepeatWithinRun, "differs in a run", || compare_with_lone_calls(0..2));
    }

    #[test]
    fn a_scan_that_misses_the_rows_of_its_run() {
        assert_caught(Bug::ScanMissesRun, "differs in a run", || compare_with_lone_calls(0..2));
    }

    #[test]
    fn a_run_that_is_saved_without_its_header() {
        assert_caught(Bug::UnsavedHeader, "is unsaved", next_leader_goes_on_from_a_run);
    }
}
