//! The clocks, and one precise timer.

mod monotonic;
mod setting_file;
pub mod stopwatch;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use roost_core::time::{Instant, Now, Timestamp};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use self::monotonic::Monotonic;
pub use self::setting_file::SettingFile;

const NANOS_PER_MILLI: u64 = 1_000_000;
const NANOS_PER_SECOND: u64 = 1_000_000_000;
/// An alarm that is set this much too early takes about as long to wake its task.
const CLOSE_ENOUGH: Duration = Duration::from_micros(50);

static MONOTONIC: Monotonic = Monotonic::new();

/// Zero, unless `roost fault clock` has shifted this node's wall clock.
static WALL_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// What [`cluster`] and [`wall`] give less the monotonic clock, as the core last had them.
static CLUSTER_OFFSET_MS: AtomicI64 = AtomicI64::new(0);
static LATEST_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// The machine's clocks, for the core to judge.
pub fn now() -> Now {
    let wall = unshifted_wall().0.saturating_add_signed(WALL_OFFSET_MS.load(Relaxed));
    Now { instant: instant(), wall: Timestamp(wall) }
}

pub fn instant() -> Instant {
    Instant(MONOTONIC.read(nanos))
}

/// The time that tokens expire by: the cluster's, or that of most wall clocks if they dispute it and
/// are later. This machine's wall clock cannot move it alone.
pub fn wall() -> Timestamp {
    run_on(&LATEST_OFFSET_MS)
}

/// The cluster's time, which no jump of wall clocks moves. Timers and the backup's stamps go by it.
pub fn cluster() -> Timestamp {
    run_on(&CLUSTER_OFFSET_MS)
}

fn run_on(offset_ms: &AtomicI64) -> Timestamp {
    Timestamp((instant().0 / NANOS_PER_MILLI).saturating_add_signed(offset_ms.load(Relaxed)))
}

/// Makes [`cluster`] and [`wall`] run on from the times that the core has settled on.
pub fn follow(cluster: Now, latest: Now) {
    for (offset, core) in [(&CLUSTER_OFFSET_MS, cluster), (&LATEST_OFFSET_MS, latest)] {
        let offset_ms = core.wall.0.wrapping_sub(core.instant.0 / NANOS_PER_MILLI);
        offset.store(offset_ms.cast_signed(), Relaxed);
    }
}

/// The machine's own wall clock, whatever fault is in force.
pub fn unshifted_wall() -> Timestamp {
    Timestamp(nanos(ClockId::Realtime) / NANOS_PER_MILLI)
}

/// Makes this process see a wall clock that is `offset_ms` ahead of the machine's.
pub fn shift_wall(offset_ms: i64) {
    WALL_OFFSET_MS.store(offset_ms, Relaxed);
}

/// A moment that every process on this machine reads alike, which an [`Instant`] is not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineTime(u64);

/// Both ways read the clocks in the order that errs on the late side.
impl MachineTime {
    pub fn of(moment: Instant) -> Self {
        let now = instant().0;
        Self(nanos(ClockId::Boottime).saturating_add(moment.0).saturating_sub(now))
    }

    pub fn instant(self) -> Instant {
        let now = nanos(ClockId::Boottime);
        Instant(instant().0.saturating_add(self.0).saturating_sub(now))
    }
}

/// Names this boot of this machine.
pub fn boot_id() -> io::Result<String> {
    Ok(std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned())
}

/// The processor time that the calling thread has used, with that of the migrations that it has waited for.
pub fn thread_time() -> Duration {
    roost_sdk::cpu::thread_time()
}

/// The processor time that all threads have used.
pub fn process_time() -> Duration {
    Duration::from_nanos(nanos(ClockId::ProcessCPUTime))
}

fn nanos(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64
}

/// Wakes a task within about 0.1 ms of a deadline, where tokio's timers take up to 2 ms.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    /// On `CLOCK_BOOTTIME`, since no timer runs on a clock that is not slewed.
    set_for: Instant,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        #[expect(deprecated, reason = "unsound only for a type that can swap its descriptor")]
        let timer = AsyncFd::with_interest(timer, Interest::READABLE)?;
        Ok(Self { timer, set_for: Instant(0) })
    }

    /// Wakes the task at `deadline`, or a moment before.
    pub fn wake_by(&mut self, cx: &mut Context<'_>, deadline: Instant) {
        if deadline <= instant() {
            return cx.waker().wake_by_ref();
        }
        while let Poll::Ready(Ok(mut rung)) = self.timer.poll_read_ready(cx) {
            rung.clear_ready();
        }
        // Read again: a ring that came since the last reading may just have been cleared.
        let has_rung = self.set_for.0 <= nanos(ClockId::Boottime);
        let deadline = Instant(MONOTONIC.boottime_at(deadline.0));
        if has_rung || !(self.set_for..=self.set_for + CLOSE_ENOUGH).contains(&deadline) {
            let time = |nanos: u64| Timespec {
                tv_sec: (nanos / NANOS_PER_SECOND) as _,
                tv_nsec: (nanos % NANOS_PER_SECOND) as _,
            };
            let setting = Itimerspec { it_interval: time(0), it_value: time(deadline.0) };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)
                .expect("the timer and the time are valid");
            self.set_for = deadline;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_that_tokens_expire_by_stays_when_the_machines_clock_jumps() {
        const DAY: Duration = Duration::from_hours(24);
        let before = now();
        follow(before, before);
        shift_wall(2 * DAY.as_millis() as i64);
        let (machine, cluster) = (now().wall, wall());
        shift_wall(0);
        assert!(machine > before.wall + DAY);
        assert!((before.wall..before.wall + DAY).contains(&cluster));
    }
}
