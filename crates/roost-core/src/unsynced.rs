//! Holds provisional replies until this node has synced their entry.
//!
//! A gateway counts such a reply as its leader's copy of the entry. The runner makes it as it seals
//! the entry, and it waits here, so that it leaves in the very round in which the sync ends.
//!
//! It may leave after its leader has stepped down. That is as if the sync had been quick and the
//! network slow, since every later vote of this node is behind the entry in its log.

use roost_objects::UnsyncedReplies;
use roost_raft::Shards;
use roost_types::Context;
use roost_types::wire::{Address, Message};

use crate::outbox::Outbox;

/// They are bounded, as what a leader may leave uncommitted is.
#[derive(Default)]
pub struct Unsynced(Vec<UnsyncedReplies>);

impl Unsynced {
    pub fn add(&mut self, replies: impl Iterator<Item = UnsyncedReplies>) {
        self.0.extend(replies);
    }

    /// Three followers can commit an entry too, so a slow disk here holds nothing up.
    pub fn release(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards) {
        let synced = shards.storage().synced();
        let is_due =
            |it: &mut UnsyncedReplies| it.record <= synced || shards.is_committed(it.entry);
        for UnsyncedReplies { since, replies, .. } in self.0.extract_if(.., is_due) {
            cx.counters.provisional_replies += replies.len() as u64;
            for (gateway, mut message) in replies {
                if let Message::Provisional(_, reply) | Message::ProvisionalRead(.., reply) =
                    &mut message
                {
                    reply.timing.commit += cx.now.instant - since;
                }
                out.post(Address::Node(gateway), message);
            }
        }
    }
}
