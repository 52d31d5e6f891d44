//! The threads that serve clients' connections. Their number is fixed when the node starts.
//!
//! A connection stays on one thread, which does all of its work: socket, TLS, HTTP, tokens and JSON.
//! That thread answers most snapshot reads itself. It leaves other requests in the driver's inbox, and is woken at most once for all the answers
//! of a round. A node with no client threads runs the same tasks on the driver's.

mod answers;
mod per_thread;
mod turnstile;

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::runtime::{self, Runtime};

pub use self::answers::{Answers, Asker};
pub use self::per_thread::PerThread;
pub use self::turnstile::Turnstile;
use crate::client::{Budget, Share};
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
    /// The thread that was given the last connection.
    last_chosen: AtomicUsize,
}

struct Thread {
    runtime: runtime::Handle,
    connections: Budget,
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
        let thread = |runtime| Thread {
            runtime,
            connections: Budget::new(usize::MAX),
            newcomers: Turnstile::new(NEWCOMERS_AT_ONCE),
        };
        let threads = runtimes.into_iter().map(thread).collect();
        Ok((Self { threads, count, last_chosen: 0.into() }, own))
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

    /// The thread for a new connection, which counts as that thread's until the share is dropped.
    ///
    /// It is the one with the fewest, so that short connections cannot leave a few long ones all on
    /// one thread. Threads that have equally few take turns.
    pub fn choose(&self) -> (usize, Share) {
        let (after, count) = (self.last_chosen.load(Relaxed), self.threads.len());
        let in_turn = (1..=count).map(|step| (after + step) % count);
        let chosen = in_turn.min_by_key(|&it| self.threads[it].connections.used()).unwrap_or(0);
        self.last_chosen.store(chosen, Relaxed);
        (chosen, self.threads[chosen].connections.overdraw(1))
    }
}

fn new_runtime() -> io::Result<Runtime> {
    let mut builder = runtime::Builder::new_current_thread();
    // Answers are woken from the driver's thread, and must not wait behind new requests.
    builder.enable_all().global_queue_interval(2).max_blocking_threads(BLOCKING_THREADS).build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_connections_spread_evenly_however_many_short_ones_come_between() {
        for short_ones in 0..5 {
            let threads = ClientThreads::start(3).unwrap();
            let open_one = |_| {
                (0..short_ones).for_each(|_| drop(threads.choose()));
                threads.choose()
            };
            let long = [(); 6].map(open_one);
            let mut chosen = long.each_ref().map(|(thread, _)| *thread);
            chosen.sort_unstable();
            assert_eq!(chosen, [0, 0, 1, 1, 2, 2]);
        }
    }
}
