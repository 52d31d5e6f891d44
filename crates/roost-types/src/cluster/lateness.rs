//! How likely a request is to miss 10 ms, by its time on the network. Owners and leaders are both chosen by it.

use std::time::Duration;

/// Jitter, a disk and busy threads add 2 to 5 ms. `journal/rough-at-full-size.md` has the fit.
const SAFE: Duration = Duration::from_micros(4500);
const LATE: Duration = Duration::from_millis(8);

/// From 0 to 1.
pub fn risk_of_lateness(network: Duration) -> f32 {
    network.saturating_sub(SAFE).div_duration_f32(LATE - SAFE).min(1.0).powi(2)
}
