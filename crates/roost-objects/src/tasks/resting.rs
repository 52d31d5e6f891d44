//! Slows timers that make effects or messages faster than those can be handled.
//!
//! An object *rests* if its timer adds to a full backlog in which it already has unfinished outputs, or
//! if it has very many anywhere. So nobody rests for a first notice to a busy receiver.
//!
//! Neither its alarms nor its own effects and their results then wake it. A call or a message still does,
//! and runs all that is due first. So nothing passes a timer, and no caller waits for the backlog. A new
//! leader finds the object by its alarm, so no rest is stored.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_api::runtime::Changes;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::swamped::receivers_of;
use super::{MailRoom, Task, Tasks};
use crate::object::Object;
use crate::rows::{EFFECT, Lineage, RowsExt, TaskId};

/// Messages that have yet to be handled, and effects that run or wait for a place.
pub const MAX_UNFINISHED_OUTPUTS: usize = 4096;

/// Receivers that are merely new answer within a round trip. The pause doubles from this.
const FIRST_PAUSE: Duration = Duration::from_millis(16);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// By the next review of each object that rests.
#[derive(Default)]
pub struct TimerRests(BTreeMap<(Instant, ObjectKey), TimerRest>);

/// What the timer's turn added, and the pause before the next review.
pub struct TimerRest {
    has_effects: bool,
    receivers: Vec<ObjectKey>,
    pause: Duration,
}

impl TimerRests {
    pub fn wake_at(&self) -> Option<Instant> {
        self.0.keys().next().map(|&(review_at, _)| review_at)
    }
}

impl Tasks<'_, '_> {
    /// One of the object's timers is about to make these changes.
    pub fn slow_timers(&mut self, object: &mut Object, changes: &Changes) {
        let adds_outputs = !changes.effects.is_empty() || !changes.messages.is_empty();
        if adds_outputs && !object.is_resting {
            let (has_effects, receivers) =
                (!changes.effects.is_empty(), receivers_of(object, changes).collect());
            self.rest_if_needed(object, TimerRest { has_effects, receivers, pause: FIRST_PAUSE });
        }
    }

    fn rest_if_needed(&mut self, object: &mut Object, rest: TimerRest) {
        object.is_resting =
            self.has_too_many_outputs(object) || self.is_in_full_backlog(object, &rest);
        if object.is_resting {
            let review_at = self.txn.cx.now.instant + rest.pause;
            self.state.rests.0.insert((review_at, object.key.clone()), rest);
        }
    }

    /// Whether it has earlier outputs where the turn added more, and too many wait there.
    fn is_in_full_backlog(&mut self, object: &Object, rest: &TimerRest) -> bool {
        let now = self.txn.cx.now.instant;
        rest.has_effects && self.places.lock().is_in_overgrown_backlog(&object.key)
            || rest.receivers.iter().any(|to| {
                self.awaits(object, to)
                    && (self.state.swamped.has(now, to)
                        || self.room_for_mail([to.clone()].into_iter()) == MailRoom::None)
            })
    }

    fn has_too_many_outputs(&self, object: &Object) -> bool {
        // A node whose queue is full leaves further effects in their objects, and does not count them.
        let effects = match self.places.lock().is_queue_full() {
            true => self.txn.space(&object.space).under(EFFECT, None, MAX_UNFINISHED_OUTPUTS).len(),
            false => 0,
        };
        self.outputs_under_way(object).max(effects) >= MAX_UNFINISHED_OUTPUTS
    }

    /// Those that end without a step of the object, so that its rest does too.
    fn outputs_under_way(&self, object: &Object) -> usize {
        let messages = object.header.unsent as usize + object.header.awaited as usize;
        messages + self.places.lock().count_of(&object.key)
    }

    /// Queues an effect or its callback. If those woke a resting object, its due timers would ring first,
    /// so one that starts several effects would multiply them.
    pub(super) fn schedule_own(
        &mut self,
        object: &mut Object,
        task: &Task,
        lineage: Option<Lineage>,
    ) -> TaskId {
        match object.is_resting {
            true => self.schedule_after(object, Duration::ZERO, task, lineage),
            false => self.schedule_now(object, task, lineage),
        }
    }

    /// An object whose rest is to be [reviewed](Self::review_rest).
    pub fn next_resting(&mut self) -> Option<(ObjectKey, TimerRest)> {
        let now = self.txn.cx.now.instant;
        let due = self.state.rests.0.first_entry().filter(|it| it.key().0 <= now)?;
        let ((_, object), rest) = due.remove_entry();
        Some((object, rest))
    }

    pub fn review_rest(&mut self, object: &mut Object, rest: TimerRest) {
        if object.is_resting {
            self.rest_if_needed(
                object,
                TimerRest { pause: LONGEST_PAUSE.min(2 * rest.pause), ..rest },
            );
        }
    }
}
