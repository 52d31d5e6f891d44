//! Hash tables that iterate in the same order in every run, a fair queue and a sender's window.

#![expect(clippy::disallowed_types, reason = "these aliases replace the randomly seeded hasher")]

mod fair_lines;
mod window;

pub use fair_lines::{FairLines, Line};
use foldhash::fast::FixedState;
pub use window::SendWindow;

pub type Map<K, V> = std::collections::HashMap<K, V, FixedState>;
pub type Set<K> = std::collections::HashSet<K, FixedState>;

/// Takes a batch for another thread, and leaves room for the next, since growing copies all.
pub fn take_batch<T>(batch: &mut Vec<T>) -> Vec<T> {
    /// Few sizes of block are then in use, and those are in the cache.
    const LEAST_ROOM: usize = 16;

    match batch.len() {
        0 => Vec::new(),
        count => std::mem::replace(batch, Vec::with_capacity(count.max(LEAST_ROOM))),
    }
}
