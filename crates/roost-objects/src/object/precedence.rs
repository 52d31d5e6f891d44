//! Which of an object's tasks run before the message or callback that is first in its queue.
//!
//! Every due timer does. But timers could follow each other without end, so two kinds that are set while it
//! waits go ahead of the next one: a tick whose last turn did nothing but set it, and all that follow
//! a great many others. This is only an index, and a new instance finds the timers again.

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
    /// How many more timers that have been set since may go first.
    steps_left: u32,
}

impl Precedence {
    /// `task` is first in the queue, and `serial` is the last that its object has given out.
    pub fn begin_wait(&mut self, task: TaskId, serial: u64, most_steps: u32) {
        if self.wait.as_ref().is_none_or(|wait| wait.task != task) {
            self.wait = Some(HeldTask { task, serial, steps_left: most_steps });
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
        if self.ahead.contains(&id) || self.ahead_of_next.contains(&id) {
            return;
        }
        let goes_first = self.wait.as_mut().is_some_and(|wait| {
            let is_step = id.serial > wait.serial && wait.steps_left > 0;
            wait.steps_left -= u32::from(is_step);
            is_step || id.serial <= wait.serial
        });
        if goes_first { &mut self.ahead } else { &mut self.ahead_of_next }.insert(id);
    }

    /// A timer's turn has done nothing but set it again for later.
    pub fn on_idle_tick(&mut self, id: TaskId) {
        if self.wait.is_some() {
            self.ahead.remove(&id);
            self.ahead_of_next.insert(id);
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
