//! How busy each client thread is, and whether a connection would be better off on another.
//!
//! Nobody can tell from a new connection how much it will ask for, and a few may bring most of a node's
//! load. So one that keeps a busy thread busy moves to the idlest, if that makes the two more even.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use roost_core::time::Instant;

/// Loads are shares of a thread's time, over about this long.
pub const WEIGHED_OVER: Duration = Duration::from_millis(100);
/// A thread with less than this keeps nobody waiting.
const BUSY: f32 = 0.5;
/// A lighter connection stays where it is. Such ones come in crowds, which are even by their number.
const WORTH_MOVING: f32 = 0.005;
/// A connection's own load leaves out its snapshot reads and its wake-ups.
const UNDERCOUNT: f32 = 1.5;
/// Threads that are evenly loaded differ by so much from one weighing to the next.
const NOISE: f32 = 0.1;

/// Counts the time for which one thread has had nothing to do.
#[derive(Clone, Default)]
pub struct IdleClock(Arc<CachePadded<Mutex<Idleness>>>);

#[derive(Default)]
struct Idleness {
    before: Duration,
    since: Option<Instant>,
}

impl IdleClock {
    pub fn set(&self, now: Instant, is_idle: bool) {
        let Idleness { before, since } = &mut *self.0.lock();
        *before += now - std::mem::replace(since, is_idle.then_some(now)).unwrap_or(now);
    }

    fn take(&self, now: Instant) -> Duration {
        let Idleness { before, since } = &mut *self.0.lock();
        let ongoing = since.as_mut().map(|since| now - std::mem::replace(since, now));
        std::mem::take(before) + ongoing.unwrap_or_default()
    }
}

pub struct Loads {
    clocks: Vec<IdleClock>,
    /// When the threads were last weighed, and their loads then, corrected for the moves since.
    weighed: Mutex<(Instant, Vec<f32>)>,
}

impl Loads {
    pub fn new(clocks: Vec<IdleClock>, now: Instant) -> Self {
        Self { weighed: Mutex::new((now, vec![0.0; clocks.len()])), clocks }
    }

    /// For a connection that takes `own` of its thread's time. It must move to the thread that is returned.
    pub fn better_thread(&self, now: Instant, here: usize, own: f32) -> Option<usize> {
        if own < WORTH_MOVING {
            return None;
        }
        let (weighed_at, loads) = &mut *self.weighed.lock();
        if now - *weighed_at >= WEIGHED_OVER {
            let span = now - std::mem::replace(weighed_at, now);
            for (load, clock) in loads.iter_mut().zip(&self.clocks) {
                *load = 1.0 - clock.take(now).div_duration_f32(span);
            }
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
                let better = loads.better_thread(now, *thread, own);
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

    #[test]
    fn nothing_moves_from_a_thread_with_time_to_spare_or_to_no_purpose() {
        assert_eq!(settle([0.2, 0.2]), [0, 0]);
        assert_eq!(settle([0.9, 0.001]), [0, 0]);
    }
}
