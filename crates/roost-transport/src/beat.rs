//! When [far links](roost_types::cluster::ClusterMap::is_far_link) are read and written.
//!
//! They are many, and each has little to say. Served as each packet came, they would cost a wake-up
//! apiece. So a busy node serves them in rounds that are a beat apart. A quiet one never waits.

use std::time::Duration;

use roost_types::time::Instant;

pub const BEAT: Duration = Duration::from_millis(1);
/// A node is busy once its rounds are this far ahead of their beats.
const BURST: Duration = BEAT.saturating_mul(16);

/// Kept by whoever serves the far links, real or simulated.
#[derive(Default)]
pub struct Beat {
    /// The latest, which may be yet to come.
    round: Instant,
    /// When all rounds so far would have ended, had each taken a beat.
    spent_until: Instant,
}

impl Beat {
    /// The round that serves what comes `now`.
    pub fn round_for(&mut self, now: Instant) -> Instant {
        if self.round < now {
            self.round = now.max(self.rests_until());
            self.spent_until = self.spent_until.max(self.round) + BEAT;
        }
        self.round
    }

    /// No further round begins before this.
    pub fn rests_until(&self) -> Instant {
        self.spent_until - BURST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many rounds serve a thousand packets that are so far apart, and the longest wait.
    fn serve(beat: &mut Beat, start: Instant, gap: Duration) -> (usize, Duration) {
        let packets = (0..1000).map(|nth| start + gap * nth);
        let mut rounds = Vec::from_iter(packets.map(|at| (at, beat.round_for(at))));
        let longest = rounds.iter().map(|&(at, round)| round - at).max().unwrap();
        rounds.dedup_by_key(|(_, round)| *round);
        (rounds.len(), longest)
    }

    #[test]
    fn a_busy_node_goes_round_once_a_beat_and_a_quiet_one_never_waits() {
        let (mut beat, start) = (Beat::default(), Instant(1 << 40));
        assert_eq!(serve(&mut beat, start, BEAT / 10), (117, BEAT - BEAT / 10));
        assert_eq!(serve(&mut beat, start + BEAT * 101, BEAT), (1000, Duration::ZERO));
    }
}
