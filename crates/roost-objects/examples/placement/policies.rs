//! The policies, and what a trace costs under each. Every request is a write.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_objects::placement::{Advice, Demand, Evidence, Hysteresis, Situation, write_time};
use roost_types::cluster::ClusterMap;
use roost_types::ids::SiteId;
use roost_types::time::Timestamp;

use crate::traces::{HOME, Trace};

pub struct Score {
    pub mean_ms: f64,
    /// When each move ended.
    pub moves: Vec<Timestamp>,
    /// When each move ended that left its metro.
    #[cfg_attr(not(test), expect(dead_code))]
    pub far_moves: Vec<Timestamp>,
}

pub trait Policy {
    fn on_request(
        &mut self,
        map: &ClusterMap,
        owner: SiteId,
        from: SiteId,
        now: Timestamp,
    ) -> Advice;

    fn on_arrival(&mut self, _map: &ClusterMap, _grounds: Evidence, _now: Timestamp) {}

    /// The round trips that a move takes to prepare. A small object needs none.
    fn preparation(&self) -> u32 {
        0
    }
}

pub struct Never;

impl Policy for Never {
    fn on_request(&mut self, _: &ClusterMap, _: SiteId, _: SiteId, _: Timestamp) -> Advice {
        Advice::Wait
    }
}

/// Goes to the region with the most requests lately.
pub struct Majority {
    window: Duration,
    recent: VecDeque<(Timestamp, SiteId)>,
    counts: BTreeMap<SiteId, usize>,
}

impl Majority {
    pub fn over(window: Duration) -> Self {
        Self { window, recent: VecDeque::new(), counts: BTreeMap::new() }
    }
}

impl Policy for Majority {
    fn on_request(
        &mut self,
        map: &ClusterMap,
        owner: SiteId,
        from: SiteId,
        now: Timestamp,
    ) -> Advice {
        let region = map.site(from).region;
        self.recent.push_back((now, region));
        *self.counts.entry(region).or_default() += 1;
        while let Some((_, old)) = self.recent.pop_front_if(|(at, _)| *at + self.window < now) {
            *self.counts.entry(old).or_default() -= 1;
        }
        let here = self.counts.get(&map.site(owner).region).copied().unwrap_or(0);
        match self.counts.iter().max_by_key(|&(_, count)| count) {
            Some((&to, &count)) if count > here => Advice::Move(
                to,
                Evidence {
                    follows: true,
                    since: now,
                    saving: Duration::ZERO,
                    wait: Duration::ZERO,
                    far_share: 0.0,
                },
            ),
            _ => Advice::Wait,
        }
    }
}

#[derive(Default)]
pub struct Roost {
    demand: Demand,
    hysteresis: Hysteresis,
    is_large: bool,
}

impl Roost {
    /// For an object that must be copied ahead.
    pub fn large() -> Self {
        Self { is_large: true, ..Self::default() }
    }

    /// For an object that has had these requests, and was kept at home meanwhile.
    #[cfg(test)]
    pub fn after(map: &ClusterMap, requests: &[(Timestamp, SiteId)]) -> Self {
        let mut roost = Self::default();
        let Self { hysteresis, .. } = roost;
        for &(now, from) in requests {
            let situation =
                Situation { map, site: HOME, hysteresis, allows: &|_| false, surcharge: &|_| 0.0 };
            roost.demand.on_request(situation, from, true, now);
        }
        roost
    }
}

impl Policy for Roost {
    fn on_request(
        &mut self,
        map: &ClusterMap,
        site: SiteId,
        from: SiteId,
        now: Timestamp,
    ) -> Advice {
        let situation = Situation {
            map,
            site,
            hysteresis: self.hysteresis,
            allows: &|_| true,
            surcharge: &|_| 0.0,
        };
        self.demand.on_request(situation, from, true, now)
    }

