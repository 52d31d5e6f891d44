//! How inexact a correct history may be.

use std::time::Duration;

/// The bounds that a history is held to.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How far a snapshot read may lag.
    pub staleness: Duration,
    /// How far the servers' wall clocks may differ, which is how early a hold may lapse.
    pub clock_error: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self { staleness: Duration::from_secs(2), clock_error: Duration::from_millis(250) }
    }
}
