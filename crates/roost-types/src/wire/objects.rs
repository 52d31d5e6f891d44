//! What one shard's leader says to another's.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Pass, Priority};
use crate::codec;
use crate::ids::{ChannelSeq, MoveNumber, ObjectKey, ShardId, Term};
use crate::request::{Answer, AttemptId};
use crate::rows::{Patch, row_cost};
use crate::time::Timestamp;

/// May be lost, repeated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnerMessage {
    pub from: ShardId,
    /// At least that of every entry of the sender that the message speaks of.
    pub epoch: Epoch,
    pub body: OwnerPayload,
}

impl OwnerMessage {
    pub fn priority(&self) -> Priority {
        match self.body {
            OwnerPayload::Chunk { .. } | OwnerPayload::Bearing { is_chunk: true, .. } => {
                Priority::Bulk
            }
            OwnerPayload::Records { .. }
            | OwnerPayload::Received(_)
            | OwnerPayload::Progress { .. }
            | OwnerPayload::WhoHas { .. }
            | OwnerPayload::Swamped { .. }
            | OwnerPayload::Audit(_)
            | OwnerPayload::Audited(..)
            | OwnerPayload::AuditForPassword(_)
            | OwnerPayload::AuditedWithPassword(..)
            | OwnerPayload::Bearing { .. }
            | OwnerPayload::Expected(_)
            | OwnerPayload::EffectOutput(..)
            | OwnerPayload::Has { .. } => Priority::Request,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerPayload {
    /// Encoded `ChannelRecord`s with consecutive numbers.
    Records {
        first: ChannelSeq,
        records: Vec<Bytes>,
    },
    /// Every record up to this one is committed at the receiver.
    Received(ChannelSeq),
    /// Bulk data goes beside the channel, so that it holds no record up.
    Chunk {
        object: ObjectKey,
        transfer: TransferId,
        number: u32,
        pass: Pass,
        chunk: MigrationChunk,
    },
    Progress {
        object: ObjectKey,
        transfer: TransferId,
        progress: ChunkAck,
    },
    /// The mail up to `mark` waits for these objects.
    WhoHas {
        objects: Vec<ObjectKey>,
        mark: MailMark,
    },
    /// Each object with the shard to ask next, or `None` if it is here or would be born here.
    Has {
        objects: Vec<(ObjectKey, Option<ShardId>)>,
        mark: MailMark,
    },
    /// For so long, no request should send the object a message. From wire version 6 on.
    Swamped {
        object: ObjectKey,
        pause: Duration,
    },
    /// The sender has recovered, and leads in this term. It asks what the receiver remembers of their
    /// channels. From wire version 6 on.
    Audit(Term),
    Audited(Term, ChannelCounts),
    /// Takes the place of `Audit`. This and the next three are from wire version 7 on.
    AuditForPassword(AuditId),
    AuditedWithPassword(AuditId, ChannelCounts, Password, AuditStanding),
    /// Another payload, encoded, and the password that it bears.
    Bearing {
        password: Password,
        is_chunk: bool,
        payload: Bytes,
    },
    /// A message was dropped, since it did not bear this.
    Expected(Password),
    /// From an earlier leader of the same shard: an effect's encoded ticket, and its output. From wire
    /// version 7 on.
    EffectOutput(Bytes, Bytes),
}

impl OwnerPayload {
    #[must_use]
    pub fn bearing(self, password: Password) -> Self {
        if password == Password::default() {
            return self;
        }
        let is_chunk = matches!(self, Self::Chunk { .. });
        Self::Bearing { password, is_chunk, payload: codec::encode(&self) }
    }

    /// Undoes [`Self::bearing`].
    pub fn split_password(self) -> Result<(Password, Self), codec::DecodeError> {
        match self {
            Self::Bearing { password, payload, .. } => Ok((password, codec::decode(&payload)?)),
            plain => Ok((Password::default(), plain)),
        }
    }

    /// Whether it would do harm if it came from entries that its sender has lost.
    pub fn needs_password(&self) -> bool {
        matches!(
            self,
            Self::Records { .. } | Self::Received(_) | Self::Chunk { .. } | Self::Progress { .. }
        )
    }
}

/// Drawn at random by each leader that makes an audit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditId(pub u64);

/// What a shard's answer to an audit is worth.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AuditStanding {
    /// Its own audit, if it needed one, has been answered and has found nothing.
    pub is_whole: bool,
    /// How many shards have been put in service, by its map.
    pub enlisted_shards: u32,
}

/// Tells what a shard has sent since its last audit from what it sent before. It is no secret, and is
/// zero until the first audit under wire version 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password(pub u64);

/// One shard's count of the records between it and another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ChannelCounts {
    pub sent: ChannelSeq,
    /// Of those sent.
    pub acknowledged: ChannelSeq,
    pub received: ChannelSeq,
}

impl ChannelCounts {
    /// Whether the other shard remembers a record that this one has no trace of.
    pub fn lack_some_of(self, other: Self) -> bool {
        self.sent < other.received || self.received < other.acknowledged
    }
}

/// Numbers the mail that waits in one shard, in the order in which it came.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MailMark {
    pub term: Term,
    pub number: u64,
}

