//! Snapshot reads that a client thread answers itself, with no hand-off to the core. The threads also
//! answer other nodes' reads of busy shards.
//!
//! A read calls the tenant's code and the store, and either may never return. So the thread steps out of
//! its runtime to answer a batch, and if one read holds it up, a watchdog starts another thread on the
//! same runtime. Its other clients lose two ticks at most. Whatever is not answered quickly goes to the
//! core, which shares its time fairly, sets slow methods aside and refuses what waits too long.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Mutex, MutexGuard};
use roost_core::io::{Input, LocalAnswer, PeerAsker, PeerRead};
use roost_core::request::Request;
use roost_core::snapshot::{LONGEST_AHEAD, LocalMiss, LocalReader, LocalTry, Moment, RETRY_AFTER};
use roost_core::time::Instant;
use roost_process::side_thread;
use roost_process::side_thread::exit_on_panic;
use roost_sdk::runtime::Invocation;
use tokio::runtime::Runtime;
use tokio::time::Sleep;

use crate::clock;
use crate::clock::stopwatch::Stopwatch;
use crate::exec::blocks::MethodCall;
use crate::exec::in_cluster::InCluster;
use crate::exec::slow_reads::SlowReads;
use crate::exec::turns::{SLOW, WATCHDOG_TICK};
use crate::exec::{Exec, turn_start};
use crate::hub::client_threads::{Asker, become_thread};

/// The rest of a batch goes to the core after this, so that costly reads cannot keep the thread from
/// its sockets.
const LONGEST_BATCH: Duration = Duration::from_millis(2);
/// No more reads than this wait on one thread for their versions, since each is tried again and again.
const MOST_AHEAD: usize = 512;
/// They are tried this often even if no shard advances, so that their waits end.
const RETRY_AT_LEAST_EVERY: Duration = Duration::from_millis(10);
/// Other nodes' reads go to the threads in turn, up to this many at once.
const PEER_READS_AT_ONCE: usize = 32;

pub struct LocalReads {
    threads: Box<[ClientThread]>,
    slow: SlowReads,
    peer_batches: AtomicUsize,
    watchdog: OnceLock<thread::Thread>,
    /// The watchdog ticks only while reads come, so an idle node pays nothing for it.
    watchdog_asleep: AtomicBool,
}

struct ClientThread {
    runtime: Runtime,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Read>,
    /// The first of those is being answered.
    is_running: bool,
    /// Each with its response, or with `None` if it is for the core.
    ended: Vec<(Read, Option<LocalAnswer>)>,
    /// Those whose versions are about to reach the node.
    ahead: VecDeque<Read>,
    /// When those were last tried, and the count of the shards' advances then.
    retried: (Instant, u32),
    /// How many have begun.
    begun: u64,
    /// How many threads have been replaced. One that finds this changed must end.
    replaced: u64,
    /// Of the runtime's main future, while that waits for reads.
    waker: Option<Waker>,
}

struct Read {
    node: Exec,
    /// Shared, so that the core can be given it while a thread is stuck in it.
    request: Arc<Request>,
    asker: ReadAsker,
    ahead_since: Option<Instant>,
}

enum ReadAsker {
    Client(Asker),
    Peer(PeerAsker),
}

impl LocalReads {
    /// Starts a thread on each runtime. They last as long as the process.
    pub fn start(runtimes: Vec<Runtime>) -> io::Result<Arc<Self>> {
        let thread = |runtime| ClientThread { runtime, queue: Mutex::default() };
        let threads = runtimes.into_iter().map(thread).collect();
        let (slow, peer_batches, watchdog, watchdog_asleep) = Default::default();
        let reads = Arc::new(Self { threads, slow, peer_batches, watchdog, watchdog_asleep });
        if !reads.threads.is_empty() {
            let watched = Arc::clone(&reads);
            let builder = thread::Builder::new().name("read-watchdog".into());
            let watchdog = builder.spawn(move || exit_on_panic(|| watched.watch()))?;
            reads.watchdog.get_or_init(|| watchdog.thread().clone());
        }
        (0..reads.threads.len()).try_for_each(|number| reads.spawn(number))?;
        Ok(reads)
    }

