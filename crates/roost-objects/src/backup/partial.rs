//! What an export does about the channels to shards that are missing from its cut.
//!
//! A missing shard cannot say which records it had received. It may have acted on any that it had
//! not acknowledged, and even passed the result on to a shard that is in the cut.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_types::ids::{ObjectKey, ShardId};

use crate::messages::{Handoff, MailItem};
use crate::tasks::doubtful_row;

/// Where a partial export may not be exact, for an operator to check.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Doubt {
    #[error(
        "{0:?} was moving to a missing shard. It is here as it left, without its messages and effects"
    )]
    Stranded(ObjectKey),
    #[error("{0:?} had been copied to a missing shard, and is not here")]
    LostInMove(ObjectKey),
    #[error(
        "{receiver:?} has come from a missing shard, and may have had messages of {sender:?} there. An import keeps them as failed work"
    )]
    MayRepeat { sender: ObjectKey, receiver: ObjectKey },
}

#[derive(Default)]
pub(super) struct MissingShards {
    pub shards: BTreeSet<ShardId>,
    /// The objects that were sent there, each with its sender, until one is found in the cut.
    pub stranded: BTreeMap<ObjectKey, (ShardId, Handoff)>,
    /// By receiver, the sender and the mark of each message that was sent there.
    mail: BTreeMap<ObjectKey, Vec<(ObjectKey, Bytes)>>,
    pub doubts: BTreeSet<Doubt>,
}

impl MissingShards {
    /// An object may have gone there, come back, and gone again.
    pub fn on_departure(&mut self, from: ShardId, handoff: Handoff) {
        let age = |it: &Handoff| it.header.move_number;
        if self.stranded.get(&handoff.object).is_none_or(|(_, it)| age(it) < age(&handoff)) {
            self.stranded.insert(handoff.object.clone(), (from, handoff));
        }
    }

    pub fn on_mail(&mut self, sender: &ObjectKey, receiver: &ObjectKey, items: &[MailItem]) {
        let marks = items.iter().map(|item| (sender.clone(), doubtful_row(sender, item)));
        self.mail.entry(receiver.clone()).or_default().extend(marks);
    }

    /// Returns the rows that mark the messages which the object may have had already.
    pub fn on_found(&mut self, object: &ObjectKey) -> Vec<(Bytes, Bytes)> {
        self.stranded.remove(object);
        let mark = |(sender, row)| {
            self.doubts.insert(Doubt::MayRepeat { sender, receiver: object.clone() });
            (row, Bytes::new())
        };
        self.mail.remove(object).into_iter().flatten().map(mark).collect()
    }
}
