//! Estimates how long this node's own packets queue, whichever link they take.
//!
//! A full network or a busy thread delays every round trip, and a slow link only its own. So the
//! least lateness among the last few sites heard from is the node's. Every packet tells it to the
//! peer, and both ends allow for it: otherwise hundreds of peers would each find their link slow,
//! and send their second copies and probes to a node that is already behind.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::SiteId;
use roost_types::time::Instant;
use smallvec::SmallVec;

use super::congestion::{Congestion, HARMLESS};

/// More sites than are likely to have slow links to this one at the same time.
const SITES: usize = 6;
/// A node with no clients may hear only the other members of its shards.
const SITES_FOR_CONGESTION: usize = MEMBERS - 1;
/// Bounds the time that it can add to noticing a death.
pub(super) const MAX_DELAY: Duration = Duration::from_millis(250);
/// Longer rounds may be long with packets, and pauses make those fewer.
const LONGEST_ROUND_EXCUSED: Duration = Duration::from_millis(25);
/// Nor may one long pause hide a full network for seconds afterwards.
const LONGEST_STALL_EXCUSED: Duration = Duration::from_millis(50);
/// An older round trip says nothing of the queue that there is now.
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct QueueDelay {
    /// One for each site, the latest first.
    trips: [Option<Trip>; SITES],
    pub delay: Duration,
    pub congestion: Congestion,
}

#[derive(Clone, Copy)]
struct Trip {
    site: SiteId,
    ended: Instant,
    late: Duration,
}

impl QueueDelay {
    /// Behind a queue that grows quickly, round trips end too late to show its length. So those that
    /// are overdue count too, but only after one has ended late: behind a cut, none ends at all.
    pub fn on_overdue(&mut self, cx: &Context, site: SiteId, late: Duration) {
        if self.trips[0].is_some_and(|latest| latest.late > HARMLESS) {
            self.on_round_trip(cx, site, late);
        }
    }

    pub fn on_round_trip(&mut self, cx: &Context, site: SiteId, late: Duration) {
        let now = cx.now.instant;
        let replaced = self.trips.iter().position(|trip| trip.is_some_and(|it| it.site == site));
        self.trips[..=replaced.unwrap_or(SITES - 1)].rotate_right(1);
        self.trips[0] = Some(Trip { site, ended: now, late });
        let recent = self.trips.iter().flatten().filter(|trip| now - trip.ended < RECENT);
        let mut lates: SmallVec<[_; SITES]> = recent.map(|trip| trip.late).collect();
        lates.sort_unstable();
        let (sites, least) = (lates.len(), lates[0]);
        if sites >= SITES_FOR_CONGESTION {
            // A round trip waits for two of this node's own rounds, which pauses would only add to.
            let worked = cx.overwork.longest(now).min(LONGEST_ROUND_EXCUSED);
            let own = 2 * (worked + cx.overwork.longest_stall(now).min(LONGEST_STALL_EXCUSED));
            // A queue delays all. But pauses let it empty now and then, so after one most are enough.
            let timely = if cx.must_spare_network() { (sites - 1) / 2 } else { 0 };
            // The least is the oldest news of a queue that grows, and leaves out the peers' queues, in
            // which a lease's round trip waits too. The greatest may be of a slow link.
            let queue = if lates[timely] > HARMLESS + own { lates[sites - 2] } else { least };
            self.congestion.on_backlog(now, queue.saturating_sub(own));
        }
        let least = if sites == SITES { least } else { Duration::ZERO };
        self.delay = least.max(self.congestion.excess(now)).min(MAX_DELAY);
    }
}
