//! The one source of chance in a simulation.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

/// Decides everything in a run, so the same seed repeats it exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seed(pub u64);

pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: Seed) -> Self {
        Self(fastrand::Rng::with_seed(seed.0))
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.f64() < probability
    }

    /// Every order of magnitude in the range is as likely as any other.
    pub fn span(&mut self, range: Range<Duration>) -> Duration {
        let (shortest, longest) = (range.start.as_nanos() as u64, range.end.as_nanos() as u64);
        let floor = shortest << self.u32(0..=(longest / shortest / 2).max(1).ilog2());
        let ceiling = if floor * 4 > longest { longest } else { floor * 2 };
        Duration::from_nanos(self.u64(floor..ceiling))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())].clone()
    }
}

impl Deref for Dice {
    type Target = fastrand::Rng;

    fn deref(&self) -> &fastrand::Rng {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut fastrand::Rng {
        &mut self.0
    }
}

/// The wait for the next of events that come independently, `rate` times a second.
pub fn poisson_gap(random: &mut fastrand::Rng, rate: f64) -> Duration {
    secs(1).mul_f64(-(1.0 - random.f64()).ln() / rate)
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