    fn on_arrival(&mut self, map: &ClusterMap, evidence: Evidence, now: Timestamp) {
        self.demand = Demand::inherit(map, self.demand.history_after(evidence.follows), now);
        self.hysteresis = self.hysteresis.after(evidence, now);
    }

    fn preparation(&self) -> u32 {
        if self.is_large { 2 } else { 0 }
    }
}

fn path_ms(map: &ClusterMap, client: SiteId, owner: SiteId) -> f64 {
    millis(write_time(map, client, owner))
}

fn millis(span: Duration) -> f64 {
    span.as_secs_f64() * 1000.0
}

/// The old owner serves while a move is prepared. For a round trip after that,
/// requests go through both owners, as gateways have yet to learn of it.
pub fn replay(map: &ClusterMap, trace: &Trace, mut policy: impl Policy) -> Score {
    let (mut owner, mut total, mut moves) = (HOME, 0.0, Vec::new());
    let mut preparing: Option<(SiteId, Evidence, Timestamp)> = None;
    let mut far_moves = Vec::new();
    let mut left = (HOME, Timestamp::default());
    for &(now, from) in trace {
        if let Some((to, evidence, at)) = preparing.take_if(|(.., at)| *at <= now) {
            let distance = map.rtt(owner, to);
            left = (owner, at + distance);
            owner = to;
            policy.on_arrival(map, evidence, at);
            far_moves.extend((!map.is_nearby(left.0, to)).then_some(at));
            moves.push(at);
        }
        let (old_owner, stale_until) = left;
        total += path_ms(map, from, owner);
        if now < stale_until {
            let detour = map.rtt(from, old_owner) + map.rtt(old_owner, owner);
            total += millis(detour.saturating_sub(map.rtt(from, owner))) / 2.0;
        }
        match policy.on_request(map, owner, from, now) {
            Advice::Move(to, evidence) if preparing.is_none() => {
                preparing = Some((to, evidence, now + map.rtt(owner, to) * policy.preparation()))
            }
            Advice::Stay => preparing = preparing.filter(|(_, evidence, _)| !evidence.follows),
            Advice::Move(..) | Advice::Wait => {}
        }
    }
    Score { mean_ms: total / trace.len() as f64, moves, far_moves }
}

pub fn best_fixed(map: &ClusterMap, trace: &Trace) -> Score {
    let total = |owner| trace.iter().map(|&(_, from)| path_ms(map, from, owner)).sum::<f64>();
    let best = map.site_ids().map(total).fold(f64::INFINITY, f64::min);
    Score { mean_ms: best / trace.len() as f64, moves: Vec::new(), far_moves: Vec::new() }
}

/// The cheapest schedule for one who knows the whole trace. A move costs a round trip between the
/// sites for each request of the next 100 ms, and for one at least.
pub fn hindsight(map: &ClusterMap, trace: &Trace) -> Score {
    let seconds = trace[trace.len() - 1].0.since(trace[0].0).as_secs_f64();
    let disturbed = (trace.len() as f64 / seconds / 10.0).max(1.0);
    let start = |site| (if site == HOME { 0.0 } else { f64::INFINITY }, 0);
    let mut best: Vec<(f64, usize)> = map.site_ids().map(start).collect();
    let cheaper = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0);
    for &(_, from) in trace {
        let arrive = |owner| {
            let ways = map.site_ids().zip(&best).map(|(before, &(cost, moves))| {
                (
                    cost + disturbed * millis(map.rtt(before, owner)),
                    moves + usize::from(before != owner),
                )
            });
            let (cost, moves) = ways.min_by(cheaper).expect("there are sites");
            (cost + path_ms(map, from, owner), moves)
        };
        best = map.site_ids().map(arrive).collect();
    }
    let (total, moves) = best.into_iter().min_by(cheaper).expect("there are sites");
    Score {
        mean_ms: total / trace.len() as f64,
        moves: vec![Timestamp::default(); moves],
        far_moves: Vec::new(),
    }
}
