//! When a troubled link is probed next: soon at first, and later only as often as it is worth.

use std::time::Duration;

use crate::time::Instant;

const FIRST_GAP: Duration = Duration::from_millis(10);
pub(super) const LAST_GAP: Duration = Duration::from_millis(500);
/// A detour that carries this many packets between two probes is probed more often.
const PACKETS_PER_PROBE: u32 = 16;
const BUSY_GAP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Probes {
    pub at: Instant,
    gap: Duration,
    /// Packets that have gone round since the last probe.
    detoured: u32,
}

impl Probes {
    /// The link has changed its path.
    pub fn restart(&mut self, now: Instant) {
        *self = Self { at: now + FIRST_GAP, gap: FIRST_GAP / 2, detoured: 0 };
    }

    pub fn on_detoured_packet(&mut self) {
        self.detoured = self.detoured.saturating_add(1);
    }

    /// Requests wait for a silent peer, so it is given up more slowly than a direct path.
    pub fn on_probe(&mut self, now: Instant, is_silent: bool) {
        let is_busy = std::mem::take(&mut self.detoured) >= PACKETS_PER_PROBE;
        let gap = match (is_silent, is_busy) {
            (true, _) => self.gap * 2,
            (false, true) => (self.gap / 2).max(BUSY_GAP),
            (false, false) => self.gap * 4,
        };
        self.gap = gap.clamp(FIRST_GAP, LAST_GAP);
        self.at = now + self.gap;
    }
}
