//! The machine's clocks, as the driver reports them.

use std::ops::{Add, Sub};
use std::time::Duration;

use roost_api::runtime::Timestamp;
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
    /// of the [`ClusterClock`](super::ClusterClock), which may still step either way.
    pub wall: Timestamp,
}
