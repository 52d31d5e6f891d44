//! A log that is written about as fast as it can be copied, or faster.
//!
//! While a flood runs, every limit on copies is scaled down, so that little data reaches them all.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ObjectKey, ShardId, SiteId};
use roost_core::io::ClientId;
use roost_core::request::{Operation, Placement, Request};
use roost_sdk::runtime::Call;
use serde_json::{Value, json};

use crate::dice::{ms, secs};
use crate::{Sim, Traffic, object_key, plain_request};

/// So a value stands for 1 MiB, and a node copies 32 of them a second.
const SCALE: usize = 512;
const VALUE_BYTES: usize = 2048;
const VALUES_PER_READ: usize = 1000;

const STEP: Duration = ms(20);

pub struct Flood {
    pub log: ObjectKey,
    pub values_per_second: u32,
    /// Runs beside it.
    pub traffic: Option<Traffic>,
    gateway: NodeId,
    next_at: Duration,
    sent: u64,
    in_flight: Vec<(ClientId, u64)>,
    /// The position of each value whose append was answered.
    acknowledged: Vec<(usize, u64)>,
    /// Where orders that nobody waited for have sent the log.
    ordered_to: Vec<SiteId>,
}

impl Flood {
    /// Pins a log of so many values in the gateway's site, through which it is then written.
    pub fn begin(sim: &mut Sim, gateway: NodeId, values: usize) -> Self {
        let mut flood = Self {
            log: object_key("log", "flood"),
            values_per_second: 1,
            traffic: None,
            gateway,
            next_at: sim.now(),
            sent: 0,
            in_flight: Vec::new(),
            acknowledged: Vec::new(),
            ordered_to: Vec::new(),
        };
        assert!(flood.move_to(sim, sim.site_of(gateway), secs(10)));
        flood.values_per_second = 200;
        while flood.acknowledged.len() < values {
            flood.run_for(sim, STEP);
        }
        flood
    }

    pub fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        self.run_until(sim, span, |_| false);
    }

    /// As [`Sim::run_until`], but `done` is asked only now and then.
    pub fn run_until(
        &mut self,
        sim: &mut Sim,
        limit: Duration,
        mut done: impl FnMut(&mut Sim) -> bool,
    ) -> bool {
        let end = sim.now() + limit;
        while !done(sim) {
            if sim.now() >= end {
                return false;
            }
            sim.set_copy_limits(Limits::default().scaled_down(SCALE));
            self.append(sim);
            match &mut self.traffic {
                // It acts at least once in each call.
                Some(traffic) if sim.dice.chance(0.1) => traffic.run_for(sim, STEP),
                _ => sim.run_for(STEP),
            }
        }
        true
    }

    /// Orders the log to be pinned in the site, without waiting.
    pub fn order(&mut self, sim: &mut Sim, site: SiteId) {
        self.ordered_to.push(site);
        self.begin_order(sim, site);
    }

    fn begin_order(&self, sim: &mut Sim, site: SiteId) -> ClientId {
        let placement = Placement { site: Some(site), pin: Some(true), ..Placement::default() };
        sim.begin_request(self.gateway, plain_request(&self.log, Operation::Place(placement)))
    }

    /// Gives the order again whenever it fails, as `roost move` does. Says whether it was met.
    /// Orders take turns, so if an earlier one takes the log elsewhere first, the limit runs from then.
    pub fn move_to(&mut self, sim: &mut Sim, site: SiteId, limit: Duration) -> bool {
        let (mut end, mut source) = (sim.now() + limit, self.shard(sim));
        while sim.now() < end {
            let is_earlier_goal = |it| it != site && self.ordered_to.contains(&it);
            if let Some(shard) = self.shard(sim)
                && is_earlier_goal(sim.map().shard_site(shard))
                && source.take_if(|source| *source != shard).is_some()
            {
                end = sim.now() + limit;
            }
            let (order, mut response) = (self.begin_order(sim, site), None);
            self.run_for(sim, STEP);
            self.run_until(sim, end.saturating_sub(sim.now()), |sim| {
                response = sim.poll(order);
                response.is_some()
            });
            if response.flatten().is_some_and(|response| response.answer.is_ok()) {
                return true;
            }
        }
        false
    }

    /// Restores the limits, and checks that the log has each acknowledged value in its place.
    pub fn end(self, sim: &mut Sim) {
        sim.set_copy_limits(Limits::default());
        let mut values: Vec<String> = Vec::new();
        sim.eventually(secs(10), |sim| {
            loop {
                let args = json!({"from": values.len(), "limit": VALUES_PER_READ});
                let answer =
                    sim.request(self.gateway, self.request(Operation::Read, "read", &args));
                let answer =
                    answer.and_then(|it| it.answer.ok()).ok_or("the log does not answer")?;
                let result = answer.result.expect("a read is not refused");
                let page: Vec<String> = serde_json::from_slice(&result).expect("a list of values");
                if page.is_empty() {
                    return Ok(());
                }
                values.extend(page);
            }
        });
        for (position, number) in self.acknowledged {
            assert!(values.get(position) == Some(&value(number)), "value {number} is not in place");
        }
    }

    fn shard(&self, sim: &Sim) -> Option<ShardId> {
        sim.holding_lease(&self.log).map(|(shard, _)| shard)
    }

    fn append(&mut self, sim: &mut Sim) {
        self.in_flight.retain(|&(client, number)| {
            let Some(response) = sim.poll(client) else { return true };
            if let Some(answer) = response.and_then(|response| response.answer.ok()) {
                let result = answer.result.expect("an append is not refused");
                let position = serde_json::from_slice(&result).expect("a position");
                self.acknowledged.push((position, number));
            }
            false
        });
        self.next_at = self
            .next_at
            .clamp(sim.now().saturating_sub(STEP), sim.now() + secs(1) / self.values_per_second);
        while self.next_at <= sim.now() {
            self.next_at += secs(1) / self.values_per_second;
            self.sent += 1;
            let args = json!({"value": value(self.sent)});
            let client =
                sim.begin_request(self.gateway, self.request(Operation::Write, "append", &args));
            self.in_flight.push((client, self.sent));
        }
    }

    fn request(&self, kind: fn(Call) -> Operation, method: &str, args: &Value) -> Request {
        let call = Call { method: method.to_owned(), args: args.to_string().into() };
        plain_request(&self.log, kind(call))
    }
}

fn value(number: u64) -> String {
    format!("{number:>VALUE_BYTES$}")
}

impl Sim {
    /// Until each node's next start.
    pub fn set_copy_limits(&mut self, limits: Limits) {
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        processes.for_each(|process| *process.node.knobs().copy_limits = limits);
    }
}
