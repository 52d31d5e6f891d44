//! Whether a node is fit to take part in its shards. One that is not falls silent, and they treat
//! it as dead.

use super::roster;
use super::timing::{CHECKPOINT_TIMEOUT, DISK_TIMEOUT, LONGEST_CHECKPOINT};
use crate::context::Context;
use crate::storage::Storage;
use crate::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("its disk is hung: a write to the log has not finished in {DISK_TIMEOUT:?}")]
    Log,
    #[error("its disk is hung: a checkpoint has held up writes for {CHECKPOINT_TIMEOUT:?}")]
    Backlog,
    #[error("its disk is hung: a checkpoint has not finished in {LONGEST_CHECKPOINT:?}")]
    Checkpoint,
    #[error("it has been declared lost or removed, and is fenced for good")]
    Fenced,
}

#[derive(Default)]
pub struct Health {
    pub fault: Option<Fault>,
    /// Since when checkpoints have been behind.
    behind_since: Option<Instant>,
}

impl Health {
    /// Brings `fault` up to date.
    pub fn has_just_failed(&mut self, cx: &Context, storage: &Storage) -> bool {
        let now = cx.now.instant;
        self.behind_since = storage.is_behind().then(|| self.behind_since.unwrap_or(now));
        let has_lasted = |since: Option<Instant>, span| since.is_some_and(|it| now - it >= span);
        let fault = if roster::is_lost(&cx.map, cx.me) {
            Some(Fault::Fenced)
        } else if has_lasted(storage.syncing_since(), DISK_TIMEOUT) {
            Some(Fault::Log)
        } else if has_lasted(storage.checkpointing_since(), LONGEST_CHECKPOINT) {
            Some(Fault::Checkpoint)
        } else {
            has_lasted(self.behind_since, CHECKPOINT_TIMEOUT).then_some(Fault::Backlog)
        };
        let was_well = std::mem::replace(&mut self.fault, fault).is_none();
        match fault {
            Some(fault) if was_well => tracing::error!("this node stands aside, because {fault}"),
            None if !was_well => tracing::info!("the disk works again"),
            _ => {}
        }
        was_well && fault.is_some()
    }
}
