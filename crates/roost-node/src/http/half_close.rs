//! Lets a client of HTTP/1.1 have its answer though it has closed its sending side.
//!
//! hyper's own option for that would never see a watcher leave. So the end of the input is kept from
//! hyper only until the answer has been sent, or begun if it is a stream.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// Longer than a call may wait. A client that has left looks the same, and its request goes on so long.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// How far a connection is with its request.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Stage>>);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Idle,
    Handling,
    Sending,
}

impl Progress {
    pub fn set(&self, stage: Stage) {
        *self.0.lock() = stage;
    }

    fn is(&self, stage: Stage) -> bool {
        *self.0.lock() == stage
    }
}

pub struct HalfClosable<Io> {
    io: Io,
    progress: Progress,
    /// Set once the end of the input is being kept back.
    deadline: Option<Pin<Box<Sleep>>>,
}

impl<Io> HalfClosable<Io> {
    pub fn new(io: Io, progress: Progress) -> Self {
        Self { io, progress, deadline: None }
    }
}

impl<Io: AsyncRead + Unpin> AsyncRead for HalfClosable<Io> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        if buffer.remaining() < room || self.progress.is(Stage::Idle) {
            return Poll::Ready(Ok(()));
        }
        let deadline = self.deadline.get_or_insert_with(|| Box::pin(sleep(ANSWER_WITHIN)));
        deadline.as_mut().poll(cx).map(Ok)
    }
}

impl<Io: AsyncWrite + Unpin> AsyncWrite for HalfClosable<Io> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.io).poll_flush(cx))?;
        if self.progress.is(Stage::Sending) {
            self.progress.set(Stage::Idle);
            if self.deadline.is_some() {
                cx.waker().wake_by_ref();
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
