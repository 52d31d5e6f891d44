//! The jitter and loss of a rough network, as the simulator and emulated links both add them.

use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

const MAX_JITTER_MS: f64 = 1_000.0;
/// What TCP takes beyond a round trip to notice a loss.
const LOSS_DETECTION: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Noise {
    /// The mean of an exponential delay of each message between sites.
    pub jitter_ms: f64,
    /// The chance that one is lost, and holds up its link until it has been sent again.
    pub loss: f64,
}

impl Noise {
    pub const ROUGH: Self = Self { jitter_ms: 0.15, loss: 0.001 };

    pub fn check(self) -> Result<(), String> {
        if (0.0..=MAX_JITTER_MS).contains(&self.jitter_ms) && (0.0..=1.0).contains(&self.loss) {
            return Ok(());
        }
        Err(format!("jitter_ms must be from 0 to {MAX_JITTER_MS}, and loss from 0 to 1"))
    }

    /// How late one message is on a link with this round trip. Those behind it must wait for it.
    pub fn lateness(self, rtt: Duration, random: &mut Rng) -> Duration {
        if self == Self::default() || rtt.is_zero() {
            return Duration::ZERO;
        }
        let jitter = Duration::from_secs_f64(-(1.0 - random.f64()).ln() * self.jitter_ms / 1e3);
        if random.f64() < self.loss { jitter + rtt + LOSS_DETECTION } else { jitter }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_message_in_a_thousand_waits_a_round_trip_and_the_rest_a_little() {
        let (rtt, mut random) = (Duration::from_millis(50), Rng::with_seed(1));
        let draws = std::iter::repeat_with(|| Noise::ROUGH.lateness(rtt, &mut random));
        let (lost, late): (Vec<_>, Vec<_>) = draws.take(100_000).partition(|it| *it > rtt);
        assert!((70..130).contains(&lost.len()));
        let mean = late.iter().sum::<Duration>() / late.len() as u32;
        assert!((145..155).contains(&mean.as_micros()));
    }
}
