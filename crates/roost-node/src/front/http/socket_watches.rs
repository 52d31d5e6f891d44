//! The watches of one WebSocket, and the pongs that vouch for them.
//!
//! A client takes a pong as proof of all its watches. So after a ping each watch is made to look at its
//! feed, whether or not anything has woken it, and the pong follows all that they find.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, AbortHandle, BoxStream, SelectAll};
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_core::request;

use super::socket_frames::{WatchFrame, error_frame, frame_of, update_frame};
use super::watching::Watching;
use crate::front::client::Busy;
use crate::front::watch::{Look, News};
use crate::reply::Problem;

/// After so many watches have had nothing to say to a ping, the thread's other tasks get a turn.
const LOOKS_PER_POLL: usize = 1024;

/// Only the socket's task locks it.
type SharedWatch = Arc<Mutex<SocketWatch>>;

#[derive(Default)]
pub struct SocketWatches {
    by_id: HashMap<u64, (SharedWatch, AbortHandle)>,
    /// Polls those that have been woken.
    frames: SelectAll<BoxStream<'static, WatchFrame>>,
    /// The id of the ping that is being answered, and the watches that have yet to look since it came.
    ping: Option<(u64, Vec<SharedWatch>)>,
    next_ping: Option<u64>,
}

struct SocketWatch {
    id: u64,
    stage: Stage,
    /// Its client has an answer from elsewhere, which a pong would vouch for.
    is_resumed: bool,
    has_sent: bool,
}

enum Stage {
    Starting(BoxFuture<'static, Result<(Watching, Busy), Problem>>),
    Open(Box<Watching>, Busy),
    Ended,
}

impl SocketWatches {
    /// An id that is used again names the newer watch.
    pub fn add(
        &mut self,
        id: u64,
        is_resumed: bool,
        start: BoxFuture<'static, Result<(Watching, Busy), Problem>>,
    ) {
        self.cancel(id);
        let watch = SocketWatch { id, stage: Stage::Starting(start), is_resumed, has_sent: false };
        let watch = Arc::new(Mutex::new(watch));
        // A client applies a pong to the watches that it has when the pong comes.
        if let Some((_, unasked)) = self.ping.as_mut().filter(|_| is_resumed) {
            unasked.push(Arc::clone(&watch));
        }
        let polled = Arc::clone(&watch);
        let (frames, abort) = stream::abortable(stream::poll_fn(move |cx| polled.lock().poll(cx)));
        self.by_id.insert(id, (watch, abort));
        self.frames.push(frames.boxed());
    }

    pub fn cancel(&mut self, id: u64) {
        if let Some((watch, abort)) = self.by_id.remove(&id) {
            watch.lock().stage = Stage::Ended;
            abort.abort();
        }
    }

    pub fn has_visit(&self) -> bool {
        let mut watches = self.by_id.values();
        watches.any(|(watch, _)| matches!(&watch.lock().stage, Stage::Open(it, _) if it.is_visit))
    }

    /// No command may be read while this is false.
    pub fn takes_pings(&self) -> bool {
        self.next_ping.is_none()
    }

    pub fn ping(&mut self, id: u64) {
        let all = self.by_id.values().map(|(watch, _)| Arc::clone(watch));
        match self.ping {
            None => self.ping = Some((id, all.collect())),
            Some(_) => self.next_ping = Some(id),
        }
    }

    /// The frames must be sent in this order. Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> WatchFrame {
        let frame = poll_fn(|cx| {
            let frame = self.answer_ping(cx).or_else(|| match self.frames.poll_next_unpin(cx) {
                Poll::Ready(Some(frame)) => Some(frame),
                // The watch that the pong waited for may have started with nothing to send.
                Poll::Ready(None) | Poll::Pending => self.answer_ping(cx),
            });
            frame.map_or(Poll::Pending, Poll::Ready)
        });
        let frame = frame.await;
        if let WatchFrame::Failed(id, _) = frame {
            self.cancel(id);
        }
        frame
    }

    /// The next frame that must go ahead of the pong, or else the pong.
    fn answer_ping(&mut self, cx: &Context<'_>) -> Option<WatchFrame> {
        let (id, unasked) = self.ping.as_mut()?;
        for _ in 0..LOOKS_PER_POLL {
            let Some(watch) = unasked.last() else {
                let pong = WatchFrame::Pong(*id);
                self.ping = None;
                self.next_ping.take().into_iter().for_each(|id| self.ping(id));
                return Some(pong);
            };
            let Poll::Ready(frame) = watch.lock().look_now() else { return None };
            unasked.pop();
            if frame.is_some() {
                return frame;
            }
        }
        cx.waker().wake_by_ref();
        None
    }
}

impl SocketWatch {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Option<WatchFrame>> {
        loop {
            let look = match &mut self.stage {
                Stage::Starting(start) => match ready!(start.poll_unpin(cx)) {
                    Ok((watching, _)) if watching.is_stalled() => Err(unavailable()),
                    Ok((watching, busy)) => {
                        self.stage = Stage::Open(Box::new(watching), busy);
                        continue;
                    }
                    Err(problem) => Err(problem),
                },
                Stage::Open(watching, _) => ready!(watching.poll_look(cx)),
                Stage::Ended => return Poll::Ready(None),
            };
            if let Some(frame) = self.frame_for(look) {
                return Poll::Ready(Some(frame));
            }
        }
    }

    /// Is pending until [`Self::poll`] has started a resumed watch.
    fn look_now(&mut self) -> Poll<Option<WatchFrame>> {
        let look = match &mut self.stage {
            Stage::Starting(_) if self.is_resumed => return Poll::Pending,
            Stage::Starting(_) | Stage::Ended => return Poll::Ready(None),
            Stage::Open(watching, _) => watching.look_now(),
        };
        Poll::Ready(self.frame_for(look))
    }

    /// A watch that waits for a later version may have sent nothing yet when it stalls or fails. Its
    /// client cannot tell that from a watch that did not start, so it ends too.
    fn frame_for(&mut self, look: Result<Look, Problem>) -> Option<WatchFrame> {
        let id = self.id;
        let news = match look {
            Ok(look) => look.news?,
            Err(problem) => return Some(WatchFrame::Failed(id, problem)),
        };
        let Stage::Open(_, busy) = &self.stage else { unreachable!("it has news") };
        let frame = match news {
            News::Update(update) => match update.fault().filter(|_| !self.has_sent) {
                Some(problem) => WatchFrame::Failed(id, problem.clone()),
                None => update_frame(id, &update, busy.place()),
            },
            News::Difference(it) => WatchFrame::Update(frame_of(id, &it.rest_of_body)),
            News::Stalled if !self.has_sent => WatchFrame::Failed(id, unavailable()),
            News::Stalled => WatchFrame::Update(error_frame(Some(id), &unavailable())),
            // Clients take any frame that is not an error for a new version.
            News::Current => return None,
        };
        self.has_sent = true;
        Some(frame)
    }
}

fn unavailable() -> Problem {
    request::Problem::Unavailable.into()
}
