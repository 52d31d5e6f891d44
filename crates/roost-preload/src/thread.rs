//! One thread's own time: when its work so far would have ended on a core of its own.

use std::cell::RefCell;

use roost_dilation::{Account, MICRO, Nanos, Pace, Prices, SECOND, Withholding};

use crate::kernel::{self, NEVER};
use crate::pending::Pending;
use crate::process::Process;
use crate::stamps::Stamp;

/// A thread that had to wait for a real core may catch up by this much.
const CREDIT: Nanos = 150 * MICRO;
/// In real time. A thread that made two calls within this is taken to have run all the while, since
/// asking the kernel is dear.
const UNBROKEN: Nanos = 20 * MICRO;
/// In real time. A longer wait is cut up, since the pace may change.
const LONGEST_WAIT: Nanos = SECOND;

/// How far a thread may be ahead of the shared clock, and so how early others may see its results.
/// Each sleep costs it its caches, so these are not zero.
#[derive(Clone, Copy)]
pub enum Lead {
    BeforeWait,
    AtInputOrOutput,
    /// It may hold a lock here, so a thread that uses sockets had better sleep at one of those.
    Elsewhere,
}

const LEAD_BEFORE_WAIT: Nanos = 25 * MICRO;
const USUAL_LEAD: Nanos = 100 * MICRO;
const LONGEST_LEAD: Nanos = 250 * MICRO;

/// How one try of a real wait ended.
pub enum Waited<T> {
    /// With the wait's result, and the stamp of its waker if it can have been a thread of this process.
    Woken(T, Option<&'static Stamp>),
    /// This try found no need to wait.
    AtOnce(T),
    TimedOut,
}

thread_local! {
    static THREAD: RefCell<Option<Thread>> = const { RefCell::new(None) };
}

pub struct Thread {
    pub process: &'static Process,
    pub account: &'static Account,
    pub pending: Pending,
    /// The real time up to which it has been charged, and its real processor time by then.
    real: Nanos,
    ran: Nanos,
    /// As of `real`.
    pace: Pace,
    /// At most [`CREDIT`] behind the shared clock, once it has been charged.
    busy_until: Nanos,
    /// No reading of the clock is lower than an earlier one.
    shown: Nanos,
    host: OwnHost,
    /// Work that costs nothing here, and is added to the next charge.
    surcharge: Nanos,
}

enum OwnHost {
    /// No host is shared yet, or any more.
    Unasked,
    Unshared,
    Shared(Withholding),
}

impl Thread {
    /// `None` if the process runs in real time, or if this call is within another.
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let process = Process::get()?;
        THREAD.with(|thread| {
            let mut thread = thread.try_borrow_mut().ok()?;
            Some(work(thread.get_or_insert_with(|| Self::new(process))))
        })
    }

    fn new(process: &'static Process) -> Self {
        let ((tid, name), real) = (kernel::thread_label(), kernel::now());
        let account = process.world.open_account(process.pid, tid, name);
        let account = account.unwrap_or_else(|| kernel::refuse("so many threads"));
        let pace = process.world.clock.pace_at(real);
        Self {
            process,
            account,
            pending: Pending::NONE,
            // So the first charge asks the kernel, and covers all that the thread has done.
            real: real - UNBROKEN,
            ran: 0,
            pace,
            busy_until: pace.time_at(real),
            shown: 0,
            host: OwnHost::Unasked,
            surcharge: 0,
        }
    }

    /// Charges its work, sleeps if that puts it too far ahead, and returns its own time.
    pub fn keep_pace(&mut self, lead: Lead) -> Nanos {
        self.charge();
        let lead = match lead {
            Lead::BeforeWait => LEAD_BEFORE_WAIT,
            Lead::Elsewhere if self.account.socket_writes.get() > 0 => LONGEST_LEAD,
            Lead::Elsewhere | Lead::AtInputOrOutput => USUAL_LEAD,
        };
        if self.busy_until - self.shared_time() > lead {
            self.let_clock_catch_up();
        }
        self.shown = self.shown.max(self.shared_time()).max(self.busy_until);
        self.pending.fire_until(self.shown);
        self.shown
    }

    pub fn charge(&mut self) {
        let before = self.real;
        self.read_clock();
        let used = match self.real - before {
            gap if gap < UNBROKEN => gap,
            _ => (kernel::thread_time() - self.ran).max(0),
        };
        self.ran += used;
        if !self.process.is_charged {
            return;
        }
        let cost = (used as f64 * self.pace.charge) as Nanos + std::mem::take(&mut self.surcharge);
        let now = self.shared_time();
        self.busy_until += cost;
        self.account.charged.add(cost);
        self.account.unpaced.add((self.busy_until - now - LONGEST_LEAD).clamp(0, cost));
        self.account.lost.add((now - CREDIT - self.busy_until).max(0));
        self.busy_until = self.busy_until.max(now - CREDIT);
        if let Some(slowness) = self.process.world.handicap.of(self.process.pid) {
            self.busy_until = slowness.delay(cost, self.busy_until);
        }
        self.follow_hosts();
        if let OwnHost::Shared(withholding) = &mut self.host {
            let withheld = withholding.during(cost, self.process.world.hosts.age_at(now));
            self.busy_until += withheld;
            self.account.withheld.add(withheld);
        }
    }

