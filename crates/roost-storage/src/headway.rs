//! Tells a checkpoint that is slow from one that has hung.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// The thread that writes a checkpoint shares this with the node that waits for it.
#[derive(Clone, Default)]
pub struct Headway(Arc<AtomicBool>);

impl Headway {
    /// One of the checkpoint's steps has ended. They must be finite in number.
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }

    /// Whether any step has ended since the last call.
    pub(super) fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}
