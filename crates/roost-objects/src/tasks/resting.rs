//! Slows timers that make effects or messages faster than those can be handled.
//!
//! An object whose timers keep adding to such a backlog *rests*: neither its alarms nor its own effects and
//! their results wake it. A call or a message still does, and runs all that is due first. So nothing passes a
//! timer, and no caller waits for the backlog. A new leader finds the object by its alarm, so no rest is stored.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_api::runtime::Changes;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;

use super::swamped::receivers_of;
use super::{MailRoom, Task, Tasks};
use crate::object::Object;
use crate::rows::{Lineage, TaskId};

const REVIEWED_EVERY: Duration = Duration::from_secs(1);
/// Receivers that are merely new answer within a round trip. The pause doubles from this.
const MAIL_REVIEWED_AFTER: Duration = Duration::from_millis(16);

/// An object may add so many effects and messages to one backlog before it rests. A rest can make it
/// miss a deadline of its own, and an order that sends a reminder is no flood.
const ADDED_FREELY: usize = 8;

/// Both have the objects that have added to a backlog which lasts, whether they rest yet or not.
#[derive(Default)]
pub struct TimerRests {
    by_next_review: BTreeMap<(Instant, ObjectKey), TimerRest>,
    added: BTreeMap<ObjectKey, usize>,
}

struct TimerRest {
    /// Since the last review.
    pause: Duration,
    cause: RestCause,
}

enum RestCause {
    Swamped(ObjectKey),
    /// The node has too many.
    Effects,
    /// The shard has no room for mail to some of these, which may be out of reach.
    Mail(Vec<ObjectKey>),
}

impl TimerRests {
    pub fn wake_at(&self) -> Option<Instant> {
        self.by_next_review.keys().next().map(|&(review_at, _)| review_at)
    }

    fn add(&mut self, object: ObjectKey, cause: RestCause, now: Instant, pause: Duration) {
        self.by_next_review.insert((now + pause, object), TimerRest { pause, cause });
    }
}

impl Tasks<'_, '_> {
    /// One of the object's timers has made these changes.
    pub fn slow_timers(&mut self, object: &mut Object, changes: &Changes) {
        if !object.is_resting
            && let Some(cause) = self.cause_to_rest(object, changes)
        {
            let rests = &mut self.state.rests;
            if !rests.added.contains_key(&object.key) {
                let is_for_mail = matches!(cause, RestCause::Mail(_));
                let pause = if is_for_mail { MAIL_REVIEWED_AFTER } else { REVIEWED_EVERY };
                rests.add(object.key.clone(), cause, self.txn.cx.now.instant, pause);
            }
            let added = rests.added.entry(object.key.clone()).or_default();
            *added += changes.effects.len() + changes.messages.len();
            object.is_resting = *added > ADDED_FREELY
                || !changes.effects.is_empty()
                    && self.places.lock().is_backlog_near_twice_its_limit();
        }
    }

    fn cause_to_rest(&mut self, object: &Object, changes: &Changes) -> Option<RestCause> {
        if let Some(receiver) = self.swamped_receiver(object, changes) {
            return Some(RestCause::Swamped(receiver));
        }
        if !changes.effects.is_empty()
            && self.would_lengthen_effect_backlog(object, changes)
            && self.places.lock().is_backlog_overgrown()
        {
            return Some(RestCause::Effects);
        }
        let has_room = self.room_for_mail(receivers_of(object, changes)) == MailRoom::Enough;
        (!has_room).then(|| RestCause::Mail(receivers_of(object, changes).collect()))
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

    /// An object whose rest is over.
    pub fn next_rested(&mut self) -> Option<ObjectKey> {
        let now = self.txn.cx.now.instant;
        loop {
            let due =
                self.state.rests.by_next_review.first_entry().filter(|it| it.key().0 <= now)?;
            let ((_, object), rest) = due.remove_entry();
            let goes_on = match &rest.cause {
                RestCause::Swamped(receiver) => self.state.swamped.has(now, receiver),
                RestCause::Mail(receivers) => self.state.addressing.is_crowded_by(receivers, now),
                RestCause::Effects => self.places.lock().is_backlog_overgrown(),
            };
            if !goes_on {
                self.state.rests.added.remove(&object);
                return Some(object);
            }
            self.state.rests.add(object, rest.cause, now, REVIEWED_EVERY.min(2 * rest.pause));
        }
    }
}
