//! The one clock of a run, and a timer that is precise enough to send by.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant, SystemTime};

use roost_check::Micros;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Monotonic time. The generators of a run set theirs by the leader's.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    at_origin: Micros,
}

impl Clock {
    pub fn showing(at_origin: Micros, origin: Instant) -> Self {
        Self { origin, at_origin }
    }

    pub fn now(&self) -> Micros {
        self.at_origin + self.origin.elapsed().as_micros() as Micros
    }

    /// What this clock shows at a time of day, given in seconds since 1970.
    pub fn at_unix(&self, seconds: f64) -> Micros {
        self.now().saturating_add_signed(((seconds - unix_now()) * 1e6) as i64)
    }

    pub fn unix_of(&self, time: Micros) -> f64 {
        unix_now() + (time as f64 - self.now() as f64) / 1e6
    }

    pub fn until(&self, time: Micros) -> Duration {
        Duration::from_micros(time.saturating_sub(self.now()))
    }
}

fn unix_now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// The part of a run that is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub start: Micros,
    pub end: Micros,
}

impl Window {
    pub fn contains(&self, time: Micros) -> bool {
        (self.start..self.end).contains(&time)
    }

    pub fn seconds(&self) -> f64 {
        self.second_of(self.end)
    }

    /// The time at `second`, which is negative during the warm-up.
    pub fn at(&self, second: f64) -> Micros {
        self.start.saturating_add_signed((second * 1e6) as i64)
    }

    pub fn second_of(&self, time: Micros) -> f64 {
        (time as f64 - self.start as f64) / 1e6
    }
}

/// Wakes within about 0.1 ms of its time. Tokio's own timer may be 2 ms late.
pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[allow(deprecated, reason = "sound for an `OwnedFd`, and the replacement is unsafe")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        AsyncFd::with_interest(timer, Interest::READABLE).map(Self)
    }

    pub async fn wait_until(&self, clock: &Clock, time: Micros) -> io::Result<()> {
        // Setting the timer clears it, so it never needs to be read.
        while let left = clock.until(time)
            && !left.is_zero()
        {
            let it_value = left.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