    /// Called by a task of that client thread.
    pub fn add(&self, number: usize, node: &Exec, request: Request, asker: Asker) {
        self.threads[number].queue.lock().add(node, request, ReadAsker::Client(asker));
    }

    /// Called by the driver.
    pub fn add_from_peers(&self, node: &Exec, reads: &mut Vec<PeerRead>) {
        let mut reads = reads.drain(..);
        while reads.len() > 0 {
            let number = self.peer_batches.fetch_add(1, SeqCst) % self.threads.len();
            let mut queue = self.threads[number].queue.lock();
            for PeerRead { asker, request, .. } in reads.by_ref().take(PEER_READS_AT_ONCE) {
                queue.add(node, request, ReadAsker::Peer(asker));
            }
        }
    }

    fn spawn(self: &Arc<Self>, number: usize) -> io::Result<()> {
        let reads = Arc::clone(self);
        side_thread::spawn("client", move || exit_on_panic(|| reads.serve(number)))
    }

    fn serve(&self, number: usize) {
        become_thread(number);
        let ClientThread { runtime, queue } = &self.threads[number];
        let (replaced, mut reader, mut retry) = (queue.lock().replaced, None, None);
        loop {
            let node = runtime.block_on(poll_fn(|cx| poll_for_reads(cx, queue, &mut retry)));
            let reader = reader.get_or_insert_with(|| LocalReader::new(node.views.clone()));
            let keeps_place = self.answer_batch(&node, reader, queue.lock(), replaced);
            reader.end_batch();
            if !keeps_place {
                return;
            }
        }
    }

    /// Returns false if another thread has taken this one's place.
    fn answer_batch(
        &self,
        node: &Exec,
        reader: &mut LocalReader,
        mut queue: MutexGuard<'_, Queue>,
        replaced: u64,
    ) -> bool {
        if self.watchdog_asleep.load(SeqCst) && self.watchdog_asleep.swap(false, SeqCst) {
            self.watchdog.get().expect("it starts before any client thread").unpark();
        }
        let (moment, mut now) = (reader.begin_batch(clock::now), clock::instant());
        let batch_ends = now + LONGEST_BATCH;
        while let Some(moment) = moment.filter(|_| now < batch_ends)
            && let Some(Read { request, asker, ahead_since, .. }) = queue.waiting.front()
        {
            let (request, is_for_peer) = (Arc::clone(request), matches!(asker, ReadAsker::Peer(_)));
            let this_try =
                LocalTry { is_for_peer, ahead_for: ahead_since.map(|since| now - since) };
            (queue.is_running, queue.begun) = (true, queue.begun + 1);
            let (response, is_slow) = MutexGuard::unlocked(&mut queue, || {
                let stopwatch = Stopwatch::start(now);
                let response = match self.slow.allows(node, &request, now) {
                    true => answer(node, reader, moment, &request, this_try),
                    false => Err(LocalMiss::ForCore),
                };
                now = clock::instant();
                (response, stopwatch.at_least(SLOW, now).is_some())
            });
            if is_slow {
                self.slow.on_slow(node, &request, now);
            }
            if queue.replaced != replaced {
                self.slow.on_returned(node, &request);
                return false;
            }
            let mut read = queue.waiting.pop_front().expect("only a replacement takes it");
            queue.is_running = false;
            if matches!(response, Err(LocalMiss::Ahead)) && queue.ahead.len() < MOST_AHEAD {
                read.ahead_since.get_or_insert(now);
                queue.ahead.push_back(read);
            } else {
                queue.ended.push((read, response.ok()));
            }
        }
        if moment.is_some() {
            queue.put_off_retries(now);
        }
        queue.leave_to_core();
        true
    }

