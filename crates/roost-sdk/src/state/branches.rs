//! Tells a list's entries from equal ones that it had before a delete, a restore or a recovery.
//!
//! A list begins a *branch* with its first push, and with its first after each restore or recovery. That is
//! named by the object's version and the count of recoveries, and an entry's mark includes the name.

use std::sync::LazyLock;

use super::{Field, FieldType, Table};

/// No field of a tenant's can have this name.
pub const BRANCHES_FIELD: &str = "~branches";

/// Each page reads them all. A follower whose branch is forgotten hears that the list was replaced.
const MOST_BRANCHES: usize = 16;

/// Its first position, its name, and a value that each restore and each recovery changes.
type Branch = (u64, u64, Option<u64>);

/// Of one list, oldest first.
pub(super) struct Branches(Vec<Branch>);

impl Branches {
    /// Zero for entries that a migration or an earlier release pushed.
    pub fn name_at(&self, position: u64) -> u64 {
        self.0.iter().rfind(|&&(first, ..)| first <= position).map_or(0, |&(_, name, _)| name)
    }
}

impl Field {
    pub(super) fn branches(&self) -> Branches {
        Branches(self.branch_table().get(self.name).unwrap_or_default())
    }

    pub(super) fn branch_if_due(&self, position: u64) {
        let Some(version) = self.draft.version.get() else { return };
        let (restored_from, recoveries) = (self.draft.restored_from(), self.draft.recoveries());
        let past = (restored_from.is_some() || recoveries > 0)
            .then(|| restored_from.unwrap_or(0).wrapping_add(recoveries));
        if position > 0 && past.is_none() {
            return;
        }
        let Branches(mut branches) = self.branches();
        if position == 0 || branches.last().is_none_or(|&(.., last)| last != past) {
            branches.drain(..branches.len().saturating_sub(MOST_BRANCHES - 1));
            branches.push((position, (version + 1) ^ recoveries.reverse_bits(), past));
            self.branch_table().insert(self.name, &branches);
        }
    }

    fn branch_table(&self) -> Table<String, Vec<Branch>> {
        static TYPE: LazyLock<FieldType> =
            LazyLock::new(|| FieldType::of::<Table<String, Vec<Branch>>>(BRANCHES_FIELD));
        Field::new(&self.draft, &TYPE).into()
    }
}
