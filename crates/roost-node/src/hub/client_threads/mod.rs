//! The threads that serve clients' connections. Their number is fixed when the node starts.
//!
//! A connection is on one thread at a time, which does all of its work: socket, TLS, HTTP, tokens and JSON.
//! That thread answers most snapshot reads itself. It leaves other requests in the driver's inbox, and is woken at most once for all the answers
//! of a round. A node with no client threads runs the same tasks on the driver's.

mod answers;
mod loads;
mod per_thread;
mod seating;
mod socket;
mod turnstile;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::BoxFuture;
use roost_process::side_thread::BLOCKING_THREADS;
use tokio::runtime::{self, Runtime};

pub use self::answers::{Answers, Asker};
use self::loads::{IdleClock, Loads, WEIGHED_OVER, WORTH_MOVING};
pub use self::per_thread::PerThread;
use self::seating::Seating;
pub use self::seating::ThreadShare;
pub use self::socket::Socket;
pub use self::turnstile::Turnstile;
use crate::clock;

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
    loads: Loads,
}

struct Thread {
    runtime: runtime::Handle,
    newcomers: Turnstile,
}

impl ClientThreads {
    /// Called inside the driver's runtime. Each of the returned runtimes is to be given a thread.
    pub fn new(count: usize) -> io::Result<(Self, Vec<Runtime>)> {
        let clocks = Vec::from_iter((0..count).map(|_| IdleClock::default()));
        let own: Vec<_> = clocks.iter().map(new_runtime).collect::<io::Result<_>>()?;
        let runtimes = match count {
            0 => vec![runtime::Handle::current()],
            _ => own.iter().map(|runtime| runtime.handle().clone()).collect(),
        };
        let thread = |runtime| Thread { runtime, newcomers: Turnstile::new(NEWCOMERS_AT_ONCE) };
        let threads = runtimes.into_iter().map(thread).collect();
        let (seating, loads) = (Seating::new(count.max(1)), Loads::new(clocks, clock::instant()));
        Ok((Self { threads, count, seating, loads }, own))
    }

    /// With threads that only run tasks.
    #[cfg(test)]
    pub fn start(count: usize) -> io::Result<Self> {
        let (threads, runtimes) = Self::new(count)?;
        for (number, runtime) in runtimes.into_iter().enumerate() {
            roost_process::side_thread::spawn("client", move || {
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

    /// The thread for the `nth` piece of some work that any could do. Those that are not needed sleep on.
    pub fn deal(&self, nth: usize) -> usize {
        let home = nth % self.threads.len();
        self.loads.thread_for(clock::instant(), home, home % self.loads.width())
    }

    /// Runs all of a connection's work on that thread, except while it is better off on another.
    pub fn serve(self: &Arc<Self>, thread: usize, connection: BoxFuture<'static, ()>) {
        self.serve_on(thread, Served { connection, home: thread, is_heavy: false });
    }

    fn serve_on(self: &Arc<Self>, thread: usize, mut served: Served) {
        let threads = Arc::clone(self);
        self.spawn_on(thread, async move {
            let (mut weighed_at, mut worked) = (clock::instant(), Duration::ZERO);
            let next_thread = poll_fn(|cx| {
                let (Served { connection, home, is_heavy }, loads) = (&mut served, &threads.loads);
                let began = clock::instant();
                if connection.as_mut().poll(cx).is_ready() {
                    return Poll::Ready(None);
                }
                let now = clock::instant();
                worked += now - began;
                if now - weighed_at >= WEIGHED_OVER {
                    let span = now - std::mem::replace(&mut weighed_at, now);
                    let load = std::mem::take(&mut worked).div_duration_f32(span);
                    // One that has gathered stays heavy, or it would go to and fro with its load.
                    *is_heavy = load >= WORTH_MOVING || thread != *home;
                    let better = is_heavy.then(|| loads.better_thread(now, thread, load));
                    *home = better.flatten().unwrap_or(*home);
                }
                let wanted = if *is_heavy { loads.thread_for(now, *home, thread) } else { *home };
                if wanted == thread { Poll::Pending } else { Poll::Ready(Some(wanted)) }
            });
            if let Some(thread) = next_thread.await {
                threads.serve_on(thread, served);
            }
        });
    }
}

struct Served {
    connection: BoxFuture<'static, ()>,
    home: usize,
    is_heavy: bool,
}

fn new_runtime(idle: &IdleClock) -> io::Result<Runtime> {
    let set_idle = |is_idle| {
        let idle = idle.clone();
        move || idle.set(clock::instant(), is_idle)
    };
    let mut builder = runtime::Builder::new_current_thread();
    builder.on_thread_park(set_idle(true)).on_thread_unpark(set_idle(false));
    // Answers are woken from the driver's thread, and must not wait behind new requests.
    builder.enable_all().global_queue_interval(2).max_blocking_threads(BLOCKING_THREADS).build()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Keeps its thread busy, and answers each byte with that byte and the thread's number.
    async fn heavy_connection(stream: std::net::TcpStream) {
        let mut socket = Socket::new(stream).unwrap();
        let echo = async {
            while let Ok(byte) = socket.read_u8().await {
                socket.write_all(&[byte, this_thread().unwrap() as u8]).await.unwrap();
            }
        };
        let toil = poll_fn(|cx| {
            std::thread::sleep(Duration::from_micros(200));
            cx.waker().wake_by_ref();
            Poll::Pending
        });
        tokio::select! { () = echo => {}, () = toil => {} }
    }

    #[tokio::test]
    async fn two_heavy_connections_of_one_thread_part_and_lose_no_byte() {
        let threads = Arc::new(ClientThreads::start(2).unwrap());
        let (listener, mut clients) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
        for _ in 0..2 {
            clients.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            let stream = listener.accept().await.unwrap().0.into_std().unwrap();
            threads.serve(0, Box::pin(heavy_connection(stream)));
        }
        let (mut byte, mut rounds_apart) = (0_u8, 0);
        while rounds_apart < 3 {
            byte = byte.wrapping_add(1);
            let mut served_by = Vec::new();
            for client in &mut clients {
                client.write_u8(byte).await.unwrap();
                assert_eq!(client.read_u8().await.unwrap(), byte);
                served_by.push(client.read_u8().await.unwrap());
            }
            rounds_apart += usize::from(served_by[0] != served_by[1]);
        }
    }
}
