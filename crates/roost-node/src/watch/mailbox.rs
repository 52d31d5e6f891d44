//! What other threads leave for the watches' own.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Condvar, Mutex};
use roost_core::watch::WatchInput;

/// Its thread empties it about every millisecond, whatever handlers do.
#[derive(Default)]
pub struct Mailbox {
    inputs: Mutex<Vec<WatchInput>>,
    has_knock: AtomicBool,
    filled: Condvar,
}

impl Mailbox {
    pub fn push(&self, input: WatchInput) {
        self.inputs.lock().push(input);
        self.filled.notify_one();
    }

    /// Has its thread run a round, even with no input.
    pub fn knock(&self) {
        let _inputs = self.inputs.lock();
        self.filled.notify_one();
        self.has_knock.store(true, Relaxed);
    }

    pub fn wait(&self) {
        let is_idle = |inputs: &mut Vec<_>| inputs.is_empty() && !self.has_knock.load(Relaxed);
        self.filled.wait_while(&mut self.inputs.lock(), is_idle);
    }

    /// Swaps the inputs into `empty`.
    pub fn take(&self, empty: &mut Vec<WatchInput>) {
        self.has_knock.store(false, Relaxed);
        std::mem::swap(&mut *self.inputs.lock(), empty);
    }
}
