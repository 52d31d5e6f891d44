//! Single attempts at one gateway, over HTTP or a WebSocket. Nothing here retries.

mod cluster_time;
mod differences;
mod elsewhere;
pub mod events;
mod fallback;
mod head;
pub mod http;
mod http2;
mod line;
mod metered;
pub mod proof;
pub mod provenance;
mod request;
mod response;
pub mod socket;
mod trickle;
mod watch_lines;

use std::time::Duration;

use hyper_rustls::MaybeHttpsStream;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

pub(crate) use self::trickle::{is_long_upload, time_to_upload};
use crate::call::Call;

/// A gateway answers every call within 5 s, so one that takes longer is frozen or cut off.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
/// A connection is probed after this much silence, and given up after as much again.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(5);

type Transport = TokioIo<MaybeHttpsStream<TokioIo<TcpStream>>>;

/// How long one attempt of this call may wait for its answer to begin.
pub(crate) fn attempt_timeout_of(call: &Call<'_>) -> Duration {
    ATTEMPT_TIMEOUT + time_to_upload(call.args.map_or(0, |args| args.get().len()))
}

/// How calls travel to a gateway.
// The three fixed protocols are off by default, since `Auto` is within about a tenth of the best for
// small calls: 3.1 µs of a client's CPU for a busy read, against 2.9 on a WebSocket, 9.1 on HTTP/2
// and 13 on HTTP/1.1. Fix one only if a proxy needs it. See journal/call-cost.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
pub enum Protocol {
    /// HTTP/1.1, with a connection for each call in flight.
    Http1,
    /// HTTP/2, with one connection for all calls, and as many as the watches need.
    Http2,
    /// One WebSocket for all calls and watches.
    #[cfg_attr(feature = "clap", value(name = "websocket"))]
    WebSocket,
    /// HTTP/2, and a WebSocket for calls while there are many, since they cost less there. HTTP/1.1
    /// for a gateway that lacks HTTP/2.
    #[default]
    Auto,
}
