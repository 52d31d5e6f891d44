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
use tokio::task::{JoinHandle, coop};

use super::connections::Place;

/// About a hundred small calls.
const PORTION_BYTES: usize = 16 << 10;

pub struct Intake<S> {
    socket: S,
    place: Place,
    /// Since the last pause, or since the socket was last empty.
    read_bytes: usize,
    /// An empty task at the back of the run queue. Yielding would not do, since HTTP/2 reads again
    /// for each request that it hands on.
    pause: Option<JoinHandle<()>>,
}

impl<S> Intake<S> {
    pub fn new(socket: S, place: Place) -> Self {
        Self { socket, place, read_bytes: 0, pause: None }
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
        let read = Pin::new(&mut self.socket).poll_read(cx, buffer)?;
        self.read_bytes += room - buffer.remaining();
        let is_empty = match read {
            Poll::Ready(()) => buffer.remaining() > 0,
            Poll::Pending => coop::has_budget_remaining(),
        };
        if is_empty {
            self.read_bytes = 0;
            self.place.catch_up();
        } else if self.read_bytes >= PORTION_BYTES {
            (self.read_bytes, self.pause) = (0, Some(tokio::spawn(async {})));
            self.place.fall_behind();
        }
        read.map(Ok)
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
    use std::time::Duration;

    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::clock;
    use crate::http::connections::Connections;

    #[tokio::test]
    async fn a_flood_is_read_a_portion_at_a_time_and_counts_as_a_backlog_until_it_is_all_read() {
        let place = Connections::new(1).admit().unwrap();
        let backlog = || place.backlog(clock::instant() + Duration::from_secs(1));
        let flood = vec![0; PORTION_BYTES + 100];
        let (mut intake, mut buffer) = (Intake::new(&flood[..], place.clone()), [0; 1024]);

        let at_once = std::iter::from_fn(|| intake.read(&mut buffer).now_or_never());
        assert_eq!(at_once.map(Result::unwrap).sum::<usize>(), PORTION_BYTES);
        assert!(intake.read(&mut buffer).now_or_never().is_none());
        assert!(backlog() >= Duration::from_secs(1));

        assert_eq!(intake.read(&mut buffer).await.unwrap(), 100);
        assert_eq!(backlog(), Duration::ZERO);
    }
}
