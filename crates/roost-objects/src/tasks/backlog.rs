//! Bounds what an object keeps while its work fails, by holding back the turns that would add more.
//!
//! Requests are shed first. Timers and messages are put off later, which in turn fills their
//! senders' backlogs, so the pressure ends at a client. Requests are also shed while their node has
//! more effects than it can finish.

use roost_api::runtime::{Changes, Completion, Failure};

use super::queue::Task;
use super::swamped::receivers_of;
use super::{MailRoom, Tasks};
use crate::object::Object;

/// In unsent messages and pieces of failed work together.
pub(super) const BACKLOG_FOR_REQUESTS: u64 = 100_000;

/// Requests alone never bring an object this far, so they cannot make a ring of objects wait for
/// each other.
const BACKLOG_FOR_TASKS: u64 = 2 * BACKLOG_FOR_REQUESTS;

impl Tasks<'_, '_> {
    pub fn has_room_for_request(&self, object: &Object, changes: &Changes) -> bool {
        let is_mail_full = !changes.messages.is_empty() && self.channels.is_full();
        let is_node_full =
            adds_work(changes) && self.would_lengthen_effect_backlog(object, changes);
        !is_mail_full && !is_node_full && self.has_room(object, changes, BACKLOG_FOR_REQUESTS)
    }

    /// A message counts too, since the effect of a request often comes a few messages later.
    pub(super) fn would_lengthen_effect_backlog(&self, object: &Object, changes: &Changes) -> bool {
        let places = self.places.lock();
        let must_wait =
            || !changes.effects.iter().all(|it| places.has_spare_for(&object.key, &it.name));
        places.is_backlog_full_for(&object.key) && (!changes.messages.is_empty() || must_wait())
    }

    pub fn room_for_messages(&mut self, object: &Object, changes: &Changes) -> MailRoom {
        match self.swamped_receiver(object, changes) {
            Some(_) => MailRoom::None,
            None => self.room_for_mail(receivers_of(object, changes)),
        }
    }

    /// Fails the turn of a task that has to be put off.
    pub fn check_backlog(
        &self,
        object: &Object,
        task: &Task,
        turn: Completion,
    ) -> Result<Completion, Failure> {
        // The sender may be waiting for this message to be handled before it takes any more.
        let may_drain = || matches!(task, Task::Message { from, .. } if self.awaits(object, from));
        if self.has_room(object, &turn.changes, BACKLOG_FOR_TASKS) || may_drain() {
            return Ok(turn);
        }
        let detail = format!("its object has {BACKLOG_FOR_TASKS} messages and effects waiting");
        Err(Failure::TooLarge(detail))
    }

    pub fn has_room(&self, object: &Object, changes: &Changes, limit: u64) -> bool {
        let backlog =
            || self.failed_counts(&object.key).total().saturating_add(object.header.unsent.into());
        !adds_work(changes) || backlog() < limit
    }
}

fn adds_work(changes: &Changes) -> bool {
    !changes.messages.is_empty() || !changes.effects.is_empty()
}