    fn watch(self: &Arc<Self>) {
        let mut begun_before = vec![0; self.threads.len()];
        loop {
            thread::sleep(WATCHDOG_TICK);
            // A batch that begins after its queue has been looked at sees this, and wakes the watchdog.
            self.watchdog_asleep.store(true, SeqCst);
            let mut is_idle = true;
            for (number, begun_before) in begun_before.iter_mut().enumerate() {
                let mut queue = self.threads[number].queue.lock();
                let has_moved_on = std::mem::replace(begun_before, queue.begun) != queue.begun;
                is_idle &= !has_moved_on && !queue.is_running;
                // If no thread can be had, the next tick tries again.
                if queue.is_running && !has_moved_on && self.spawn(number).is_ok() {
                    let Read { node, request, .. } = &queue.waiting[0];
                    self.slow.on_stuck(node, request);
                    (queue.is_running, queue.replaced) = (false, queue.replaced + 1);
                    queue.leave_to_core();
                }
            }
            if is_idle {
                thread::park();
            }
            self.watchdog_asleep.store(false, SeqCst);
        }
    }
}

impl Queue {
    fn add(&mut self, node: &Exec, request: Request, asker: ReadAsker) {
        let (node, request) = (node.clone(), Arc::new(request));
        self.waiting.push_back(Read { node, request, asker, ahead_since: None });
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// After a long round of the driver, more reads come due together than fit in a batch. They wait for
    /// the next, since that driver has no time for them.
    fn put_off_retries(&mut self, now: Instant) {
        let may_wait =
            |read: &mut Read| read.ahead_since.is_some_and(|it| now - it < LONGEST_AHEAD);
        while self.ahead.len() < MOST_AHEAD
            && let Some(read) = self.waiting.pop_back_if(may_wait)
        {
            self.ahead.push_front(read);
        }
    }

    fn leave_to_core(&mut self) {
        self.ended.extend(self.waiting.drain(..).map(|read| (read, None)));
    }
}

/// Passes on the last batch, and waits for the next. Inside the runtime, waking a task takes no system call.
fn poll_for_reads(
    cx: &mut Context<'_>,
    queue: &Mutex<Queue>,
    retry: &mut Option<Pin<Box<Sleep>>>,
) -> Poll<Exec> {
    let ended = std::mem::take(&mut queue.lock().ended);
    for (Read { node, request, asker, .. }, response) in ended {
        match (asker, response) {
            (ReadAsker::Client(asker), Some(answer)) => asker.answer(answer.into()),
            (ReadAsker::Client(asker), None) => {
                node.hand_to_core(Arc::unwrap_or_clone(request), asker)
            }
            (ReadAsker::Peer(asker), answer) => {
                let read = PeerRead { asker, request: Arc::unwrap_or_clone(request), answer };
                node.input(Input::PeerRead(read.into()));
            }
        }
    }
    let mut queue = queue.lock();
    while let Some(first) = queue.ahead.front() {
        // The runtime rounds a timer up to its next millisecond.
        let timer = retry.get_or_insert_with(|| Box::pin(tokio::time::sleep(RETRY_AFTER / 2)));
        if timer.as_mut().poll(cx).is_pending() {
            break;
        }
        *retry = None;
        let (now, advances) = (clock::instant(), first.node.views.advances());
        let Queue { waiting, ahead, retried, .. } = &mut *queue;
        if advances != retried.1 || now - retried.0 >= RETRY_AT_LEAST_EVERY {
            *retried = (now, advances);
            waiting.append(ahead);
        }
    }
    let node = queue.waiting.front().map(|read| read.node.clone());
    queue.waker = node.is_none().then(|| cx.waker().clone());
    node.map_or(Poll::Pending, Poll::Ready)
}

/// The core holds a read while the node's build is not admitted, and refuses one that is blocked.
fn answer(
    node: &Exec,
    reader: &mut LocalReader,
    moment: Moment,
    request: &Request,
    this_try: LocalTry,
) -> Result<LocalAnswer, LocalMiss> {
    let call = request.operation.call().ok_or(LocalMiss::ForCore)?;
    let work = MethodCall(&request.object, call, &request.caller);
    if !node.build.is_admitted() || node.blocks.find(&work).is_some() {
        return Err(LocalMiss::ForCore);
    }
    reader.answer(moment, request, this_try, |invocation: Invocation<'_>, deployed| {
        if deployed.is_some() && node.releases.over_quota(request.object.tenant()).is_some() {
            return None;
        }
        let started = clock::instant();
        let result = turn_start::run_method(node, &work, true, || {
            deployed.unwrap_or(&InCluster(node)).invoke(invocation)
        });
        Some((result, clock::instant() - started))
    })
}
