//! Chains of timers that set each other for now without end. One of them is always due, so no call
//! runs that could stop it. A delete, a message or a callback may pass such a runaway.
//!
//! A timer whose turn does nothing but set it again is one at once, since it has no work to lose. Any
//! other looks like an honest chain until it ends, so it takes a length that none of those has.

use roost_sdk::runtime::Changes;
use roost_types::time::Timestamp;

use super::Tasks;
use super::queue::{Task, timer_row};
use crate::object::{Chain, Object};
use crate::rows::{RowsExt, TASK, TaskId};

/// For each object. A delete waits for any others.
const CHAINS_FOLLOWED: usize = 16;
/// The most that a delete passes: each chain's timer, and a few effects of each.
const TASKS_PASSED: usize = 4 * CHAINS_FOLLOWED;

/// The timers that a timer's turn sets for now.
#[derive(Default)]
pub struct ChainStep {
    names: Vec<String>,
    /// How many turns their chain has had.
    length: u32,
    is_idle: bool,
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
            // The turn may have given them work.
            object.chains.iter_mut().for_each(|chain| chain.is_idle = false);
        }
        if !task.is_timer() {
            return ChainStep::default();
        }
        let before = object.chains.iter().find(|it| it.next == id).map_or(0, |it| it.length);
        let length = if is_idle { 0 } else { before.saturating_add(1) };
        if self.has_run_away(length, is_idle) {
            changes.timers.values_mut().flatten().for_each(|timer| timer.at = timer.at.max(time));
        }
        // One that waits between its turns is watching the time, and may yet act.
        let for_now =
            changes.timers.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.at <= time));
        let names = for_now.map(|(name, _)| name.clone()).take(CHAINS_FOLLOWED).collect();
        ChainStep { names, length, is_idle }
    }

    /// The step's turn has been applied.
    pub fn follow_chain(&self, object: &mut Object, step: ChainStep) {
        let ChainStep { names, length, is_idle } = step;
        let timers = names.iter().filter_map(|name| self.txn.read(&object.space, &timer_row(name)));
        let room = CHAINS_FOLLOWED - object.chains.len();
        object.chains.extend(timers.take(room).map(|next| Chain { next, length, is_idle }));
    }

    fn has_run_away(&self, length: u32, is_idle: bool) -> bool {
        is_idle || length >= self.txn.cx.longest_chain
    }

    pub(super) fn is_runaway(&self, object: &Object, id: TaskId) -> bool {
        object.chains.iter().any(|it| it.next == id && self.has_run_away(it.length, it.is_idle))
    }

    /// Whether a runaway timer is due, and nothing else but the start of effects, which outlive a delete.
    pub fn is_only_spinning(&self, object: &Object, wall: Timestamp) -> bool {
        let is_due = |id: &TaskId| id.due <= object.time(wall);
        let is_runaway = |id| self.is_runaway(object, id);
        let is_effect = |id| matches!(self.task(object, id), Some((Task::Effect { .. }, _)));
        object.chains.iter().any(|chain| is_due(&chain.next) && is_runaway(chain.next)) && {
            let first = self.txn.space(&object.space).under(TASK, None, TASKS_PASSED + 1);
            let due = first.iter().map(|(row, _)| TaskId::of_row(row)).take_while(is_due);
            let due = Vec::from_iter(due);
            due.len() <= TASKS_PASSED && due.into_iter().all(|id| is_runaway(id) || is_effect(id))
        }
    }
}
