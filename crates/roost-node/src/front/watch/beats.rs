//! Wakes watchers on their connection's beat, a slice at a time.
//!
//! A write to a socket costs far more than the update in it. So the watches of a crowd, and all reports
//! of versions, wait for a beat: those of one connection share a write, and the connections' writes are
//! spread evenly. The runtime's own timers would not do. A thread that fell behind would fire thousands
//! at once, ahead of every call, where here the beats only come late.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::fan_out::{Seat, Slice, Wakers, wake_in_slices};
use crate::hub::client_threads::ClientThreads;

/// How often a watch reports a newer version of the same answer, at most.
pub const REPORT_EVERY: Duration = Duration::from_secs(3);
/// From so many watchers on, an answer's updates come on a beat with this period. Each divides the
/// longer ones, so a connection's beats fall together. A change has 250 ms, with its commit and its push.
const CROWD_PERIODS: [(usize, Duration); 2] =
    [(4096, Duration::from_millis(150)), (1024, Duration::from_millis(75))];

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Milliseconds after [`ORIGIN`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Beat(u64);

impl Beat {
    pub fn next(now: Instant, connection: u64, period: Duration) -> Self {
        // Numbers that follow each other get beats that are far apart.
        let (period_ms, phase_ms) = (period.as_millis() as u64, connection.wrapping_mul(1_153));
        let now_ms = now.saturating_duration_since(*ORIGIN).as_millis() as u64;
        Self(now_ms + period_ms - (now_ms + phase_ms % period_ms) % period_ms)
    }

    /// The earliest for the update after one that is sent now. It has passed if the audience is small.
    pub fn for_audience(connection: u64, audience: usize) -> Self {
        let period = CROWD_PERIODS.iter().find(|(least, _)| audience >= *least);
        period.map_or_else(Self::default, |it| Self::next(Instant::now(), connection, it.1))
    }

    pub fn at(instant: Instant) -> Self {
        Self(instant.saturating_duration_since(*ORIGIN).as_millis() as u64)
    }

    /// The first that is after `now`, and one or more periods after this.
    pub fn repeated_after(self, now: Instant, period: Duration) -> Self {
        let (period_ms, late_ms) =
            (period.as_millis() as u64, Self::at(now).0.saturating_sub(self.0));
        Self(self.0 + (late_ms / period_ms + 1) * period_ms)
    }

    fn instant(self) -> Instant {
        *ORIGIN + Duration::from_millis(self.0)
    }
}

/// Those of one thread.
#[derive(Default)]
pub struct Beats {
    waiting: Mutex<Waiting>,
    /// The latest whose watchers have begun to be woken.
    passed: AtomicU64,
    has_earlier: Notify,
}

#[derive(Default)]
struct Waiting {
    by_beat: BTreeMap<Beat, Wakers>,
    /// A task wakes them.
    is_served: bool,
}

impl Beats {
    pub fn has_passed(&self, beat: Beat) -> bool {
        beat.0 <= self.passed.load(Relaxed)
    }

    pub fn park(
        self: &Arc<Self>,
        (threads, slice): (&ClientThreads, &Slice),
        beat: Beat,
        seat: &Seat,
        waker: &Waker,
    ) {
        let Waiting { by_beat, is_served } = &mut *self.waiting.lock();
        if by_beat.first_key_value().is_none_or(|(first, _)| beat < *first) {
            self.has_earlier.notify_one();
        }
        by_beat.entry(beat).or_default().insert(seat.key, waker.clone());
        if !std::mem::replace(is_served, true) {
            threads.spawn_on(seat.thread, Arc::clone(self).serve(Arc::clone(slice)));
        }
    }

    async fn serve(self: Arc<Self>, slice: Slice) {
        while let Some(beat) = self.first() {
            if Instant::now() < beat.instant() {
                let _ = timeout_at(beat.instant(), self.has_earlier.notified()).await;
                continue;
            }
            let wakers = self.waiting.lock().by_beat.remove(&beat).unwrap_or_default();
            self.passed.fetch_max(beat.0, Relaxed);
            wake_in_slices(Arc::clone(&slice), wakers, 0).await;
        }
    }

    /// With `None` its task must end.
    fn first(&self) -> Option<Beat> {
        let Waiting { by_beat, is_served } = &mut *self.waiting.lock();
        *is_served = !by_beat.is_empty();
        by_beat.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::task::Wake;

    use super::*;

    #[test]
    fn a_crowds_beats_are_spread_evenly_and_a_connections_fall_together() {
        let (now, [(_, long), (_, short)]) = (*ORIGIN + Duration::from_secs(7), CROWD_PERIODS);
        let mut by_beat = BTreeMap::<Beat, usize>::new();
        for connection in 0..15_000 {
            let beat = Beat::next(now, connection, long);
            assert!(now < beat.instant() && beat.instant() - now <= long);
            assert_eq!(
                Beat::next(beat.instant(), connection, long).instant(),
                beat.instant() + long
            );
            *by_beat.entry(beat).or_default() += 1;

            let report = Beat::next(now, connection, REPORT_EVERY);
            let just_before = report.instant() - Duration::from_millis(1);
            assert_eq!(
                [long, short].map(|it| Beat::next(just_before, connection, it)),
                [report; 2]
            );
        }
        assert!(by_beat.values().all(|&count| count == 100), "{by_beat:?}");
        assert!(Beats::default().has_passed(Beat::for_audience(1, 1000)));
    }

    struct Counted(AtomicU64);

    impl Wake for Counted {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[tokio::test]
    async fn a_thread_that_is_behind_its_beats_still_lets_other_tasks_pass() {
        let (threads, slice) = (ClientThreads::start(0).unwrap(), Slice::default());
        let (beats, woken) = (Arc::new(Beats::default()), Arc::new(Counted(0.into())));
        let waker = Arc::clone(&woken).into();
        for connection in 0..10_000 {
            beats.park((&threads, &slice), Beat(connection % 5), &Seat::new(connection, 0), &waker);
        }
        let mut before = 0;
        while before < 10_000 {
            tokio::spawn(async {}).await.unwrap();
            let now = woken.0.load(Relaxed);
            assert!(now - before <= 64, "{} were woken ahead of one task", now - before);
            before = now;
        }
        assert!(beats.has_passed(Beat(4)));
    }
}
