//! Which of a shard's objects have failed work, and how much there is in all.
//!
//! While a shard has none, which is nearly always, nothing looks for any.

use bytes::Bytes;
use roost_api::failed::Cause;
use roost_raft::Leader;
use roost_storage::{Patch, ShardView, Space, SpaceView};
use roost_types::background::{Job, OBJECT_COST};
use roost_types::codec;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::Tasks;
use super::failed::COUNTS_ROW;
use super::queue::Task;
use crate::object::Object;
use crate::rows::{FAILING_OBJECTS, PatchExt, RowsExt, decode};

const WOKEN_AT_ONCE: usize = 16;

/// Pieces of failed work, by [`Cause`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FailedCounts([u64; Cause::ALL.len()]);

/// Release 0.4.0 writes no count for [`Cause::Closing`], and passes over ours.
impl<'de> Deserialize<'de> for FailedCounts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(Cause::ALL.len(), Self::default())
    }
}

impl<'de> Visitor<'de> for FailedCounts {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a count for each cause")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut counts: A) -> Result<Self, A::Error> {
        for cause in Cause::ALL {
            self.0[cause as usize] = match counts.next_element() {
                Err(_) if cause == Cause::Closing => 0,
                count => count?.ok_or_else(|| A::Error::custom("a count is missing"))?,
            };
        }
        Ok(self)
    }
}

impl FailedCounts {
    pub fn of(self, cause: Cause) -> u64 {
        self.0[cause as usize]
    }

    pub fn total(self) -> u64 {
        self.0.into_iter().fold(0, u64::saturating_add)
    }

    pub(crate) fn add(&mut self, cause: Cause) {
        self.0[cause as usize] += 1;
    }

    /// As an object stores them.
    pub(crate) fn object_row(self) -> Option<(Bytes, Bytes)> {
        (self.total() > 0).then(|| (COUNTS_ROW.into(), codec::encode(&self)))
    }

    fn one(cause: Option<Cause>) -> Self {
        Self(Cause::ALL.map(|each| u64::from(Some(each) == cause)))
    }

    /// Saturates, since an edited backup can hold any counts.
    fn replacing(self, old: Self, new: Self) -> Self {
        Self(Cause::ALL.map(|it| self.of(it).saturating_sub(old.of(it)).saturating_add(new.of(it))))
    }
}

impl std::iter::Sum for FailedCounts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, counts| sum.replacing(Self::default(), counts))
    }
}

#[derive(Default)]
pub struct FailedIndex {
    /// The sum of the index's rows.
    total: FailedCounts,
    /// While this leader has yet to try every object's work: the last that it has woken.
    waking: Option<Option<ObjectKey>>,
}

impl FailedIndex {
    pub fn load(log: &Leader<'_>) -> Self {
        let total: FailedCounts = log.space(&FAILING_OBJECTS).read(b"").unwrap_or_default();
        Self { total, waking: (total.total() > 0).then_some(None) }
    }

    pub(super) fn wake_all(&mut self) {
        self.waking = (self.total.total() > 0).then_some(None);
    }

    pub fn validate(&self, index: &SpaceView) {
        let rows = index.under(&[ObjectKey::TAG], None, usize::MAX);
        assert_eq!(self.total, rows.iter().map(|(_, counts)| decode::<FailedCounts>(counts)).sum());
    }

    pub fn total(&self) -> FailedCounts {
        self.total
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.waking.as_ref().map(|_| Instant::default())
    }
}

/// The shard's objects that have failed work, starting after `after`.
pub fn objects_with_failed_work(
    shard: &ShardView,
    after: Option<&ObjectKey>,
    limit: usize,
) -> Vec<ObjectKey> {
    listed(&shard.space(&FAILING_OBJECTS), after, limit)
}

