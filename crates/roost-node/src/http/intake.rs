//! Reads a client's socket no faster than the node finishes what it has read.
//!
//! Left alone, a connection takes in all that has arrived before any of it is answered. Under
//! overload each such gulp is larger than the last, until the node does little else. So after a
//! portion it waits for every task that is ready, and the surplus stays with the client.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;

/// About a hundred small calls.
const PORTION_BYTES: usize = 16 << 10;

pub struct Intake<S> {
    socket: S,
    /// Since the last pause.
    read_bytes: usize,
    /// An empty task at the back of the run queue. Yielding would not do, since HTTP/2 reads again
    /// for each request that it hands on.
    pause: Option<JoinHandle<()>>,
}

impl<S> Intake<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, read_bytes: 0, pause: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Intake<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.poll_unpin(cx))?;
            self.pause = None;
        }
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.read_bytes += room - buffer.remaining();
        if self.read_bytes >= PORTION_BYTES {
            (self.read_bytes, self.pause) = (0, Some(tokio::spawn(async {})));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Intake<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_flood_is_read_a_portion_at_a_time_and_waiting_tasks_run_between() {
        let flood = vec![0; PORTION_BYTES + 100];
        let (mut intake, mut buffer) = (Intake::new(&flood[..]), [0; 1024]);
        let waiting = tokio::spawn(async {});

        let at_once = std::iter::from_fn(|| intake.read(&mut buffer).now_or_never());
        assert_eq!(at_once.map(Result::unwrap).sum::<usize>(), PORTION_BYTES);
        assert!(intake.read(&mut buffer).now_or_never().is_none());

        assert_eq!(intake.read(&mut buffer).await.unwrap(), 100);
        assert!(waiting.is_finished());
    }
}
