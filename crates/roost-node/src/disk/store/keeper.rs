//! Keeps a table's file for as long as it may be read, and then frees it in slices.
//!
//! A file system may discard a deleted file's blocks in one command, which the syncs of every log
//! on the disk then wait for.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lsm_tree::Table;

const SLICE_BYTES: usize = 2 << 20;

/// The store's own hold on every table, so that no view is ever the last to let go of one. Views
/// are dropped on the node's thread too, which must not wait for the disk.
#[derive(Default)]
pub(super) struct Keepers(Vec<Arc<Keeper>>);

impl Keepers {
    pub fn keep(&mut self, table: Table) -> Arc<Keeper> {
        Arc::clone(self.0.push_mut(Arc::new(Keeper(table))))
    }

    /// Blocks while it frees the tables that nothing reads any more.
    pub fn release_unread(&mut self) {
        self.0.retain(|keeper| Arc::strong_count(keeper) > 1);
    }
}

/// The tree deletes a table that it has merged once this handle has gone.
pub(super) struct Keeper(Table);

impl Keeper {
    fn shrink(&self) -> io::Result<()> {
        let file = File::options().write(true).open(&*self.0.path)?;
        let length = usize::try_from(file.metadata()?.len()).unwrap_or_default();
        (0..length).step_by(SLICE_BYTES).rev().try_for_each(|rest| file.set_len(rest as u64))
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        // The tree marks a table only when a list without it is durable.
        if self.0.is_deleted.load(Ordering::Acquire) {
            // If this fails, the file is merely freed all at once.
            drop(self.shrink());
        }
    }
}
