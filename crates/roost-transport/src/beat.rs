//! When [far links](roost_types::cluster::ClusterMap::is_far_link) are read and written.
//!
//! They are many, and each has little to say. Served as each packet came, they would cost a wake-up
//! apiece. So a node serves them in rounds that are a beat apart. After a quiet beat nothing waits.

use std::time::Duration;

use roost_types::time::Instant;

pub const BEAT: Duration = Duration::from_millis(1);

/// Kept by whoever serves the far links, real or simulated.
#[derive(Default)]
pub struct Beat {
    /// The latest, which may be yet to come.
    round: Option<Instant>,
}

impl Beat {
    /// The round that serves what comes `now`.
    pub fn round_for(&mut self, now: Instant) -> Instant {
        let next = |round| if now <= round { round } else { now.max(round + BEAT) };
        *self.round.insert(self.round.map_or(now, next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_are_a_beat_apart_and_nothing_waits_after_a_quiet_one() {
        let (mut beat, at) = (Beat::default(), |micros: u64| Instant(micros * 1000));
        let rounds = [0, 0, 200, 900, 1100, 3500].map(|micros| beat.round_for(at(micros)));
        assert_eq!(rounds, [0, 0, 1000, 1000, 2000, 3500].map(at));
    }
}
