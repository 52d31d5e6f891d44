//! The threads that step the node's [readers](LocalReader), which answer all of its snapshot reads.
//!
//! Each client thread has one, and the driver has the only one if there is no client thread. A thread
//! steps out of its runtime to answer a batch. So if a handler holds it up, the watchdog can start another
//! on the same runtime, and its other clients lose two ticks at most.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_core::request::Request;
use roost_core::snapshot::{LentRead, LocalReader, PublishedViews, ReaderOutput};
use roost_core::time::Instant;
use roost_core::turn::FinishedTurn;
use tokio::runtime::Runtime;
use tokio::time::Sleep;

use crate::clock;
use crate::exec::Exec;
use crate::exec::turns::{Ran, Seat};
use crate::hub::client_threads::{Asker, become_thread};
use crate::hub::inbox::Event;

/// The thread then sees to its sockets, however many costly reads wait.
const LONGEST_BATCH: Duration = Duration::from_millis(1);
/// The core's reads go to the threads in turn, up to this many at once.
const LENT_AT_ONCE: usize = 32;
/// A thread takes all its mail in each batch, so only one that is held up has this much.
const MOST_UNREAD: usize = 4096;

pub struct LocalReads {
    /// Never empty.
    desks: Box<[Desk]>,
    lent_batches: AtomicUsize,
}

#[repr(align(128))]
struct Desk {
    post: Mutex<Post>,
    /// Only its thread locks it, and not while a handler runs.
    reading: Mutex<Reading>,
}

#[derive(Default)]
struct Post {
    mail: Vec<Mail>,
    /// Of the runtime's main future, while that waits for mail.
    waker: Option<Waker>,
}

#[expect(clippy::large_enum_variant, reason = "most mail is reads, which would each allocate")]
enum Mail {
    Read { request: Request, asker: Asker, is_authorised: bool },
    Lent(Box<LentRead>),
    Finished(FinishedTurn),
}

struct Reading {
    reader: LocalReader<Asker>,
    /// Empty, and kept for its capacity.
    spare: Vec<Mail>,
    /// The runtime has had no turn since the last batch.
    has_just_read: bool,
    timer: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl LocalReads {
    pub fn new(views: &Arc<PublishedViews>, client_threads: usize) -> Self {
        let desk = |number| {
            let reader = LocalReader::new(number, Arc::clone(views));
            let reading = Reading { reader, spare: Vec::new(), has_just_read: false, timer: None };
            Desk { post: Mutex::default(), reading: Mutex::new(reading) }
        };
        Self { desks: (0..client_threads.max(1)).map(desk).collect(), lent_batches: 0.into() }
    }

    /// Starts a client thread on each runtime. They last as long as the process.
    pub fn start(node: &Exec, runtimes: Vec<Runtime>) -> io::Result<()> {
        runtimes.into_iter().enumerate().try_for_each(|(number, runtime)| {
            let own = node.clone();
            node.turns.start_thread("client", move |seat| {
                become_thread(number);
                loop {
                    runtime.block_on(poll_fn(|cx| own.local_reads.poll(&own, number, cx)));
                    if !own.local_reads.answer_batch(&own, number, seat) {
                        return;
                    }
                }
            })
        })
    }

    /// `thread` is the caller's, if that is a client thread. All that such a thread sends has been
    /// authorised.
    pub fn add(&self, node: &Exec, thread: Option<usize>, request: Request, asker: Asker) {
        let desk = thread.map_or_else(|| self.next_desk(node), |number| &self.desks[number]);
        desk.send([Mail::Read { request, asker, is_authorised: thread.is_some() }]);
    }

    /// Called by the driver.
    pub fn add_lent(&self, node: &Exec, mut reads: impl ExactSizeIterator<Item = Box<LentRead>>) {
        while reads.len() > 0 {
            let (desk, batch) = (self.next_desk(node), reads.by_ref().take(LENT_AT_ONCE));
            let has_room = desk.post.lock().mail.len() < MOST_UNREAD;
            match has_room {
                true => desk.send(batch.map(Mail::Lent)),
                false => batch.for_each(|read| node.inbox.push(Event::Read(read))),
            }
        }
    }

    /// For a turn that did not end on the thread that began it.
    pub fn hand_back(&self, reader: usize, turn: FinishedTurn) {
        self.desks[reader].send([Mail::Finished(turn)]);
    }

    fn next_desk(&self, node: &Exec) -> &Desk {
        &self.desks[node.client_threads.deal(self.lent_batches.fetch_add(1, Relaxed))]
    }

    /// Passes on the last batch, and waits until another is due. Inside the runtime, waking a task takes
    /// no system call.
    pub fn poll(&self, node: &Exec, number: usize, cx: &mut Context<'_>) -> Poll<()> {
        let Desk { post, reading } = &self.desks[number];
        let reading = &mut *reading.lock();
        for output in reading.reader.end_batch() {
            match output {
                ReaderOutput::Respond(asker, response) => asker.answer(response),
                ReaderOutput::ToCore(asker, request) => node.hand_to_core(request, asker),
                ReaderOutput::GiveBack(read) => node.inbox.push(Event::Read(read)),
            }
        }
        let has_mail = {
            let mut post = post.lock();
            post.waker = post.mail.is_empty().then(|| cx.waker().clone());
            post.waker.is_none()
        };
        let is_due = has_mail || reading.poll_timer(cx).is_ready();
        match (std::mem::take(&mut reading.has_just_read), is_due) {
            (false, true) => return Poll::Ready(()),
            (true, true) => cx.waker().wake_by_ref(),
            (_, false) => {}
        }
        Poll::Pending
    }

    /// Called outside the runtime. Returns false if another thread has taken this one's place.
    pub fn answer_batch(&self, node: &Exec, number: usize, seat: Seat) -> bool {
        let Desk { post, reading } = &self.desks[number];
        let mut reading = reading.lock();
        let Reading { reader, spare, has_just_read, .. } = &mut *reading;
        std::mem::swap(&mut post.lock().mail, spare);
        let mut now = clock::instant();
        for mail in spare.drain(..) {
            match mail {
                Mail::Read { request, asker, is_authorised } => {
                    reader.add(now, asker, is_authorised, request);
                }
                Mail::Lent(read) => reader.add_lent(now, read),
                Mail::Finished(turn) => reader.finish_turn(now, turn),
            }
        }
        *has_just_read = true;
        reader.begin_batch(clock::now);
        let batch_ends = now + LONGEST_BATCH;
        while now < batch_ends
            && let Some(turn) = reading.reader.next_turn(now)
        {
            let ran = MutexGuard::unlocked(&mut reading, || node.turns.run(node, seat, turn, now));
            now = clock::instant();
            match ran {
                Ran::Here(turn) => reading.reader.finish_turn(now, turn),
                Ran::Aside => {}
                Ran::Replaced => return false,
            }
        }
        true
    }
}

impl Desk {
    fn send(&self, mail: impl IntoIterator<Item = Mail>) {
        let mut post = self.post.lock();
        post.mail.extend(mail);
        let waker = post.waker.take();
        drop(post);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Reading {
    fn poll_timer(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Some(due) = self.reader.wake_at() else { return Poll::Pending };
        let wait = due - clock::instant();
        if wait.is_zero() {
            return Poll::Ready(());
        }
        self.timer.take_if(|(set_for, _)| *set_for > due);
        let (_, timer) =
            self.timer.get_or_insert_with(|| (due, Box::pin(tokio::time::sleep(wait))));
        timer.as_mut().poll(cx).map(|()| self.timer = None)
    }
}
