//! Paces the requests that a failure held up: the next leaves when an earlier one is answered.
//!
//! Sent all at once, a second's worth would stand in every queue of the nodes that took over, ahead of
//! the requests for those nodes' own objects.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::collections::Map;
use roost_types::ids::ShardId;

/// The rate of release, in requests a second, if none meets a queue. Any queue slows it.
/// It is twice a gateway's peak, so a backlog clears in half the time that it took to gather.
const FULL_PACE: u32 = 16_000;
/// What a write takes beyond the network.
const WORK: Duration = Duration::from_millis(1);

/// The inverse of a request's expected round trip: the rate that it adds while in flight.
#[derive(Clone, Copy)]
pub(super) struct Pace(u32);

/// Holds requests by their ids.
#[derive(Default)]
pub(super) struct Backlog {
    waiting: BTreeMap<u64, Pace>,
    in_flight: Map<u64, Pace>,
    /// The sum over `in_flight`.
    pace: u32,
}

impl Backlog {
    pub fn push(&mut self, id: u64, pace: Pace) {
        self.on_ended(id);
        self.waiting.insert(id, pace);
    }

    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.pace < FULL_PACE
    }

    pub fn is_queued(&self, id: u64) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn validate(&self, is_pending: impl Fn(u64) -> bool) {
        assert_eq!(self.pace, self.in_flight.values().map(|pace| pace.0).sum::<u32>());
        let is_held_up = !self.in_flight.keys().all(|&id| is_pending(id));
        assert!(!is_held_up, "a request that has ended holds up the backlog");
    }

    /// The oldest, if it may go now.
    pub fn pop(&mut self) -> Option<(u64, Pace)> {
        self.is_ready().then(|| self.waiting.pop_first())?
    }

    pub fn on_sent(&mut self, id: u64, pace: Pace) {
        assert!(self.in_flight.insert(id, pace).is_none(), "its pace would count twice");
        self.pace += pace.0;
    }

    /// The request's try has a verdict, or has been given up.
    pub fn on_ended(&mut self, id: u64) {
        self.pace -= self.in_flight.remove(&id).map_or(0, |pace| pace.0);
    }
}

impl Pace {
    pub fn of_writes_to(cx: &Context, shard: ShardId) -> Self {
        let (map, site) = (&cx.map, cx.map.shard_site(shard));
        // With two members lost, a commit waits for the furthest.
        let furthest = map.site(site).nearest.iter().take(MEMBERS - 1).next_back();
        let commit = furthest.map_or(Duration::ZERO, |&furthest| map.rtt(site, furthest));
        Self((map.rtt(cx.site(), site) + commit + WORK).as_secs_f32().recip().ceil() as u32)
    }
}
