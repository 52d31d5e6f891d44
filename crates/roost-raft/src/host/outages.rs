//! Tells a peer that keeps going down from one that has merely been down.

use std::time::Duration;

use roost_types::time::Instant;

/// So many outages, each within [`MEMORY`] of the last, make a peer unreliable for that long.
const TOO_MANY: u32 = 3;
const MEMORY: Duration = Duration::from_secs(300);

/// Returns that are closer together are one: a restart shows as a new incarnation, and then as an answer.
const SAME_RETURN: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Outages {
    count: u32,
    last_return: Instant,
}

impl Outages {
    /// The peer has restarted, or answers again after a silence.
    pub fn on_return(&mut self, now: Instant) {
        if self.count == 0 || now - self.last_return >= SAME_RETURN {
            *self = Self { count: self.recent(now) + 1, last_return: now };
        }
    }

    pub fn are_frequent(&self, now: Instant) -> bool {
        self.recent(now) >= TOO_MANY
    }

    fn recent(&self, now: Instant) -> u32 {
        if now - self.last_return < MEMORY { self.count } else { 0 }
    }
}
