//! Cuts the store's long work into bursts, with rests between them.
//!
//! A checkpoint is one more busy thread than the node has cores for. The kernel would have it share a core
//! with a thread that serves requests, for milliseconds at a time. A thread that has slept is given a core
//! that is idle, and if there is none it holds nobody up for longer than a burst.
//!
//! Rests are paid for with time that the thread has had to spare. So one that can barely keep up takes none.

use std::cell::RefCell;
use std::thread;
use std::time::{Duration, Instant};

const BURST: Duration = Duration::from_micros(200);
const REST: Duration = Duration::from_micros(200);
/// About what a full checkpoint's rests take. A flood of writes that follows a lull loses no more than this.
const MAX_SPARE: Duration = Duration::from_secs(2);

thread_local! {
    static PACE: RefCell<Pace> = RefCell::new(Pace { spare: Duration::ZERO, burst_began: Instant::now() });
}

struct Pace {
    spare: Duration,
    burst_began: Instant,
}

/// The calling thread has had nothing to do for so long.
pub(super) fn after_idling(idled: Duration) {
    PACE.with_borrow_mut(|pace| {
        *pace = Pace { spare: MAX_SPARE.min(pace.spare + idled), burst_began: Instant::now() }
    });
}

/// Call it every few microseconds of work, with nothing locked.
pub(super) fn rest_if_due() {
    PACE.with_borrow_mut(|Pace { spare, burst_began }| {
        if spare.is_zero() || crate::trial::knob!("PACE").is_none() {
            return;
        }
        let now = Instant::now();
        if now - *burst_began >= BURST {
            thread::sleep(REST * crate::trial::knob!("PACE").unwrap() as u32);
            *burst_began = Instant::now();
            *spare = spare.saturating_sub(*burst_began - now);
        }
    });
}
