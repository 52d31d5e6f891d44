//! Chains of timers that set each other for now without end. One of them is always due, so no call
//! runs that could stop it. A delete, a message or a callback may pass such a runaway.
//!
//! A timer whose turn does nothing but set it again is one at once, since it has no work to lose. Any
//! other looks like an honest chain until it ends, so it takes a length that none of those has.

use std::iter::successors;

use roost_api::runtime::Changes;
use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{Task, timer_row};
use crate::object::Object;
use crate::rows::{RowsExt, TASK, TaskId};

/// The timers that a timer's turn sets for now.
#[derive(Default)]
pub struct ChainStep {
    names: Vec<String>,
    /// How many turns their chain has had.
    length: u32,
    is_idle: bool,
    /// The timer, if the turn is idle and sets it for later.
    tick: Option<String>,
}

impl Task {
    /// Whether it is a timer, and `changes` only set it again for the same call.
    fn is_only_repeated_by(&self, changes: &Changes) -> bool {
        let Self::Own { timer: Some(name), call, .. } = self else { return false };
        changes.only_repeats(name, call).is_some()
    }
}

impl Tasks<'_, '_> {
    /// What the task's turn at `time` does to its chain, before the task ends.
    ///
    /// A runaway's timers are set no earlier than `time`, or nothing else would ever be first in the queue.
    pub fn chain_step(
        &self,
        object: &mut Object,
        (id, task): (TaskId, &Task),
        time: Timestamp,
        changes: &mut Changes,
    ) -> ChainStep {
        let is_idle = task.is_only_repeated_by(changes);
        if !is_idle && !changes.is_empty() {
            object.chains.on_change();
        }
        if !task.is_timer() {
            return ChainStep::default();
        }
        let length = if is_idle { 0 } else { object.chains.length(id).saturating_add(1) };
        if is_idle || length >= self.txn.cx.longest_chain {
            changes.timers.values_mut().flatten().for_each(|timer| timer.at = timer.at.max(time));
        }
        // One that waits between its turns is watching the time, and may yet act.
        let for_now =
            changes.timers.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.at <= time));
        let names = Vec::from_iter(for_now.map(|(name, _)| name.clone()));
        let tick = changes.timers.keys().next().filter(|_| is_idle && names.is_empty()).cloned();
        ChainStep { names, length, is_idle, tick }
    }

    /// The step's turn has been applied.
    pub fn follow_chain(&self, object: &mut Object, step: ChainStep) {
        let ChainStep { names, length, is_idle, tick } = step;
        if let Some(next) = tick.and_then(|name| self.txn.read(&object.space, &timer_row(&name))) {
            object.precedence.on_idle_tick(next);
        }
        let timers = names.iter().filter_map(|name| self.txn.read(&object.space, &timer_row(name)));
        timers.for_each(|next| object.chains.follow(next, length, is_idle));
    }

    pub(super) fn is_runaway(&self, object: &Object, id: TaskId) -> bool {
        object.chains.is_runaway(id, self.txn.cx.longest_chain)
    }

    /// Whether a runaway timer is due, and nothing else but the start of effects, which outlive a delete,
    /// and deadlines that wait.
    pub fn is_only_spinning(&self, object: &mut Object, wall: Timestamp) -> bool {
        let time = object.time(wall);
        if object.chains.is_empty() || object.chains.honest_task.is_some_and(|it| it.due <= time) {
            return false;
        }
        let space = self.txn.space(&object.space);
        let after = |id: &TaskId| {
            space.under(TASK, Some(&id.row()), 1).pop().map(|(row, _)| TaskId::of_row(&row))
        };
        let mut has_runaway = false;
        for id in successors(object.header.next_task, after).take_while(|id| id.due <= time) {
            if self.is_runaway(object, id) {
                has_runaway = true;
            } else if !matches!(self.task(object, id), Some((Task::Effect { .. }, _)))
                && !object.closing.as_ref().is_some_and(|it| it.timers.contains(&id))
            {
                object.chains.honest_task = Some(id);
                return false;
            }
        }
        has_runaway
    }
}
