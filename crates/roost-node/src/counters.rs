//! What the node counts outside the core. The `metrics` page shows it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::metrics::counter;
use prometheus_client::metrics::histogram::Histogram;

use crate::disk::UsageMeter;

const LATENCY_BUCKETS_SECONDS: [f64; 13] =
    [0.000_25, 0.000_5, 0.001, 0.002_5, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0];
const DELAYS_SAMPLED: u8 = 16;

pub const STATUSES: [u16; 11] = [200, 400, 401, 403, 404, 409, 413, 422, 429, 500, 503];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
    SnapshotRead,
}

pub const KINDS: [&str; 3] = ["write", "read", "snapshot_read"];

#[derive(Default)]
pub struct Counter(pub counter::Counter);

impl Counter {
    /// Returns the new total.
    pub fn add(&self, amount: u64) -> u64 {
        self.0.inc_by(amount) + amount
    }

    pub fn set(&self, total: u64) {
        self.0.inner().store(total, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.get()
    }
}

#[derive(Default)]
pub struct Metrics {
    pub batches: Counter,
    pub driver_micros: Counter,
    pub packets_sent: Counter,
    pub messages_dropped: Counter,
    pub peers_refused: Counter,
    pub calls_refused: Counter,
    pub fsyncs: Counter,
    pub disk: UsageMeter,
    /// The last is any other status.
    pub responses: [Counter; STATUSES.len() + 1],
    pub latencies: [Latencies; KINDS.len()],
    pub delays: Latencies,
}

impl Metrics {
    pub fn count_response(&self, status: u16) {
        let position = STATUSES.iter().position(|&known| known == status);
        self.responses[position.unwrap_or(STATUSES.len())].add(1);
    }

    pub fn count_call(&self, kind: Kind, took: Duration) {
        self.latencies[kind as usize].0.observe(took.as_secs_f64());
    }

    /// Takes one call in [`DELAYS_SAMPLED`], since finding `delay` is not free.
    pub fn sample_delay(&self, delay: impl FnOnce() -> Duration) {
        if fastrand::u8(..DELAYS_SAMPLED) == 0 {
            self.delays.0.observe(delay().as_secs_f64());
        }
    }
}

pub struct Latencies(pub Histogram);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(LATENCY_BUCKETS_SECONDS))
    }
}
