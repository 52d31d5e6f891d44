//! The handle by which a room's tasks and threads reach its state.

use std::ops::Deref;

/// Usable from any thread. A room lasts as long as its process, so a clone counts no reference,
/// for which all threads would write to one cache line.
pub struct Room<State: 'static>(&'static State);

impl<State> Room<State> {
    pub(crate) fn new(state: State) -> Self {
        Self(Box::leak(Box::new(state)))
    }
}

impl<State> Clone for Room<State> {
    fn clone(&self) -> Self {
        Self(self.0)
    }
}

impl<State> Deref for Room<State> {
    type Target = State;

    fn deref(&self) -> &State {
        self.0
    }
}
