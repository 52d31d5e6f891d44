//! Polls one of a task's sources only when that source has woken it.
//!
//! A crowd's sockets are woken for updates many times for each frame that they receive. To ask a
//! socket for a frame that it lacks passes through all its layers, whose memory is cold by then.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll, Wake, Waker};

/// Belongs to the task that made it.
pub struct WhenWoken {
    flag: Arc<Flag>,
    waker: Waker,
}

struct Flag {
    is_raised: AtomicBool,
    task: Waker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_raised.store(true, Release);
        self.task.wake_by_ref();
    }
}

impl WhenWoken {
    pub async fn new() -> Self {
        let task = std::future::poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        let flag = Arc::new(Flag { is_raised: true.into(), task });
        Self { waker: Arc::clone(&flag).into(), flag }
    }

    /// `source` must be the same each time, and be polled in no other way.
    pub fn poll<T>(&self, source: impl FnOnce(&mut Context<'_>) -> Poll<T>) -> Poll<T> {
        if !self.flag.is_raised.swap(false, Acquire) {
            return Poll::Pending;
        }
        let polled = source(&mut Context::from_waker(&self.waker));
        if polled.is_ready() {
            self.flag.is_raised.store(true, Release);
        }
        polled
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn a_source_is_left_alone_until_it_wakes_and_is_then_drained() {
        let (gate, (sender, mut receiver)) = (WhenWoken::new().await, unbounded_channel());
        assert!(gate.poll(|cx| receiver.poll_recv(cx)).is_pending());
        assert!(gate.poll(|_| -> Poll<()> { unreachable!("nothing has woken it") }).is_pending());
        tokio::spawn(async move { [1, 2].map(|number| sender.send(number)) });
        for expected in [Some(1), Some(2), None] {
            assert_eq!(poll_fn(|_| gate.poll(|cx| receiver.poll_recv(cx))).await, expected);
        }
    }
}
