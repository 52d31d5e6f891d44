//! Keeps a confinement in force for a shard until all that its object has left there is gone.
//!
//! An object that moves or is deleted leaves its answers, its unfinished work, the record that carries
//! its rows, and entries that a backup has yet to ship. A new member would be sent all of those. So the shard
//! counts the confinement once more, under a row that says what it waits for, and any later leader ends it.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_api::runtime::Rows;
use roost_raft::Leader;
use roost_storage::{ShardView, SpaceView};
use roost_types::ids::{ChannelSeq, LogIndex, ObjectKey, ShardId, SiteId};
use roost_types::request::AttemptId;
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use super::Migrations;
use super::confinement::count_confinement;
use crate::channel::outbox_row;
use crate::object::Object;
use crate::rows::{
    AWAITED, EFFECT, FAILED, GenerationId, HELD_MAIL, LINGERING, OUTBOX, Presence, RowsExt,
    SHIPPING, Shipping, TASK, UNSENT, row,
};
use crate::tasks::decode_task;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Keys last for many minutes, and failed work for days.
const REVIEW_SELDOM: Duration = Duration::from_secs(30);
const REVIEWS_AT_ONCE: usize = 64;
const TASKS_LOOKED_AT: usize = 256;

/// What one stay of an object has left.
#[derive(Serialize, Deserialize)]
struct Remains {
    sites: Vec<SiteId>,
    record: Option<(ShardId, ChannelSeq)>,
    /// Set by the first review that finds no work, since the turn that deletes an object is answered afterwards.
    last: Option<LastRemains>,
}

/// Anything later is of another use of the id.
#[derive(Serialize, Deserialize)]
struct LastRemains {
    attempt: Option<AttemptId>,
    keys: Vec<GenerationId>,
    entry: LogIndex,
}

/// When each row of [`LINGERING`] is next reviewed.
pub struct Lingering(BTreeSet<(Instant, ObjectKey)>);

impl Lingering {
    pub fn load(log: &Leader<'_>, now: Instant) -> Self {
        let rows = log.space(&LINGERING).under(b"", None, usize::MAX).into_iter();
        Self(rows.map(|(row, _)| (now, row.try_into().expect("it is an object's key"))).collect())
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.0.first().map(|&(at, _)| at)
    }
}

/// The confinement that the id last had here, if that is still in force.
pub fn lingering_sites(shard: &ShardView, key: &ObjectKey) -> Option<Vec<SiteId>> {
    remains_of(&shard.space(&LINGERING), key).pop().map(|it| it.sites)
}

fn remains_of(rows: &SpaceView, key: &ObjectKey) -> Vec<Remains> {
    rows.read(key.as_bytes()).unwrap_or_default()
}

impl Migrations<'_, '_> {
    /// An object that is confined to `sites`, or its copy, is about to go. `record` carries it.
    pub fn linger(
        &mut self,
        key: &ObjectKey,
        sites: &[SiteId],
        record: Option<(ShardId, ChannelSeq)>,
    ) {
        if sites.is_empty() {
            return;
        }
        let now = self.txn.cx.now.instant;
        self.attempts.forget_in_time(now, key);
        let mut all = remains_of(&self.txn.space(&LINGERING), key);
        if all.is_empty() {
            self.state.lingering.0.insert((now + REVIEW_EVERY, key.clone()));
        }
        all.push(Remains { sites: sites.to_vec(), record, last: None });
        count_confinement(self.txn, sites, 1);
        self.store_remains(key, &all);
    }

    /// A deleted object would take its answers and its work along, with no confinement to say where.
    pub(super) fn is_held_by_remains(&self, object: &Object) -> bool {
        object.header.confined_to.is_empty() && self.lingers(&object.key)
    }

    fn lingers(&self, key: &ObjectKey) -> bool {
        self.state.lingering.wake_at().is_some()
            && self.txn.space(&LINGERING).get(key.as_bytes()).is_some()
    }

