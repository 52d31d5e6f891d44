//! Tells a planned path that is really slow from one that has only lost a race.
//!
//! Jitter, a lost packet or a busy peer can each make a link take a detour. So a probe of the planned
//! path is given a head start, and the path is slow only if a packet that leaves later by the
//! detour still arrives first. A busy peer is as late for both.

use std::time::Duration;

use roost_types::time::Instant;
use roost_types::wire::packet::Ack;

/// Beyond the jitter of a network on which 10 ms can be had at all.
const HEAD_START: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Trial {
    #[default]
    Idle,
    /// The packet `probe` has left by the planned path.
    Begun { probe: u64, at: Instant },
    /// And `chaser` by the detour, once the head start was over.
    Chased { probe: u64, chaser: u64 },
    /// It stays so until the link is back on its planned path.
    Slow,
}

impl Trial {
    pub fn on_probe(&mut self, now: Instant, seq: u64) {
        if *self == Self::Idle {
            *self = Self::Begun { probe: seq, at: now };
        }
    }

    /// When a packet should leave, to be the chaser.
    pub fn chase_at(self) -> Option<Instant> {
        let Self::Begun { at, .. } = self else { return None };
        Some(at + HEAD_START)
    }

    pub fn on_packet(&mut self, now: Instant, seq: u64) {
        if let Self::Begun { probe, at } = *self
            && now >= at + HEAD_START
        {
            *self = Self::Chased { probe, chaser: seq };
        }
    }

    pub fn on_ack(&mut self, ack: Ack) {
        if let Self::Chased { probe, chaser } = *self
            && ack.seq >= chaser
        {
            let has_arrived = ack.seq.saturating_sub(ack.planned_lag) >= probe;
            *self = if has_arrived { Self::Idle } else { Self::Slow };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packet 5 is the probe, and packet 6 leaves so much later and is acknowledged.
    fn trial(after: Duration, planned_lag: u64) -> Trial {
        let (mut trial, now) = (Trial::Idle, Instant(0));
        trial.on_probe(now, 5);
        trial.on_packet(now + after, 6);
        trial.on_ack(Ack { seq: 6, planned_lag, waited_micros: 0, winner: None });
        trial
    }

    #[test]
    fn a_path_is_slow_only_if_it_loses_in_spite_of_its_head_start() {
        assert_eq!(trial(HEAD_START, 2), Trial::Slow);
        assert_eq!(trial(HEAD_START, 1), Trial::Idle);
        assert_ne!(trial(HEAD_START / 2, 2), Trial::Slow);
    }
}
