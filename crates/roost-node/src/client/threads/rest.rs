//! Has a busy client thread sleep where no socket can wake it, until the driver's next answers come.
//!
//! It then reads its requests in the same wake-up in which it writes its replies.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Zero turns rests off. See journal/client-threads.md.
static LONGEST: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
    let micros = std::env::var("ROOST_TRY_CLIENT_REST").ok().and_then(|it| it.parse().ok());
    Duration::from_micros(micros.unwrap_or(0))
});

#[derive(Default)]
pub struct Rest {
    state: Mutex<State>,
    ended: Condvar,
}

#[derive(Default)]
struct State {
    has_work: bool,
    last_idle: Option<Instant>,
    /// Between the times at which the thread has run out of work, smoothed.
    usual_gap: Duration,
}

impl Rest {
    /// Called by the thread when it has nothing to run.
    pub fn take(&self) {
        if LONGEST.is_zero() {
            return;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let gap = state.last_idle.replace(now).map_or(Duration::MAX, |last| now - last);
        state.usual_gap = (state.usual_gap * 7 + gap.min(*LONGEST * 8)) / 8;
        if state.usual_gap < *LONGEST * 2 {
            self.ended.wait_while_until(&mut state, |state| !state.has_work, now + *LONGEST);
        }
    }

    /// Called by the thread when it has been woken.
    pub fn on_woken(&self) {
        self.state.lock().has_work = false;
    }

    /// Called by another thread that has just given this one a task.
    pub fn end(&self) {
        self.state.lock().has_work = true;
        self.ended.notify_one();
    }
}
