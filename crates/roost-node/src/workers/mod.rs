//! Threads that serve clients' connections, once the driver's thread has no time for them.
//!
//! A worker does all of a connection's work: its socket, TLS, HTTP and JSON. It leaves requests in
//! the driver's inbox, and is woken at most once for all the answers of a round. That hand-off costs
//! more than it saves on a thread with time to spare, so a node starts with no workers, and open
//! connections change threads as their number changes.

mod answers;
mod socket;

use std::cell::Cell;
use std::future::poll_fn;
use std::num::NonZero;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock, mpsc};
use std::task::Poll;
use std::{io, thread};

use futures_util::future::BoxFuture;
use rustix::process::Pid;
use rustix::thread::gettid;
use tokio::runtime;

pub use self::answers::{Answers, Asker};
pub use self::socket::Socket;
use crate::side_thread;

/// More than this would only wait for the driver.
pub const MAX_WORKERS: usize = 8;
/// The driver and the log's thread have a core each.
const OTHER_CORES: usize = 2;

thread_local! {
    /// Which worker this thread is.
    static WORKER: Cell<Option<usize>> = const { Cell::new(None) };
}

pub fn is_worker_thread() -> bool {
    WORKER.get().is_some()
}

pub struct Workers {
    home: runtime::Handle,
    /// Each is started on first use, and sleeps while it is not in use.
    threads: Box<[OnceLock<Worker>]>,
    /// So many of the first `threads` have the connections. All of those have started.
    in_use: AtomicUsize,
    at_least: AtomicUsize,
}

struct Worker {
    runtime: runtime::Handle,
    thread: Pid,
}

impl Workers {
    /// Called inside the driver's runtime.
    pub fn for_this_machine() -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(cores.saturating_sub(OTHER_CORES).clamp(usize::from(cores > 1), MAX_WORKERS))
    }

    fn new(limit: usize) -> Self {
        let threads = (0..limit).map(|_| OnceLock::new()).collect();
        Self { home: runtime::Handle::current(), threads, in_use: 0.into(), at_least: 0.into() }
    }

    pub fn in_use(&self) -> usize {
        self.in_use.load(Acquire)
    }

    /// Whether the driver has given its clients up, and the machine has a core for the links too.
    pub fn leave_links_a_core(&self) -> bool {
        self.in_use() > 0 && self.threads.len() > 1
    }

    /// Of those in use.
    pub fn threads(&self) -> impl Iterator<Item = Pid> {
        (0..self.in_use()).map(|worker| self.started(worker).thread)
    }

    /// Runs a task of the connection that has this `number`. All of a connection's tasks share a
    /// thread, and each changes thread when it is next woken.
    pub fn spawn(self: &Arc<Self>, number: u64, mut task: BoxFuture<'static, ()>) {
        let (workers, worker) = (Arc::clone(self), self.worker_for(number));
        let runtime = worker.map_or(&self.home, |worker| &self.started(worker).runtime);
        runtime.spawn(async move {
            let must_move = poll_fn(|cx| match workers.worker_for(number) == worker {
                true => task.as_mut().poll(cx).map(|()| false),
                false => Poll::Ready(true),
            });
            if must_move.await {
                workers.spawn(number, task);
            }
        });
    }

    /// `None` is the driver's thread.
    pub fn worker_for(&self, connection: u64) -> Option<usize> {
        (connection as usize).checked_rem(self.in_use())
    }

    fn started(&self, worker: usize) -> &Worker {
        self.threads[worker].get().expect("a worker starts before it is used")
    }

    /// Takes effect at the next [`resize`](Self::resize).
    pub fn keep_at_least(&self, count: usize) {
        self.at_least.store(count, Release);
    }

    /// Uses `count` workers from now on, or as many as the machine has cores for.
    pub fn resize(&self, count: usize) -> io::Result<()> {
        let count = count.max(self.at_least.load(Acquire)).min(self.threads.len());
        for (worker, slot) in self.threads[..count].iter().enumerate() {
            if slot.get().is_none() {
                let _ = slot.set(Worker::start(worker)?);
            }
        }
        self.in_use.store(count, Release);
        Ok(())
    }
}

impl Worker {
    fn start(worker: usize) -> io::Result<Self> {
        let mut builder = runtime::Builder::new_current_thread();
        // Answers are woken from the driver's thread, and must not wait behind new requests.
        builder.enable_all().global_queue_interval(2).max_blocking_threads(2);
        let runtime = side_thread::start("worker", &mut builder)?;
        // The first task that it runs.
        let (started, on_started) = mpsc::channel();
        runtime.spawn(async move {
            WORKER.set(Some(worker));
            started.send(gettid())
        });
        Ok(Self { runtime, thread: on_started.recv().map_err(io::Error::other)? })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const HOME: u8 = u8::MAX;

    /// A connection that answers each byte with the worker that has read it.
    async fn connect(workers: &Arc<Workers>, number: u64) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0);
        let serve = async move {
            while socket.read_u8().await.is_ok() {
                socket.write_u8(WORKER.get().map_or(HOME, |it| it as u8)).await.unwrap();
                // A task moves only between polls, and a quick client could keep one going.
                tokio::task::yield_now().await;
            }
        };
        workers.spawn(number, serve.boxed());
        client
    }

    async fn ask(client: &mut TcpStream) -> u8 {
        client.write_u8(0).await.unwrap();
        client.read_u8().await.unwrap()
    }

    #[tokio::test]
    async fn open_connections_spread_over_the_workers_in_use_and_come_home() {
        let workers = Arc::new(Workers::new(2));
        let (mut even, mut odd) = (connect(&workers, 4).await, connect(&workers, 5).await);
        for (count, expected) in [(0, [HOME; 2]), (1, [0, 0]), (9, [0, 1]), (0, [HOME; 2])] {
            workers.resize(count).unwrap();
            // The first answer may come from a poll that had begun before the change.
            let _ = [ask(&mut even).await, ask(&mut odd).await];
            assert_eq!([ask(&mut even).await, ask(&mut odd).await], expected, "{count} workers");
        }
    }

    #[tokio::test]
    async fn a_worker_serves_its_socket_while_the_drivers_thread_is_held_up() {
        use std::io::{Read, Write};

        let workers = Arc::new(Workers::new(1));
        let mut client = connect(&workers, 0).await;
        workers.resize(1).unwrap();
        assert_eq!(ask(&mut client).await, 0);

        let (mut client, mut answer) = (client.into_std().unwrap(), [HOME]);
        client.set_nonblocking(false).unwrap();
        client.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
        client.write_all(&[0]).and_then(|()| client.read_exact(&mut answer)).unwrap();
        assert_eq!(answer, [0]);
    }

    #[tokio::test]
    async fn a_stream_loses_no_byte_and_no_wake_up_however_often_it_moves() {
        let workers = Arc::new(Workers::new(3));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = Socket::new(listener.accept().await.unwrap().0);
        let (mut from, mut to) = tokio::io::split(socket);
        workers.spawn(5, async move { drop(tokio::io::copy(&mut from, &mut to).await) }.boxed());

        // More than the kernel's buffers hold, so that it also moves while it waits to write.
        let mut random = fastrand::Rng::with_seed(1);
        let sent: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(16 << 20).collect();
        let (mut reader, mut writer) = client.split();
        let read_back = async {
            for expected in sent.chunks(1 << 15) {
                workers.resize(random.usize(..=3)).unwrap();
                let mut piece = vec![0; expected.len()];
                reader.read_exact(&mut piece).await.unwrap();
                assert!(piece == expected);
            }
        };
        tokio::join!(writer.write_all(&sent), read_back).0.unwrap();
    }
}
