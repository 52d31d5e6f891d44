//! Finds the asks that release 0.4.0 sent, of which only their receivers know, and tells their askers.
//!
//! Each shard walks its objects once after the upgrade, and `finish-upgrade` waits for all of them.
//! Until then no deadline passes. An object that moves in is looked at as it comes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Excluded;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::{Space, SpaceView};
use roost_types::background::{Job, OBJECT_COST};
use roost_types::ids::{ChannelSeq, ObjectKey, ShardId};
use roost_types::time::Instant;

use super::Tasks;
use super::asks::ask_in;
use crate::messages::{MailContents, MailSender};
use crate::rows::{Lineage, OLD_ASKS_FOUND, PROMISE, Presence, RowsExt, TASK, UNSENT, all_under};

const OBJECTS_PER_STEP: usize = 32;

/// A message that waits behind more than these is acknowledged long after the upgrade, and that tells its sender.
const TASKS_SEARCHED: usize = 16;

/// Far less than a batch of messages.
const REPLIES_PER_MAIL: usize = 1024;

const DELIVERY_CHECKED_EVERY: Duration = Duration::from_millis(100);

pub enum OldAskSearch {
    Walking {
        after: Option<Space>,
        told: BTreeSet<ObjectKey>,
    },
    /// Until the mail to those askers has found their shards.
    Addressing(BTreeSet<ObjectKey>, Instant),
    /// Until each shard has acknowledged that record.
    Delivering(Vec<(ShardId, ChannelSeq)>, Instant),
    Done,
}

impl OldAskSearch {
    pub fn load(log: &Leader<'_>) -> Self {
        match log.space(&OLD_ASKS_FOUND).read::<()>(b"") {
            Some(()) => Self::Done,
            None => Self::Walking { after: None, told: BTreeSet::new() },
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        match *self {
            Self::Walking { .. } => Some(Instant::default()),
            Self::Addressing(_, at) | Self::Delivering(_, at) => Some(at),
            Self::Done => None,
        }
    }

    pub fn step(&mut self, tasks: &mut Tasks<'_, '_>) {
        let now = tasks.txn.cx.now.instant;
        if self.wake_at().is_none_or(|at| at > now)
            || !tasks.txn.cx.scheduler.allows(Job::Reviews, now)
            || tasks.txn.is_entry_full()
        {
            return;
        }
        let later = now + DELIVERY_CHECKED_EVERY;
        *self = match std::mem::replace(self, Self::Done) {
            Self::Walking { after, told } => walk(tasks, after, told),
            Self::Addressing(mut told, _) => {
                told.retain(|asker| tasks.state.addressing.has_mail_for(asker, tasks.txn));
                match told.is_empty() {
                    true => Self::Delivering(tasks.channels.last_unacknowledged(tasks.txn), now),
                    false => Self::Addressing(told, later),
                }
            }
            Self::Delivering(mut sent, _) => {
                sent.retain(|&(peer, seq)| !tasks.channels.is_acknowledged(peer, seq));
                if sent.is_empty() { finish(tasks) } else { Self::Delivering(sent, later) }
            }
            Self::Done => Self::Done,
        };
    }
}

fn walk(
    tasks: &mut Tasks<'_, '_>,
    mut after: Option<Space>,
    mut told: BTreeSet<ObjectKey>,
) -> OldAskSearch {
    let (before_objects, now) =
        (Space(Bytes::from_static(&[ObjectKey::TAG])), tasks.txn.cx.now.instant);
    for _ in 0..OBJECTS_PER_STEP {
        let from = Excluded(after.as_ref().unwrap_or(&before_objects));
        let next = tasks.txn.log().next_committed_space(from);
        let Some(key) = next.as_ref().and_then(|it| ObjectKey::try_from(it.0.clone()).ok()) else {
            return match after {
                // A shard with no object has nothing to spare its next leader.
                None => OldAskSearch::Done,
                Some(_) if told.is_empty() => finish(tasks),
                Some(_) => OldAskSearch::Addressing(told, now),
            };
        };
        tasks.txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST);
        if matches!(Presence::of(&tasks.txn.space(&(&key).into())), Presence::Here(_)) {
            told.extend(tasks.tell_askers_of(&key));
        }
        after = next;
    }
    OldAskSearch::Walking { after, told }
}

fn finish(tasks: &mut Tasks<'_, '_>) -> OldAskSearch {
    tasks.txn.put(&OLD_ASKS_FOUND, Bytes::new(), &());
    OldAskSearch::Done
}

/// By asker, the lineage of each reply that the object owes.
fn replies_owed_by(object: &ObjectKey, rows: &SpaceView) -> BTreeMap<ObjectKey, Vec<Lineage>> {
    let all = [PROMISE, UNSENT].into_iter().flat_map(|prefix| all_under(rows, prefix));
    let mut owed = BTreeMap::<_, Vec<_>>::new();
    for (row, value) in all.chain(rows.under(TASK, None, TASKS_SEARCHED)) {
        if let Some((asker, receiver, reply)) = ask_in(object, &row, &value)
            && receiver == *object
        {
            owed.entry(asker).or_default().push(reply);
        }
    }
    owed
}

impl Tasks<'_, '_> {
    /// Returns those that it has told. No receiver can tell which asks have a record, so all are told.
    pub fn tell_askers_of(&mut self, object: &ObjectKey) -> Vec<ObjectKey> {
        let owed = replies_owed_by(object, &self.txn.space(&object.into()));
        for (asker, replies) in &owed {
            for replies in replies.chunks(REPLIES_PER_MAIL) {
                let sender = MailSender { object: object.clone(), shard: self.txn.shard };
                self.dispatch(asker, MailContents::Owed(sender, replies.into()));
            }
        }
        owed.into_keys().collect()
    }
}
