//! Measures how busy the driver and the shard threads are, for placement and for the metrics.

use std::time::Duration;

use roost_core::placement::{Effort, Efforts, Load};
use roost_core::time::Instant;

use crate::clock;
use crate::exec::shard::ShardThreads;
use crate::hub::counters::Metrics;
use crate::hub::hold_ups::HoldUps;

/// A driver that has run fewer rounds than this is reviewed less often, so that idling stays cheap.
const FEW_ROUNDS: u32 = 20;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
const REVIEW_AT_LEAST_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct LoadMeter {
    cores: u32,
    reviewed: Instant,
    /// The thread's processor time by then, and the process's.
    had_run: Duration,
    all_had_run: Duration,
    /// Since then.
    rounds: u32,
    /// Requests and turns since the node started: by now, and by the last review.
    calls: u64,
    calls_reviewed: u64,
}

impl LoadMeter {
    pub fn new(cores: usize) -> Self {
        Self { cores: cores as u32, ..Self::default() }
    }

    /// `calls` is the number of requests and turns since the node started.
    pub fn count_round(&mut self, calls: u64) {
        self.calls = calls;
        self.rounds += 1;
    }

    /// Called on the driver's thread, as often as it likes. Returns any new measure of the load.
    pub fn review(
        &mut self,
        now: Instant,
        metrics: &Metrics,
        shards: &ShardThreads,
        hold_ups: &mut HoldUps,
    ) -> Option<Load> {
        let span = now - self.reviewed;
        if span < if self.rounds < FEW_ROUNDS { REVIEW_AT_LEAST_EVERY } else { REVIEW_EVERY } {
            return None;
        }
        self.reviewed = now;
        let rounds = std::mem::take(&mut self.rounds);
        let calls = self.calls - std::mem::replace(&mut self.calls_reviewed, self.calls);
        // Another thread may have taken over as the driver, with a clock of its own.
        let has_run = clock::thread_time();
        let ran = has_run.saturating_sub(std::mem::replace(&mut self.had_run, has_run)).min(span);
        metrics.driver_micros.add(ran.as_micros() as u64);
        let (busiest_runner, mean_shard_thread) = shards.take_efforts();
        metrics.shard_thread_micros.add(busiest_runner.time.as_micros() as u64);
        let (driver, stalls) = (Effort { time: ran, rounds }, hold_ups.take_stalls());
        metrics.driver_withheld_micros.add(stalls.withheld.as_micros() as u64);
        let all_had_run = std::mem::replace(&mut self.all_had_run, clock::process_time());
        let mean_core = self.all_had_run.saturating_sub(all_had_run) / self.cores;
        Some(Efforts { span, driver, mean_shard_thread, stalls, mean_core, calls }.into())
    }
}
