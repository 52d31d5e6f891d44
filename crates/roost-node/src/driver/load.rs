//! Measures how busy the driver and the shard threads are, for placement and for the metrics.

use std::time::Duration;

use roost_core::placement::Load;
use roost_core::time::Instant;

use crate::clock;
use crate::counters::Metrics;
use crate::shard::{Effort, ShardThreads};

/// A driver that has run fewer rounds than this is reviewed less often, so that idling stays cheap.
const FEW_ROUNDS: u32 = 20;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
const REVIEW_AT_LEAST_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct LoadMeter {
    reviewed: Instant,
    /// The thread's processor time by then.
    had_run: Duration,
    /// Since then.
    rounds: u32,
    /// Requests and turns since the node started: by now, and by the last review.
    calls: u64,
    calls_reviewed: u64,
}

impl LoadMeter {
    /// `calls` is the number of requests and turns since the node started.
    pub fn count_round(&mut self, calls: u64) {
        self.calls = calls;
        self.rounds += 1;
    }

    /// Called on the driver's thread, as often as it likes. Returns any new measure of the load,
    /// which is that of the busiest thread.
    pub fn review(
        &mut self,
        now: Instant,
        metrics: &Metrics,
        shards: &ShardThreads,
    ) -> Option<Load> {
        let span = now - self.reviewed;
        if span < if self.rounds < FEW_ROUNDS { REVIEW_AT_LEAST_EVERY } else { REVIEW_EVERY } {
            return None;
        }
        self.reviewed = now;
        let rounds = std::mem::take(&mut self.rounds).max(1);
        let calls = self.calls - std::mem::replace(&mut self.calls_reviewed, self.calls);
        // Another thread may have taken over as the driver, with a clock of its own.
        let has_run = clock::thread_time();
        let ran = has_run.saturating_sub(std::mem::replace(&mut self.had_run, has_run)).min(span);
        metrics.driver_micros.add(ran.as_micros() as u64);
        let busiest = shards.take_effort();
        metrics.shard_thread_micros.add(busiest.time.as_micros() as u64);
        let Effort { time, steps } = busiest.max(Effort { time: ran, steps: rounds });
        Some(Load {
            busy: time.min(span).div_duration_f32(span),
            round: time / steps,
            calls_per_second: calls as f32 / span.as_secs_f32(),
        })
    }
}
