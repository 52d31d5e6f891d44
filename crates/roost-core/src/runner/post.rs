//! All that passes between a node and one of its runners.

use bytes::Bytes;
use roost_objects::{Agreement, ArrivedCall, EffectTicket, OwnerMessage, OwnerOutputs, backup};
use roost_raft::{RaftParcel, RaftReport, RunnerId};
use roost_sdk::runtime::Failure;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::prefetch::{prefetch, prefetch_whole};
use roost_types::time::ClockNews;
use roost_types::wire::objects::{Addressee, EntryStamp};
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
    Delivery(ShardId, ArrivedCall),
    Message(Addressee, Box<OwnerMessage>),
    /// Of the message that follows.
    Stamp(EntryStamp),
    EffectDone(EffectTicket, Result<Bytes, Failure>),
    Backup(ShardId, backup::Order),
    Deployed(Agreement),
    Turn(Box<FinishedTurn>),
}

impl OwnerMail {
    /// Takes the first of the mail if it is a call for this object.
    pub(super) fn take_call(
        mail: &mut std::vec::IntoIter<Self>,
        to: (ShardId, &ObjectKey),
    ) -> Option<ArrivedCall> {
        let Self::Delivery(shard, (first, _)) = mail.as_slice().first()? else { return None };
        let is_wanted = (*shard, &first.request.object) == to;
        let Self::Delivery(_, call) = is_wanted.then(|| mail.next())?? else { unreachable!() };
        Self::prefetch_next(mail.as_slice());
        Some(call)
    }

    /// The node's thread wrote the mail, so each piece is asked for a few ahead of its turn.
    #[inline]
    pub(super) fn prefetch_next(mail: &[Self]) {
        if let Some(Self::Delivery(_, (delivery, _))) = mail.get(4) {
            prefetch_whole(&**delivery);
        }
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
