//! How busy a thread is, by the kernel's account.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Pid;

/// A thread's times since it began.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    ran: Duration,
    /// Ready to run, while something else did.
    waited: Duration,
}

/// The same, as shares of some span of time.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    pub ran: f64,
    pub waited: f64,
}

impl Usage {
    /// Reads the times anew, and returns what they have gained in the `span` since last time.
    pub fn advance(&mut self, thread: Pid, span: Duration) -> Result<Shares> {
        let text = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat"))?;
        let mut times = text.split(' ').map_while(|it| it.parse().ok().map(Duration::from_nanos));
        let (ran, waited) = times.next().zip(times.next()).context("schedstat has no times")?;
        let before = std::mem::replace(self, Self { ran, waited });
        let share = |now: Duration, before| now.saturating_sub(before).div_duration_f64(span);
        Ok(Shares { ran: share(ran, before.ran), waited: share(waited, before.waited) })
    }
}
