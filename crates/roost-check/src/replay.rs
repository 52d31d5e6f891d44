//! Replays an object's answers, in version order, against a model of its class.
//!
//! A version that no answered write made is an *unseen turn*: a timer, or a write whose outcome
//! is unknown. Only there may the state change behind the model's back.

use crate::keys::Requests;
use crate::model::{Cart, Model, Queue, Register, SeatMap, Sequence, Step};
use crate::order::Timeline;
use crate::report::Breach;
use crate::{Call, Class, Limits, Operation, Promise};

pub fn check(
    class: Class,
    timeline: &Timeline<'_>,
    requests: &Requests<'_>,
    limits: Limits,
) -> Result<(), Breach> {
    let explain = |excused: Vec<&Operation>| {
        let mut unknown = [requests.unknown.clone(), excused].concat();
        unknown.sort_by_key(|operation| operation.sent);
        let replay = Replay { timeline, unknown, limits };
        match class {
            Class::Register => replay.run::<Register>(),
            Class::Log | Class::Chat => replay.run::<Sequence>(),
            Class::Queue => replay.run::<Queue>(),
            Class::Cart => replay.run::<Cart>(),
            Class::SeatMap => replay.run::<SeatMap>(),
        }
    };
    let Err(stuck) = explain(Vec::new()) else { return Ok(()) };

    // Name the promise whose breach would account for the history. A repeated hold is not tried,
    // since it would account for nearly anything.
    let writes = timeline.answers.iter().filter(|answer| answer.is_accepted_write());
    let writes = writes.filter(|answer| !matches!(answer.operation.call, Call::Hold { .. }));
    let promise = if explain(requests.not_applied.clone()).is_ok() {
        Promise::NotApplied
    } else if explain(writes.map(|answer| answer.operation).collect()).is_ok() {
        Promise::OnceOnly
    } else {
        Promise::Linearizable
    };
    Err(Breach::new(promise, stuck.reason, &[timeline.answers[stuck.at].operation]))
}

struct Replay<'a> {
    timeline: &'a Timeline<'a>,
    /// By the time that they were sent.
    unknown: Vec<&'a Operation>,
    limits: Limits,
}

/// The first answer that the model could not account for.
struct Stuck {
    at: usize,
    reason: String,
}

impl Replay<'_> {
    /// Each time that the replay sticks, spends one unknown delete where it helps the most.
    fn run<M: Model>(&self) -> Result<(), Stuck> {
        let mut deletes = self.unknown.iter().filter(|operation| operation.call == Call::Delete);
        let mut untried = 1;
        let mut outcome = self.run_from_empty::<M>(0);
        while let Err(stuck) = outcome {
            let Some(delete) = deletes.next() else { return Err(stuck) };
            let furthest = (untried..=stuck.at)
                .filter(|at| self.unseen_before(*at) > 0)
                .filter(|at| delete.sent <= self.timeline.existed_by(*at))
                .map(|at| self.run_from_empty::<M>(at))
                .max_by_key(reach);
            untried = stuck.at + 1;
            outcome = match furthest {
                Some(outcome) if reach(&outcome) > stuck.at => outcome,
                _ => return Err(stuck),
            };
        }
        Ok(())
    }

    fn run_from_empty<M: Model>(&self, start: usize) -> Result<(), Stuck> {
        let (mut model, mut suspected, mut unseen, mut filled) = (M::default(), 0, 0, false);
        for (at, answer) in self.timeline.answers.iter().enumerate().skip(start) {
            let (call, existed_by) = (&answer.operation.call, self.timeline.existed_by(at));
            if *call == Call::Delete && answer.is_accepted_write() {
                if filled && answer.sent > existed_by {
                    let reason = "it was empty before this delete was sent".to_owned();
                    return Err(Stuck { at, reason });
                }
                (model, suspected, unseen, filled) = (M::default(), 0, 0, false);
                continue;
            }
            filled |= answer.made_its_version();
            unseen += self.unseen_before(at);
            for operation in self.unknown[suspected..].iter().take_while(|it| it.sent <= existed_by)
            {
                model.suspect(&operation.call);
                suspected += 1;
            }
            let (reply, sent, limits) = (answer.reply, answer.sent, self.limits);
            let step = Step { call, reply, sent, existed_by, unseen, limits };
            model.step(&step).map_err(|reason| Stuck { at, reason })?;
        }
        Ok(())
    }

    /// The unseen turns between an answer and the one before it.
    fn unseen_before(&self, at: usize) -> u64 {
        let answers = &self.timeline.answers;
        let previous = at.checked_sub(1).map_or(0, |before| answers[before].version);
        (answers[at].version - previous).saturating_sub(answers[at].made_its_version().into())
    }
}

fn reach(outcome: &Result<(), Stuck>) -> usize {
    outcome.as_ref().map_or_else(|stuck| stuck.at, |()| usize::MAX)
}
