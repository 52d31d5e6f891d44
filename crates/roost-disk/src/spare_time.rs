//! Runs the store's long work in the time that other threads leave, for as long as they leave any.
//!
//! A checkpoint is one more busy thread than a busy node has cores for. At any niceness, the kernel counts
//! its core as taken, and queues the threads that serve requests behind each other. Only in the idle class
//! does it count as free. A thread of that class can starve, so a second one brings it back if it does.
//!
//! Coming back takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. With neither, all work runs as any other does.

#![expect(unsafe_code, reason = "rustix has no classes of scheduling, nor other threads' clocks")]

use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};

/// Work is starved if it has run for less than a fifth of this.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const LEAST_PROGRESS: Duration = Duration::from_millis(10);
/// After that the machine is taken to be full for so long.
const FULL_FOR: Duration = Duration::from_secs(5);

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
pub(super) struct SpareTime {
    starved_at: Option<Instant>,
}

impl SpareTime {
    /// The work runs on the calling thread. It must start no other, since that would stay in the idle class.
    pub fn run<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let is_full = self.starved_at.is_some_and(|at| at.elapsed() < FULL_FOR);
        let Some(worker) = Thread::current().filter(|_| !is_full && *CAN_COME_BACK) else {
            return work();
        };
        thread::scope(|scope| {
            let (working, ended) = mpsc::channel();
            let guard = move || {
                if worker.keep_idle_until(&ended).is_err() {
                    self.starved_at = Some(Instant::now());
                }
                worker.set_class(libc::SCHED_OTHER);
            };
            // With no guard, the work keeps its class.
            let _ = thread::Builder::new().spawn_scoped(scope, guard);
            let outcome = work();
            drop(working);
            outcome
        })
    }
}

struct Starved;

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

    fn keep_idle_until(self, ended: &Receiver<()>) -> Result<(), Starved> {
        self.set_class(libc::SCHED_IDLE);
        loop {
            let enough = self.time_run() + LEAST_PROGRESS;
            match ended.recv_timeout(LOOK_EVERY) {
                Err(RecvTimeoutError::Timeout) if self.time_run() < enough => return Err(Starved),
                Err(RecvTimeoutError::Timeout) => {}
                _ => return Ok(()),
            }
        }
    }

    fn set_class(self, class: libc::c_int) {
        // SAFETY: zeros are valid parameters, and it only reads them.
        unsafe { libc::sched_setscheduler(self.id, class, &std::mem::zeroed()) };
    }

    /// Zero if the kernel will not say.
    fn time_run(self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: it only writes to `time`.
        unsafe { libc::clock_gettime(self.clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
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
    fn a_thread_that_does_not_run_is_found_starved() {
        let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let worker = thread::spawn(move || {
            tell.send(Thread::current().unwrap()).unwrap();
            released.recv().unwrap();
            own_class()
        });
        let (_working, never_ended) = mpsc::channel();
        assert!(told.recv().unwrap().keep_idle_until(&never_ended).is_err());
        release.send(()).unwrap();
        assert_eq!(worker.join().unwrap(), libc::SCHED_IDLE);
    }
}
