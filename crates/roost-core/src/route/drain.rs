//! When a drained node may stop without losing what others send through it.
//!
//! Once it leads nothing, it tells its peers who leads instead and that they should avoid it. It
//! goes on passing messages along until none has needed that for a while. A node that limps says the same.

use std::time::Duration;

use roost_types::time::Instant;

/// Longer than any round trip, so the news has arrived and what crossed it has too.
const QUIET: Duration = Duration::from_millis(400);
/// Some peer may have no other way.
const LONGEST: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum DrainState {
    #[default]
    Serving,
    /// It has told its peers to avoid it, but only until it is well or must lead again.
    Limping,
    /// Waits for its shards to be handed over.
    Draining,
    Announced {
        at: Instant,
        last_needed: Instant,
    },
}

impl DrainState {
    /// A message for another has come this way.
    pub fn on_needed(&mut self, now: Instant) {
        if let Self::Announced { last_needed, .. } = self {
            *last_needed = now;
        }
    }

    pub fn is_over(self, now: Instant) -> bool {
        matches!(self, Self::Announced { at, last_needed } if now >= (last_needed + QUIET).min(at + LONGEST))
    }
}
