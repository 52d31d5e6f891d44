//! A hypervisor may stop a machine's monotonic clock, which leaves its time late.
//!
//! Any fellow that ran on puts it right. In case all were paused, a node also follows the monotonic
//! clocks of a few strangers, its *stopwatches*. A stranger's time may have gone wrong, but what its
//! monotonic clock has gained on this one shows how long this one stood still.

use std::time::Duration;

use super::strangers::ANSWER_WITHIN;
use super::{ClusterClock, MAX_STEP, READING_LIFE};
use crate::ids::{Incarnation, NodeId};
use crate::time::Instant;
use crate::time::clock_report::{Reading, millis};

/// One is left if two fail.
const STOPWATCHES: usize = 3;

/// A stranger that has restarted measures nothing until it has been read again.
const READ_EVERY: Duration = Duration::from_mins(1);

/// While the time seems late.
const READ_URGENTLY_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Stopwatch {
    process: Incarnation,
    /// The last reading at which the stranger showed no pause.
    start: Lap,
    last: Lap,
}

#[derive(Clone, Copy)]
struct Lap {
    /// By the stranger's monotonic clock.
    sent: Instant,
    reading: Reading,
    /// This node's, as the reading came.
    time_ms: i64,
}

/// Nodes that start together take turns, so that they send no burst.
pub(super) fn first_reading_at(me: NodeId, started: Instant) -> Instant {
    started + READ_EVERY + Duration::from_secs(u64::from(me.0) % READ_EVERY.as_secs())
}

impl ClusterClock {
    /// What was read before may be later by now than it seems.
    pub(super) fn suspect_pause(&mut self) {
        self.paused_at = Some(self.machine.instant);
        self.stopwatches_urgent_at = self.machine.instant;
        self.revision += 1;
        self.readings.clear();
    }

    /// Whether a pause has just been suspected, and the clocks that would measure it may yet answer.
    pub fn is_checking_pause(&self) -> bool {
        let Some(paused_at) = self.paused_at.max(self.overtaken_at) else { return false };
        let waited = self.machine.instant - paused_at;
        let last_lap = || self.stopwatches.values().map(|it| it.last.reading.received).max();
        (waited < READING_LIFE && self.compared_at <= paused_at)
            || (waited < ANSWER_WITHIN
                && self.is_late()
                && last_lap().is_some_and(|at| at <= paused_at))
    }

    /// Follows [`Self::hear`], with the sender's process and its monotonic clock.
    pub fn hear_stopwatch(&mut self, peer: NodeId, process: Incarnation, sent: Instant) {
        if self.is_fellow(peer) || !self.keeps_time() {
            return;
        }
        let heard = self.last_heard.get(&peer).filter(|it| it.received == self.machine.instant);
        let Some(&reading) = heard else { return };
        let last = Lap { sent, reading, time_ms: self.time_ms() };
        let earlier = self.stopwatches.get(&peer).filter(|it| it.process == process);
        let running = earlier.map(|&it| Stopwatch { last, ..it });
        let showing = running.filter(|it| self.time_after_pause_by(it).is_some());
        self.stopwatches.insert(peer, showing.unwrap_or(Stopwatch { process, start: last, last }));
        if self.is_late() {
            self.review();
        }
    }

    pub(super) fn ask_stopwatches(&mut self) {
        let now = self.machine.instant;
        if self.is_late() && !self.stopwatches.is_empty() && now >= self.stopwatches_urgent_at {
            self.stopwatches_urgent_at = now + READ_URGENTLY_EVERY;
        } else if now >= self.stopwatches_due_at {
            self.stopwatches_due_at = now + READ_EVERY;
        } else {
            return;
        }
        Vec::from_iter(self.contacts().take(STOPWATCHES))
            .into_iter()
            .for_each(|node| self.ask(node));
    }

    /// The latest time that a stopwatch has lately shown to have come, if this node's is behind it.
    pub(super) fn time_after_pause(&self) -> Option<i64> {
        let is_recent =
            |it: &&Stopwatch| self.machine.instant - it.last.reading.received < READING_LIFE;
        let recent = self.stopwatches.values().filter(is_recent);
        recent.filter_map(|it| self.time_after_pause_by(it)).max()
    }

    /// The earliest of three bounds. They rule out a pause that has been made up already, a jump back
    /// that was accepted here, and a stranger's clock that has drifted.
    fn time_after_pause_by(&self, Stopwatch { start, last, .. }: &Stopwatch) -> Option<i64> {
        let (now, own) = (self.machine.instant, self.time_ms());
        let counted = (last.sent - start.sent) + (now - last.reading.received);
        let passed_ms = millis(counted) - millis(start.reading.round_trip);
        let gained_ms = passed_ms - millis(now - start.reading.received);
        let theirs = last.reading.time_at(now)?.earliest;
        let time = (start.time_ms + passed_ms).min(own + gained_ms).min(theirs);
        (time > own + millis(MAX_STEP)).then_some(time)
    }
}