/// Names a cut. Each export draws its own, above every shard's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The name of the view that the shard's members keep of the cut.
    pub fn pin(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_be_bytes())
    }
}

/// Orders the entries of all shards for a continuous backup: a cause has a lower one than its effects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryStamp {
    /// Rises each time that a backup starts or stops.
    pub run: u32,
    /// About the cluster's time. Zero while no backup runs.
    pub micros: u64,
}

impl EntryStamp {
    pub fn is_running(self) -> bool {
        self.micros > 0
    }

    /// The last of its run within that millisecond.
    #[must_use]
    pub fn at_end_of(self, time: Timestamp) -> Self {
        Self { micros: time.0.saturating_mul(1000).saturating_add(999), ..self }
    }

    /// The time that a gateway with this stamp tells its clients. A stamp that is further ahead than right
    /// clocks can have made it must not mislead them.
    pub fn told_at(self, now: Timestamp) -> Timestamp {
        Timestamp(self.micros / 1000).clamp(now, now + 2 * crate::request::TIME_TOLERANCE)
    }

    #[must_use]
    pub fn next(self, now: Timestamp) -> Self {
        Self { micros: self.micros.saturating_add(1).max(now.0.saturating_mul(1000)), ..self }
    }
}

/// Of two transfers of one object to one shard, the later has the higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId {
    pub move_number: MoveNumber,
    pub invitation: ChannelSeq,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChunkAck {
    /// This many chunks are committed.
    Stored {
        count: u32,
        /// A chunk of this pass came out of turn, and was dropped.
        missed: Option<Pass>,
    },
    Refused,
}

/// Some of an object's rows, and attempts that were made on it.
///
/// It never holds the header, which would make the object live where it arrives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MigrationChunk {
    pub patch: Patch,
    pub attempts: Vec<Attempt>,
}

impl MigrationChunk {
    pub fn bytes(&self) -> usize {
        let rows = self.patch.rows.iter().map(|(key, value)| row_cost(key, value.as_ref()));
        rows.chain(self.attempts.iter().map(Attempt::bytes)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.patch.cleared.is_empty() && self.patch.rows.is_empty() && self.attempts.is_empty()
    }

    /// Takes out about `budget` bytes. Cleared prefixes go first, or they would drop later rows.
    /// Attempts keep their order, since a callback's answer follows its placeholder.
    pub fn split_off(&mut self, budget: usize) -> Self {
        let mut part = Self::default();
        part.patch.cleared = std::mem::take(&mut self.patch.cleared);
        let mut bytes = 0;
        while bytes < budget
            && let Some((key, value)) = self.patch.rows.pop_first()
        {
            bytes += row_cost(&key, value.as_ref());
            part.patch.rows.insert(key, value);
        }
        let mut count = 0;
        while bytes < budget && count < self.attempts.len() {
            bytes += self.attempts[count].bytes();
            count += 1;
        }
        part.attempts.extend(self.attempts.drain(..count));
        part
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The hash of the object's key. It only groups attempts, whose ids are unique anyway.
    pub object: u64,
    pub id: AttemptId,
    pub answer: Answer,
}

impl Attempt {
    pub fn bytes(&self) -> usize {
        48 + self.answer.result.as_ref().map_or_else(codec::encoded_len, Bytes::len)
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::Failure;

    use super::*;
    use crate::ids::Version;
    use crate::time::Timestamp;

    /// Entries and chunks are closed by this size, so a low one would let them outgrow a frame.
    #[test]
    fn the_size_of_an_attempt_covers_its_answer_even_if_that_is_a_refusal() {
        let text = "x".repeat(10_000);
        for result in [Ok(text.clone().into()), Err(Failure::refused("long", text))] {
            let id = AttemptId { stamp: Timestamp(u64::MAX), nonce: u64::MAX };
            let answer = Answer { result, version: Version(u64::MAX) };
            let attempt = Attempt { object: u64::MAX, id, answer };
            assert!(attempt.bytes() >= codec::encoded_len(&attempt));
        }
    }
}
