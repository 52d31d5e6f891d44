//! Keeps a busy node on one core.
//!
//! Left to the kernel, a node that sleeps between requests wakes on one core after another, and
//! finds its caches cold each time. So it claims a core that no other node has, for as long as it
//! is busy and that core is not. Nothing rests on this but speed: without a claim it runs anywhere.

mod claim;

use std::fs;
use std::mem::take;
use std::time::Duration;

use anyhow::Result;
use claim::Claim;
use rustix::process::{Pid, getpid};
use rustix::thread::{gettid, sched_getaffinity, sched_setaffinity};

use super::usage::Shares;
use crate::disk::LOG_THREAD;

const DECIDE_EVERY: Duration = Duration::from_millis(400);
/// Shares of the time that the driver runs. Above the first it claims a core. Above the second it
/// also keeps the log's thread off that core, where a sync would wait too long.
const BUSY: f64 = 0.1;
const FULL: f64 = 0.7;

#[derive(Default)]
pub struct Affinity {
    claim: Option<Claim>,
    /// Since the last decision, and the driver's shares of it, each times its seconds.
    span: Duration,
    used: Shares,
}

#[derive(Debug, PartialEq, Eq)]
enum Need {
    Nothing,
    /// For the driver and the log's thread, which mostly wake each other.
    SharedCore,
    WholeCore,
}

impl Affinity {
    /// Called on the driver's thread, with its shares of the `span` since the last call.
    pub fn review(&mut self, span: Duration, driver: Shares) -> Result<()> {
        self.span += span;
        self.used.ran += driver.ran * span.as_secs_f64();
        self.used.waited += driver.waited * span.as_secs_f64();
        if self.span < DECIDE_EVERY {
            return Ok(());
        }
        let (seconds, used) = (take(&mut self.span).as_secs_f64(), take(&mut self.used));
        self.settle(Need::of(Shares { ran: used.ran / seconds, waited: used.waited / seconds }))
    }

    fn settle(&mut self, need: Need) -> Result<()> {
        let had_claim = self.claim.is_some();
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

impl Need {
    fn of(Shares { ran, waited }: Shares) -> Self {
        match ran {
            // Something else wants this core as much, and the kernel may know of a better one.
            _ if waited > ran => Need::Nothing,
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
        Need::of(Shares { ran: ran_ms as f64 / 1e3, waited: waited_ms as f64 / 1e3 })
    }

    #[test]
    fn a_node_wants_a_core_only_while_it_is_busy_and_gets_to_run() {
        assert_eq!(after_a_second(5, 0), Need::Nothing);
        assert_eq!(after_a_second(400, 100), Need::SharedCore);
        assert_eq!(after_a_second(950, 10), Need::WholeCore);
        assert_eq!(after_a_second(400, 500), Need::Nothing);
    }
}
