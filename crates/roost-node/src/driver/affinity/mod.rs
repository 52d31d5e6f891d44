//! Keeps a busy node on one core.
//!
//! Left to the kernel, a node that sleeps between requests wakes on one core after another, and
//! finds its caches cold each time. So it claims a core that no other node has, for as long as it
//! is busy and that core is not. Nothing rests on this but speed: without a claim it runs anywhere.

mod claim;

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use claim::Claim;
use roost_core::time::Instant;
use rustix::process::{Pid, getpid};
use rustix::thread::{gettid, sched_getaffinity, sched_setaffinity};

use crate::disk::LOG_THREAD;

const REVIEW_EVERY: Duration = Duration::from_millis(400);
/// Shares of the time that the driver runs. From the first it wants a core, and from the second
/// all of it: a sync would wait too long for its turn there.
const BUSY: f64 = 0.1;
const FULL: f64 = 0.7;

#[derive(Default)]
pub struct Affinity {
    claim: Option<Claim>,
    last: Usage,
}

/// The driver's times since its thread began, as of `at`.
#[derive(Clone, Copy, Default)]
struct Usage {
    at: Instant,
    ran: Duration,
    /// Ready to run, while something else did.
    waited: Duration,
}

#[derive(Debug, PartialEq, Eq)]
enum Need {
    Nothing,
    /// For the driver and the log's thread, which mostly wake each other.
    SharedCore,
    WholeCore,
}

impl Affinity {
    /// Called on the driver's thread, as often as it likes.
    pub fn review(&mut self, now: Instant) {
        if now - self.last.at >= REVIEW_EVERY
            && let Err(why) = self.settle(now)
        {
            tracing::debug!(%why, "cannot keep to one core");
        }
    }

    fn settle(&mut self, now: Instant) -> Result<()> {
        let before = self.last;
        self.last.at = now;
        self.last = Usage::read(now)?;
        let (need, had_claim) = (self.last.need_since(before), self.claim.is_some());
        if need == Need::Nothing && !had_claim {
            return Ok(());
        }
        // The main thread is never bound, so it shows what the operator allows.
        let allowed = sched_getaffinity(Some(getpid()))?;
        self.claim = match self.claim.take() {
            _ if need == Need::Nothing => None,
            Some(claim) if claim.is_within(&allowed) => Some(claim),
            _ => Claim::take(&allowed)?,
        };
        // All of them, since a thread that the driver starts inherits its core.
        for task in fs::read_dir("/proc/self/task")? {
            let task = task?;
            let id = task.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
            let name = || fs::read_to_string(task.path().join("comm")).unwrap_or_default();
            let stays =
                id == Some(gettid()) || need == Need::SharedCore && name().trim_end() == LOG_THREAD;
            let cores = self.claim.as_ref().filter(|_| stays).map_or(allowed, Claim::core);
            // The thread may have ended.
            let _ = sched_setaffinity(id, &cores);
        }
        Ok(())
    }
}

impl Usage {
    fn read(at: Instant) -> Result<Self> {
        let text = fs::read_to_string("/proc/thread-self/schedstat")?;
        let mut times = text.split(' ').map_while(|nanos| nanos.parse().ok());
        let (ran, waited) = times.next().zip(times.next()).context("schedstat has no times")?;
        Ok(Self { at, ran: Duration::from_nanos(ran), waited: Duration::from_nanos(waited) })
    }

    fn need_since(self, before: Self) -> Need {
        let ran = self.ran.saturating_sub(before.ran);
        match ran.div_duration_f64(self.at - before.at) {
            // Something else wants this core as much, and the kernel may know of a better one.
            _ if self.waited.saturating_sub(before.waited) > ran => Need::Nothing,
            ..BUSY => Need::Nothing,
            ..FULL => Need::SharedCore,
            _ => Need::WholeCore,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_second(ran_ms: u64, waited_ms: u64) -> Need {
        let (ran, waited) = (Duration::from_millis(ran_ms), Duration::from_millis(waited_ms));
        Usage { at: Instant(0) + Duration::from_secs(1), ran, waited }.need_since(Usage::default())
    }

    #[test]
    fn a_node_wants_a_core_only_while_it_is_busy_and_gets_to_run() {
        assert_eq!(after_a_second(5, 0), Need::Nothing);
        assert_eq!(after_a_second(400, 100), Need::SharedCore);
        assert_eq!(after_a_second(950, 10), Need::WholeCore);
        assert_eq!(after_a_second(400, 500), Need::Nothing);
    }
}
