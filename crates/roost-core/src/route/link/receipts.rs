//! What has come from a peer, and which acknowledgements that calls for.

use std::time::Duration;

use super::packet::{Ack, Epoch, Path, Urgency};
use super::window::Arrived;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Receipts {
    arrived: Arrived,
    owed: Option<Owed>,
    /// The peer's latest round of second copies.
    round: u64,
    /// Seen since the last flush.
    hedged: Option<Hedged>,
}

#[derive(Clone, Copy)]
struct Owed {
    seq: u64,
    path: Path,
    arrived: Instant,
    /// When it goes alone, if ever.
    due: Option<Instant>,
}

/// A second copy has come.
#[derive(Clone, Copy)]
pub(super) struct Hedged {
    pub seq: u64,
    pub path: Path,
    /// Its first copy has not come, or that one's acknowledgement has left in vain.
    pub is_earned: bool,
}

/// The outside of a parcel.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub epoch: Epoch,
    pub seq: u64,
    pub urgency: Urgency,
    pub path: Path,
}

impl Receipts {
    /// Returns whether the parcel is new. Its acknowledgement may wait for `delay`, or for ever.
    pub fn admit(&mut self, now: Instant, label: Label, delay: Option<Duration>) -> bool {
        let Label { epoch, seq, urgency, path } = label;
        let is_new = self.arrived.admit(epoch, seq);
        let highest = self.arrived.highest(epoch);
        if let Urgency::Hedge { round } = urgency {
            if round >= self.round {
                let is_earned = is_new || self.due().is_none();
                (self.round, self.hedged) = (round, Some(Hedged { seq: highest, path, is_earned }));
            }
            return is_new;
        }
        let overtaken = self.hedged.as_mut().filter(|_| path == Path::Direct && seq == highest);
        let has_caught_up = overtaken.map(|hedged| hedged.is_earned = false).is_some();
        let due = self.due().or(delay.map(|delay| now + delay));
        if seq == highest && (is_new || has_caught_up) {
            self.owed = Some(Owed { seq, path, arrived: now, due });
        } else if let Some(owed) = &mut self.owed {
            owed.due = due;
        }
        is_new
    }

    pub fn is_latest(&mut self, label: Label) -> bool {
        label.seq == self.arrived.highest(label.epoch)
    }

    /// When an acknowledgement has to leave.
    pub fn due(&self) -> Option<Instant> {
        self.owed?.due
    }

    /// The path by which one is owed.
    pub fn owed_by(&self) -> Option<Path> {
        self.owed.map(|owed| owed.path)
    }

    pub fn take_ack(&mut self, now: Instant, path: Path) -> Option<Ack> {
        let Owed { seq, arrived, .. } = self.owed.take_if(|owed| owed.path == path)?;
        Some(Ack { seq, waited_micros: (now - arrived).as_micros().try_into().unwrap_or(u32::MAX) })
    }

    pub fn take_hedged(&mut self) -> Option<Hedged> {
        self.hedged.take()
    }

    /// The peer has restarted, or may have. What arrived is still remembered.
    pub fn owe_nothing(&mut self) {
        (self.owed, self.round, self.hedged) = (None, 0, None);
    }
}
