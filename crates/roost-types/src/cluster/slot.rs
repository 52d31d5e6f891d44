//! The directory's slots. An id's slot depends on the id alone, so it never changes.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ids::{ObjectKey, SiteId};

/// Spreads ids over a site's shards. Most shard counts divide it.
const SPREAD: u64 = 240;
const PLAIN_GROUPS: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// Picks the site: the hash of the name after the id's last `@`, or else a small number.
    pub group: u64,
    /// Picks the shard within the site.
    pub spread: u8,
}

impl Slot {
    pub fn of(object: &ObjectKey) -> Self {
        let hash = object.stable_hash();
        let group = match object.id().rsplit_once('@') {
            Some((_, site)) => Self::group_of_site(site),
            None => hash / SPREAD % PLAIN_GROUPS,
        };
        Self { group, spread: (hash % SPREAD) as u8 }
    }

    /// What the slot of the object with this hash [picks](Self::pick), whatever its group.
    pub(super) fn pick_by_hash<T: Copy>(hash: u64, choices: &[T]) -> Option<T> {
        Self { group: 0, spread: (hash % SPREAD) as u8 }.pick(choices)
    }

    /// Whether its ids name no site.
    pub fn is_plain(self) -> bool {
        self.group < PLAIN_GROUPS
    }

    /// The slots of every `step`th group of plain ids.
    pub(super) fn plain(first_group: usize, step: usize) -> impl Iterator<Item = Self> {
        let groups = (first_group as u64..PLAIN_GROUPS).step_by(step);
        groups.flat_map(Self::in_group)
    }

    pub fn in_group(group: u64) -> impl Iterator<Item = Self> {
        (0..SPREAD as u8).map(move |spread| Self { group, spread })
    }

    pub fn group_of_site(name: &str) -> u64 {
        xxh3_64(name.as_bytes())
    }

    /// The site of a group that is named after none. Each added site takes an even share from all
    /// the earlier ones, and no other group changes its site.
    pub(super) fn site(self, founding_sites: usize, sites: usize) -> SiteId {
        let group = self.group.to_le_bytes();
        let takes = |site: &u64| xxh3_64_with_seed(&group, *site).is_multiple_of(site + 1);
        let added = (founding_sites as u64..sites as u64).rev().find(takes);
        SiteId(added.unwrap_or(self.group % founding_sites as u64) as u16)
    }

    pub fn pick<T: Copy>(self, choices: &[T]) -> Option<T> {
        usize::from(self.spread).checked_rem(choices.len()).map(|position| choices[position])
    }
}
