//! Stretches of keys that hold many marks of removed rows and no row, so that a scan can jump them.
//!
//! A mark stays until a merge takes it to the last level, and a consumed queue or a deleted object
//! leaves millions. Passing them one by one would hold the node's thread up past its leases.

use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use lsm_tree::{InternalValue, Result};
use roost_sdk::runtime::{Direction, KeyRange};
use serde::{Deserialize, Serialize};

use super::runs::Runs;

/// The keys between two rows, neither included. No row lies between them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Gap {
    /// Empty if no row comes before the gap.
    pub after: Bytes,
    /// `None` if no row follows it.
    pub before: Option<Bytes>,
}

impl Gap {
    pub fn range(&self) -> KeyRange<'_> {
        (Excluded(&self.after), self.before.as_deref().map_or(Unbounded, Excluded))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.after < *key && self.ends_after(key)
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.before.as_deref().is_none_or(|before| key < before)
    }
}

/// In order, and without overlaps. One that is missing makes scans slower, never wrong.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Gaps(pub Vec<Gap>);

/// What a scan meets.
pub(super) enum Step {
    Row(InternalValue),
    Mark,
    Jump,
}

impl Step {
    pub fn into_row(self) -> Option<InternalValue> {
        match self {
            Self::Row(row) => Some(row),
            Self::Mark | Self::Jump => None,
        }
    }
}

impl Gaps {
    pub fn around(&self, key: &[u8]) -> Option<&Gap> {
        self.last_that_begins_before(key).filter(|gap| gap.contains(key))
    }

    /// Whether the key's row is at either end of a gap.
    pub fn is_bounded_by(&self, key: &[u8]) -> bool {
        self.last_that_begins_before(key).is_some_and(|gap| gap.before.as_deref() == Some(key))
            || self.0.binary_search_by(|gap| (*gap.after).cmp(key)).is_ok()
    }

    /// Each of `wider` takes the place of the gaps that lie within it.
    pub fn widened_by(mut self, wider: Self) -> Self {
        let is_within = |gap: &Gap| {
            let begun = wider.0.partition_point(|wide| wide.after <= gap.after);
            wider.0[..begun].last().is_some_and(|wide| wide.ends_after(&gap.after))
        };
        self.0.retain(|gap| !is_within(gap));
        self.0.extend(wider.0);
        self.0.sort_by(|one, other| one.after.cmp(&other.after));
        assert!(self.0.is_sorted_by(|one, next| !one.ends_after(&next.after)), "gaps overlap");
        self
    }

    fn last_that_begins_before(&self, key: &[u8]) -> Option<&Gap> {
        self.0[..self.0.partition_point(|gap| *gap.after < *key)].last()
    }

    /// Goes through the range. A scan that meets no mark pays nothing for the gaps.
    pub fn walk<'a>(
        &'a self,
        runs: &'a Runs,
        range: KeyRange<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Step>> {
        let mut entries = Some(runs.range(range));
        std::iter::from_fn(move || {
            let entry = match direction {
                Direction::Ascending => entries.as_mut()?.next()?,
                Direction::Descending => entries.as_mut()?.next_back()?,
            };
            Some(entry.map(|entry| {
                if !entry.is_tombstone() {
                    return Step::Row(entry);
                }
                let Some(gap) = self.around(&entry.key.user_key) else { return Step::Mark };
                let rest = match direction {
                    Direction::Ascending => gap.before.as_deref().map(|it| (Included(it), range.1)),
                    Direction::Descending => Some((range.0, Included(&gap.after[..]))),
                };
                entries = rest.map(|rest| runs.range(rest));
                Step::Jump
            }))
        })
    }
}
