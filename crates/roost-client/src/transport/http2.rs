//! One HTTP/2 connection.
//!
//! Calls put their frames on it themselves. hyper's client would hand each request to another task
//! and start a third for its response.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, PingPong, Reason, RecvStream};
use tokio::time::{Instant, sleep, timeout};

use super::http::{KEEP_ALIVE, Request};
use super::line::Connection;
use super::metered::Metered;
use super::trickle::time_to_upload;

/// What the gateway may send on one stream ahead of its being read.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// The same for all together.
const WINDOW_BYTES: u32 = 1 << 30;
const MAX_HEAD_BYTES: u32 = 16 << 10;
/// Until the gateway has said how many it takes.
const FIRST_STREAMS: usize = 100;
/// A gateway closes a connection that is idle for two minutes, perhaps just as a call leaves.
const MAX_IDLE: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(crate) struct Http2 {
    streams: SendRequest<Bytes>,
    activity: Weak<Activity>,
    /// Each handle holds one, and passes it on to its stream.
    seat: Arc<()>,
    used: Instant,
}

/// Each open stream holds it.
struct Activity {
    /// Whether a body has brought anything since the last check.
    heard: AtomicBool,
    /// Until then a ping may be queued behind the bodies that were sent.
    uploaded_by: Mutex<Instant>,
    is_between_messages: Arc<AtomicBool>,
}

impl Activity {
    fn uploaded_by(&self) -> MutexGuard<'_, Instant> {
        self.uploaded_by.lock().expect("nothing panics under this lock")
    }
}

/// The body of a response.
pub(crate) struct Stream {
    body: RecvStream,
    activity: Arc<Activity>,
    _seat: Arc<()>,
}

impl Http2 {
    /// The connection lasts until every handle and stream is dropped, or it falls silent. If the
    /// gateway `may_lack_http2`, this returns only once it has answered a ping.
    pub async fn open(transport: Metered, may_lack_http2: bool) -> Result<Self, h2::Error> {
        let is_between_messages = transport.is_between_messages.clone();
        let (streams, mut connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .initial_max_send_streams(FIRST_STREAMS)
            .max_header_list_size(MAX_HEAD_BYTES)
            .enable_push(false)
            .handshake(transport)
            .await?;
        let mut pings = connection.ping_pong().expect("it is asked for once");
        if may_lack_http2 {
            tokio::select! {
                biased;
                ended = &mut connection => return Err(ended.err().unwrap_or(Reason::CANCEL.into())),
                pong = pings.ping(Ping::opaque()) => pong.map(drop)?,
            }
        }
        let (now, seat) = (Instant::now(), Arc::default());
        let activity = Arc::new(Activity {
            heard: false.into(),
            uploaded_by: now.into(),
            is_between_messages,
        });
        let handle = Self { streams, activity: Arc::downgrade(&activity), seat, used: now };
        tokio::spawn(async move {
            tokio::select! { biased; _ = connection => {}, () = silence(pings, activity) => {} }
        });
        Ok(handle)
    }

    pub async fn send(mut self, request: Request) -> Result<http::Response<Stream>, h2::Error> {
        let activity = self.activity.upgrade().ok_or(Reason::CANCEL)?;
        let response = {
            let (head, body) = request.into_parts();
            let head = http::Request::from_parts(head, ());
            let (response, mut stream) = self.streams.send_request(head, body.is_empty())?;
            if !body.is_empty() {
                let sent_by = Instant::now() + time_to_upload(body.len());
                let mut uploaded_by = activity.uploaded_by();
                *uploaded_by = sent_by.max(*uploaded_by);
                stream.send_data(body, true)?;
            }
            response
        };
        let response = response.await?;
        activity.is_between_messages.store(true, Relaxed);
        Ok(response.map(|body| Stream { body, activity, _seat: self.seat }))
    }

    /// Whether a stream is left over once every other handle has had its own.
    pub fn has_room(&self) -> bool {
        self.seats_taken() < self.streams.current_max_send_streams()
    }

    fn seats_taken(&self) -> usize {
        Arc::strong_count(&self.seat) - 1
    }
}

impl Stream {
    pub fn on_whole_message(&self) {
        self.activity.is_between_messages.store(true, Relaxed);
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let Some(chunk) = self.body.data().await.transpose()? else { return Ok(None) };
        self.activity.heard.store(true, Relaxed);
        self.body.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}

impl Connection for Http2 {
    fn is_usable(&mut self) -> bool {
        let now = Instant::now();
        let idle = now - std::mem::replace(&mut self.used, now);
        let state = self.streams.poll_ready(&mut Context::from_waker(Waker::noop()));
        (idle < MAX_IDLE || self.seats_taken() > 0) && !matches!(state, Poll::Ready(Err(_)))
    }
}

/// Ends once streams wait, hear nothing, and a ping gets no answer either. While data flows there
/// is no ping, since on a slow link its answer could be queued for too long.
async fn silence(mut pings: PingPong, activity: Arc<Activity>) {
    let is_silent = || !activity.heard.swap(false, Relaxed);
    loop {
        sleep(KEEP_ALIVE).await;
        if is_silent() && Arc::strong_count(&activity) > 1 {
            let mut pong = pin!(pings.ping(Ping::opaque()));
            while timeout(KEEP_ALIVE, &mut pong).await.is_err() {
                if is_silent() && activity.uploaded_by().elapsed() >= KEEP_ALIVE {
                    return;
                }
            }
        }
    }
}
