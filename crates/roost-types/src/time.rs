//! Time as the driver reports it, the time of day that nodes agree on, and deadlines.

mod backoff;
mod clock_quorum;
mod clock_report;
mod cluster_clock;
mod era;
mod instant;
mod liveness;

use std::collections::BTreeSet;
use std::time::Duration;

pub use backoff::{RetryTimer, backoff};
pub use clock_quorum::MAX_STEERING;
pub use clock_report::{ClockReport, TimeNote};
pub use cluster_clock::{
    ClockNews, ClockReading, ClockSetting, ClusterClock, CopyMark, OperatorsClock, TimeOrder,
};
pub use era::Era;
pub use instant::{Instant, Now};
pub use liveness::Liveness;
pub use roost_api::runtime::Timestamp;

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
