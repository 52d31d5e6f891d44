//! Reports the bytes of a shared connection as they arrive. A WebSocket shows only whole messages,
//! and HTTP/2 only whole frames, and none of an answer that was given up.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::Transport;
use super::trickle::{PAUSE, Trickle};

pub(crate) struct Metered {
    transport: Transport,
    trickle: Arc<Trickle>,
    /// The connection's reader sets it after each whole answer or event.
    pub is_between_messages: Arc<AtomicBool>,
    message_began: Instant,
    last_read: Instant,
}

impl Metered {
    pub fn new(transport: Transport, trickle: Arc<Trickle>) -> Self {
        let (is_between_messages, now) = (Arc::default(), Instant::now());
        Self { transport, trickle, is_between_messages, message_began: now, last_read: now }
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        let read = Pin::new(&mut self.transport).poll_read(cx, buffer);
        if buffer.filled().len() > filled {
            let now = Instant::now();
            // What came before a pause may have been a frame that is part of no message.
            let has_paused = now - std::mem::replace(&mut self.last_read, now) >= PAUSE;
            if self.is_between_messages.swap(false, Relaxed) || has_paused {
                self.message_began = now;
            } else {
                self.trickle.on_part(self.message_began);
            }
        }
        read
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}
