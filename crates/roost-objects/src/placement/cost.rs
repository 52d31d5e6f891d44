//! What a request costs its user, by where it enters and where its object is.

use std::time::Duration;

use roost_types::cluster::ClusterMap;
use roost_types::ids::SiteId;

use super::Situation;

/// A request that the network alone holds for the first of these is safely under 10 ms. One that it
/// holds for the second is over, once jitter, a disk and a handler have had their share.
const SAFE_MS: f32 = 4.5;
const LATE_MS: f32 = 9.0;

/// What being late adds to a request's cost. It makes the site where most requests are on time
/// cheaper than the one with the least mean.
const LATENESS_MS: f32 = 40.0;

/// The cost of requests to an object in one site, in milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Costs<'a> {
    map: &'a ClusterMap,
    owner: SiteId,
    write_share: f32,
    surcharge: f32,
}

impl<'a> Costs<'a> {
    pub fn new(situation: Situation<'a>, owner: SiteId, write_share: f32) -> Self {
        let Situation { map, site, surcharge, .. } = situation;
        let surcharge = if owner == site { 0.0 } else { surcharge(owner) };
        Self { map, owner, write_share, surcharge }
    }

    pub fn of_request_from(self, client: SiteId) -> f32 {
        let read = with_lateness(self.map.rtt(client, self.owner));
        let write = with_lateness(write_time(self.map, client, self.owner));
        read + (write - read) * self.write_share + self.surcharge
    }
}

/// The network's part in a write: to the owner and back, and the owner's commit, which waits for
/// its second-nearest site.
pub fn write_time(map: &ClusterMap, client: SiteId, owner: SiteId) -> Duration {
    let commit = map.site(owner).nearest.get(1).map(|&second| map.rtt(owner, second));
    map.rtt(client, owner) + commit.unwrap_or_default()
}

fn with_lateness(time: Duration) -> f32 {
    let ms = millis(time);
    let risk = ((ms - SAFE_MS) / (LATE_MS - SAFE_MS)).clamp(0.0, 1.0);
    ms + LATENESS_MS * risk * risk * risk
}

pub(super) fn millis(span: Duration) -> f32 {
    span.as_secs_f32() * 1000.0
}
