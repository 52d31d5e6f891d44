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
use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use super::inlet::{Rule, Source};
use super::route_run::ANSWERS_WITHIN;

/// Longer than a call may wait. A request whose body is whole then gets a route's time too.
/// A client that has left looks the same, and keeps its connection as long.
const CALL_ENDS_WITHIN: Duration = Duration::from_secs(5);

/// How far a connection is with its request, and whether that was a plain call which the node refused.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<(Stage, bool)>>);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Idle,
    /// It has a body that has not been read to its end.
    Arriving,
    Handling,
    Sending,
}

impl Progress {
    pub fn set(&self, stage: Stage) {
        *self.0.lock() = (stage, false);
    }

    /// The answer is ready.
    pub fn begin_sending(&self, is_plain_refusal: bool) {
        let mut progress = self.0.lock();
        *progress = (Stage::Sending, is_plain_refusal && progress.0 == Stage::Handling);
    }

    /// Whether all of a plain call has been read, all of its refusal sent, and nothing begun since.
    pub fn has_refused_plain_call(&self) -> bool {
        *self.0.lock() == (Stage::Idle, true)
    }

    fn is(&self, stage: Stage) -> bool {
        self.0.lock().0 == stage
    }
}

pub struct HalfClose {
    progress: Progress,
    /// Set once the end of the input is being kept back.
    deadline: Option<Pin<Box<Sleep>>>,
    is_extended: bool,
}

impl HalfClose {
    pub fn new(progress: Progress) -> Self {
        Self { progress, deadline: None, is_extended: false }
    }
}

impl Rule for HalfClose {
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        source: &mut Source,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(source.poll_read(cx, buffer))?;
        if buffer.remaining() < room || self.progress.is(Stage::Idle) {
            return Poll::Ready(Ok(()));
        }
        let Self { deadline, is_extended, progress } = self;
        let deadline = deadline.get_or_insert_with(|| Box::pin(sleep(CALL_ENDS_WITHIN)));
        ready!(deadline.as_mut().poll(cx));
        if !*is_extended && !progress.is(Stage::Arriving) {
            *is_extended = true;
            deadline.set(sleep(ANSWERS_WITHIN));
        }
        deadline.as_mut().poll(cx).map(Ok)
    }

    /// With a full buffer, hyper flushes between a head and its body.
    fn on_write(&mut self) {
        if self.progress.has_refused_plain_call() {
            self.progress.set(Stage::Idle);
        }
    }

    fn on_flushed(&mut self, cx: &mut Context<'_>) {
        if self.progress.is(Stage::Sending) {
            self.progress.0.lock().0 = Stage::Idle;
            if self.deadline.is_some() {
                cx.waker().wake_by_ref();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, duplex};
    use tokio::time::Instant;

    use super::*;
    use crate::front::http::inlet::Inlet;

    async fn end_is_kept_for(stage: Stage) -> Duration {
        let (progress, began) = (Progress::default(), Instant::now());
        progress.set(stage);
        let mut closed = Inlet::new(duplex(1).0).under(HalfClose::new(progress));
        assert_eq!(closed.read(&mut [0]).await.unwrap(), 0);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_half_close_waits_for_the_slowest_route_unless_it_cuts_a_body() {
        assert!(end_is_kept_for(Stage::Handling).await > ANSWERS_WITHIN);
        assert_eq!(end_is_kept_for(Stage::Arriving).await, Duration::from_secs(5));
    }
}
