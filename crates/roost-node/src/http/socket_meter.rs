//! Counts a large WebSocket message against its caller while it arrives, as an upload is.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tokio_tungstenite::tungstenite::Message;

use super::server::MAX_HEAD_BYTES;
use super::upload::ARRIVES_WITHIN;
use crate::clients::Charge;

/// As much as any connection may hold of a request's head.
const UNCOUNTED_BYTES: usize = MAX_HEAD_BYTES;
/// The header of a client's ping or pong, with its mask.
const CONTROL_HEADER_BYTES: usize = 6;

/// A read fails with [`io::ErrorKind::QuotaExceeded`] if the caller has no room for it.
pub struct Meter {
    pub io: TokioIo<Upgraded>,
    /// Since the last whole message.
    read_bytes: usize,
    charge: Charge,
    /// When the message that is arriving became large.
    large_since: Option<Instant>,
}

impl Meter {
    pub fn new(io: TokioIo<Upgraded>, charge: Charge) -> Self {
        Self { io, read_bytes: 0, charge, large_since: None }
    }

    pub fn on_message(&mut self, message: &Message) {
        if message.is_ping() || message.is_pong() {
            // These may come between the fragments of a message.
            self.read_bytes = self.read_bytes.saturating_sub(CONTROL_HEADER_BYTES + message.len());
        } else {
            self.charge.release();
            (self.read_bytes, self.large_since) = (0, None);
        }
    }

    pub fn is_overdue(&self) -> bool {
        self.large_since.is_some_and(|since| since.elapsed() > ARRIVES_WITHIN)
    }
}

impl AsyncRead for Meter {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        let count = room - buffer.remaining();
        self.read_bytes += count;
        if self.read_bytes > UNCOUNTED_BYTES {
            self.large_since.get_or_insert_with(Instant::now);
            self.charge.grow(count).map_err(|_| io::ErrorKind::QuotaExceeded)?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Meter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
