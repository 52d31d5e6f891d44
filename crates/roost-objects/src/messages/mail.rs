//! What is addressed to an object rather than to a shard.

use bytes::Bytes;
use roost_api::runtime::{Call, Failure, Message};
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::trace::TraceId;
use serde::{Deserialize, Serialize};

use crate::rows::{Lineage, LineageStep};

/// What the channel carries from shard to shard until it finds its object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mail {
    pub to: ObjectKey,
    pub contents: MailContents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MailContents {
    Batch(MailSender, Vec<MailItem>),
    /// The receiver has handled the last batch.
    Acknowledgement(MailSender),
    /// As disk format 1 has it, which knows only one way for an effect to fail.
    PlainEffectResult(EffectTicket, Result<Bytes, String>),
    EffectResult(EffectTicket, Result<Bytes, Failure>),
    /// The last batch waits behind a failed message.
    HeldUp(MailSender),
    /// They go ahead of the messages that are held up.
    Replies(MailSender, Vec<MailItem>),
    RepliesReceived(MailSender),
    /// The sender has yet to give the replies with these lineages. From wire version 8 on, as are the next two.
    Owed(MailSender, Vec<Lineage>),
    /// The sender's deadline waits for an ask that may have been answered.
    WhatIsOwed(MailSender),
    NothingOwed(MailSender),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MailSender {
    pub object: ObjectKey,
    pub shard: ShardId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MailItem {
    /// As disk format 1 has them, without a lineage.
    PlainMessage(Message),
    PlainReply(Call),
    Message(Message, Lineage),
    Reply(Call, Lineage),
    TracedMessage(Message, Lineage, TraceId),
    TracedReply(Call, Lineage, TraceId),
}

impl MailItem {
    pub fn message(message: Message, lineage: Lineage) -> Self {
        match lineage.trace {
            None => Self::Message(message, lineage),
            Some(trace) => Self::TracedMessage(message, lineage, trace),
        }
    }

    /// `None` unless it is an ask.
    pub fn lineage_of_reply_to_it(&self) -> Option<Lineage> {
        let (Self::Message(message, lineage) | Self::TracedMessage(message, lineage, _)) = self
        else {
            return None;
        };
        message.reply.is_some().then(|| lineage.then(LineageStep::Reply))
    }

    pub fn is_reply(&self) -> bool {
        matches!(self, Self::PlainReply(_) | Self::Reply(..) | Self::TracedReply(..))
    }

    pub fn reply(call: Call, lineage: Lineage) -> Self {
        match lineage.trace {
            None => Self::Reply(call, lineage),
            Some(trace) => Self::TracedReply(call, lineage, trace),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EffectTicket {
    pub shard: ShardId,
    pub object: ObjectKey,
    /// Its key, which unlike its id is not reused after the object is deleted.
    pub(crate) key: String,
    pub(crate) id: u64,
    pub(crate) run: u32,
}
