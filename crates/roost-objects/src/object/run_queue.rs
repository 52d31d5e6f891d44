//! The order in which a shard's objects get their turns.
//!
//! Each queue serves its objects one step at a time, so a hot one cannot starve the rest.

use std::collections::VecDeque;

use roost_types::background::Job;

use super::InstanceId;

/// Why an object wants a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunQueue {
    /// A caller waits for it, or a message or an effect does.
    Foreground,
    Alarms,
    Imports,
}

impl RunQueue {
    /// Most urgent first.
    pub const ALL: [Self; 3] = [Self::Foreground, Self::Alarms, Self::Imports];

    /// Whose budget its steps are charged to.
    pub fn job(self) -> Option<Job> {
        match self {
            Self::Foreground => None,
            Self::Alarms => Some(Job::Alarms),
            Self::Imports => Some(Job::Backups),
        }
    }
}

/// An object that changes queues leaves its id behind in the old one, so the taker checks.
#[derive(Default)]
pub struct RunQueues {
    queues: [VecDeque<InstanceId>; RunQueue::ALL.len()],
    /// The steps until every object that was in [`RunQueue::Alarms`] at the last ringing has had
    /// one. Then more alarms ring, so neither a backlog of them nor endless timers can shut others
    /// out.
    steps_until_ringing: usize,
}

impl RunQueues {
    pub fn is_empty(&self, queue: RunQueue) -> bool {
        self.queues[queue as usize].is_empty()
    }

    pub fn push(&mut self, queue: RunQueue, instance: InstanceId) {
        self.queues[queue as usize].push_back(instance);
    }

    pub fn pop(&mut self, queue: RunQueue) -> Option<InstanceId> {
        if queue == RunQueue::Alarms {
            self.steps_until_ringing = self.steps_until_ringing.saturating_sub(1);
        }
        self.queues[queue as usize].pop_front()
    }

    pub fn wants_alarms(&self) -> bool {
        self.steps_until_ringing == 0
    }

    pub fn on_alarms_rung(&mut self) {
        self.steps_until_ringing = self.queues[RunQueue::Alarms as usize].len();
    }
}
