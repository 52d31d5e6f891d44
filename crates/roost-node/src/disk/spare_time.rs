//! Runs the store's long work in the time that other threads leave, for as long as they leave any.
//!
//! A checkpoint is one more busy thread than a busy node has cores for. At any niceness, the kernel counts
//! its core as taken, and queues the threads that serve requests behind each other. Only in the idle class
//! does it count as free. A thread of that class can starve, so a second one brings it back if it does.
//!
//! The kernel still picks an idle thread over a busy one now and then, and leaves it the core until its next
//! tick, up to 4 ms later. So the work should [give way](give_way) often. `journal/tail-at-six-times-peak.md` has
//! the figures.
//!
//! Coming back takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. With neither, all work runs as any other does.

#![expect(unsafe_code, reason = "rustix has no classes of scheduling, nor other threads' clocks")]

use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Work is owed one part in so many of a core, and is starved once it is this far behind. That takes 0.1 s
/// with no time at all, which is as long as others may wait for a lock of the allocator that it holds.
const OWED_SHARE: u32 = 10;
const MOST_OWED: Duration = Duration::from_millis(8);
/// Starved work runs as any other for a spell. Each is four times as long as the last, unless the work has
/// since lived on spare time for [`RECOVERED_AFTER`].
const SHORTEST_SPELL: Duration = Duration::from_millis(20);
const LONGEST_SPELL: Duration = Duration::from_secs(5);
const RECOVERED_AFTER: Duration = Duration::from_millis(500);

/// So many rows take about 0.1 ms to write.
const ITEMS_BETWEEN_YIELDS: usize = 128;

/// Coming back takes the same right as lowering one's niceness again, which is safe to try.
static CAN_COME_BACK: LazyLock<bool> = LazyLock::new(|| {
    let try_it = || {
        let own = getpriority_process(None)?;
        setpriority_process(None, own + 1)?;
        let has_changed = getpriority_process(None)? != own;
        setpriority_process(None, own).map(|()| has_changed)
    };
    let tried = thread::Builder::new().spawn(try_it).map(thread::JoinHandle::join);
    matches!(tried, Ok(Ok(Ok(true))))
});

#[derive(Default)]
pub struct SpareTime {
    owed: Duration,
    /// When the last spell ends, and its length.
    spell: Option<(Instant, Duration)>,
}

impl SpareTime {
    /// The work runs on the calling thread. It must start no other, since that would stay in the idle class.
    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let Some(worker) = Thread::current().filter(|_| *CAN_COME_BACK) else { return work() };
        let (began, class) = (worker.progress(), self.class_at(Instant::now()));
        thread::scope(|scope| {
            let (working, ended) = mpsc::channel();
            let guard = move || self.guard(worker, began, &ended);
            // With no guard, the work keeps its class.
            if thread::Builder::new().spawn_scoped(scope, guard).is_ok() {
                worker.set_class(class);
            }
            let outcome = work();
            drop(working);
            outcome
        })
    }

    fn guard(&mut self, worker: Thread, mut last: Progress, ended: &Receiver<()>) {
        loop {
            let has_ended = ended.recv_timeout(LOOK_EVERY) != Err(RecvTimeoutError::Timeout);
            let now = worker.progress();
            self.count(std::mem::replace(&mut last, now), now);
            if has_ended {
                return worker.set_class(libc::SCHED_OTHER);
            }
            worker.set_class(self.class_at(now.at));
        }
    }

    /// What is owed carries over from one piece of work to the next, or short ones could starve unnoticed.
    fn count(&mut self, from: Progress, to: Progress) {
        self.owed = (self.owed + (to.at - from.at) / OWED_SHARE + from.ran).saturating_sub(to.ran);
        if self.class_at(from.at) != libc::SCHED_IDLE {
            self.owed = Duration::ZERO;
        } else if self.owed > MOST_OWED {
            let last = self.spell.filter(|&(ended, _)| to.at < ended + RECOVERED_AFTER);
            let length = last.map_or(SHORTEST_SPELL, |(_, length)| LONGEST_SPELL.min(4 * length));
            (self.owed, self.spell) = (Duration::ZERO, Some((to.at + length, length)));
        }
    }

    fn class_at(&self, now: Instant) -> libc::c_int {
        let is_in_spell = self.spell.is_some_and(|(ends, _)| now < ends);
        if is_in_spell { libc::SCHED_OTHER } else { libc::SCHED_IDLE }
    }
}

