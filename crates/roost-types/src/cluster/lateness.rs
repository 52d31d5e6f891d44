//! How long the network holds a request, and how likely that makes it to take 10 ms.
//!
//! Objects' sites, shards' leaders and entries' followers are all chosen by these two functions.

use std::time::Duration;

use crate::ids::SiteId;

/// A request that the network holds for `SAFE` is answered within 10 ms. One that it holds for
/// `LATE` is not, once jitter, a disk and the threads have had their share.
const SAFE: Duration = Duration::from_micros(5000);
const LATE: Duration = Duration::from_micros(8500);

/// From the gateway to the leader, and back by way of the two followers that are best placed. An
/// owner read goes the same way as a write.
pub fn network_time(
    gateway: SiteId,
    leader: SiteId,
    followers: impl Iterator<Item = SiteId>,
    rtt: impl Fn(SiteId, SiteId) -> Duration,
) -> Duration {
    let ways = followers.map(|follower| rtt(leader, follower) + rtt(follower, gateway));
    let [_, second] = ways.fold([Duration::MAX; 2], |[first, second], way| {
        [first.min(way), second.min(first.max(way))]
    });
    let direct = rtt(gateway, leader);
    direct.saturating_add(second.max(direct)) / 2
}

/// The chance of taking 10 ms. The curve is fitted to real processes: see journal/rough-misses.md.
pub fn risk_of_lateness(network_time: Duration) -> f32 {
    network_time.saturating_sub(SAFE).div_duration_f32(LATE - SAFE).min(1.0).powi(3)
}
