//! What a node's leaders have to send.

use bytes::Bytes;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{Delivery, Location, Reply, ReplyTo, Verdict};
use roost_types::trace::TraceId;
use roost_types::wire::objects::ShardLetter;
use roost_types::wire::raft::Condition;
use roost_types::wire::residents::ResidentsLetter;
use roost_types::wire::{Address, Letter, LoadReport};

use crate::messages::EffectTicket;

/// The node takes these after each call. There is a method for each message that a leader may send.
#[derive(Default)]
pub struct OwnerOutputs {
    letters: Vec<(Address, Letter)>,
    pub effects: Vec<EffectRun>,
}

impl OwnerOutputs {
    pub fn drain_letters(&mut self) -> impl Iterator<Item = (Address, Letter)> {
        self.letters.drain(..)
    }

    /// The gateway shows it to no client until any `condition` is met.
    pub(crate) fn reply(&mut self, gateway: NodeId, reply: Reply, condition: Option<Condition>) {
        let letter = match condition {
            Some(condition) => Letter::Provisional(condition, reply),
            None => Letter::Reply(reply),
        };
        self.letters.push((Address::Node(gateway), letter));
    }

    /// Tells a gateway what became of one try of its request.
    pub(crate) fn post_verdict(&mut self, to: ReplyTo, verdict: Verdict) {
        self.letters.push((Address::Node(to.gateway), Letter::verdict(to.try_id, verdict)));
    }

    pub(crate) fn forward(&mut self, shard: ShardId, delivery: Delivery) {
        self.letters.push((Address::Shard(shard), Letter::Delivery(delivery)));
    }

    pub(crate) fn tell_leader(&mut self, shard: ShardId, message: ShardLetter) {
        self.letters.push((Address::Shard(shard), Letter::Shard(message)));
    }

    pub(crate) fn tell_location(&mut self, gateway: NodeId, object: ObjectKey, location: Location) {
        self.letters.push((Address::Node(gateway), Letter::Located(object, location)));
    }

    pub(crate) fn tell_residents(&mut self, node: NodeId, message: ResidentsLetter) {
        self.letters.push((Address::Node(node), Letter::Residents(message)));
    }

    pub(crate) fn tell_load(&mut self, node: NodeId, report: LoadReport) {
        self.letters.push((Address::Node(node), Letter::Load(report)));
    }
}

pub struct EffectRun {
    pub ticket: EffectTicket,
    pub name: String,
    /// The same on every run of this effect, and on no other effect.
    pub key: String,
    pub args: Bytes,
    pub trace: Option<Box<TraceId>>,
}
