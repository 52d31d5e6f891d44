//! What a leader remembers of an object whose deadline waits. The deadline stays due in the object's
//! rows, so the next owner runs it before any call, and finds all of this again.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_api::closing::STEPS_WAITED_FOR;
use roost_types::Context;
use roost_types::ids::Version;
use roost_types::request::Problem;
use roost_types::time::{Instant, Timestamp};

use crate::rows::TaskId;

/// Most objects close within a round trip or an effect, and their callers need not hear of it.
const WAITED_OUT_BY_CALLS: Duration = Duration::from_secs(2);

pub struct Closing {
    /// The due timers whose turns would delete the object. None if it has only expired.
    pub timers: BTreeSet<TaskId>,
    /// When the first of its deadlines fell due.
    pub due: Timestamp,
    /// Under this leader.
    pub began: Instant,
    pub phase: ClosingPhase,
    /// The task that was last found to be unfinished work.
    pub awaited: Option<TaskId>,
    pub step: Option<AwaitedStep>,
    /// How much longer it waits for steps. Waiting for anything else uses none of it.
    pub patience: Duration,
    /// The number under which it is listed.
    pub listed: Option<u64>,
    /// Its entry among the leader's reviews.
    pub review_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub enum ClosingPhase {
    /// The deadline is to run again.
    Checking(TaskSearch),
    /// Until the object is saved or reviewed, it behaves as if it had no deadline.
    Waiting { next_task: Option<TaskId> },
}

/// How far the search for unfinished work has come.
#[derive(Clone, Copy, Default)]
pub struct TaskSearch {
    pub after: Option<TaskId>,
    pub first_step: Option<TaskId>,
}

#[derive(Clone, Copy)]
pub struct AwaitedStep {
    pub task: TaskId,
    pub since: Timestamp,
    /// Only a turn can have started other work since, and that raises this.
    pub version: Version,
}

impl Closing {
    pub fn new(now: Instant) -> Self {
        Self {
            timers: BTreeSet::new(),
            due: Timestamp::default(),
            began: now,
            phase: ClosingPhase::Checking(TaskSearch::default()),
            awaited: None,
            step: None,
            patience: STEPS_WAITED_FOR,
            listed: None,
            review_at: None,
        }
    }

    pub fn check_again(&mut self) {
        self.phase = ClosingPhase::Checking(TaskSearch::default());
    }

    /// A gateway tries again after the one, and passes the other on at once.
    pub fn problem(&self, cx: &Context) -> Problem {
        let is_long = cx.now.instant - self.began >= WAITED_OUT_BY_CALLS;
        if is_long { Problem::Closing } else { Problem::Unavailable }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.phase, ClosingPhase::Waiting { .. })
    }

    pub fn on_removed(&mut self, id: TaskId) {
        self.timers.remove(&id);
        self.awaited.take_if(|it| *it == id);
    }
}
