//! What a connection's task shares with its calls, and that task.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use roost_http2::{Fields, Reason, Session, Settings, StreamId, Wire};
use tokio::time::{Instant, sleep};

use super::answers::{Answer, Answers, MAX_HEAD_BYTES};
use crate::transport::KEEP_ALIVE;
use crate::transport::head::Head;
use crate::transport::metered::Metered;
use crate::transport::trickle::{is_long_upload, time_to_upload};

const SETTINGS: Settings = Settings {
    max_streams: 0,
    max_head_bytes: MAX_HEAD_BYTES as u32,
    stream_window_bytes: 2 << 20,
    window_bytes: 1 << 30,
};

pub struct Link {
    state: Mutex<State>,
    pub is_between_messages: Arc<AtomicBool>,
}

struct State {
    session: Session<Answers>,
    answers: Answers,
    /// Only while it waits.
    task: Option<Waker>,
    /// Until then a ping may be queued behind the bodies that were sent.
    uploaded_by: Instant,
    is_closing: bool,
    failure: Option<Arc<io::Error>>,
}

/// The request was not sent, or a `GOAWAY` has left it out. So none of it has run.
#[derive(Debug, thiserror::Error)]
#[error("the connection did not take the request")]
pub struct NotTaken;

/// What has come of a response since the last part.
pub struct Part {
    pub head: Option<Head>,
    pub bytes: Bytes,
}

impl Link {
    pub fn new(is_between_messages: Arc<AtomicBool>) -> Self {
        let state = Mutex::new(State {
            session: Session::client(SETTINGS),
            answers: Answers::default(),
            task: None,
            uploaded_by: Instant::now(),
            is_closing: false,
            failure: None,
        });
        Self { state, is_between_messages }
    }

    pub fn request(&self, head: &Fields<'_>, body: Bytes) -> io::Result<StreamId> {
        let mut state = self.state();
        state.check().map_err(|_| io::Error::other(NotTaken))?;
        let id = state.session.request(head, !body.is_empty());
        let id = id.ok_or_else(|| io::Error::other(NotTaken))?;
        if is_long_upload(body.len()) {
            state.uploaded_by = state.uploaded_by.max(Instant::now() + time_to_upload(body.len()));
        }
        state.answers.by_id.insert(id, Answer::to_request_with(body));
        state.wake_task();
        Ok(id)
    }

    /// With the last part, `stream` becomes `None`. Only the first and the last can have no bytes.
    pub fn poll_part(
        &self,
        cx: &mut Context<'_>,
        stream: &mut Option<StreamId>,
    ) -> Poll<io::Result<Part>> {
        let (id, mut state) = (stream.expect("nothing follows the last part"), self.state());
        let answer = state.answers.by_id.get_mut(&id).expect("only its stream removes it");
        if answer.head.is_none() && answer.unread.is_empty() && !answer.is_whole {
            if answer.was_never_taken() {
                return Poll::Ready(Err(io::Error::other(NotTaken)));
            }
            if let Some(reason) = answer.closed {
                return Poll::Ready(Err(io::Error::other(format!("stream reset: {reason}"))));
            }
            answer.reader = Some(cx.waker().clone());
            state.check()?;
            return Poll::Pending;
        }
        let (head, bytes) = (answer.head.take(), std::mem::take(&mut answer.unread));
        if stream.take_if(|_| answer.is_whole).is_some() {
            state.forget(id);
        }
        state.session.release(id, bytes.len());
        state.wake_task_for_output();
        Poll::Ready(Ok(Part { head, bytes: bytes.into() }))
    }

    pub fn abandon(&self, id: StreamId) {
        let mut state = self.state();
        state.forget(id);
        state.wake_task_for_output();
    }

    pub fn close(&self) {
        let mut state = self.state();
        state.is_closing = true;
        state.session.go_away();
        state.wake_task();
    }

    pub fn takes_requests(&self) -> bool {
        let state = self.state();
        state.failure.is_none() && state.session.takes_requests()
    }

    pub fn may_be_uploading(&self) -> bool {
        self.state().uploaded_by > Instant::now()
    }

