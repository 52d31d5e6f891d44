//! Hash tables that iterate in the same order in every run, a fair queue and a sender's window.

#![expect(clippy::disallowed_types, reason = "these aliases replace the randomly seeded hasher")]

mod fair_lines;
mod window;

pub use fair_lines::{FairLines, Line};
use foldhash::fast::FixedState;
pub use window::SendWindow;

pub type Map<K, V> = std::collections::HashMap<K, V, FixedState>;
pub type Set<K> = std::collections::HashSet<K, FixedState>;
