//! What has come from a peer, and which acknowledgement that calls for.

use std::time::Duration;

use roost_types::time::Instant;
use roost_types::wire::packet::{Ack, Path, StartId, Winner};

use super::window::Arrived;

#[derive(Default)]
pub(super) struct AckTracker {
    arrived: Arrived,
    owed: Option<Owed>,
    /// The highest packet that has come by the planned path, as a repeat or not.
    planned_seq: u64,
    /// Of the latest race, and when it came.
    winner: Option<(Winner, Instant)>,
}

#[derive(Clone, Copy)]
struct Owed {
    seq: u64,
    arrived: Instant,
    /// When it goes alone, if ever.
    due: Option<Instant>,
}

impl AckTracker {
    /// Returns whether the packet is new. Its acknowledgement may wait for `delay`, or for ever.
    pub fn admit(
        &mut self,
        now: Instant,
        start: StartId,
        seq: u64,
        delay: Option<Duration>,
    ) -> bool {
        if !self.arrived.admit(start, seq) {
            return false;
        }
        let due = self.due().into_iter().chain(delay.map(|delay| now + delay)).min();
        if seq == self.arrived.highest(start) {
            self.owed = Some(Owed { seq, arrived: now, due });
        } else if let Some(owed) = &mut self.owed {
            owed.due = due;
        }
        true
    }

    /// Whether the packet is later than all that have come.
    pub fn is_latest(&mut self, start: StartId, seq: u64) -> bool {
        seq > self.arrived.highest(start)
    }

    pub fn on_planned_path(&mut self, seq: u64) {
        self.planned_seq = self.planned_seq.max(seq);
    }

    /// One copy of a raced packet has come. It wins if it is the first, or within its `handicap`.
    pub fn judge(&mut self, now: Instant, seq: u64, path: Path, handicap: Option<Duration>) {
        let wins = self.winner.is_none_or(|(winner, at)| {
            seq > winner.seq || seq == winner.seq && handicap.is_some_and(|it| now <= at + it)
        });
        if wins {
            self.winner = Some((Winner { seq, path }, now));
        }
    }

    /// When an acknowledgement has to leave.
    pub fn due(&self) -> Option<Instant> {
        self.owed?.due
    }

    pub fn take_ack(&mut self, now: Instant) -> Option<Ack> {
        let Owed { seq, arrived, .. } = self.owed.take()?;
        let waited_micros = (now - arrived).as_micros().try_into().unwrap_or(u32::MAX);
        let planned_lag = seq.saturating_sub(self.planned_seq);
        Some(Ack { seq, planned_lag, waited_micros, winner: self.winner.map(|(winner, _)| winner) })
    }

    /// The peer has restarted, or may have. What arrived is still remembered.
    pub fn owe_nothing(&mut self) {
        (self.owed, self.winner, self.planned_seq) = (None, None, 0);
    }
}
