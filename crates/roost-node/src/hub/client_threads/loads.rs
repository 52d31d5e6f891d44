//! How busy each client thread is, and whether a connection would be better off on another.
//!
//! Nobody can tell from a new connection how much it will ask for, and a few may bring most of a node's
//! load. So one that keeps a busy thread busy moves to the idlest, if that makes the two more even.
//!
//! A thread that wakes for one request spends more on waking than on the request. So while there is
//! little to do, the heavy connections gather on fewer threads. They go home as soon as one of those has
//! worked for long without a break. Light ones never gather, since another thread would have to check
//! each one's token again. See journal/cheap-door.md.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use roost_core::time::Instant;

/// Loads are shares of a thread's time, over about this long.
pub const WEIGHED_OVER: Duration = Duration::from_millis(100);
/// A thread with less than this keeps nobody waiting.
const BUSY: f32 = 0.5;
/// Connections gather while that leaves each thread with less than this. Their load falls by a quarter as
/// they do, since it is woken less. See journal/lighter-owners.md.
const GATHERED: f32 = 0.7;
/// A lighter connection stays where it is. Such ones come in crowds, which are even by their number.
pub const WORTH_MOVING: f32 = 0.005;
/// A connection's own load leaves out its snapshot reads and its wake-ups.
const UNDERCOUNT: f32 = 1.5;
/// Threads that are evenly loaded differ by so much from one weighing to the next.
const NOISE: f32 = 0.1;
/// A thread that is under half busy hardly ever works for so long without a break.
const RUSHED_AFTER: Duration = Duration::from_millis(2);
/// A look at the sockets that finds work takes less.
const SHORTEST_BREAK: Duration = Duration::from_micros(20);

/// Counts the time for which one thread has had nothing to do.
#[derive(Clone, Default)]
pub struct IdleClock(Arc<CachePadded<Mutex<Idleness>>>);

#[derive(Default)]
struct Idleness {
    before: Duration,
    since: Option<Instant>,
    last_break: Instant,
}

impl IdleClock {
    pub fn set(&self, now: Instant, is_idle: bool) {
        let Idleness { before, since, last_break } = &mut *self.0.lock();
        let idle = now - std::mem::replace(since, is_idle.then_some(now)).unwrap_or(now);
        *before += idle;
        if idle >= SHORTEST_BREAK {
            *last_break = now;
        }
    }

    fn is_rushed(&self, now: Instant) -> bool {
        let Idleness { since, last_break, .. } = *self.0.lock();
        since.is_none() && now - last_break >= RUSHED_AFTER
    }

    fn take(&self, now: Instant) -> Duration {
        let Idleness { before, since, .. } = &mut *self.0.lock();
        let ongoing = since.as_mut().map(|since| now - std::mem::replace(since, now));
        std::mem::take(before) + ongoing.unwrap_or_default()
    }
}

pub struct Loads {
    clocks: Vec<IdleClock>,
    /// When the threads were last weighed, and their loads then, corrected for the moves since.
    weighed: Mutex<(Instant, Vec<f32>)>,
    /// Heavy connections are on the first so many threads. It divides their number, so the shares are even.
    width: AtomicUsize,
}

impl Loads {
    pub fn new(clocks: Vec<IdleClock>, now: Instant) -> Self {
        let (weighed, width) = (Mutex::new((now, vec![0.0; clocks.len()])), clocks.len().max(1));
        Self { clocks, weighed, width: width.into() }
    }

    /// Where a heavy connection is to be. It asks each time that it has worked, on the thread `here`.
    pub fn thread_for(&self, now: Instant, home: usize, here: usize) -> usize {
        let (width, all) = (self.width(), self.clocks.len());
        if width < all && self.clocks[here].is_rushed(now) {
            // What was weighed before says nothing of a rush.
            let weighed = &mut *self.weighed.lock();
            self.weigh(now, weighed);
            weighed.1.fill(0.0);
            self.width.store(all, Relaxed);
            return home;
        }
        home % width
    }

    pub fn width(&self) -> usize {
        self.width.load(Relaxed)
    }

    fn weigh(&self, now: Instant, (weighed_at, loads): &mut (Instant, Vec<f32>)) {
        let span = (now - std::mem::replace(weighed_at, now)).max(SHORTEST_BREAK);
        for (load, clock) in loads.iter_mut().zip(&self.clocks) {
            *load = 1.0 - clock.take(now).div_duration_f32(span);
        }
    }

