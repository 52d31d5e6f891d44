//! Slows the writers of rows that are being copied, so that the copy ends.
//!
//! Each byte written adds to a debt, and each byte that the receiver takes pays off half a byte.
//! Writers wait while the debt is too high. So in the long run changes get at most half of what the
//! stream carries, and the rest of it is progress.

use std::time::Duration;

use roost_types::time::Instant;

use super::Limits;

/// Writers do not wait for a receiver that has taken nothing for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Backpressure {
    /// As of `written_at`. Time pays it too, at the least rate that writers are allowed.
    debt_bytes: usize,
    written_at: Instant,
    /// When the receiver last took something, or the debt began.
    taken_at: Instant,
}

impl Backpressure {
    pub fn on_written(&mut self, now: Instant, limits: Limits, bytes: usize) {
        let paid = (now - self.written_at).as_secs_f64() * limits.least_bytes_per_second as f64;
        self.debt_bytes = self.debt_bytes.saturating_sub(paid as usize);
        if self.debt_bytes == 0 {
            self.taken_at = now;
        }
        (self.debt_bytes, self.written_at) = (self.debt_bytes + bytes, now);
        if now - self.taken_at >= GIVE_UP_AFTER {
            self.waive(limits);
        }
    }

    pub fn on_taken(&mut self, now: Instant, bytes: usize) {
        if bytes > 0 {
            (self.debt_bytes, self.taken_at) = (self.debt_bytes.saturating_sub(bytes / 2), now);
        }
    }

    /// Lets writers go on for now. A receiver that returns then slows them, but does not stop them
    /// until it has paid for all that they wrote without it.
    pub fn waive(&mut self, limits: Limits) {
        self.debt_bytes = self.debt_bytes.min(limits.debt_bytes());
    }

    /// How much more may be written before writers must wait. `None` if nothing holds them.
    pub fn headroom_bytes(&self, now: Instant, limits: Limits) -> Option<usize> {
        let holds = self.debt_bytes > 0 && now - self.taken_at < GIVE_UP_AFTER;
        holds.then(|| limits.debt_bytes().saturating_sub(self.debt_bytes))
    }

    /// If writers must wait: until when, should the receiver take nothing.
    pub fn closed_until(&self, now: Instant, limits: Limits) -> Option<Instant> {
        let excess = self.debt_bytes.checked_sub(limits.debt_bytes())?;
        let wait = Duration::from_secs_f64(excess as f64 / limits.least_bytes_per_second as f64);
        Some((self.written_at + wait).min(self.taken_at + GIVE_UP_AFTER)).filter(|&at| at > now)
    }
}