    fn follow_hosts(&mut self) {
        let hosts = &self.process.world.hosts;
        if !hosts.are_imposed() {
            self.host = OwnHost::Unasked;
        } else if matches!(self.host, OwnHost::Unasked) {
            let thread = self.process.mark_of(self.account);
            let withholding = hosts.of(self.process.pid).map(|it| it.withholding(thread));
            self.host = withholding.map_or(OwnHost::Unshared, OwnHost::Shared);
        }
    }

    fn prices(&self) -> Prices {
        if matches!(self.host, OwnHost::Shared(_)) { Prices::SHARED_HOST } else { Prices::OWN_HOST }
    }

    pub fn pay_for_packet(&mut self) {
        self.surcharge += self.prices().work_to_send;
    }

    /// What it has done since its last charge was the instrument's own work.
    pub fn waive(&mut self) {
        self.ran = kernel::thread_time();
        self.read_clock();
    }

    /// Waits by `attempt`, which takes the longest real time that it may wait, if there is a limit.
    /// Returns `None` once it is `due`. Call [`Self::keep_pace`] first.
    pub fn wait<T>(
        &mut self,
        due: Nanos,
        mut attempt: impl FnMut(Option<Nanos>) -> Waited<T>,
    ) -> Option<T> {
        // `self.real` stays, so that the next charge covers the processor time of the wait itself.
        let (began, mut real, mut pace) = (self.shared_time(), self.real, self.pace);
        // The time of one that it has just fired, and which may end the next attempt.
        let mut own_event = None;
        let mut has_waited = false;
        loop {
            let until = due.min(self.pending.next_due());
            let span = (until < NEVER).then(|| real_span(pace, real, until));
            let (aim, waited) = (real + span.unwrap_or(0), attempt(span));
            real = kernel::now();
            pace = self.process.world.clock.pace_at(real);
            let now = pace.time_at(real);
            if let Waited::AtOnce(result) = waited {
                if has_waited {
                    self.wake(now);
                }
                return Some(result);
            }
            if let Waited::Woken(result, stamp) = waited {
                let own_event = own_event.filter(|&it| now - it < CREDIT);
                self.wake(own_event.or_else(|| stamp?.since(began)).unwrap_or(now.min(until)));
                return Some(result);
            }
            self.note_lateness(pace.emulated(real - aim));
            if now >= due {
                // A pace that quickened meanwhile has made it late, which is no wait for a core.
                self.wake(due.max(pace.time_at(aim).min(now)));
                return None;
            }
            has_waited = true;
            own_event = (now >= until).then_some(until);
            self.pending.fire_until(now);
        }
    }

    pub fn sleep_until(&mut self, due: Nanos) {
        self.wait(due, |span| {
            kernel::sleep(span.unwrap_or(LONGEST_WAIT));
            Waited::<()>::TimedOut
        });
    }

    pub fn sync_time(&self) -> Nanos {
        if self.process.is_charged { self.prices().sync } else { 0 }
    }

    /// Ends a wait whose cause came at `cause`.
    fn wake(&mut self, cause: Nanos) {
        self.account.wakes.add(1);
        if self.process.is_charged && cause > self.busy_until {
            self.busy_until = cause + self.prices().wake_up;
            self.surcharge += self.prices().work_to_wake;
        }
    }

    /// This sleep is the instrument's own, so it is not charged.
    fn let_clock_catch_up(&mut self) {
        while self.shared_time() < self.busy_until {
            let span = real_span(self.pace, self.real, self.busy_until);
            let aim = self.real + span;
            kernel::sleep(span);
            self.read_clock();
            self.note_lateness(self.pace.emulated(self.real - aim));
        }
        self.ran = kernel::thread_time();
    }

    fn read_clock(&mut self) {
        self.real = kernel::now();
        self.pace = self.process.world.clock.pace_at(self.real);
    }

    fn shared_time(&self) -> Nanos {
        self.pace.time_at(self.real)
    }

    fn note_lateness(&self, late: Nanos) {
        self.account.timed_wakes.add(1);
        self.account.late.add(late.max(0));
    }
}

/// How long to wait from the moment `real` until the clock shows `time`.
fn real_span(pace: Pace, real: Nanos, time: Nanos) -> Nanos {
    pace.real(time - pace.time_at(real)).clamp(0, LONGEST_WAIT)
}
