//! What sets the timers and calls of schedules apart from an object's others.
//!
//! A schedule outlasts its object's expiry. Its calls wait for no other work, and no other work waits
//! for them. While one has failed, further times add none, as during an outage.

use std::collections::BTreeMap;

use roost_api::hidden::{SCHEDULE_METHOD, SCHEDULE_TIMER, sender_of_scheduled};
use roost_api::runtime::{Address, Message, Timer};
use roost_types::ids::ObjectKey;

use super::Tasks;
use super::queue::{Task, timer_row};
use crate::object::Object;
use crate::rows::{Lineage, TaskId, all_under, decode};

impl Tasks<'_, '_> {
    pub fn send_scheduled(&mut self, object: &mut Object, lineage: Lineage, message: Message) {
        let Address { class, id } = sender_of_scheduled(&message.call.method);
        let from = ObjectKey::new(object.key.tenant(), &class, &id).ok();
        // Release 0.5.0 would show the method that sender.
        let Some(from) = from.filter(|_| self.txn.cx.map.wire_9_in_force()) else {
            return self.send_message(object, lineage, message);
        };
        if self.blocker_of(object, &from).is_none() {
            self.schedule_now(object, &Task::Message { from, message }, Some(lineage));
            object.mail.on_arrival();
        }
    }

    /// As the changes that would set them again.
    pub fn schedule_timers(&self, object: &Object) -> BTreeMap<String, Option<Timer>> {
        let (space, prefix) = (self.txn.space(&object.space), timer_row(SCHEDULE_TIMER));
        let timer_of = |id: TaskId| match self.task(object, id)?.0 {
            Task::Own { timer: Some(name), call, .. } if call.method == SCHEDULE_METHOD => {
                Some((name, Some(Timer { at: id.due, call })))
            }
            _ => None,
        };
        all_under(&space, &prefix).filter_map(|(_, id)| timer_of(decode(&id))).collect()
    }
}