    /// For an order that lifts the id's confinement.
    pub(super) fn stop_lingering(&mut self, key: &ObjectKey) {
        if self.lingers(key) {
            for Remains { sites, .. } in remains_of(&self.txn.space(&LINGERING), key) {
                count_confinement(self.txn, &sites, -1);
            }
            self.store_remains(key, &[]);
        }
    }

    pub fn review_lingering(&mut self) {
        let now = self.txn.cx.now.instant;
        for _ in 0..REVIEWS_AT_ONCE {
            if self.txn.is_entry_full() || self.state.lingering.wake_at().is_none_or(|at| at > now)
            {
                break;
            }
            let (_, key) = self.state.lingering.0.pop_first().expect("one is due");
            let pause =
                if self.attempts.is_read() { self.review(&key) } else { Some(REVIEW_EVERY) };
            self.state.lingering.0.extend(pause.map(|pause| (now + pause, key)));
        }
    }

    /// Returns how long to wait for the next review, unless nothing is left.
    fn review(&mut self, key: &ObjectKey) -> Option<Duration> {
        let keys = match Presence::of(&self.txn.space(&key.into())) {
            Presence::Here(header) => Vec::from_iter(header.keys.ids()),
            Presence::Left(_) | Presence::Unknown => Vec::new(),
        };
        let (mut left, mut pause, mut has_changed) = (Vec::new(), None, false);
        for mut remains in remains_of(&self.txn.space(&LINGERING), key) {
            if remains.last.is_none() && self.has_work(key) {
                pause = pause.or(Some(REVIEW_SELDOM));
                left.push(remains);
                continue;
            }
            has_changed |= remains.last.is_none();
            let last = remains.last.get_or_insert_with(|| LastRemains {
                attempt: self.attempts.of(key, None).last().map(|it| it.id),
                keys: keys.clone(),
                entry: self.txn.last_write(&LINGERING).max(self.txn.log().committed()),
            });
            let has_answers =
                self.attempts.of(key, None).next().is_some_and(|it| Some(it.id) <= last.attempt);
            if has_answers {
                self.attempts.forget_in_time(self.txn.cx.now.instant, key);
            }
            let is_unsent = remains.record.is_some_and(|(peer, seq)| {
                self.txn.space(&OUTBOX).get(&outbox_row(peer, seq)).is_some()
            });
            let shipped = self.txn.read::<Shipping>(&SHIPPING, b"").and_then(|it| it.shipped);
            let wait =
                if has_answers || is_unsent || shipped.is_some_and(|it| it.index < last.entry) {
                    REVIEW_EVERY
                } else if last.keys.iter().any(|it| keys.contains(it)) {
                    REVIEW_SELDOM
                } else {
                    count_confinement(self.txn, &remains.sites, -1);
                    has_changed = true;
                    continue;
                };
            pause = Some(pause.map_or(wait, |it: Duration| it.min(wait)));
            left.push(remains);
        }
        if has_changed {
            self.store_remains(key, &left);
        }
        pause
    }

    /// Work begets work, so that of the id's next use counts too. Timers end with a delete.
    fn has_work(&self, key: &ObjectKey) -> bool {
        let (rows, mail) = (self.txn.space(&key.into()), row(&[key.as_bytes(), &[0]]));
        let tasks = rows.under(TASK, None, TASKS_LOOKED_AT);
        [EFFECT, FAILED, UNSENT, AWAITED].iter().any(|kind| !rows.under(kind, None, 1).is_empty())
            || !self.txn.space(&HELD_MAIL).under(&mail, None, 1).is_empty()
            || tasks.len() == TASKS_LOOKED_AT
            || tasks.iter().any(|(_, task)| !decode_task(task).0.0.is_timer())
    }

    fn store_remains(&mut self, key: &ObjectKey, all: &[Remains]) {
        let row = bytes::Bytes::copy_from_slice(key.as_bytes());
        match all {
            [] => self.txn.remove(&LINGERING, row),
            all => self.txn.put(&LINGERING, row, &all),
        };
    }
}