    /// For a heavy connection that takes `own` of its thread's time. The thread that is returned becomes
    /// its home.
    pub fn better_thread(&self, now: Instant, here: usize, own: f32) -> Option<usize> {
        let (weighed, all) = (&mut *self.weighed.lock(), self.clocks.len());
        if now - weighed.0 >= WEIGHED_OVER {
            self.weigh(now, weighed);
            let total: f32 = weighed.1.iter().sum();
            let suffices =
                |&width: &usize| all.is_multiple_of(width) && total < GATHERED * width as f32;
            let before = self.width.swap((1..all).find(suffices).unwrap_or(all.max(1)), Relaxed);
            if before < all {
                // These are the loads of threads that it is about to leave.
                weighed.1.fill(0.0);
            }
        }
        let loads = &mut weighed.1;
        if self.width() < all {
            return None;
        }
        let idlest = (0..loads.len()).min_by(|&a, &b| loads[a].total_cmp(&loads[b]))?;
        (loads[here] >= BUSY && loads[here] - loads[idlest] >= own * UNDERCOUNT + NOISE).then(
            || {
                loads[here] -= own;
                loads[idlest] += own;
                idlest
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connections with these loads begin on the first of three threads. Returns where each has settled.
    fn settle<const N: usize>(connections: [f32; N]) -> [usize; N] {
        let clocks = Vec::from_iter((0..3).map(|_| IdleClock::default()));
        let (mut now, mut threads) = (Instant::default(), [0; N]);
        let loads = Loads::new(clocks.clone(), now);
        for span in 0..10 {
            for (thread, clock) in clocks.iter().enumerate() {
                let served = threads.iter().zip(connections).filter(|(it, _)| **it == thread);
                clock.set(now, false);
                clock.set(now + WEIGHED_OVER.mul_f32(served.map(|it| it.1).sum()), true);
            }
            now = now + WEIGHED_OVER;
            for (thread, own) in threads.iter_mut().zip(connections) {
                let is_heavy = own >= WORTH_MOVING;
                let better = is_heavy.then(|| loads.better_thread(now, *thread, own)).flatten();
                assert!(better.is_none() || span < 2, "they go on moving");
                *thread = better.unwrap_or(*thread);
            }
        }
        threads
    }

    #[test]
    fn heavy_connections_part_and_then_stay() {
        assert_eq!(settle([0.4, 0.4]), [1, 0]);
        assert_eq!(settle([0.15; 6]), [1, 2, 1, 0, 0, 0]);
    }

    /// Four threads, which have each been busy for this share of the last span, and then had a break.
    fn after_a_span_at(load: f32) -> (Loads, Instant) {
        let clocks = Vec::from_iter((0..4).map(|_| IdleClock::default()));
        let (began, now) = (Instant::default(), Instant::default() + WEIGHED_OVER);
        for clock in &clocks {
            clock.set(began + WEIGHED_OVER.mul_f32(load), true);
            clock.set(now, false);
        }
        let loads = Loads::new(clocks, began);
        assert_eq!(loads.better_thread(now, 0, WORTH_MOVING), None);
        (loads, now)
    }

    fn threads_of_four(loads: &Loads, now: Instant) -> [usize; 4] {
        [0, 1, 2, 3].map(|home| loads.thread_for(now, home, 0))
    }

    #[test]
    fn connections_gather_evenly_on_as_few_threads_as_keep_time_to_spare() {
        for (load, threads) in
            [(0.17, [0; 4]), (0.18, [0, 1, 0, 1]), (0.34, [0, 1, 0, 1]), (0.36, [0, 1, 2, 3])]
        {
            let (loads, now) = after_a_span_at(load);
            assert_eq!(threads_of_four(&loads, now), threads);
        }
    }

    #[test]
    fn a_rush_sends_them_home_at_once_and_they_stay_until_a_whole_span_is_calm() {
        let (loads, now) = after_a_span_at(0.1);
        assert_eq!(threads_of_four(&loads, now + RUSHED_AFTER / 2), [0; 4]);
        // A look at the sockets is no break.
        loads.clocks[0].set(now + RUSHED_AFTER / 2, true);
        loads.clocks[0].set(now + RUSHED_AFTER / 2 + SHORTEST_BREAK / 4, false);
        let rushed = now + RUSHED_AFTER;
        assert_eq!(threads_of_four(&loads, rushed), [0, 1, 2, 3]);

        loads.clocks.iter().for_each(|clock| clock.set(rushed, true));
        for (later, threads) in [(now, [0, 1, 2, 3]), (rushed, [0; 4])] {
            assert_eq!(loads.better_thread(later + WEIGHED_OVER, 0, WORTH_MOVING), None);
            assert_eq!(threads_of_four(&loads, later + WEIGHED_OVER), threads);
        }
    }

    #[test]
    fn nothing_moves_from_a_thread_with_time_to_spare_or_to_no_purpose() {
        assert_eq!(settle([0.2, 0.2]), [0, 0]);
        assert_eq!(settle([0.9, 0.001]), [0, 0]);
    }
}
