//! Shares an object's time equally between its calls and its queue of messages and callbacks, while
//! both have more than it can do.

use std::time::Duration;

/// What a turn costs besides its handler.
const TURN_COST: Duration = Duration::from_micros(10);

/// Bounds how long a message waits for calls, after one that was very slow.
const MOST_OWED: Duration = Duration::from_millis(100);

/// The time that messages and callbacks have taken while calls waited, less what calls have had since.
#[derive(Default)]
pub struct CallShare(Duration);

impl CallShare {
    pub fn is_owed(&self) -> bool {
        !self.0.is_zero()
    }

    pub fn on_message_ended(&mut self, took: Duration, calls_wait: bool) {
        self.0 = if calls_wait { MOST_OWED.min(self.0 + took + TURN_COST) } else { Duration::ZERO };
    }

    pub fn on_call_ended(&mut self, took: Duration) {
        self.0 = self.0.saturating_sub(took + TURN_COST);
    }
}
