//! A class that follows a plan of effects, asks and timers, while a deadline would delete it.

use std::time::Duration;

use roost_sdk::{
    Answer, Cell, Class, Outcome, Refusal, State, Table, Timestamp, Turn, class, data,
};

use crate::account::Receipt;

pub const ERRAND_LIFETIME: Duration = Duration::from_secs(3);

/// The id of the one [`Witness`].
pub const WITNESS: &str = "witness";

#[data]
pub enum ErrandStep {
    Effect,
    /// That [`Witness`] answers at once, or once it has run an effect.
    Ask {
        of: String,
        is_slow: bool,
    },
    Wait {
        ms: u64,
    },
    CancelDeadline,
}

#[data]
struct Progress {
    steps: Vec<ErrandStep>,
    deadline: Option<Timestamp>,
    written: Timestamp,
}

#[data]
pub enum PassedEnd {
    Deadline,
    Expiry,
}

/// What a call finds of an errand, by the errand's own time.
#[data]
#[derive(Copy)]
pub struct ErrandView {
    pub now: Timestamp,
    /// `None` if it has no data.
    pub written: Option<Timestamp>,
    pub deadline: Option<Timestamp>,
}

#[derive(State)]
pub struct Errand {
    progress: Cell<Option<Progress>>,
}

#[class(expire_after = ERRAND_LIFETIME)]
impl Errand {
    pub fn start(&mut self, turn: &mut Turn<Self>, steps: Vec<ErrandStep>, within_ms: Option<u64>) {
        let deadline = within_ms.map(|ms| turn.now() + Duration::from_millis(ms));
        if let Some(deadline) = deadline {
            turn.set_timer("lapse", deadline, Self::CALL.lapse());
        }
        self.progress.set(&Some(Progress { steps, deadline, written: turn.now() }));
        report(turn, Fate::Started);
        self.go_on(turn);
    }

    /// Which of its ends should have erased the data that it sees.
    pub fn probe(&mut self, turn: &mut Turn<Self>) -> Option<PassedEnd> {
        let Progress { deadline, written, .. } = self.progress.get()?;
        match deadline.is_some_and(|it| it <= turn.now()) {
            true => Some(PassedEnd::Deadline),
            false => (written + ERRAND_LIFETIME <= turn.now()).then_some(PassedEnd::Expiry),
        }
    }

    pub fn view(&mut self, turn: &mut Turn<Self>) -> ErrandView {
        let (written, deadline) = self.progress.get().map(|it| (it.written, it.deadline)).unzip();
        ErrandView { now: turn.now(), written, deadline: deadline.flatten() }
    }

    pub fn exists(&self) -> bool {
        self.progress.get().is_some()
    }

    #[roost(internal)]
    fn on_outcome(&mut self, turn: &mut Turn<Self>, outcome: Outcome<()>) {
        drop(outcome); // The plan goes on after an effect that has failed.
        self.go_on(turn);
    }

    #[roost(internal)]
    fn go_on(&mut self, turn: &mut Turn<Self>) {
        let Some(mut progress) = self.progress.get() else { return report(turn, Fate::Erased) };
        progress.written = turn.now();
        let mut step = progress.steps.pop();
        while let Some(ErrandStep::CancelDeadline) = step {
            turn.cancel_timer("lapse");
            (progress.deadline, step) = (None, progress.steps.pop());
        }
        match step {
            Some(ErrandStep::Effect) => turn.run_then(Receipt {}, Self::CALL.on_outcome()),
            Some(ErrandStep::Ask { of, is_slow }) => {
                turn.ask(&of, Witness::CALL.help(is_slow), Self::CALL.on_outcome());
            }
            Some(ErrandStep::Wait { ms }) => {
                turn.set_timer("step", turn.now() + Duration::from_millis(ms), Self::CALL.go_on());
            }
            Some(ErrandStep::CancelDeadline) | None => report(turn, Fate::Finished),
        }
        self.progress.set(&Some(progress));
    }

    #[roost(internal)]
    fn lapse(&mut self, turn: &mut Turn<Self>) {
        turn.delete();
    }
}

fn report(turn: &mut Turn<Errand>, fate: Fate) {
    let errand = turn.id().to_owned();
    turn.send(WITNESS, Witness::CALL.note(&errand, fate));
}

#[data]
#[derive(Copy)]
pub enum Fate {
    Started,
    Finished,
    /// A callback found no data.
    Erased,
}

#[derive(State)]
pub struct Witness {
    fates: Table<String, Fate>,
    open_visits: Cell<u64>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum WitnessRefusal {
    #[error("its effect failed")]
    Failed,
}

#[class]
impl Witness {
    #[roost(internal)]
    fn note(&mut self, errand: String, fate: Fate) {
        self.fates.insert(&errand, &fate);
    }

    #[roost(internal)]
    fn help(&mut self, turn: &mut Turn<Self>, is_slow: bool) -> Answer<(), WitnessRefusal> {
        if is_slow { turn.run_then(Receipt {}, Self::CALL.helped()) } else { Answer::ok(()) }
    }

    #[roost(internal)]
    fn helped(&mut self, outcome: Outcome<()>) -> Answer<(), WitnessRefusal> {
        outcome.map_or_else(|_| Answer::refuse(WitnessRefusal::Failed), Answer::ok)
    }

    /// Sends the errand a message, which must be answered in the end.
    pub fn visit(&mut self, turn: &mut Turn<Self>, errand: String) {
        self.open_visits.update(|it| *it += 1);
        turn.ask(&errand, Errand::CALL.probe(), Self::CALL.visited(&errand));
    }

    #[roost(internal)]
    fn visited(&mut self, errand: String, outcome: Outcome<Option<PassedEnd>>) {
        assert!(outcome.is_ok(), "the visit to {errand} was refused");
        self.open_visits.update(|it| *it -= 1);
    }

    pub fn findings(&self) -> (Vec<(String, Fate)>, u64) {
        (self.fates.iter().collect(), self.open_visits.get())
    }
}
