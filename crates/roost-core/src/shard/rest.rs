//! Which leaders a flush passes over.
//!
//! One is passed over if nothing has happened to it since its last flush, and none of its timers is
//! due.

use super::leadership::Leadership;
use super::ledger::Ledger;
use crate::time::Instant;

#[derive(Clone, Copy, Default)]
pub enum Rest {
    /// The next flush may find work.
    #[default]
    None,
    /// No flush finds any before then, unless the leader is [stirred](Leadership::stir).
    Idle(Instant),
}

impl Leadership {
    /// Something has happened that the next flush must see.
    pub fn stir(&mut self) {
        self.rest = Rest::None;
    }

    /// Decides whether this flush passes it over. With `is_due`, one of the node's timers is.
    pub fn plan_flush(&mut self, now: Instant, is_due: bool) {
        if is_due || !self.is_plain() || matches!(self.rest, Rest::Idle(until) if until <= now) {
            self.rest = Rest::None;
        }
    }

    /// Follows a flush that did not pass it over.
    pub fn begin_rest(&mut self, ledger: &Ledger) {
        if self.is_plain() {
            self.rest = Rest::Idle(self.next_timer(ledger));
        }
    }

    pub fn wake_at(&self, ledger: &Ledger) -> Instant {
        match self.rest {
            Rest::Idle(until) if self.is_plain() => until,
            _ => self.next_timer(ledger),
        }
    }

    /// Whether it does nothing but replicate. All else depends on more than its own inputs.
    fn is_plain(&self) -> bool {
        let is_changing = self.needs_review || self.needs_roll_call || self.handover.is_some();
        let is_copying = self.followers.iter().any(|follower| follower.transfer.is_some());
        self.is_serving && !is_changing && !is_copying && self.slowed_until.is_none()
    }
}
