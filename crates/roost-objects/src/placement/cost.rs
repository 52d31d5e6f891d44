//! What a request costs its user, by where it enters and where its object is.

use std::time::Duration;

use roost_types::cluster::{ClusterMap, risk_of_lateness};
use roost_types::ids::SiteId;

use super::Situation;

/// About what a commit in three hops saves. Placing by each one's real way gained nothing.
const SHORTCUT: Duration = Duration::from_micros(500);

/// What being late adds to a request's cost. It makes the site where most requests are on time
/// cheaper than the one with the least mean.
const LATENESS_MS: f32 = 40.0;

/// The cost of requests to an object in one site, in milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Costs<'a> {
    map: &'a ClusterMap,
    owner: SiteId,
    surcharge: f32,
}

impl<'a> Costs<'a> {
    pub fn new(situation: Situation<'a>, owner: SiteId) -> Self {
        let Situation { map, site, surcharge, .. } = situation;
        let surcharge = if owner == site { 0.0 } else { surcharge(owner) };
        Self { map, owner, surcharge }
    }

    /// An owner read waits for a quorum too, so it costs as much as a write.
    pub fn of_request_from(self, client: SiteId) -> f32 {
        let time = write_time(self.map, client, self.owner);
        millis(time)
            + LATENESS_MS * risk_of_lateness(time.saturating_sub(SHORTCUT))
            + self.surcharge
    }
}

/// The network's part in a write: to the owner and back, and the owner's commit, which waits for
/// its second-nearest site.
pub fn write_time(map: &ClusterMap, client: SiteId, owner: SiteId) -> Duration {
    let commit = map.site(owner).nearest.get(1).map(|&second| map.rtt(owner, second));
    map.rtt(client, owner) + commit.unwrap_or_default()
}

pub(super) fn millis(span: Duration) -> f32 {
    span.as_secs_f32() * 1000.0
}
