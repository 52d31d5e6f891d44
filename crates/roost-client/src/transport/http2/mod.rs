//! One HTTP/2 connection.
//!
//! Calls queue their frames and take their answers themselves, under one lock. The connection's task
//! writes all that is queued at once, and reads.

mod answers;
mod link;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::Uri;
use roost_http2::{StreamId, Wire};
use tokio::time::Instant;

use self::link::Link;
pub(crate) use self::link::NotTaken;
use super::head::Head;
use super::line::Connection;
use super::metered::Metered;
use super::request::Request;

/// A gateway closes a connection that is idle for two minutes, perhaps just as a call leaves.
const MAX_IDLE: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(crate) struct Http2 {
    /// Each handle holds one, and passes it on to its stream.
    seat: Arc<Seats>,
    used: Instant,
}

/// Closes the connection once no handle or stream is left.
struct Seats(Arc<Link>);

impl Drop for Seats {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The body of a response. Dropping it early resets its stream.
pub(crate) struct Stream {
    seat: Arc<Seats>,
    /// Until the last of the body has been taken from the connection.
    id: Option<StreamId>,
    /// What came with the head. As a rule that is all.
    first_chunk: Bytes,
}

impl Http2 {
    /// The connection lasts until every handle and stream is dropped, or it falls silent. If the
    /// gateway `may_lack_http2`, this returns only once it has answered a ping.
    pub async fn open(transport: Metered, may_lack_http2: bool) -> io::Result<Self> {
        let link = Arc::new(Link::new(transport.is_between_messages.clone()));
        let mut wire = Wire::new(transport);
        if may_lack_http2 {
            link.greet(&mut wire).await?;
        }
        tokio::spawn(Arc::clone(&link).run(wire));
        Ok(Self { seat: Arc::new(Seats(link)), used: Instant::now() })
    }

    pub async fn send(self, gateway: &Uri, request: &Request) -> io::Result<(Head, Stream)> {
        let id = self.seat.0.request(&request.head_for_http2(gateway), request.body.clone())?;
        let mut stream = Stream { seat: self.seat, id: Some(id), first_chunk: Bytes::new() };
        let part = poll_fn(|cx| stream.seat.0.poll_part(cx, &mut stream.id)).await?;
        stream.first_chunk = part.bytes;
        stream.on_whole_message();
        Ok((part.head.expect("the first part has the head"), stream))
    }

    /// Whether a stream is left over once every other handle has had its own.
    pub fn has_room(&self) -> bool {
        self.seats_taken() < self.seat.0.max_streams()
    }

    pub fn may_be_uploading(&self) -> bool {
        self.seat.0.may_be_uploading()
    }

    fn seats_taken(&self) -> usize {
        Arc::strong_count(&self.seat) - 1
    }
}

impl Stream {
    pub fn on_whole_message(&self) {
        self.seat.0.is_between_messages.store(true, Relaxed);
    }

    pub async fn chunk(&mut self) -> io::Result<Option<Bytes>> {
        let mut chunk = std::mem::take(&mut self.first_chunk);
        if chunk.is_empty() && self.id.is_some() {
            chunk = poll_fn(|cx| self.seat.0.poll_part(cx, &mut self.id)).await?.bytes;
        }
        Ok(Some(chunk).filter(|it| !it.is_empty()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.id.into_iter().for_each(|id| self.seat.0.abandon(id));
    }
}

impl Connection for Http2 {
    fn is_usable(&mut self) -> bool {
        let now = Instant::now();
        let idle = now - std::mem::replace(&mut self.used, now);
        (idle < MAX_IDLE || self.seats_taken() > 0) && self.seat.0.takes_requests()
    }
}
