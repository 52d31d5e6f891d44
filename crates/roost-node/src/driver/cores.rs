//! Fits the node's threads to its load: how many workers it uses, and where the driver runs.
//!
//! Nothing rests on this but speed. If the kernel gives no account of threads, they stay as they are.

use std::time::Duration;

use anyhow::Result;
use roost_core::cadence::commit_rtt;
use roost_core::placement;
use roost_core::time::Instant;
use rustix::thread::gettid;

use super::affinity::Affinity;
use super::scaling::{self, Load, Scaling};
use super::usage::Usage;
use crate::Handle;
use crate::workers::MAX_WORKERS;

/// A driver that has run fewer rounds than this is reviewed less often, so that idling stays cheap.
const FEW_ROUNDS: u32 = 20;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
const REVIEW_AT_LEAST_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Cores {
    reviewed: Instant,
    /// Since then.
    rounds: u32,
    /// Requests and turns since the node started: by now, and by the last review.
    calls: u64,
    calls_reviewed: u64,
    driver: Usage,
    workers: [Usage; MAX_WORKERS],
    scaling: Scaling,
    affinity: Affinity,
}

impl Cores {
    /// `calls` is the number of requests and turns since the node started.
    pub fn count_round(&mut self, calls: u64) {
        self.calls = calls;
        self.rounds += 1;
    }

    /// Called on the driver's thread, as often as it likes. Returns any new measure of its load.
    pub fn review(&mut self, now: Instant, node: &Handle) -> Option<placement::Load> {
        let span = now - self.reviewed;
        if span < if self.rounds < FEW_ROUNDS { REVIEW_AT_LEAST_EVERY } else { REVIEW_EVERY } {
            return None;
        }
        self.reviewed = now;
        let Load { rate, driver, round, .. } = (self.adjust(span, node))
            .inspect_err(|why| tracing::debug!(%why, "cannot fit the threads to the load"))
            .ok()?;
        Some(placement::Load { busy: driver as f32, round, calls_per_second: rate as f32 })
    }

    fn adjust(&mut self, span: Duration, node: &Handle) -> Result<Load> {
        let (long_round, node) =
            (scaling::long_round(commit_rtt(&node.map(), node.me())), node.shared());
        let rounds = std::mem::take(&mut self.rounds).max(1);
        let calls = self.calls - std::mem::replace(&mut self.calls_reviewed, self.calls);
        let driver = self.driver.advance(gettid(), span)?;
        let (ran, workers) = (span.mul_f64(driver.ran), &node.workers);
        node.metrics.driver_micros.add(ran.as_micros() as u64);
        let usages = workers.threads().zip(&mut self.workers);
        let work = usages.map(|(thread, usage)| Ok(usage.advance(thread, span)?.ran));
        let load = Load {
            rate: calls as f64 / span.as_secs_f64(),
            driver: driver.ran,
            round: ran / rounds,
            long_round,
            workers: workers.in_use(),
            work: work.sum::<Result<_>>()?,
        };
        workers.resize(self.scaling.workers_for(load))?;
        self.affinity.review(span, driver)?;
        Ok(load)
    }
}
