//! One HTTP/2 connection.
//!
//! Calls put their frames on it themselves. hyper's client would hand each request to another task
//! and start a third for its response.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, PingPong, Reason, RecvStream};
use tokio::time::{Instant, sleep, timeout};

use super::http::{KEEP_ALIVE, Request, Transport};
use super::line::Connection;

/// What the gateway may send on one stream ahead of its being read.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// The same for all together. Watches that nobody reads must not use it up, or no call is answered.
const WINDOW_BYTES: u32 = 1 << 30;
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// Until the gateway has said how many it takes.
const FIRST_STREAMS: usize = 100;
/// A gateway closes a connection that is idle for two minutes, perhaps just as a call leaves.
const MAX_IDLE: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(crate) struct Http2 {
    streams: SendRequest<Bytes>,
    heard: Weak<Heard>,
    used: Instant,
}

/// Whether a body has brought anything since the last check. Each open stream holds it.
type Heard = AtomicBool;

/// The body of a response.
pub(crate) struct Stream {
    body: RecvStream,
    heard: Arc<Heard>,
}

impl Http2 {
    /// The connection lasts until every handle and stream is dropped, or it falls silent.
    pub async fn open(transport: Transport) -> Result<Self, h2::Error> {
        let (streams, mut connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .initial_max_send_streams(FIRST_STREAMS)
            .max_header_list_size(MAX_HEAD_BYTES)
            .enable_push(false)
            .handshake(transport)
            .await?;
        let pings = connection.ping_pong().expect("it is asked for once");
        let heard = Arc::default();
        let handle = Self { streams, heard: Arc::downgrade(&heard), used: Instant::now() };
        tokio::spawn(async move {
            tokio::select! { biased; _ = connection => {}, () = silence(pings, heard) => {} }
        });
        Ok(handle)
    }

    pub async fn send(mut self, request: Request) -> Result<http::Response<Stream>, h2::Error> {
        let heard = self.heard.upgrade().ok_or(Reason::CANCEL)?;
        let response = {
            let (head, body) = request.into_parts();
            let head = http::Request::from_parts(head, ());
            let (response, mut stream) = self.streams.send_request(head, body.is_empty())?;
            if !body.is_empty() {
                stream.send_data(body, true)?;
            }
            response
        };
        Ok(response.await?.map(|body| Stream { body, heard }))
    }
}

impl Stream {
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let Some(chunk) = self.body.data().await.transpose()? else { return Ok(None) };
        self.heard.store(true, Relaxed);
        self.body.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}

impl Connection for Http2 {
    fn is_usable(&mut self) -> bool {
        let now = Instant::now();
        let idle = now - std::mem::replace(&mut self.used, now);
        let state = self.streams.poll_ready(&mut Context::from_waker(Waker::noop()));
        idle < MAX_IDLE && !matches!(state, Poll::Ready(Err(_)))
    }
}

/// Ends once streams wait, hear nothing, and a ping gets no answer either. While data flows there
/// is no ping, since on a slow link its answer could be queued for too long.
async fn silence(mut pings: PingPong, heard: Arc<Heard>) {
    loop {
        sleep(KEEP_ALIVE).await;
        let is_suspect = !heard.swap(false, Relaxed) && Arc::strong_count(&heard) > 1;
        if is_suspect && timeout(KEEP_ALIVE, pings.ping(Ping::opaque())).await.is_err() {
            return;
        }
    }
}
