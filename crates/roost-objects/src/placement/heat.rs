//! Measures an object's *heat*, which is the share of a thread that its calls take.

use std::time::Duration;

use roost_types::time::Instant;

/// What a call costs its shard's thread besides its handler.
const COST_OF_A_CALL: Duration = Duration::from_micros(8);
/// An object is measured each time that its calls have taken this long.
const MEASURED_EVERY: Duration = Duration::from_millis(8);
/// A longer call has been given a thread of its own, or has been paused.
const LONGEST_CALL: Duration = Duration::from_millis(10);
/// So it says little of what the shard's thread has to do, and counts as this.
const COST_OF_A_LONG_CALL: Duration = Duration::from_millis(1);
/// An object that is measured less often has no heat worth knowing.
pub(super) const FORGOTTEN_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct HeatMeter {
    since: Option<Instant>,
    spent: Duration,
    /// By its smoothed heat, when it was last measured.
    pub was_hot: bool,
}

/// A few dear calls can make one, so it says little by itself.
#[derive(Clone, Copy, Debug)]
pub struct HeatSample {
    pub heat: f32,
    pub span: Duration,
}

impl HeatMeter {
    pub fn is_hot(&self, now: Instant) -> bool {
        self.was_hot && self.since.is_some_and(|since| now - since < FORGOTTEN_AFTER)
    }

    pub fn on_call(&mut self, now: Instant, took: Duration) -> Option<HeatSample> {
        let Some(since) = self.since else {
            self.since = Some(now);
            return None;
        };
        self.spent += COST_OF_A_CALL + if took < LONGEST_CALL { took } else { COST_OF_A_LONG_CALL };
        if self.spent < MEASURED_EVERY {
            return None;
        }
        let span = (now - since).max(self.spent);
        let sample = HeatSample { heat: self.spent.div_duration_f32(span), span };
        *self = Self { since: Some(now), ..Self::default() };
        (span < FORGOTTEN_AFTER).then_some(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::HOT;

    /// The heats that are measured in a second of such calls.
    fn heats(per_second: u32, micros: u64) -> Vec<f32> {
        let (mut meter, took) = (HeatMeter::default(), Duration::from_micros(micros));
        let at = |call| Instant::default() + Duration::from_secs(1) * call / per_second;
        (0..per_second).filter_map(|call| meter.on_call(at(call), took)).map(|it| it.heat).collect()
    }

    #[test]
    fn an_object_is_hot_by_its_many_calls_or_by_its_dear_ones() {
        for heats in [heats(20_000, 2), heats(1000, 192), heats(50, 3992)] {
            assert!(heats.len() > 20 && heats.iter().all(|it| (it - 0.2).abs() < 0.01));
        }
        assert!(heats(5000, 2).iter().all(|&it| it < HOT));
    }

    #[test]
    fn a_few_calls_that_hang_make_no_object_hot() {
        assert!(heats(20, 500_000).iter().all(|&it| it < HOT));
    }
}
