//! Crosses each kind of work with each interruption, at random moments of it. Each kind has a hall of its
//! own, which must tell the books just what it would have told them undisturbed.

use std::ops::Bound;
use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{Operation, Request, TimerChoice};
use roost_core::storage::Space;
use roost_sdk::Class;
use roost_sdk::runtime::{Direction, Rows};
use roost_sim::{Backup, Hazards, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use super::app::{BOOKS, BareHall, BrokenHall, Hall, LIFETIME, MigratedHall};
use super::{books, delete, deploy, notes_of};
use crate::raw::{write, write_request};

/// Neither the books nor the halls are there.
const GATEWAY: NodeId = NodeId(3);
const SEATS: u64 = 2500;

/// From when the halls have their work until the interruption begins.
const LEAD: Duration = secs(3);

/// How long a block or a bad build lasts.
const OBSTACLE_LASTS: Duration = secs(3);

/// Longer than nearly every message takes.
const MARGIN: Duration = ms(40);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    TimerBeforeDelete,
    MessageBeforeDelete,
    MessageBeforeDeadline,
    StepAfterDeadline,
    LaterAnswerAfterDeadline,
    EffectAfterDeadline,
    WritesBeforeExpiry,
}

const WORKS: [Work; 7] = [
    Work::WritesBeforeExpiry,
    Work::TimerBeforeDelete,
    Work::MessageBeforeDelete,
    Work::MessageBeforeDeadline,
    Work::StepAfterDeadline,
    Work::LaterAnswerAfterDeadline,
    Work::EffectAfterDeadline,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interruption {
    PutBackWithOldTimers,
    PutBackWithPresentTimers,
    Import,
    LongMigration,
    FailedMigration,
    Block,
    Rollback,
    Move,
    Failover,
}

impl Interruption {
    /// The moments at which work may meet it.
    fn window_ms(self) -> u64 {
        match self {
            Self::PutBackWithOldTimers | Self::PutBackWithPresentTimers | Self::Move => 100,
            Self::LongMigration | Self::Failover | Self::Import => 500,
            Self::FailedMigration | Self::Block | Self::Rollback => 2000,
        }
    }
}

impl Work {
    fn hall(self) -> ObjectKey {
        object_key("hall", &format!("{self:?}@nyc2"))
    }

    fn call(self, sim: &mut Sim, method: &str, args: Value) {
        write(sim, GATEWAY, &self.hall(), method, args);
    }

    /// Sets its timers, and returns what clients are to ask and when. All is about the moment `at`.
    fn prepare(self, sim: &mut Sim, at: Duration) -> Vec<(Duration, Request)> {
        let until = |sim: &Sim, at: Duration| (at - sim.now()).as_millis() as u64;
        let mail = |method| write_request(&books(), method, json!({"hall": self.hall().id()}));
        let delete = (at + MARGIN, plain_request(&self.hall(), Operation::Delete));
        let end = |sim: &mut Sim| self.call(sim, "end_in", json!({"ms": until(sim, at + MARGIN)}));
        match self {
            Self::TimerBeforeDelete => {
                self.call(sim, "note_in", json!({"what": "timer", "ms": until(sim, at)}));
                return vec![delete];
            }
            Self::MessageBeforeDelete => return vec![(at, mail("send_note")), delete],
            Self::MessageBeforeDeadline => {
                end(sim);
                return vec![(at, mail("spare"))];
            }
            Self::StepAfterDeadline => {
                end(sim);
                self.call(sim, "step_in", json!({"ms": until(sim, at + secs(2))}));
            }
            Self::LaterAnswerAfterDeadline => {
                end(sim);
                self.call(sim, "buy_in", json!({"ms": 2000, "first_ms": 4000}));
            }
            Self::EffectAfterDeadline => {
                end(sim);
                self.call(sim, "print", json!({}));
            }
            Self::WritesBeforeExpiry => {
                let write = write_request(&self.hall(), "note", json!({"what": "write"}));
                return Vec::from_iter((0..12).map(|nth| (at + ms(500) * nth, write.clone())));
            }
        }
        Vec::new()
    }

    /// Whether the hall's shard has a message for it that has yet to run, wherever it keeps that.
    fn has_mail(self, sim: &Sim) -> bool {
        let Some((shard, leader)) = sim.holding_lease(&self.hall()) else { return false };
        let storage = sim.core(leader).unwrap().shards().storage();
        let tasks = (Bound::Included(&b"a"[..]), Bound::Excluded(&b"b"[..]));
        let (held_mail, hall) = (Space("H".into()), self.hall());
        let held = (Bound::Included(&hall.as_bytes()[..]), Bound::Unbounded);
        let mut rows =
            storage.latest(shard, &(&hall).into()).scan(tasks, Direction::Ascending, 100);
        let held = storage.latest(shard, &held_mail).scan(held, Direction::Ascending, 1);
        rows.extend(held.into_iter().filter(|(row, _)| row.starts_with(hall.as_bytes())));
        rows.iter().any(|(_, it)| it.windows(BOOKS.len()).any(|it| it == BOOKS.as_bytes()))
    }

    /// A message that `was_in_time` had reached the hall's shard before the deadline or the delete.
    fn is_right(self, interruption: Interruption, was_in_time: bool, notes: &[&str]) -> bool {
        let is_late = |expected: &[&str]| !was_in_time && notes == expected;
        match self {
            Self::TimerBeforeDelete => notes == ["timer"],
            Self::MessageBeforeDelete => notes == ["message"] || is_late(&["message on nothing"]),
            Self::MessageBeforeDeadline => {
                notes == ["spared"] || is_late(&["end", "spared on nothing"])
            }
            Self::StepAfterDeadline => notes == ["a step", "end"],
            Self::LaterAnswerAfterDeadline
                if interruption == Interruption::PutBackWithOldTimers =>
            {
                notes == ["bought", "bought", "end"]
            }
            Self::LaterAnswerAfterDeadline => notes == ["bought", "end"],
            Self::EffectAfterDeadline => notes == ["printed", "end"],
            // No owner sees the writes of an outage.
            Self::WritesBeforeExpiry
                if matches!(interruption, Interruption::Import | Interruption::Failover) =>
            {
                !notes.is_empty()
            }
            Self::WritesBeforeExpiry => !notes.is_empty() && notes.iter().all(|&it| it == "write"),
        }
    }
}

enum Event {
    Request(Box<Request>),
    LastChanceOfMail(Work),
    EndOfObstacle,
}

/// Returns the commits.
fn stage_put_backs(sim: &mut Sim, backup: &Backup, timers: TimerChoice) -> Vec<Request> {
    Vec::from_iter(WORKS.map(Work::hall).map(|hall| {
        let mut steps = backup.replacement(&hall, 1, Some(timers));
        let commit = steps.pop().unwrap();
        steps.iter().for_each(|step| sim.replacement_step(&hall, step).unwrap());
        plain_request(&hall, Operation::Replace(commit.into()))
    }))
}

fn interrupt(mut sim: Sim, interruption: Interruption, at: Duration) -> Sim {
    let requests = match interruption {
        Interruption::PutBackWithOldTimers | Interruption::PutBackWithPresentTimers => {
            let is_old = interruption == Interruption::PutBackWithOldTimers;
            let backup = sim.export();
            stage_put_backs(
                &mut sim,
                &backup,
                if is_old { TimerChoice::Then } else { TimerChoice::Now },
            )
        }
        Interruption::LongMigration | Interruption::FailedMigration => {
            let read = || Operation::Read(Hall::CALL.is_open().into());
            Vec::from_iter(WORKS.map(|it| plain_request(&it.hall(), read())))
        }
        _ => Vec::new(),
    };
    sim.run_for(at - sim.now());
    match interruption {
        Interruption::PutBackWithOldTimers | Interruption::PutBackWithPresentTimers => {}
        Interruption::Import => {
            let backup = sim.export();
            sim = sim.into_successor(&metros(&[5]), secs(0));
            deploy::<Hall>(&mut sim, 2);
            sim.import(&backup);
        }
        Interruption::LongMigration => deploy::<MigratedHall>(&mut sim, 2),
        Interruption::FailedMigration => deploy::<BrokenHall>(&mut sim, 2),
        Interruption::Rollback => deploy::<BareHall>(&mut sim, 2),
        // A node blocks one method at a time. Timers, messages, steps and writes all call this one.
        Interruption::Block => sim.nodes().for_each(|id| sim.block(id, "note")),
        Interruption::Move => {
            let site = sim.site("nyc5");
            WORKS.into_iter().for_each(|it| _ = sim.begin_move(GATEWAY, &it.hall(), site));
        }
        Interruption::Failover => {
            let owner = sim.owner(&WORKS[0].hall()).unwrap();
            sim.crash(owner);
            sim.restart(owner);
        }
    }
    requests.into_iter().for_each(|it| _ = sim.begin_request(GATEWAY, it));
    sim
}

fn end_obstacle(sim: &mut Sim, interruption: Interruption) {
    match interruption {
        Interruption::FailedMigration => deploy::<MigratedHall>(sim, 3),
        Interruption::Rollback => deploy::<Hall>(sim, 3),
        Interruption::Block => sim.unblock_all(),
        _ => {}
    }
}

/// Returns each kind of work that came to the wrong end.
fn cross(interruption: Interruption, seed: u64) -> Vec<String> {
    let (mut sim, mut dice) =
        (Sim::in_world(Seed(seed), &metros(&[5]), 1), fastrand::Rng::with_seed(seed));
    deploy::<Hall>(&mut sim, 1);
    sim.set_hazards(Hazards { effect_time: Some(LEAD + secs(3)), ..Hazards::default() });
    write(&mut sim, GATEWAY, &books(), "enter", json!({"line": ""}));
    let offsets = WORKS.map(|_| MARGIN / 2 + ms(dice.u64(..interruption.window_ms())));

    // The first hall is to expire just after the second of its writes.
    WORKS[0].call(&mut sim, "open", json!({"seats": SEATS}));
    let begins = sim.now() + LIFETIME - offsets[0] - ms(600);
    sim.run_for(begins - LEAD - secs(2) - sim.now());
    WORKS[1..].iter().for_each(|it| it.call(&mut sim, "open", json!({"seats": SEATS})));
    sim.run_for(begins - LEAD - sim.now());
    let mut plan = Vec::new();
    for (work, offset) in WORKS.into_iter().zip(offsets) {
        let requests = work.prepare(&mut sim, begins + offset);
        plan.extend(
            requests.into_iter().map(|(at, request)| (at - begins, Event::Request(request.into()))),
        );
        plan.push((offset + MARGIN - ms(3), Event::LastChanceOfMail(work)));
    }
    plan.push((OBSTACLE_LASTS, Event::EndOfObstacle));
    plan.sort_by_key(|&(at, _)| at);

    let mut sim = interrupt(sim, interruption, begins);
    let (began, mut in_time) = (sim.now(), Vec::new());
    for (at, event) in plan {
        sim.run_for(began + at - sim.now());
        match event {
            Event::Request(request) => _ = sim.begin_request(GATEWAY, *request),
            // An import has taken its time, so the deadlines are past.
            Event::LastChanceOfMail(_) if interruption == Interruption::Import => {}
            Event::LastChanceOfMail(work) => in_time.extend(work.has_mail(&sim).then_some(work)),
            Event::EndOfObstacle => end_obstacle(&mut sim, interruption),
        }
    }
    sim.run_for(secs(12));
    for work in [Work::TimerBeforeDelete, Work::MessageBeforeDelete] {
        delete(&mut sim, &work.hall()).expect("nothing holds a delete back any more");
    }
    let judge = |work: Work| {
        let notes = notes_of(&mut sim, &work.hall());
        let is_right = work.is_right(
            interruption,
            in_time.contains(&work),
            &Vec::from_iter(notes.iter().map(|it| &it[..])),
        );
        (!is_right).then(|| format!("{work:?} in {interruption:?}, seed {seed}: {notes:?}"))
    };
    WORKS.into_iter().filter_map(judge).collect()
}

/// Set `ROOST_CROSSINGS` for more seeds.
fn assert_nothing_is_lost_in(interruption: Interruption) {
    let seeds = std::env::var("ROOST_CROSSINGS").map_or(4, |count| count.parse().unwrap());
    let wrong = Vec::from_iter((0..seeds).flat_map(|seed| cross(interruption, seed)));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

macro_rules! crossings {
    ($($test:ident: $interruption:ident,)*) => {$(
        #[test]
        fn $test() {
            assert_nothing_is_lost_in(Interruption::$interruption);
        }
    )*};
}

crossings! {
    no_work_is_lost_in_a_put_back_with_the_old_timers: PutBackWithOldTimers,
    no_work_is_lost_in_a_put_back_with_the_present_timers: PutBackWithPresentTimers,
    no_work_is_lost_in_an_import: Import,
    no_work_is_lost_in_a_long_migration: LongMigration,
    no_work_is_lost_in_a_failed_migration: FailedMigration,
    no_work_is_lost_in_a_block: Block,
    no_work_is_lost_in_a_rollback: Rollback,
    no_work_is_lost_in_a_move: Move,
    no_work_is_lost_in_a_failover: Failover,
}
