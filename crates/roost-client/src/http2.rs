//! One HTTP/2 connection.
//!
//! Calls put their frames on it themselves. hyper's client would hand each request to another task
//! and start a third for its response.

use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Ping, PingPong};
use tokio::time::{Instant, sleep, timeout};

use crate::http::{KEEP_ALIVE, Request, Transport};
use crate::line::Connection;

/// What the gateway may send ahead of its being read, on one stream and on all together.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const WINDOW_BYTES: u32 = 5 << 20;
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// Until the gateway has said how many it takes.
const FIRST_STREAMS: usize = 100;
/// A gateway closes a connection that is idle for two minutes, perhaps just as a call leaves.
const MAX_IDLE: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(crate) struct Http2 {
    streams: SendRequest<Bytes>,
    used: Instant,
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
        let running = tokio::spawn(connection);
        tokio::spawn(async move {
            if falls_silent(pings).await {
                running.abort();
            }
        });
        Ok(Self { streams, used: Instant::now() })
    }

    pub fn send(mut self, request: Request) -> Result<ResponseFuture, h2::Error> {
        let (head, body) = request.into_parts();
        let head = http::Request::from_parts(head, ());
        let (response, mut stream) = self.streams.send_request(head, body.is_empty())?;
        if !body.is_empty() {
            stream.send_data(body, true)?;
        }
        Ok(response)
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

/// Returns false once the connection has closed by itself.
async fn falls_silent(mut pings: PingPong) -> bool {
    loop {
        sleep(KEEP_ALIVE).await;
        match timeout(KEEP_ALIVE, pings.ping(Ping::opaque())).await {
            Ok(Ok(_)) => {}
            Ok(Err(_)) => return false,
            Err(_) => return true,
        }
    }
}
