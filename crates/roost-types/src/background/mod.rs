//! Schedules all the work that no caller waits for, so that it never holds requests up for long.
//!
//! Together, the [`Job`]s get half of one thread's time, in slices of about a millisecond. Those
//! that are busy share that equally, so a flood of one kind slows the others and stops none.
//!
//! The scheduler holds no work. Whoever has some asks whether it [`allows`](Scheduler::allows) the
//! job, does one small step, and is [`charge`](Scheduler::charge)d for it. If more is left, the node
//! wakes when the job is [`ready_at`](Scheduler::ready_at).

mod limits;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use self::limits::Limits;
use crate::time::Instant;

/// Each moment of work uses up this many moments of budget.
const SLOWDOWN: u32 = 2;

/// The longest that a job runs without a pause, but for the step that passes it.
pub const SLICE: Duration = Duration::from_millis(1);

/// What it costs to find an object or a task in storage, and to save it. The core has no clock to
/// time its own steps with, so only handlers are charged what they really take.
pub const OBJECT_COST: Duration = Duration::from_micros(15);

/// What it costs to pass one row, or one entry of a table in memory.
pub const ROW_COST: Duration = Duration::from_nanos(700);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// What sleeping objects wake for: timers, retries, and the end of keys, reservations and lives.
    Alarms,
    /// Forgetting old attempts and idle instances.
    Eviction,
    /// A leader's walks: for wrong clocks, failed work, held mail and slots that belong elsewhere.
    Reviews,
    /// Pages of an export or an import.
    Backups,
    /// Pages for repair, moves and read replicas. They are charged by [`Limits::bytes_per_second`].
    Copies,
}

impl Job {
    const ALL: [Self; 5] =
        [Self::Alarms, Self::Eviction, Self::Reviews, Self::Backups, Self::Copies];

    /// How much unused budget it keeps. A page is charged for the network too, which takes several
    /// times as long as reading it.
    fn burst(self) -> Duration {
        if self == Self::Copies { 4 * SLICE } else { SLICE }
    }
}

/// Its clones share one budget, so a node's threads can each have one.
#[derive(Clone, Default)]
pub struct Scheduler {
    pub limits: Limits,
    /// For each job, when all that it has spent or booked will have been earned.
    paid_at: Arc<[AtomicU64; Job::ALL.len()]>,
}

impl Scheduler {
    pub fn allows(&self, job: Job, now: Instant) -> bool {
        self.paid_at(job) <= now
    }

    /// When the job has a whole slice again. To wake any sooner would cost a batch for each step.
    pub fn ready_at(&self, job: Job) -> Instant {
        self.paid_at(job) + job.burst()
    }

    /// A step has taken this much of the thread's time.
    pub fn charge(&mut self, job: Job, now: Instant, cost: Duration) {
        self.book(job, now, cost * SLOWDOWN * self.sharers(job, now));
    }

    /// Takes the job's next `span` of budget, and says when that begins.
    pub fn book(&mut self, job: Job, now: Instant, span: Duration) -> Instant {
        let begins = |paid_at: Instant| paid_at.max(now - job.burst());
        begins(self.update(job, |paid_at| begins(paid_at) + span))
    }

    /// A step for which `booked` was taken has turned out to need `needed`.
    pub fn settle(&mut self, job: Job, now: Instant, booked: Duration, needed: Duration) {
        let needed = needed * self.sharers(job, now);
        self.update(job, |paid_at| paid_at + needed - booked);
    }

    fn paid_at(&self, job: Job) -> Instant {
        Instant(self.paid_at[job as usize].load(Relaxed))
    }

    /// Returns the value from before.
    fn update(&self, job: Job, change: impl Fn(Instant) -> Instant) -> Instant {
        Instant(self.paid_at[job as usize].update(Relaxed, Relaxed, |it| change(Instant(it)).0))
    }

    /// The job, and the others that are busy.
    fn sharers(&self, job: Job, now: Instant) -> u32 {
        Job::ALL.into_iter().filter(|&it| it == job || self.ready_at(it) > now).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(1 << 40);
    const STEP: Duration = Duration::from_micros(20);

    /// Drives endless jobs for a second, as a node would. Gives each one's time, and the longest
    /// that any ran without a pause.
    fn flood(jobs: &[Job]) -> (Vec<Duration>, Duration) {
        let (mut scheduler, mut now) = (Scheduler::default(), START);
        let (mut totals, mut longest) = (vec![Duration::ZERO; jobs.len()], Duration::ZERO);
        while now - START < Duration::from_secs(1) {
            for (&job, total) in jobs.iter().zip(&mut totals) {
                let began = now;
                while scheduler.allows(job, now) {
                    scheduler.charge(job, now, STEP);
                    (now, *total) = (now + STEP, *total + STEP);
                }
                longest = longest.max(now - began);
            }
            now = jobs.iter().map(|&job| scheduler.ready_at(job)).min().unwrap().max(now);
        }
        (totals, longest)
    }

    #[test]
    fn busy_jobs_share_half_of_the_thread_equally_in_short_slices() {
        for count in 1..=4 {
            let (totals, longest) = flood(&Job::ALL[..count]);
            let fair = Duration::from_millis(500) / count as u32;
            assert!(totals.iter().all(|total| total.abs_diff(fair) < fair / 10), "{totals:?}");
            assert!(longest <= SLICE + STEP, "{longest:?}");
        }
    }

    #[test]
    fn one_jobs_debt_keeps_no_other_waiting() {
        let mut scheduler = Scheduler::default();
        scheduler.charge(Job::Backups, START, Duration::from_secs(1));
        assert!(!scheduler.allows(Job::Backups, START) && scheduler.allows(Job::Alarms, START));
    }
}
