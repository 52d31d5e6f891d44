//! An object's chains of timers that have set each other for now, each by its next timer.

use std::collections::BTreeMap;

use crate::rows::TaskId;

#[derive(Default)]
pub struct Chains {
    by_next: BTreeMap<TaskId, Chain>,
    /// Counts the turns that have changed the object, each of which may have given every chain work.
    changes: u64,
    /// A due task that is no runaway. Until it has run, there is no need to look for another.
    pub honest_task: Option<TaskId>,
}

struct Chain {
    /// In turns that were not idle, in a row and under this owner.
    length: u32,
    /// [`Chains::changes`] at its last turn, if that did nothing but set its timer again.
    idle_at: Option<u64>,
}

impl Chains {
    pub fn is_empty(&self) -> bool {
        self.by_next.is_empty()
    }

    pub fn length(&self, next: TaskId) -> u32 {
        self.by_next.get(&next).map_or(0, |it| it.length)
    }

    pub fn follow(&mut self, next: TaskId, length: u32, is_idle: bool) {
        self.by_next.insert(next, Chain { length, idle_at: is_idle.then_some(self.changes) });
    }

    pub fn on_change(&mut self) {
        self.changes += 1;
    }

    pub fn on_removed(&mut self, id: TaskId) {
        self.by_next.remove(&id);
        self.honest_task.take_if(|it| *it == id);
    }

    pub fn is_runaway(&self, id: TaskId, longest: u32) -> bool {
        let chain = self.by_next.get(&id);
        chain.is_some_and(|it| it.idle_at == Some(self.changes) || it.length >= longest)
    }
}
