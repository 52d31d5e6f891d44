//! Hash tables that iterate in the same order in every run.

#![expect(clippy::disallowed_types, reason = "these aliases replace the randomly seeded hasher")]

use foldhash::fast::FixedState;

pub type Map<K, V> = std::collections::HashMap<K, V, FixedState>;
pub type Set<K> = std::collections::HashSet<K, FixedState>;
