//! The least that a near write could take on shared hosts, computed in a small simulation.
//!
//! Each site has one thread for its sockets and one for its log, which lose time and pay for packets
//! as the nodes' threads do. A write makes three hops: to its owner, to four followers, and from
//! each copy to the gateway, which answers at the third. There is no HTTP, TLS, handler or store,
//! no slow link and no hot object.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use fastrand::Rng;
use roost_dilation::{Host, MICRO, MILLI, Nanos, Prices, SECOND, Withholding};
use serde::Serialize;

use crate::load::{Load, WARMUP_SECONDS};

const PRICES: Prices = Prices::SHARED_HOST;
/// What a system call on a socket or a file, or a wake-up, takes on a machine of its own.
const SYSTEM_CALL: Nanos = 5 * MICRO;
/// A round that has sent packets is followed by none for this long, so that packets carry more.
const TICK: Nanos = 300 * MICRO;
const MEMBERS: usize = 5;
const QUORUM: u8 = 3;
/// A write is near if the round trips to its owner, and on to a quorum, take no longer.
const NEAR_MS: f64 = 7.0;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Floor {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Floor {
    /// Through the same spells as the load's measured time. `None` if no write is near.
    pub fn compute(load: &Load, hosts: &[Host]) -> Option<Self> {
        let (rtt_ms, begins) = (&load.rtt_ms[..], (WARMUP_SECONDS * SECOND as f64) as Nanos);
        let sites = hosts.iter().zip(rtt_ms).map(|(&host, rtt_ms)| Site::new(host, rtt_ms));
        let mut bed = Bed {
            rtt_ms,
            sites: sites.collect(),
            rng: Rng::with_seed(load.seed),
            mean_gap: rtt_ms.len() as f64 / f64::from(load.rate) * SECOND as f64,
            ends: begins + Nanos::from(load.seconds) * SECOND,
            events: BinaryHeap::new(),
            calls: Vec::new(),
            near_writes: Vec::new(),
        };
        (0..rtt_ms.len()).for_each(|site| bed.plan(begins, site, Event::Request));
        while let Some(Reverse((now, site, event))) = bed.events.pop() {
            bed.handle(now, site, event);
        }
        let mut took = bed.near_writes;
        took.sort_unstable();
        let at = |percent| Some(*took.get(took.len() * percent / 100)? as f64 / MILLI as f64);
        Some(Self { p50_ms: at(50)?, p99_ms: at(99)? })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// A client sends its next one.
    Request,
    Message {
        from: usize,
        step: Step,
        call: usize,
    },
    Round,
    Sync,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    AtGateway,
    AtOwner,
    AtMember,
    Synced,
    Confirmed,
}

struct Call {
    sent: Nanos,
    gateway: usize,
    /// None for a snapshot read. An owner's read makes the hops of a write, with no sync.
    owner: Option<usize>,
    is_write: bool,
    confirmations: u8,
}

struct Site {
    /// The members of its shard, itself first.
    nearest: Vec<usize>,
    sockets: Thread<(usize, Step, usize)>,
    log: Thread<usize>,
}

impl Site {
    fn new(host: Host, rtt_ms: &[f64]) -> Self {
        let mut nearest = Vec::from_iter(0..rtt_ms.len());
        nearest.sort_by(|&a, &b| rtt_ms[a].total_cmp(&rtt_ms[b]));
        nearest.truncate(MEMBERS);
        Self { nearest, sockets: Thread::new(host, 0), log: Thread::new(host, 1) }
    }
}

struct Thread<T> {
    inbox: Vec<T>,
    free_at: Nanos,
    withholding: Withholding,
}

impl<T> Thread<T> {
    fn new(host: Host, nth: u64) -> Self {
        Self { inbox: Vec::new(), free_at: 0, withholding: host.withholding(nth) }
    }

    /// Returns when it will take its inbox, unless that is planned already.
    fn give(&mut self, now: Nanos, input: T) -> Option<Nanos> {
        self.inbox.push(input);
        (self.inbox.len() == 1).then(|| self.free_at.max(now + PRICES.wake_up))
    }

    /// When a round ends that begins `now`.
    fn work(&mut self, now: Nanos, reads: usize, sends: usize) -> Nanos {
        let calls = (1 + reads + sends) as Nanos * SYSTEM_CALL;
        let work = calls + PRICES.work_to_wake + sends as Nanos * PRICES.work_to_send;
        now + work + self.withholding.during(work, now)
    }
}

struct Bed<'a> {
    rtt_ms: &'a [Vec<f64>],
    sites: Vec<Site>,
    rng: Rng,
    mean_gap: f64,
    ends: Nanos,
    events: BinaryHeap<Reverse<(Nanos, usize, Event)>>,
    calls: Vec<Call>,
    near_writes: Vec<Nanos>,
}

impl Bed<'_> {
    fn plan(&mut self, at: Nanos, site: usize, event: Event) {
        self.events.push(Reverse((at, site, event)));
    }

    fn handle(&mut self, now: Nanos, site: usize, event: Event) {
        match event {
            Event::Request if now >= self.ends => {}
            Event::Request => self.request(now, site),
            Event::Message { from, step, call } => {
                if let Some(at) = self.sites[site].sockets.give(now, (from, step, call)) {
                    self.plan(at, site, Event::Round);
                }
            }
            Event::Round => self.round(now, site),
            Event::Sync => {
                let log = &mut self.sites[site].log;
                log.free_at = log.work(now, 1, 0) + PRICES.sync;
                let synced = log.free_at;
                for call in std::mem::take(&mut log.inbox) {
                    self.plan(
                        synced,
                        site,
                        Event::Message { from: site, step: Step::Synced, call },
                    );
                }
            }
        }
    }

    /// The on-sale's mix. A third are for carts, which the gateway owns.
    fn request(&mut self, now: Nanos, site: usize) {
        let (kind, nearest) = (self.rng.u8(..8), &self.sites[site].nearest);
        let owner = if self.rng.u8(..3) == 0 { site } else { nearest[self.rng.usize(..MEMBERS)] };
        let (owner, is_write, call) = ((kind < 5).then_some(owner), kind < 2, self.calls.len());
        self.calls.push(Call { sent: now, gateway: site, owner, is_write, confirmations: 0 });
        self.handle(now, site, Event::Message { from: site, step: Step::AtGateway, call });
        let gap = -(1.0 - self.rng.f64()).ln() * self.mean_gap;
        self.plan(now + gap as Nanos, site, Event::Request);
    }

    fn round(&mut self, now: Nanos, site: usize) {
        let mut inbox = std::mem::take(&mut self.sites[site].sockets.inbox);
        let reads = distinct(inbox.iter().map(|it| it.0));
        let (mut outbox, mut to_log, mut answered) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((_, step, id)) = inbox.pop() {
            let mut send =
                |to, step| if to == site { &mut inbox } else { &mut outbox }.push((to, step, id));
            let call = &mut self.calls[id];
            match (step, call.owner) {
                (_, None) => answered.push(id),
                (Step::AtGateway, Some(owner)) => send(owner, Step::AtOwner),
                (Step::AtOwner, _) => {
                    self.sites[site].nearest.iter().for_each(|&it| send(it, Step::AtMember));
                }
                (Step::AtMember, _) if call.is_write => to_log.push(id),
                (Step::AtMember | Step::Synced, _) => send(call.gateway, Step::Confirmed),
                (Step::Confirmed, _) => {
                    call.confirmations += 1;
                    answered.extend((call.confirmations == QUORUM).then_some(id));
                }
            }
        }
        let packets = distinct(outbox.iter().map(|it| it.0));
        let sockets = &mut self.sites[site].sockets;
        let end = sockets.work(now, reads, packets + usize::from(!answered.is_empty()));
        sockets.free_at = if packets > 0 { end.max(now + TICK) } else { end };
        for (to, step, call) in outbox {
            let way = (self.rtt_ms[site][to] / 2.0 * MILLI as f64) as Nanos;
            self.plan(end + way, to, Event::Message { from: site, step, call });
        }
        for call in to_log {
            if let Some(at) = self.sites[site].log.give(end, call) {
                self.plan(at, site, Event::Sync);
            }
        }
        for call in answered.into_iter().map(|id| &self.calls[id]) {
            let path = |owner: usize| {
                let third = self.sites[owner].nearest[usize::from(QUORUM) - 1];
                self.rtt_ms[site][owner] + self.rtt_ms[owner][third]
            };
            if call.is_write && call.owner.is_some_and(|it| path(it) <= NEAR_MS) {
                self.near_writes.push(end - call.sent);
            }
        }
    }
}

fn distinct(sites: impl Iterator<Item = usize>) -> usize {
    let mut sites = Vec::from_iter(sites);
    sites.sort_unstable();
    sites.dedup();
    sites.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn floor_of(rtt: f64) -> Option<Floor> {
        let row = |from| Vec::from_iter((0..5).map(|to| if from == to { 0.0 } else { rtt }));
        let load = Load::asked("--topology ../../topologies/one-metro.json --rate 5000 --seed 1");
        let mut load = load.unwrap();
        load.rtt_ms = (0..5).map(row).collect();
        Floor::compute(&load, &Host::draw_all(1, 5))
    }

    #[test]
    fn a_write_takes_three_hops_and_a_sync_and_in_the_tail_a_slice_or_two() {
        let (close, apart) = (floor_of(1.0).unwrap(), floor_of(3.0).unwrap());
        assert!((2.1..3.6).contains(&close.p50_ms), "{close:?}");
        assert!((2.5..3.5).contains(&(apart.p50_ms - close.p50_ms)), "{apart:?}");
        assert!((7.0..40.0).contains(&close.p99_ms), "{close:?}");
    }

    #[test]
    fn sites_that_are_far_apart_have_no_near_write() {
        assert!(floor_of(20.0).is_none());
    }
}
