//! The CPU time and memory that one run of JavaScript may use.
//!
//! Time is the thread's CPU time, so a busy machine or a slow disk fails no turn.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use wasmtime::{ResourceLimiter, Result, bail};

/// The most that the time before the first look at the budget is counted as.
const MAX_UNMETERED: Duration = Duration::from_millis(1);

/// About what the kernel takes to supply new memory. One instruction can touch all of it, and cannot be
/// stopped halfway, so memory grows only if there is time for that.
const GROWTH_CPU_PER_MIB: Duration = Duration::from_millis(1);

const HOST_STEPS_BETWEEN_LOOKS: u32 = 1024;

pub struct Budget {
    cpu: Duration,
    memory_bytes: usize,
    began: Instant,
    /// The thread's CPU time when the run began. Reading it takes a system call, which most turns are
    /// too short to need, so it is worked out at the first look.
    cpu_at_start: Option<Duration>,
    host_steps: u32,
}

impl Budget {
    pub fn new(cpu: Duration, memory_bytes: usize) -> Self {
        Self { cpu, memory_bytes, began: Instant::now(), cpu_at_start: None, host_steps: 0 }
    }

    pub fn raise_to(&mut self, cpu: Duration) {
        self.cpu = self.cpu.max(cpu);
    }

    pub fn enforce(&mut self) -> Result<()> {
        self.require(Duration::ZERO)
    }

    /// Counts a small piece of the host's work for the run, and now and then enforces the budget.
    pub fn count_step(&mut self) -> Result<()> {
        self.host_steps = (self.host_steps + 1) % HOST_STEPS_BETWEEN_LOOKS;
        if self.host_steps == 0 { self.enforce() } else { Ok(()) }
    }

    pub fn renew(&mut self) {
        self.renew_with(self.cpu);
    }

    /// Returns the limit that it had.
    pub fn renew_with(&mut self, cpu: Duration) -> Duration {
        std::mem::replace(self, Self::new(cpu, self.memory_bytes)).cpu
    }

    pub fn has_used(&mut self, cpu: Duration) -> bool {
        let elapsed = self.began.elapsed();
        let estimate = || thread_cpu_time().saturating_sub(elapsed.min(MAX_UNMETERED));
        let start = *self.cpu_at_start.get_or_insert_with(estimate);
        elapsed > cpu && thread_cpu_time() - start > cpu
    }

    /// Fails unless this much time is left.
    fn require(&mut self, left: Duration) -> Result<()> {
        if self.has_used(self.cpu.saturating_sub(left)) {
            bail!("stopped at its limit of {} ms of CPU time", self.cpu.as_millis());
        }
        Ok(())
    }
}

#[doc(hidden)]
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl ResourceLimiter for Budget {
    /// An error stops the run. A mere refusal would become an exception that code could catch.
    fn memory_growing(&mut self, current: usize, desired: usize, _: Option<usize>) -> Result<bool> {
        if desired > self.memory_bytes {
            bail!("out of memory");
        }
        self.require(GROWTH_CPU_PER_MIB * ((desired - current) >> 20) as u32)?;
        Ok(true)
    }

    fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> Result<bool> {
        Ok(true)
    }
}
