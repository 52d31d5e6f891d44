//! What a node's leaders have to send.

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_storage::RecordSeq;
use roost_types::codec;
use roost_types::collections::take_batch;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{Delivery, Location, ReplyTo, Verdict};
use roost_types::time::Instant;
use roost_types::trace::TraceId;
use roost_types::wire::broadcast::Broadcast;
use roost_types::wire::objects::{EntryStamp, Epoch, OwnerMessage, OwnerPayload};
use roost_types::wire::raft::EntryId;
use roost_types::wire::residents::DirectoryMessage;
use roost_types::wire::{Address, HotSpot, LoadReport, Message};

use crate::messages::EffectTicket;

/// The node takes these after each call. There is a method for each message that a leader may send.
#[derive(Default)]
pub struct OwnerOutputs {
    messages: Vec<(Address, Message)>,
    unsynced: Vec<UnsyncedReplies>,
    pub effects: Vec<EffectRun>,
    /// At least that of every entry of these leaders, and of every message that they have had.
    stamp: EntryStamp,
}

impl OwnerOutputs {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.unsynced.is_empty() && self.effects.is_empty()
    }

    pub fn take(&mut self) -> Self {
        let Self { messages, unsynced, effects, stamp } = self;
        let (unsynced, effects) = (std::mem::take(unsynced), std::mem::take(effects));
        Self { messages: take_batch(messages), unsynced, effects, stamp: *stamp }
    }

    pub fn stamp(&self) -> EntryStamp {
        self.stamp
    }

    pub fn raise_stamp(&mut self, stamp: EntryStamp) {
        self.stamp = self.stamp.max(stamp);
    }

    pub fn drain_messages(&mut self) -> impl Iterator<Item = (Address, Message)> {
        self.messages.drain(..)
    }

    pub fn drain_unsynced(&mut self) -> impl Iterator<Item = UnsyncedReplies> {
        self.unsynced.drain(..)
    }

    pub(crate) fn reply(&mut self, (gateway, reply): (NodeId, Message)) {
        self.messages.push((Address::Node(gateway), reply));
    }

    pub(crate) fn reply_once_synced(
        &mut self,
        now: Instant,
        (entry, record): (EntryId, RecordSeq),
        reply: (NodeId, Message),
    ) {
        match self.unsynced.last_mut().filter(|last| last.entry == entry) {
            Some(last) => last.replies.push(reply),
            None => self.unsynced.push(UnsyncedReplies {
                entry,
                record,
                since: now,
                replies: vec![reply],
            }),
        }
    }

    /// Tells a gateway what became of one try of its request.
    pub(crate) fn post_verdict(&mut self, to: ReplyTo, verdict: Verdict) {
        self.messages.push((Address::Node(to.gateway), Message::verdict(to.try_id, verdict)));
    }

    pub(crate) fn forward(&mut self, shard: ShardId, delivery: Delivery) {
        self.messages.push((Address::Shard(shard), Message::Delivery(delivery)));
    }

    pub(crate) fn tell_leader(&mut self, shard: ShardId, message: OwnerMessage) {
        let message = match self.stamp.run {
            0 => Message::Shard(message),
            _ => Message::Stamped(self.stamp, message),
        };
        self.messages.push((Address::Shard(shard), message));
    }

    /// This node no longer leads the effect's shard. Unless the next leader hears, it runs the effect
    /// again after its timeout. It is told of no failure, which a repeated message would count twice.
    pub fn pass_on_result(&mut self, ticket: &EffectTicket, result: Result<Bytes, Failure>) {
        if let Ok(output) = result {
            let body = OwnerPayload::EffectOutput(codec::encode(ticket), output);
            let message = OwnerMessage { from: ticket.shard, epoch: Epoch::default(), body };
            self.tell_leader(ticket.shard, message);
        }
    }

    pub(crate) fn tell_location(&mut self, gateway: NodeId, object: ObjectKey, location: Location) {
        self.messages.push((Address::Node(gateway), Message::Located(object, location)));
    }

    pub(crate) fn tell_residents(&mut self, node: NodeId, message: DirectoryMessage) {
        self.messages.push((Address::Node(node), Message::Residents(message)));
    }

    pub(crate) fn tell_behind(&mut self, gateway: NodeId, shard: ShardId) {
        self.messages.push((Address::Node(gateway), Message::Behind(shard, None)));
    }

    pub(crate) fn broadcast(&mut self, node: NodeId, events: Broadcast) {
        self.messages.push((Address::Node(node), Message::Broadcast(events.into())));
    }

    pub(crate) fn tell_load(&mut self, node: NodeId, report: LoadReport) {
        self.messages.push((Address::Node(node), Message::Load(report)));
    }

    pub(crate) fn tell_hot_spots(&mut self, node: NodeId, spots: Vec<HotSpot>) {
        self.messages.push((Address::Node(node), Message::HotSpots(spots)));
    }
}

/// Provisional replies that must not leave the node before their entry is synced there, or committed.
pub struct UnsyncedReplies {
    pub entry: EntryId,
    /// The entry's, in the node's log.
    pub record: RecordSeq,
    pub since: Instant,
    /// Each with its gateway.
    pub replies: Vec<(NodeId, Message)>,
}

pub struct EffectRun {
    pub ticket: EffectTicket,
    pub name: String,
    /// The same on every run of this effect, and on no other effect.
    pub key: String,
    pub args: Bytes,
    /// Whether a callback will read its output.
    pub is_awaited: bool,
    /// From then on any owner may run it again, and tell the callback that it has failed for good.
    pub next_run_at: Instant,
    pub trace: Option<Box<TraceId>>,
}
