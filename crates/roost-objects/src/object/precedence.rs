//! Which of an object's tasks run before the message or callback that is first in its queue.
//!
//! Every due timer does, but for those that were set for later while it waited: they could follow each
//! other without end, so they go ahead of the next one. This is only an index, and a new instance
//! finds the timers again.

use std::collections::BTreeSet;

use crate::rows::TaskId;

#[derive(Default)]
pub struct Precedence {
    wait: Option<HeldTask>,
    /// Every timer up to this task is in one of the two sets.
    searched: Option<TaskId>,
    ahead: BTreeSet<TaskId>,
    ahead_of_next: BTreeSet<TaskId>,
}

struct HeldTask {
    task: TaskId,
    /// The object's last serial as the wait began.
    serial: u64,
    /// How many timers have been set for now since.
    steps: u32,
}

impl Precedence {
    /// `task` is first in the queue, and `serial` is the last that its object has given out.
    pub fn begin_wait(&mut self, task: TaskId, serial: u64) {
        if self.wait.as_ref().is_none_or(|wait| wait.task != task) {
            self.wait = Some(HeldTask { task, serial, steps: 0 });
            self.ahead.extend(std::mem::take(&mut self.ahead_of_next));
        }
    }

    /// The tasks that go first, in order.
    pub fn ahead(&self) -> impl Iterator<Item = TaskId> {
        self.ahead.iter().copied()
    }

    /// Every timer that the search has passed, whether it goes first or not.
    pub fn found(&self) -> impl Iterator<Item = TaskId> {
        self.ahead.iter().chain(&self.ahead_of_next).copied()
    }

    /// A call passes the task that waits, so no chain is under way and steps count from none again.
    pub fn end_wait(&mut self) {
        self.wait = None;
    }

    pub fn searched(&self) -> Option<TaskId> {
        self.searched
    }

    /// `id` is the next task after those that have been searched.
    pub fn on_searched(&mut self, id: TaskId, is_timer: bool) {
        self.searched = Some(id);
        if is_timer {
            self.add_timer(id);
        }
    }

    /// A timer has joined the queue, perhaps where the search has been.
    pub fn on_timer_inserted(&mut self, id: TaskId) {
        if Some(id) <= self.searched {
            self.add_timer(id);
        }
    }

    fn add_timer(&mut self, id: TaskId) {
        if self.wait.as_ref().is_some_and(|wait| id.serial <= wait.serial) {
            self.ahead.insert(id);
        } else if !self.ahead.contains(&id) {
            self.ahead_of_next.insert(id);
        }
    }

    /// A turn has set this timer for now. It goes first, unless `most` such have in this wait.
    pub fn on_step(&mut self, id: TaskId, most: u32) {
        if let Some(wait) = self.wait.as_mut().filter(|wait| wait.steps < most) {
            wait.steps += 1;
            self.ahead_of_next.remove(&id);
            self.ahead.insert(id);
        }
    }

    /// A turn has recorded an effect, which need not wait for the rest of a long job.
    pub fn on_effect(&mut self, id: TaskId) {
        if self.wait.is_some() {
            self.ahead.insert(id);
        }
    }

    pub fn on_removed(&mut self, id: TaskId) {
        self.wait.take_if(|wait| wait.task == id);
        self.ahead.remove(&id);
        self.ahead_of_next.remove(&id);
    }
}
