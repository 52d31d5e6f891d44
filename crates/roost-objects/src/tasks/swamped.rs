//! Slows those who send an object more messages than it can handle, or than its node has effects for.
//!
//! A message that was accepted is never refused. So its receiver tells the sender's shard that it is
//! *swamped*, and for a while that shard refuses the requests that would send it another.

use std::time::Duration;

use roost_api::runtime::Changes;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, ObjectKey, ShardId};
use roost_types::time::Instant;

use super::Tasks;
use crate::gates::HeldOutput;
use crate::messages::OwnerPayload;
use crate::object::Object;

/// As long as any caller waits. A shorter queue is a burst.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// Senders pause for this, and for as long as the wait is too long, so the receiver never runs dry.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const MAX_RECEIVERS: usize = 4096;

/// The receivers that have lately said so, each with the end of its pause.
#[derive(Default)]
pub struct Swamped(Map<ObjectKey, Instant>);

impl Swamped {
    pub fn note(&mut self, now: Instant, receiver: ObjectKey, pause: Duration) {
        if self.0.len() >= MAX_RECEIVERS {
            self.0.clear();
        }
        self.0.insert(receiver, now + pause.min(LONGEST_PAUSE));
    }

    pub fn has(&mut self, now: Instant, receiver: &ObjectKey) -> bool {
        let is_paused = self.0.get(receiver).is_some_and(|&until| now < until);
        if !is_paused {
            self.0.remove(receiver);
        }
        is_paused
    }
}

impl Tasks<'_, '_> {
    /// One to which the changes send a message.
    pub(super) fn swamped_receiver(
        &mut self,
        sender: &Object,
        changes: &Changes,
    ) -> Option<ObjectKey> {
        if self.state.swamped.0.is_empty() {
            return None;
        }
        receivers_of(sender, changes)
            .find(|receiver| self.state.swamped.has(self.txn.cx.now.instant, receiver))
    }

    /// Messages from that shard have just joined the object's queue.
    pub(super) fn slow_sender_if_swamped(&mut self, object: &Object, sender: ShardId) {
        if let Some(excess) = object.mail.foreseen_wait().checked_sub(LONGEST_WAIT) {
            self.tell_swamped(object, sender, SHORTEST_PAUSE + excess);
        }
    }

    /// A message from `sender` has made these changes.
    pub fn slow_sender_of_effects(
        &mut self,
        object: &Object,
        sender: &ObjectKey,
        changes: &Changes,
    ) {
        if !changes.effects.is_empty()
            && self.would_lengthen_effect_backlog(object, changes)
            && let Some(shard) = self.state.addressing.hint(sender)
        {
            self.tell_swamped(object, shard, LONGEST_PAUSE);
        }
    }

    fn tell_swamped(&mut self, object: &Object, shard: ShardId, pause: Duration) {
        let news = OwnerPayload::Swamped { object: object.key.clone(), pause };
        self.output.hold(LogIndex(0), HeldOutput::Message(shard, news.into()));
    }
}

/// Of each message that the changes send.
pub fn receivers_of(sender: &Object, changes: &Changes) -> impl Iterator<Item = ObjectKey> {
    changes.messages.iter().filter_map(|message| {
        ObjectKey::new(sender.key.tenant(), &message.to.class, &message.to.id).ok()
    })
}
