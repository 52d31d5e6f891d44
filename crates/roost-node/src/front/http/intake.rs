//! Backpressure on a client's socket: its bytes are parsed no faster than the node serves them, and
//! their wait is measured.
//!
//! Left alone, a connection takes in all that has arrived before any of it is answered. Under
//! overload each such read is larger than the last, until the node does little else. So after
//! reading one portion, it yields to every task that is ready.
//!
//! A flood would then wait unseen, in the socket and at its sender. So the surplus is read ahead,
//! unparsed, with the time of its arrival. That is the connection's queue, and has a shedder.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use roost_core::request::Rank;
use roost_load::DoorShedder;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::front::client::Place;
use crate::hub::budget::{Budget, attach};

/// About a hundred small calls.
pub const PORTION_BYTES: usize = 16 << 10;
/// So many portions hold more calls than a node can refuse within the shedder's target.
const MAX_PORTIONS_AHEAD: usize = 256;

pub struct Intake<S> {
    socket: S,
    /// Is told how late the calls that are handed on are, and whether the socket is full.
    place: Place,
    /// For what all connections have read ahead.
    memory: Budget,
    /// Oldest first, and none is empty. All of it comes before what is still in the socket.
    ahead: VecDeque<(Instant, Bytes)>,
    shedder: DoorShedder<Instant>,
    /// Since the last pause.
    handed_bytes: usize,
    /// An empty task at the back of the run queue. Yielding would not do, since HTTP/2 reads again
    /// for each request that it hands on.
    pause: Option<JoinHandle<()>>,
}

impl<S: AsyncRead + Unpin> Intake<S> {
    pub fn new(socket: S, place: Place, memory: Budget) -> Self {
        let (ahead, shedder) = Default::default();
        Self { socket, place, memory, ahead, shedder, handed_bytes: 0, pause: None }
    }

    pub fn get_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    fn read_ahead(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let mut space = [std::mem::MaybeUninit::uninit(); PORTION_BYTES];
        while self.ahead.len() < MAX_PORTIONS_AHEAD
            && let Some(share) = self.memory.take(PORTION_BYTES)
        {
            let mut portion = ReadBuf::uninit(&mut space);
            let _ = Pin::new(&mut self.socket).poll_read(cx, &mut portion)?;
            if !portion.filled().is_empty() {
                self.ahead.push_back((Instant::now(), attach(portion.filled().to_vec(), share)));
            }
            if portion.remaining() > 0 {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if nothing was read ahead.
    fn hand_on_oldest(&mut self, buffer: &mut ReadBuf<'_>) -> bool {
        let Some((arrived, bytes)) = self.ahead.front_mut() else { return false };
        let (now, count) = (Instant::now(), bytes.len().min(buffer.remaining()));
        let is_late = self.shedder.sheds_beyond(now, now - *arrived, Rank::Low.allowed_wait());
        self.place.set_standing_wait(if is_late { now - *arrived } else { Duration::ZERO });
        buffer.put_slice(&bytes[..count]);
        bytes.advance(count);
        self.ahead.pop_front_if(|(_, bytes)| bytes.is_empty());
        true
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
        if !self.hand_on_oldest(buffer) {
            self.shedder.on_empty();
            self.place.set_standing_wait(Duration::ZERO);
            ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        }
        self.place.note_read(room - buffer.remaining());
        self.handed_bytes += room - buffer.remaining();
        if self.handed_bytes >= PORTION_BYTES {
            (self.handed_bytes, self.pause) = (0, Some(tokio::spawn(async {})));
            // An error has closed the socket, so it shows again as the end of the stream.
            let _ = self.read_ahead(cx);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S> Intake<S> {
    fn note_write(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.place.set_full(written.is_pending());
        written.map(|it| it.inspect(|&bytes| self.place.note_write(bytes)))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Intake<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(cx, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, parts);
        self.note_write(written)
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
    use crate::front::client::Connections;

    fn intake_of(flood: &[u8], memory_bytes: usize) -> Intake<&[u8]> {
        Intake::new(flood, Connections::new(1).admit().unwrap(), Budget::new(memory_bytes))
    }

    #[tokio::test]
    async fn a_flood_is_read_a_portion_at_a_time_and_waiting_tasks_run_between() {
        let flood = vec![0; PORTION_BYTES + 100];
        let (mut intake, mut buffer) = (intake_of(&flood, 1 << 20), [0; 1024]);
        let waiting = tokio::spawn(async {});

        let at_once = std::iter::from_fn(|| intake.read(&mut buffer).now_or_never());
        assert_eq!(at_once.map(Result::unwrap).sum::<usize>(), PORTION_BYTES);
        assert!(intake.read(&mut buffer).now_or_never().is_none());

        assert_eq!(intake.read(&mut buffer).await.unwrap(), 100);
        assert!(waiting.is_finished());
    }

    #[tokio::test]
    async fn bytes_keep_their_order_however_little_may_be_read_ahead() {
        let mut random = fastrand::Rng::with_seed(1);
        let flood: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(5 << 20).collect();
        for memory_bytes in [0, 3 * PORTION_BYTES, 64 << 20] {
            let (mut intake, mut read) = (intake_of(&flood, memory_bytes), Vec::new());
            while read.len() < flood.len() {
                let mut buffer = vec![0; random.usize(1..3 * PORTION_BYTES)];
                let count = intake.read(&mut buffer).await.unwrap();
                assert!(count > 0 && intake.memory.used() <= memory_bytes);
                read.extend_from_slice(&buffer[..count]);
            }
            assert!(read == flood);
        }
    }

    /// How many of 100 portions are to be shed, if the node takes this long over each that is not.
    async fn portions_shed(each: Duration) -> usize {
        let flood = vec![0; 100 * PORTION_BYTES];
        let (mut intake, mut shed) = (intake_of(&flood, 64 << 20), 0);
        while intake.read(&mut [0; PORTION_BYTES]).await.unwrap() > 0 {
            match intake.place.standing_wait() > Rank::New.allowed_wait() {
                true => shed += 1,
                false => tokio::time::advance(each).await,
            }
        }
        assert!(intake.place.standing_wait().is_zero());
        shed
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_shed_once_it_stands_and_a_burst_is_not() {
        assert_eq!(portions_shed(Duration::from_millis(5)).await, 0);
        assert_eq!(portions_shed(Duration::from_millis(20)).await, 69);
    }
}
