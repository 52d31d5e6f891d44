//! The rules for a deadline that waits, which a cluster and a test's `World` share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::runtime::Timestamp;

/// A timer may set itself again without end, so a deadline waits this long for steps in all.
pub const STEPS_WAITED_FOR: Duration = Duration::from_secs(60);

/// Why a call or a message has to wait.
pub const IS_CLOSING: &str = "the object is past its deadline, and is finishing its work";

/// A run of turns that may have been delayed, and that set timers. A cluster stores it.
///
/// An object numbers its timers as they are set.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delay {
    /// The last number that had been given before the first of those turns, and before the last.
    before_first: u64,
    before_last: u64,
    last_at: Timestamp,
}

impl Delay {
    /// With one more turn, at `time`. No timer has a number above `last_number` yet.
    pub fn after(
        earlier: Option<Self>,
        is_closing: bool,
        time: Timestamp,
        last_number: u64,
    ) -> Self {
        let earlier = earlier.filter(|it| is_closing || time <= it.last_at + STEPS_WAITED_FOR);
        let before_first = earlier.map_or(last_number, |it| it.before_first);
        Self { before_first, before_last: last_number, last_at: time }
    }

    /// For the same timers under other numbers, which keep their order.
    #[must_use]
    pub fn renumbered(self, new: impl Fn(u64) -> u64) -> Self {
        Self { before_first: new(self.before_first), before_last: new(self.before_last), ..self }
    }

    /// Whether the timer with this number waits for the steps, if it would delete its object.
    pub fn holds_deadline(self, number: u64, due: Timestamp) -> bool {
        number <= self.before_last && due <= self.last_at + STEPS_WAITED_FOR
    }

    pub fn has_step(self, number: u64) -> bool {
        number > self.before_first
    }
}