    pub fn max_streams(&self) -> usize {
        self.state().session.max_streams()
    }

    /// Fails as [`Unsupported`](ErrorKind::Unsupported) if the gateway answers in another protocol.
    pub async fn greet(&self, wire: &mut Wire<Metered>) -> io::Result<()> {
        self.state().ping();
        poll_fn(|cx| match self.poll_io(cx, wire) {
            Poll::Ready(ended) => Poll::Ready(Err(ended)),
            Poll::Pending if self.state().answers.awaits_pong => Poll::Pending,
            Poll::Pending => Poll::Ready(Ok(())),
        })
        .await
    }

    /// Not an `async fn`, so that the calls fail even if the task is dropped before it begins.
    pub fn run(self: Arc<Self>, mut wire: Wire<Metered>) -> impl Future<Output = ()> {
        let running = Running(self);
        async move {
            let link = &running.0;
            let why = tokio::select! {
                biased;
                why = poll_fn(|cx| link.poll_io(cx, &mut wire)) => why,
                () = link.silence() => io::Error::new(ErrorKind::TimedOut, "it answers no ping"),
            };
            link.state().fail(why);
        }
    }

    /// Gives the reason for which the connection has ended.
    fn poll_io(&self, cx: &mut Context<'_>, wire: &mut Wire<Metered>) -> Poll<io::Error> {
        loop {
            // Calls on other threads get the lock between two reads.
            if let Err(why) = ready!(self.state().poll_io_once(cx, wire)) {
                return Poll::Ready(why);
            }
        }
    }

    /// Ends once streams wait, hear nothing, and a ping gets no answer either. While data flows there
    /// is no ping, since on a slow link its answer could be queued for too long.
    async fn silence(&self) {
        loop {
            sleep(KEEP_ALIVE).await;
            let mut state = self.state();
            if std::mem::take(&mut state.answers.has_heard) {
                continue;
            }
            if state.answers.awaits_pong {
                if state.uploaded_by.elapsed() >= KEEP_ALIVE {
                    return;
                }
            } else if !state.answers.by_id.is_empty() {
                state.ping();
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn poll_io_once(
        &mut self,
        cx: &mut Context<'_>,
        wire: &mut Wire<Metered>,
    ) -> Poll<io::Result<()>> {
        let Self { session, answers, task, is_closing, .. } = self;
        answers.unwanted.drain(..).for_each(|(id, bytes)| session.release(id, bytes));
        let sent = wire.poll_send(cx, session, answers);
        if *is_closing || session.is_over() {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        }
        // Answers that came before a write failed are still read.
        if wire.poll_receive(cx, session, answers)?.is_pending() {
            *task = Some(cx.waker().clone());
            let _ = sent?;
            return Poll::Pending;
        }
        if !answers.has_settings && !session.takes_requests() {
            return Poll::Ready(Err(io::Error::new(ErrorKind::Unsupported, "it lacks HTTP/2")));
        }
        Poll::Ready(Ok(()))
    }

    fn forget(&mut self, id: StreamId) {
        let answer = self.answers.by_id.remove(&id).expect("only its stream removes it");
        if !answer.unread.is_empty() {
            self.session.release(id, answer.unread.len());
        }
        if answer.closed.is_none() {
            self.session.reset(id, Reason::CANCEL);
        }
    }

    fn ping(&mut self) {
        self.answers.awaits_pong = true;
        self.session.ping();
        self.wake_task();
    }

    fn fail(&mut self, why: io::Error) {
        self.failure.get_or_insert_with(|| why.into());
        self.answers.by_id.values_mut().for_each(Answer::wake);
    }

    fn check(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |why| Err(io::Error::new(why.kind(), why)))
    }

    fn wake_task_for_output(&mut self) {
        if self.task.is_some() && self.session.has_output() {
            self.wake_task();
        }
    }

    fn wake_task(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

/// A client may outlive the runtime that its connection's task was on.
struct Running(Arc<Link>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.state().fail(ErrorKind::ConnectionAborted.into());
    }
}
