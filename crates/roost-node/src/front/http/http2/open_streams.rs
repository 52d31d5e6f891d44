//! A connection's streams, to which its session hands what arrives.

use std::future::ready;
use std::task::{Context, Poll};

use foldhash::HashMap;
use futures_util::FutureExt;
use roost_http2::{Malformed, Reason, Session, StreamId, Streams};
use tokio::io::ReadBuf;

use super::request_head::{RequestHead, expects_continue, promised_bytes};
use super::stream::{Filled, Stream};
use super::woken::Woken;
use crate::front::Front;
use crate::front::client::Place;
use crate::front::http::arriving::Arriving;
use crate::front::http::upload::Upload;
use crate::front::http::{head, routes};

pub struct OpenStreams {
    node: Front,
    place: Place,
    by_id: HashMap<StreamId, Stream>,
    /// Each new stream has a higher id than the last.
    newest: Option<StreamId>,
    /// The one that is arriving.
    head: RequestHead,
    woken: Woken,
    orders: Vec<Order>,
}

/// What the session is to do, once it is no longer calling back.
enum Order {
    Release(StreamId, usize),
    Reset(StreamId, Reason),
    GoAway,
}

impl OpenStreams {
    pub fn new(node: Front, place: Place) -> Self {
        let (by_id, head, woken, orders) = Default::default();
        Self { node, place, by_id, newest: None, head, woken, orders }
    }

    /// Steps the streams that have been woken so far, up to `most`. Returns how many that was.
    pub fn step(&mut self, session: &mut Session<Self>, most: usize) -> usize {
        for order in self.orders.drain(..) {
            match order {
                Order::Release(id, bytes) => session.release(id, bytes),
                Order::Reset(id, reason) => session.reset(id, reason),
                Order::GoAway => session.go_away(),
            }
        }
        let count = self.woken.collect().min(most);
        for id in std::iter::from_fn(|| self.woken.next()).take(count) {
            if let Some(stream) = self.by_id.get_mut(&id) {
                stream.step(id, session);
            }
        }
        count
    }

    /// Of the task's own making.
    pub fn has_work(&self) -> bool {
        !self.woken.is_empty() || !self.orders.is_empty()
    }

    pub fn poll_for_work(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.has_work() || self.woken.poll_for_any(cx).is_ready() {
            return Poll::Ready(());
        }
        if self.by_id.is_empty() {
            // Its next request gets memory that is in the cache, which this would no longer be.
            self.by_id.shrink_to_fit();
            self.woken.shrink();
        }
        Poll::Pending
    }

    fn open(&mut self, id: StreamId, has_body: bool) -> Result<Stream, Reason> {
        let connections = &self.node.clients.connections;
        let admitted = connections.admit_stream(&self.place).ok_or(Reason::CANCEL)?;
        let waker = self.woken.waker_of(id);
        if self.head.is_too_large() {
            let refusal = ready(head::too_large().into()).boxed();
            let body = has_body.then(|| Arriving::new(None));
            return Ok(Stream::new(refusal, body, waker, admitted));
        }
        let head = self.head.finish()?;
        let body = match promised_bytes(&head.headers)? {
            promised_bytes if has_body => Some(Arriving::new(promised_bytes)),
            None | Some(0) => None,
            Some(_) => return Err(Malformed.into()),
        };
        let is_owed_continue = has_body && expects_continue(&head.headers);
        let upload = Upload::arriving(body.clone());
        let answer = routes::respond(self.node.clone(), self.place.clone(), head, upload);
        Ok(Stream::new(Box::pin(answer), body, waker, admitted).owing_continue(is_owed_continue))
    }
}

impl Streams for OpenStreams {
    fn on_head_begun(&mut self, _: StreamId) {
        self.head.begin();
    }

    fn on_field(&mut self, name: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.head.add(name, value)
    }

    fn on_head(&mut self, id: StreamId, is_last: bool) {
        // A stream's second head is its trailers, which nothing reads.
        if self.newest >= Some(id) {
            if let Some(stream) = self.by_id.get_mut(&id).filter(|_| !is_last) {
                stream.refuse(Malformed);
            }
            return;
        }
        self.newest = Some(id);
        match self.open(id, !is_last) {
            Ok(stream) => {
                self.by_id.insert(id, stream);
                self.woken.add(id);
            }
            Err(reason) => self.orders.push(Order::Reset(id, reason)),
        }
    }

    fn on_data(&mut self, id: StreamId, bytes: &[u8]) {
        match self.by_id.get_mut(&id) {
            Some(stream) => {
                stream.on_data(bytes);
                self.woken.add(id);
            }
            None => self.orders.push(Order::Release(id, bytes.len())),
        }
    }

    fn on_received_all(&mut self, id: StreamId) {
        self.by_id.get_mut(&id).into_iter().for_each(Stream::on_received_all);
    }

    fn fill(&mut self, id: StreamId, room: &mut ReadBuf<'_>) -> bool {
        let filled = self.by_id.get_mut(&id).map(|stream| stream.fill(room));
        if filled == Some(Filled::Chunk) {
            self.woken.add(id);
        }
        filled == Some(Filled::All)
    }

    fn on_sent_all(&mut self, id: StreamId) {
        if self.by_id.get_mut(&id).is_some_and(Stream::on_sent_all) {
            self.woken.add(id);
        }
    }

    fn on_closed(&mut self, id: StreamId, _: Reason) {
        let bytes = self.by_id.remove(&id).map_or(0, |stream| stream.unreleased_bytes());
        if bytes > 0 {
            self.orders.push(Order::Release(id, bytes));
        }
    }

    /// The only ping is the one that follows the notice of a stop.
    fn on_pong(&mut self) {
        if *self.node.clients.stopping.borrow() {
            self.orders.push(Order::GoAway);
        }
    }
}
