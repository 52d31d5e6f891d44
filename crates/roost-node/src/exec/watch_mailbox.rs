//! What other threads leave for the watches' own.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use roost_core::watch::WatchInput;

/// Its thread empties it about every millisecond, whatever handlers do.
#[derive(Default)]
pub struct Mailbox {
    inputs: Mutex<Vec<WatchInput>>,
    filled: Condvar,
}

impl Mailbox {
    pub fn push(&self, input: WatchInput) {
        self.inputs.lock().push(input);
        self.filled.notify_one();
    }

    pub fn wait(&self, at_most: Duration) {
        self.filled.wait_while_for(&mut self.inputs.lock(), |inputs| inputs.is_empty(), at_most);
    }

    /// Swaps the inputs into `empty`.
    pub fn take(&self, empty: &mut Vec<WatchInput>) {
        std::mem::swap(&mut *self.inputs.lock(), empty);
    }
}
