//! Whether a watch's last answer may still pass for the present one.
//!
//! It may only while it keeps being proved. So no cause of a stall needs to be noticed: a lost
//! owner, a long queue and a handler that hangs all end in a proof that does not come. Drivers
//! are told when each proof ends, and compare that with their own clock whenever they speak for a watch.

use std::time::Duration;

use roost_types::time::Instant;

use crate::proof::VersionProof;
use crate::snapshot::FRESH_FOR;

/// How long a watch outlasts its proof, which covers a failover. With the proof's own time and the
/// wait for the next review, an answer is called stalled before it is 5 s old.
const GRACE: Duration = Duration::from_millis(2750);

/// A watch that has been in doubt for this long is as stale as a snapshot read may be.
const LONGEST_DOUBT: Duration = Duration::from_secs(2);

/// Until when the watches that are settled on a copy with this proof are current.
pub fn settled_until(proof: &VersionProof) -> Instant {
    proof.fresh_until() + GRACE
}

pub struct Currency {
    fresh_until: Instant,
    /// Until then, `fresh_until` only limits the wait for a first answer.
    has_proof: bool,
    /// Since when a newer version has been known, or polls have failed.
    doubted_since: Option<Instant>,
}

impl Currency {
    /// For a new watch, whose first answer may take as long as any other.
    pub fn new(now: Instant) -> Self {
        Self { fresh_until: now + FRESH_FOR, has_proof: false, doubted_since: None }
    }

    /// The answer's version is one that a snapshot read could be given until `fresh_until`.
    pub fn prove(&mut self, fresh_until: Instant) {
        let earlier = if self.has_proof { self.fresh_until } else { fresh_until };
        *self =
            Self { fresh_until: earlier.max(fresh_until), has_proof: true, doubted_since: None };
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

    pub fn current_until(&self) -> Instant {
        let proved = self.fresh_until + GRACE;
        self.doubted_since.map_or(proved, |since| proved.min(since + LONGEST_DOUBT))
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.current_until()
    }
}
