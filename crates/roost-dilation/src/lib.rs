//! What the processes of a dilated run share: a clock that runs slower than the real one, and an
//! account of each thread's work.
//!
//! `roost-full-size` makes the [`World`] and steers its clock. `roost-preload` runs each process by
//! it. Times are *emulated* unless they are called real. See `docs/internals/full-size.md`.

mod account;
mod clock;
mod handicap;
mod hosts;
mod world;

pub use account::{Account, Counter, Totals};
pub use clock::{Clock, Pace};
pub use handicap::{Handicap, Slowness};
pub use hosts::{Host, Prices, SharedHosts, Withholding};
pub use world::World;

/// A moment on a monotonic clock, or a span.
pub type Nanos = i64;

pub const MICRO: Nanos = 1_000;
pub const MILLI: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// Names the world's file. A process without it runs in real time.
pub const WORLD_VARIABLE: &str = "ROOST_DILATION";
/// A process that has this is charged nothing for its work, as if it ran on a faster machine.
pub const FREE_VARIABLE: &str = "ROOST_DILATION_FREE";

/// How long a durable write or a sync takes, as on the test bed's slower disks.
pub const SYNC: Nanos = 300 * MICRO;
/// How long an idle thread takes to wake.
const WAKE_UP: Nanos = 25 * MICRO;

/// The machine's monotonic clock, for a process that is not itself dilated.
#[expect(unsafe_code, reason = "the standard library hides the clock's value")]
pub fn real_now() -> Nanos {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec * SECOND + time.tv_nsec
}
