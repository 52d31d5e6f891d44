//! A driver that is full lends its near links to a thread, which has no beat.
//!
//! Sockets, TLS and encoding are about two fifths of such a driver's work. On a thread they cost each
//! message two hand-offs, and the node half a core, so any other driver is quicker without it.
//! journal/far-links.md has the figures.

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
/// Of a core.
const FULL: f64 = 0.9;
/// Of a core, for both threads together. One thread needs about a quarter less, since it is woken less.
const FITS_IN_ONE: f64 = 1.15;

pub struct Lender {
    pub port: Arc<LinkPort>,
    loan: Arc<Mutex<Loan>>,
    meter: BusyMeter,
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
        Ok(Self { port, loan, meter: BusyMeter::default() })
    }

    /// Called by the driver, as often as it likes. It has the `links` unless they are lent.
    pub fn review(
        &mut self,
        cx: &Context<'_>,
        links: &mut Option<LinkSet>,
        inputs: &mut Vec<Input>,
    ) {
        let Some(driver) = self.meter.review() else { return };
        // A thread that has lost its core in mid-round must not hold the driver up.
        let Some(mut loan) = self.loan.try_lock() else { return };
        // No test can count on filling a driver, so in their builds the links also move at random.
        let is_drill = cfg!(debug_assertions) && fastrand::u8(..8) == 0;
        if links.is_some() && (driver >= FULL || is_drill) {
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
        self.busy = self.meter.review().or(self.busy);
        Some(thread.go_round(cx, links))
    }
}

#[derive(Default)]
struct BusyMeter {
    /// When it was last read, and the thread's processor time by then.
    last: Option<(Instant, Duration)>,
}

impl BusyMeter {
    /// Now and then, the share of a core that the calling thread has used since the last time.
    fn review(&mut self) -> Option<f64> {
        let now = clock::instant();
        if self.last.is_some_and(|(at, _)| now - at < REVIEW_EVERY) {
            return None;
        }
        let has_run = clock::thread_time();
        let (at, had_run) = self.last.replace((now, has_run))?;
        // Another thread may have taken over as the driver, with a clock of its own.
        Some(has_run.saturating_sub(had_run).div_duration_f64(now - at))
    }
}
