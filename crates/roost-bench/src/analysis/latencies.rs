//! Percentiles in which a request with no answer counts as infinitely slow.

use hdrhistogram::Histogram;
use serde::Serialize;

#[derive(Clone)]
pub struct Latencies {
    micros: Histogram<u64>,
    unanswered: u64,
}

/// In JSON, `null` stands for infinite.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Summary {
    pub count: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self::with_digits(3)
    }
}

impl Latencies {
    pub fn with_digits(digits: u8) -> Self {
        Self { micros: Histogram::new(digits).expect("five digits at most"), unanswered: 0 }
    }

    pub fn add(&mut self, ms: f64) {
        if ms.is_finite() {
            self.micros.record((ms * 1e3) as u64).expect("the histogram grows");
        } else {
            self.unanswered += 1;
        }
    }

    pub fn add_many(&mut self, micros: u64, count: u64) {
        self.micros.record_n(micros, count).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.micros.len() + self.unanswered
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let (rank, answered) = ((self.count() as f64 * quantile).ceil(), self.micros.len() as f64);
        match rank {
            0.0 => 0.0,
            _ if rank > answered => f64::INFINITY,
            _ => self.micros.value_at_quantile((rank - 0.5) / answered) as f64 / 1e3,
        }
    }

    pub fn summary(&self) -> Summary {
        Summary {
            count: self.count(),
            mean_ms: if self.unanswered > 0 {
                f64::INFINITY
            } else {
                self.micros.mean().round() / 1e3
            },
            p50_ms: self.quantile_ms(0.5),
            p90_ms: self.quantile_ms(0.9),
            p99_ms: self.quantile_ms(0.99),
            p999_ms: self.quantile_ms(0.999),
            max_ms: self.quantile_ms(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_turns_infinite_once_over_one_in_a_hundred_goes_unanswered() {
        let mut latencies = Latencies::default();
        (0..99).for_each(|_| latencies.add(1.0));
        latencies.add(f64::INFINITY);
        assert_eq!(latencies.summary().p99_ms, 1.0);
        latencies.add(f64::INFINITY);
        assert_eq!(latencies.summary().p99_ms, f64::INFINITY);
    }
}
