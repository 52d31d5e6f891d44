//! The threads that serve clients' connections. Their number is fixed when the node starts.
//!
//! A connection stays on one thread, which does all of its work: socket, TLS, HTTP, tokens and JSON.
//! That thread answers most snapshot reads itself. It leaves other requests in the driver's inbox, and is woken at most once for all the answers
//! of a round. A node with no client threads runs the same tasks on the driver's.

mod answers;
mod per_thread;
mod seating;
mod turnstile;

use std::cell::Cell;
use std::io;

use tokio::runtime::{self, Runtime};

pub use self::answers::{Answers, Asker};
pub use self::per_thread::PerThread;
use self::seating::Seating;
pub use self::seating::ThreadShare;
pub use self::turnstile::Turnstile;
use crate::clock;
use crate::process::side_thread::BLOCKING_THREADS;

/// Their set-up and the check of their tokens take a thread about a third of a millisecond.
const NEWCOMERS_AT_ONCE: usize = 3;

thread_local! {
    static THIS_THREAD: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Which of the client threads the caller is on, if any.
pub fn this_thread() -> Option<usize> {
    THIS_THREAD.get()
}

/// The calling thread runs that client thread's runtime from now on.
pub fn become_thread(number: usize) {
    THIS_THREAD.set(Some(number));
}

pub struct ClientThreads {
    /// Never empty: with no client threads, the driver's stands in as the only one.
    threads: Box<[Thread]>,
    count: usize,
    seating: Seating,
}

struct Thread {
    runtime: runtime::Handle,
    newcomers: Turnstile,
}

impl ClientThreads {
    /// Called inside the driver's runtime. Each of the returned runtimes is to be given a thread.
    pub fn new(count: usize) -> io::Result<(Self, Vec<Runtime>)> {
        let own: Vec<_> = (0..count).map(|_| new_runtime()).collect::<io::Result<_>>()?;
        let runtimes = match count {
            0 => vec![runtime::Handle::current()],
            _ => own.iter().map(|runtime| runtime.handle().clone()).collect(),
        };
        let thread = |runtime| Thread { runtime, newcomers: Turnstile::new(NEWCOMERS_AT_ONCE) };
        let threads = runtimes.into_iter().map(thread).collect();
        Ok((Self { threads, count, seating: Seating::new(count.max(1)) }, own))
    }

    /// With threads that only run tasks.
    #[cfg(test)]
    pub fn start(count: usize) -> io::Result<Self> {
        let (threads, runtimes) = Self::new(count)?;
        for (number, runtime) in runtimes.into_iter().enumerate() {
            crate::process::side_thread::spawn("client", move || {
                become_thread(number);
                runtime.block_on(std::future::pending())
            })?;
        }
        Ok(threads)
    }

    /// Zero if the driver's thread serves clients.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Thread 0 always exists, since it is the driver's if there is no other.
    pub fn spawn_on(&self, thread: usize, task: impl Future<Output = ()> + Send + 'static) {
        self.threads[thread].runtime.spawn(task);
    }

    pub fn runtime(&self, thread: usize) -> &runtime::Handle {
        &self.threads[thread].runtime
    }

    /// What a connection passes before the thread first reads from it.
    pub fn newcomers(&self, thread: usize) -> &Turnstile {
        &self.threads[thread].newcomers
    }

    /// The thread for a new connection.
    pub fn choose(&self) -> (usize, ThreadShare) {
        self.seating.choose(clock::instant())
    }
}

fn new_runtime() -> io::Result<Runtime> {
    let mut builder = runtime::Builder::new_current_thread();
    // Answers are woken from the driver's thread, and must not wait behind new requests.
    builder.enable_all().global_queue_interval(2).max_blocking_threads(BLOCKING_THREADS).build()
}
