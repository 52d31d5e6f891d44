//! A driver that keeps packets waiting lends its near links to a thread, which has no beat.
//!
//! Sockets, TLS and encoding are about two fifths of such a driver's work. On a thread they cost each
//! message two hand-offs, and the node half a core, so any other driver is quicker without it.
//! journal/far-links.md and journal/urgent-packets.md have the figures.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use roost_core::io::Input;
use roost_core::time::Instant;

use super::set::LinkSet;
use super::thread::LinkThread;
use crate::clock;
use crate::net::port::LinkPort;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// What a packet may wait, on average, for the driver's round to end. The hand-offs take about as long.
/// How busy it is says less, since it fills its spare time with short rounds.
const LONGEST_WAIT: Duration = Duration::from_micros(70);
/// Of a core. A driver that has used less is slow for want of a core, which another thread would not mend.
const LEAST_BUSY: f64 = 0.6;
/// A longer round counts as this, so that one stall moves no link.
const LONGEST_ROUND: Duration = Duration::from_millis(1);
/// Of a core, for both threads together. One thread needs about a quarter less, since it is woken less.
const FITS_IN_ONE: f64 = 1.0;

pub struct Lender {
    pub port: Arc<LinkPort>,
    loan: Arc<Mutex<Loan>>,
    meter: BusyMeter,
    round_began: Instant,
    /// Half the square of each round's seconds, summed since the last review. Divided by the time since
    /// then, it is the mean wait.
    waits: f64,
    reviews: u64,
}

/// The thread locks it for each round.
#[derive(Default)]
struct Loan {
    links: Option<LinkSet>,
    has_moved: bool,
    meter: BusyMeter,
    /// How busy the thread has been with these links, once that is known.
    busy: Option<f64>,
}

impl Lender {
    pub fn start() -> io::Result<Self> {
        let ((port, runtime), loan) = (LinkPort::new()?, Arc::<Mutex<Loan>>::default());
        let borrowed = Arc::clone(&loan);
        LinkThread::start("near-links", (Arc::clone(&port), runtime), move |thread, cx| {
            let due = borrowed.lock().serve(thread, cx);
            thread.wait(cx, due);
        })?;
        Ok(Self {
            port,
            loan,
            meter: BusyMeter::default(),
            round_began: clock::instant(),
            waits: 0.0,
            reviews: 0,
        })
    }

    pub fn begin_round(&mut self) {
        self.round_began = clock::instant();
    }

    pub fn end_round(&mut self) {
        let took = (clock::instant() - self.round_began).min(LONGEST_ROUND);
        self.waits += took.as_secs_f64().powi(2) / 2.0;
    }

    /// Called by the driver as a round begins. It has the `links` unless they are lent.
    pub fn review(
        &mut self,
        cx: &Context<'_>,
        links: &mut Option<LinkSet>,
        inputs: &mut Vec<Input>,
    ) {
        let Some((driver, span)) = self.meter.review(self.round_began) else { return };
        let wait = std::mem::take(&mut self.waits) / span.as_secs_f64();
        let is_slow = wait >= LONGEST_WAIT.as_secs_f64() && driver >= LEAST_BUSY;
        // A thread that has lost its core in mid-round must not hold the driver up.
        let Some(mut loan) = self.loan.try_lock() else { return };
        // No test can count on filling a driver, so in their builds the links also move by turns.
        self.reviews += 1;
        let is_drill = cfg!(debug_assertions) && self.reviews.is_multiple_of(8);
        if links.is_some() && (is_slow || is_drill) {
            *loan = Loan { links: links.take(), ..Loan::default() };
            self.port.wake();
        } else if loan.busy.take_if(|thread| driver + *thread < FITS_IN_ONE).is_some() {
            let (links, mut orders) =
                (links.insert(loan.links.take().expect("it was busy with them")), VecDeque::new());
            links.move_to_this_thread();
            self.port.take_all(cx, inputs);
            self.port.take_orders(&mut orders);
            links.follow_config();
            links.take_events();
            links.send_all(&mut orders);
        }
    }
}

impl Loan {
    fn serve(&mut self, thread: &mut LinkThread, cx: &mut Context<'_>) -> Option<Instant> {
        let Some(links) = &mut self.links else {
            thread.drop_orders();
            return None;
        };
        if !std::mem::replace(&mut self.has_moved, true) {
            links.move_to_this_thread();
        }
        self.busy = self.meter.review(clock::instant()).map(|(busy, _)| busy).or(self.busy);
        Some(thread.go_round(cx, links))
    }
}

#[derive(Default)]
struct BusyMeter {
    /// When it was last read, and the thread's processor time by then.
    last: Option<(Instant, Duration)>,
}

impl BusyMeter {
    /// Now and then, the share of a core that the calling thread has used since the last time, and
    /// how long ago that was.
    fn review(&mut self, now: Instant) -> Option<(f64, Duration)> {
        if self.last.is_some_and(|(at, _)| now - at < REVIEW_EVERY) {
            return None;
        }
        let has_run = clock::thread_time();
        let (at, had_run) = self.last.replace((now, has_run))?;
        // Another thread may have taken over as the driver, with a clock of its own.
        Some((has_run.saturating_sub(had_run).div_duration_f64(now - at), now - at))
    }
}