fn listed(index: &impl RowsExt, after: Option<&ObjectKey>, limit: usize) -> Vec<ObjectKey> {
    let rows = index.under(&[ObjectKey::TAG], after.map(|key| &key.as_bytes()[..]), limit);
    rows.into_iter().map(|(row, _)| row.try_into().expect("the row is an object's key")).collect()
}

/// Counts of nothing take no row.
fn store(patch: Patch, row: Bytes, counts: FailedCounts) -> Patch {
    if counts.total() == 0 { patch.remove(row) } else { patch.with(row, &counts) }
}

impl Tasks<'_, '_> {
    /// Reads a row that exists only while there is failed work.
    pub(super) fn read_if_any_failed<T: DeserializeOwned>(
        &self,
        space: &Space,
        row: &[u8],
    ) -> Option<T> {
        (self.state.failed.total.total() > 0).then(|| self.txn.read(space, row)).flatten()
    }

    pub(super) fn failed_counts(&self, object: &ObjectKey) -> FailedCounts {
        self.read_if_any_failed(&FAILING_OBJECTS, object.as_bytes()).unwrap_or_default()
    }

    /// One piece of the object's work had the cause `old`, if any, and now has `new`.
    pub(super) fn recount_failed(
        &mut self,
        object: &Object,
        old: Option<Cause>,
        new: Option<Cause>,
    ) {
        let [old, new] = [old, new].map(FailedCounts::one);
        let counts = self.failed_counts(&object.key).replacing(old, new);
        self.txn.write(&object.space, store(Patch::default(), COUNTS_ROW.into(), counts));
        self.index_failed(&object.key, counts);
    }

    /// Enters the object in the index, or with no counts takes it out.
    pub fn index_failed(&mut self, object: &ObjectKey, counts: FailedCounts) {
        let old = self.failed_counts(object);
        if old != counts {
            let total = self.state.failed.total.replacing(old, counts);
            self.state.failed.total = total;
            let patch = store(Patch::default(), object.as_bytes().clone(), counts);
            self.txn.write(&FAILING_OBJECTS, store(patch, Bytes::new(), total));
        }
    }

    /// The object's rows have come from another shard, or from a backup.
    pub fn adopt_failed_work(&mut self, object: &mut Object) {
        if !object.header.is_partly_imported()
            && let Some(counts) = self.txn.read(&object.space, COUNTS_ROW)
        {
            self.index_failed(&object.key, counts);
            self.begin_review(object);
        }
    }

    /// The next few objects to [review](Self::begin_review). A new leader tries all failed work
    /// again, since its build may run what the last one's could not.
    pub fn next_failing_objects(&mut self) -> Vec<ObjectKey> {
        let now = self.txn.cx.now.instant;
        let has_budget = self.txn.cx.scheduler.allows(Job::Reviews, now);
        let Some(after) = self.state.failed.waking.take_if(|_| has_budget) else {
            return Vec::new();
        };
        let keys = listed(&self.txn.space(&FAILING_OBJECTS), after.as_ref(), WOKEN_AT_ONCE);
        keys.iter().for_each(|_| self.txn.cx.scheduler.charge(Job::Reviews, now, OBJECT_COST));
        self.state.failed.waking = keys.get(WOKEN_AT_ONCE - 1).map(|last| Some(last.clone()));
        keys
    }

    pub fn begin_review(&mut self, object: &mut Object) {
        if object.can_run() {
            let now = object.time(self.txn.cx.now.wall);
            self.schedule(object, now, &Task::ReviewFailed { after: 0 }, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_pass_between_this_release_and_one_with_four_causes() {
        let counts = FailedCounts([1, 2, 300, 4, 0]);
        assert_eq!(decode::<FailedCounts>(&codec::encode(&[1_u64, 2, 300, 4])), counts);
        assert_eq!(decode::<[u64; 4]>(&codec::encode(&counts)), [1, 2, 300, 4]);
        assert!(codec::decode::<FailedCounts>(&[1, 2, 3]).is_err());
    }
}
