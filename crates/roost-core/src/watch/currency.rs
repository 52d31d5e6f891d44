//! Whether a watch's last answer may still pass for the present one.
//!
//! It may only while it keeps being proved. So no cause of a stall needs to be noticed: a lost
//! owner, a long queue and a handler that hangs all end in a proof that does not come.

use std::time::Duration;

use roost_types::time::Instant;

use crate::snapshot::FRESH_FOR;

/// How long a watch outlasts its proof, which covers a failover. With the proof's own time and the
/// wait for the next review, an answer is called stalled before it is 5 s old.
const GRACE: Duration = Duration::from_millis(2750);

/// A watch that has been in doubt for this long is as stale as a snapshot read may be.
const LONGEST_DOUBT: Duration = Duration::from_secs(2);

pub struct Currency {
    fresh_until: Instant,
    /// Since when a newer version has been known, or polls have failed.
    doubted_since: Option<Instant>,
}

impl Currency {
    /// For a new watch, whose first answer may take as long as any other.
    pub fn new(now: Instant) -> Self {
        Self { fresh_until: now + FRESH_FOR, doubted_since: None }
    }

    /// The answer's version is one that a snapshot read could be given until `fresh_until`.
    pub fn prove(&mut self, fresh_until: Instant) {
        *self = Self { fresh_until: self.fresh_until.max(fresh_until), doubted_since: None };
    }

    pub fn doubt(&mut self, now: Instant) {
        self.doubted_since.get_or_insert(now);
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.fresh_until
    }

    pub fn needs_proof(&self, now: Instant) -> bool {
        !self.is_fresh(now) || self.doubted_since.is_some()
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.fresh_until + GRACE
            || self.doubted_since.is_some_and(|since| now - since >= LONGEST_DOUBT)
    }
}
