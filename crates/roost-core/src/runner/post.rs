//! All that passes between a node and one of its runners.

use bytes::Bytes;
use roost_api::runtime::Failure;
use roost_objects::{Agreement, ArrivedCall, EffectTicket, OwnerMessage, OwnerOutputs, backup};
use roost_raft::{RaftParcel, RaftReport, RunnerId};
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::prefetch::{prefetch, prefetch_whole};
use roost_types::request::Delivery;
use roost_types::time::{ClockNews, Instant};
use roost_types::wire::objects::EntryStamp;
use roost_types::{Counters, NodeView};

use crate::turn::FinishedTurn;

/// What has come for a runner's shards, with the node's state as it was after the last of it came.
pub struct Parcel {
    pub(super) view: NodeView,
    pub(super) raft: RaftParcel,
    pub(super) mail: Vec<OwnerMail>,
}

impl Parcel {
    /// How many calls and other messages for objects it holds.
    pub fn calls(&self) -> usize {
        self.mail.len()
    }
}

pub(crate) enum OwnerMail {
    /// With when the node had it, so that its wait in the post counts as time in the queue.
    Delivery(ShardId, (Delivery, Instant)),
    Message(ShardId, OwnerMessage),
    /// Of the message that follows.
    Stamp(EntryStamp),
    EffectDone(EffectTicket, Result<Bytes, Failure>),
    Backup(ShardId, backup::Order),
    AuditWithout(ShardId, Vec<ShardId>),
    Deployed(Agreement),
    Turn(Box<FinishedTurn>),
}

impl OwnerMail {
    /// Takes the next piece of mail, if that is a call of this object.
    #[inline]
    pub(super) fn take_call(
        mail: &mut std::vec::IntoIter<Self>,
        object: (ShardId, &ObjectKey),
    ) -> Option<ArrivedCall> {
        let Self::Delivery(shard, (delivery, _)) = mail.as_slice().first()? else { return None };
        ((*shard, &delivery.request.object) == object).then_some(())?;
        let Some(Self::Delivery(_, (delivery, arrived))) = mail.next() else { unreachable!() };
        Self::prefetch_next(mail.as_slice());
        Some((delivery.into(), arrived))
    }

    /// The node's thread wrote the mail, so each piece is asked for a few ahead of its turn.
    #[inline]
    pub(super) fn prefetch_next(mail: &[Self]) {
        mail.get(3).into_iter().for_each(prefetch_whole);
        if let Some(Self::Delivery(_, (delivery, _))) = mail.get(1) {
            prefetch(&delivery.request.object.as_bytes()[..], 1);
        }
    }
}

/// What a runner wants sent, with the state of its shards as it was after the last of that was made.
pub struct Report {
    pub(crate) from: RunnerId,
    pub(crate) raft: RaftReport,
    pub(crate) outputs: OwnerOutputs,
    pub(crate) counters: Counters,
    pub(crate) clock: ClockNews,
    pub(crate) mail_taken: usize,
}

impl Report {
    /// What its runner has done since the last one.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Whether it has anything for the node to send.
    pub fn has_outputs(&self) -> bool {
        self.raft.has_outputs() || !self.outputs.is_empty()
    }
}
