//! What the node counts outside the core. The `metrics` page shows it.

use std::array::from_fn;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric, counter};
use roost_disk::UsageMeter;

use crate::hub::client_threads::PerThread;

/// The upper ends of the buckets. One more has all that took longer.
const LATENCY_BUCKETS_MICROS: [u64; 13] = [
    250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    5_000_000,
];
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
    pub driver_withheld_micros: Counter,
    /// Of whichever shard thread was busiest in each span.
    pub shard_thread_micros: Counter,
    pub packets_sent: Counter,
    pub messages_dropped: Counter,
    pub peers_refused: Counter,
    pub calls_refused: Counter,
    pub unkeyed_route_writes: Counter,
    pub fsyncs: Counter,
    pub disk: UsageMeter,
    calls: PerThread<CallCounts>,
}

#[derive(Default)]
struct CallCounts {
    /// The last is any other status.
    responses: [Counter; STATUSES.len() + 1],
    latencies: [Latencies; KINDS.len()],
    delays: Latencies,
}

impl Metrics {
    pub fn count_response(&self, status: u16) {
        let position = STATUSES.iter().position(|&known| known == status);
        self.calls.here().responses[position.unwrap_or(STATUSES.len())].add(1);
    }

    pub fn count_call(&self, kind: Kind, took: Duration) {
        self.calls.here().latencies[kind as usize].observe(took);
    }

    /// Takes one call in [`DELAYS_SAMPLED`], since finding `delay` is not free.
    pub fn sample_delay(&self, delay: impl FnOnce() -> Duration) {
        if fastrand::u8(..DELAYS_SAMPLED) == 0 {
            self.calls.here().delays.observe(delay());
        }
    }

    /// By [`STATUSES`], and then those with any other.
    pub fn responses(&self) -> [u64; STATUSES.len() + 1] {
        from_fn(|status| self.calls.iter().map(|it| it.responses[status].get()).sum())
    }

    pub fn latencies(&self) -> [Histogram; KINDS.len()] {
        from_fn(|kind| Histogram::of(self.calls.iter().map(|it| &it.latencies[kind])))
    }

    pub fn delays(&self) -> Histogram {
        Histogram::of(self.calls.iter().map(|it| &it.delays))
    }
}

#[derive(Default)]
struct Latencies {
    buckets: [Counter; LATENCY_BUCKETS_MICROS.len() + 1],
    total_micros: Counter,
}

impl Latencies {
    fn observe(&self, took: Duration) {
        let micros = took.as_nanos().div_ceil(1000) as u64;
        self.buckets[LATENCY_BUCKETS_MICROS.partition_point(|&end| end < micros)].add(1);
        self.total_micros.add(micros);
    }
}

/// The sum of all threads' latencies. The library's own histograms cannot be added up.
#[derive(Debug)]
pub struct Histogram {
    /// Each one's upper end in seconds, and its count.
    buckets: Vec<(f64, u64)>,
    total_seconds: f64,
}

impl Histogram {
    fn of<'a>(threads: impl Iterator<Item = &'a Latencies>) -> Self {
        let ends = LATENCY_BUCKETS_MICROS.iter().map(|&micros| micros as f64 / 1e6);
        let buckets = ends.chain([f64::INFINITY]).map(|end| (end, 0)).collect();
        let mut sum = Self { buckets, total_seconds: 0.0 };
        for Latencies { buckets, total_micros } in threads {
            sum.buckets.iter_mut().zip(buckets).for_each(|((_, all), count)| *all += count.get());
            sum.total_seconds += total_micros.get() as f64 / 1e6;
        }
        sum
    }
}

impl TypedMetric for Histogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.total_seconds, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}