/// In spare time, hands the core to any thread that waits for it.
pub(super) fn give_way() {
    if own_class() == libc::SCHED_IDLE {
        thread::yield_now();
    }
}

/// For items that each take about a microsecond.
pub(super) fn giving_way<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let mut count = 0_usize;
    items.inspect(move |_| {
        count += 1;
        if count.is_multiple_of(ITEMS_BETWEEN_YIELDS) {
            give_way();
        }
    })
}

#[derive(Clone, Copy)]
struct Progress {
    at: Instant,
    /// The thread's processor time. Zero if the kernel will not say.
    ran: Duration,
}

#[derive(Clone, Copy)]
struct Thread {
    id: libc::pid_t,
    clock: libc::clockid_t,
}

impl Thread {
    /// `None` if the operator has chosen a class for the process.
    fn current() -> Option<Self> {
        let mut clock = 0;
        // SAFETY: it only writes to `clock`.
        let failure = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        let id = rustix::thread::gettid().as_raw_nonzero().get();
        (failure == 0 && own_class() == libc::SCHED_OTHER).then_some(Self { id, clock })
    }

    fn set_class(self, class: libc::c_int) {
        // SAFETY: zeros are valid parameters, and it only reads them.
        unsafe { libc::sched_setscheduler(self.id, class, &std::mem::zeroed()) };
    }

    fn progress(self) -> Progress {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: it only writes to `time`.
        unsafe { libc::clock_gettime(self.clock, &mut time) };
        Progress { at: Instant::now(), ran: Duration::new(time.tv_sec as u64, time.tv_nsec as u32) }
    }
}

fn own_class() -> libc::c_int {
    // SAFETY: it takes no pointer.
    unsafe { libc::sched_getscheduler(0) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_always_ends_in_the_class_that_it_began_in() {
        let (before, mut spare_time) = (own_class(), SpareTime::default());
        for turns in 0..100 {
            spare_time.run(|| (0..turns).for_each(|_| thread::yield_now()));
            assert_eq!(own_class(), before);
        }
    }

    #[test]
    fn a_thread_that_does_not_run_is_brought_back_during_its_work() {
        if !*CAN_COME_BACK || Thread::current().is_none() {
            return assert_eq!(SpareTime::default().run(own_class), own_class());
        }
        let gives_up_at = Instant::now() + Duration::from_secs(120);
        SpareTime::default().run(|| {
            for class in [libc::SCHED_IDLE, libc::SCHED_OTHER, libc::SCHED_IDLE] {
                while own_class() != class {
                    assert!(Instant::now() < gives_up_at, "it never came into class {class}");
                    thread::sleep(Duration::from_millis(5));
                }
            }
        });
    }

    /// For how many of so many looks work is out of the idle class, if it gets that share of a core there.
    fn looks_in_spells(looks: u32, spare_share: impl Fn(u32) -> f32) -> u32 {
        let mut last = Progress { at: Instant::now(), ran: Duration::ZERO };
        let (mut spare_time, mut count) = (SpareTime::default(), 0);
        for look in 0..looks {
            let is_idle = spare_time.class_at(last.at) == libc::SCHED_IDLE;
            let ran = LOOK_EVERY.mul_f32(if is_idle { spare_share(look) } else { 0.5 });
            let now = Progress { at: last.at + LOOK_EVERY, ran: last.ran + ran };
            spare_time.count(std::mem::replace(&mut last, now), now);
            count += u32::from(!is_idle);
        }
        count
    }

    #[test]
    fn work_takes_time_from_others_only_for_about_as_long_as_they_leave_it_none() {
        assert_eq!(looks_in_spells(2400, |_| 0.15), 0);
        assert_eq!(looks_in_spells(2400, |look| if look % 240 < 4 { 0.0 } else { 0.3 }), 10);
        assert!(looks_in_spells(2400, |_| 0.02) > 2300);
    }
}
