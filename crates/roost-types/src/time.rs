//! Time as the driver reports it, the time of day that nodes agree on, and deadlines.

mod backoff;
mod clock_quorum;
mod clock_report;
mod cluster_clock;
mod era;
mod liveness;

use std::collections::BTreeSet;
use std::ops::{Add, Sub};
use std::time::Duration;

pub use backoff::{RetryTimer, backoff};
pub use clock_quorum::MAX_STEERING;
pub use clock_report::ClockReport;
pub use cluster_clock::ClusterClock;
pub use era::Era;
pub use liveness::Liveness;
pub use roost_sdk::runtime::Timestamp;
use serde::{Deserialize, Serialize};

/// Nanoseconds on one incarnation's monotonic clock, which keeps running through a pause.
/// It means nothing to another node, which can only echo it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Both clocks, read after the input that they accompany had arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub instant: Instant,
    /// From a driver, the machine's wall clock, which may say anything. Inside the core, the time
    /// of the [`ClusterClock`], which may still step either way.
    pub wall: Timestamp,
}

/// How long ago a stored moment was. One that is well in the future was stored by a wrong clock,
/// and counts as long ago, so that nothing waits for it.
pub fn age(stored: Timestamp, now: Timestamp) -> Duration {
    const HONEST_ERROR: Duration = Duration::from_secs(2);
    if stored > now + HONEST_ERROR { Duration::MAX } else { now.since(stored) }
}

/// Brings a deadline forward to `other`, or sets it if there is none.
pub fn earliest<T: Ord>(deadline: Option<T>, other: T) -> Option<T> {
    deadline.into_iter().chain([other]).min()
}

/// Takes the earliest of the timers, if it is due.
pub fn pop_due<K: Ord>(timers: &mut BTreeSet<(Instant, K)>, now: Instant) -> Option<K> {
    timers.first().filter(|(at, _)| *at <= now)?;
    timers.pop_first().map(|(_, key)| key)
}
