//! One request, from its head to the end of its answer.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Body;
use roost_http2::{Malformed, Reason, Session, StreamId, Streams};
use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use super::download::Download;
use super::response_head;
use crate::front::client::connections;
use crate::front::http::arriving::Arriving;
use crate::front::http::upload::DISCARDED_WITHIN;
use crate::reply::Response;

pub struct Stream {
    stage: Stage,
    waker: Waker,
    /// Until the answer begins. What arrives after that is discarded.
    upload: Option<Arriving>,
    /// Bytes that have arrived, and still count against the windows.
    unreleased_bytes: usize,
    has_received_all: bool,
    /// The client waits for a 100. It gets one once its body is wanted, so a refused one is never sent.
    is_owed_continue: bool,
    admitted: connections::Stream,
}

enum Stage {
    Answering(BoxFuture<'static, Response>),
    /// The body is asked for more only once its last chunk has been taken, so a watcher that gives no
    /// window skips updates.
    Sending {
        chunk: Bytes,
        rest: Option<Box<Download>>,
    },
    /// The answer is out, and the client still sends. Some would take a prompt reset for a failure.
    Discarding(Pin<Box<Sleep>>),
    /// The next step resets it.
    Refused(Reason),
    Reset,
}

impl Stream {
    pub fn new(
        answer: BoxFuture<'static, Response>,
        upload: Option<Arriving>,
        waker: Waker,
        admitted: connections::Stream,
    ) -> Self {
        let (stage, has_received_all) = (Stage::Answering(answer), upload.is_none());
        Self {
            stage,
            waker,
            upload,
            unreleased_bytes: 0,
            has_received_all,
            is_owed_continue: false,
            admitted,
        }
    }

    pub fn owing_continue(self, is_owed_continue: bool) -> Self {
        Self { is_owed_continue, ..self }
    }

    /// Does what it can, after it was woken.
    pub fn step(&mut self, id: StreamId, session: &mut Session<impl Streams>) {
        let cx = &mut Context::from_waker(&self.waker);
        let mut reset = None;
        match &mut self.stage {
            Stage::Answering(answer) => {
                if let Poll::Ready(response) = answer.poll_unpin(cx) {
                    response_head::send(session, id, &response);
                    let (chunk, rest) = Download::begin(response.body, self.admitted.place());
                    if rest.is_some() {
                        self.waker.wake_by_ref();
                    }
                    (self.stage, self.upload) = (Stage::Sending { chunk, rest }, None);
                } else if self.is_owed_continue
                    && self.upload.as_ref().is_some_and(Arriving::is_awaited)
                {
                    self.is_owed_continue = false;
                    response_head::send_continue(session, id);
                }
            }
            Stage::Sending { chunk, rest } => {
                while let Some(body) = rest.as_mut().filter(|_| chunk.is_empty())
                    && let Poll::Ready(next) = Pin::new(&mut **body).poll_frame(cx)
                {
                    let is_last = !matches!(next, Some(Ok(_))) || body.is_end_stream();
                    match next {
                        Some(Ok(frame)) => *chunk = frame.into_data().unwrap_or_default(),
                        Some(Err(_)) => reset = Some(Reason::INTERNAL_ERROR),
                        None => {}
                    }
                    rest.take_if(|_| is_last);
                    session.resume(id);
                }
            }
            Stage::Discarding(until) => {
                reset = until.poll_unpin(cx).is_ready().then_some(Reason::NO_ERROR);
            }
            Stage::Refused(reason) => reset = Some(*reason),
            Stage::Reset => {}
        }
        if let Some(reason) = reset {
            session.reset(id, reason);
            self.stage = Stage::Reset;
        }
        if self.unreleased_bytes > 0 {
            let unread = self.upload.as_ref().map_or(0, Arriving::unread_bytes);
            session.release(id, std::mem::replace(&mut self.unreleased_bytes, unread) - unread);
        }
    }

    /// A step must follow, to release the bytes if nobody reads them.
    pub fn on_data(&mut self, bytes: &[u8]) {
        self.unreleased_bytes += bytes.len();
        self.pass_on(bytes, false);
    }

    pub fn on_received_all(&mut self) {
        self.has_received_all = true;
        self.pass_on(&[], true);
    }

    fn pass_on(&mut self, bytes: &[u8], is_last: bool) {
        if let Some(Err(why)) = self.upload.as_ref().map(|upload| upload.add(bytes, is_last)) {
            self.refuse(why);
        }
    }

    pub fn refuse(&mut self, why: Malformed) {
        (self.stage, self.upload) = (Stage::Refused(why.into()), None);
        self.waker.wake_by_ref();
    }

    pub fn unreleased_bytes(&self) -> usize {
        self.unreleased_bytes
    }

    pub fn fill(&mut self, room: &mut ReadBuf<'_>) -> Filled {
        let Stage::Sending { chunk, rest } = &mut self.stage else { return Filled::Part };
        let count = chunk.len().min(room.remaining());
        room.put_slice(&chunk[..count]);
        if count < chunk.len() {
            chunk.advance(count);
            return Filled::Part;
        }
        // Dropping it shows that the client has taken it.
        *chunk = Bytes::new();
        match rest {
            None => Filled::All,
            Some(_) if count > 0 => Filled::Chunk,
            Some(_) => Filled::Part,
        }
    }

    /// Returns whether it needs a step.
    pub fn on_sent_all(&mut self) -> bool {
        if !self.has_received_all {
            self.stage = Stage::Discarding(Box::pin(sleep(DISCARDED_WITHIN)));
        }
        !self.has_received_all
    }
}

#[derive(PartialEq)]
pub enum Filled {
    /// Perhaps an empty one.
    Part,
    /// The end of a chunk. A step asks for the next.
    Chunk,
    All,
}
