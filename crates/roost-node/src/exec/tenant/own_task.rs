//! Makes a future a real Tokio task, which still runs on whichever thread polls it.
//!
//! Only a task has an id and a cooperative budget. With no budget, a future whose awaits are always
//! ready never yields, and no timeout around it fires. Tokio polls tasks only from a scheduler, so each
//! gets one to itself, with no thread, sockets or timers. It uses those of a shared runtime.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use futures_util::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{mpsc, oneshot};

/// Ends when its future ends or panics. It must be polled from outside any runtime's tasks.
pub struct OwnTask {
    /// `None` only as it is dropped.
    scheduler: Option<Runtime>,
    /// Each has the task poll its future once. The task answers if the future is still pending.
    polls: mpsc::UnboundedSender<(Waker, oneshot::Sender<()>)>,
}

/// A future that sees `runtime` as the current one, even as it is dropped.
struct Within {
    runtime: Handle,
    future: Option<BoxFuture<'static, ()>>,
}

impl OwnTask {
    pub fn new(runtime: Handle, future: BoxFuture<'static, ()>) -> Self {
        let scheduler = Builder::new_current_thread().build().expect("it opens no file");
        let (polls, mut asked) = mpsc::unbounded_channel::<(Waker, oneshot::Sender<()>)>();
        let mut within = Within { runtime, future: Some(future) };
        scheduler.spawn(async move {
            while let Some((waker, is_pending)) = asked.recv().await
                && within.poll(&waker).is_pending()
            {
                let _ = is_pending.send(());
            }
        });
        Self { scheduler: Some(scheduler), polls }
    }
}

impl Future for OwnTask {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let (is_pending, answer) = oneshot::channel();
        let _ = self.polls.send((cx.waker().clone(), is_pending));
        // A future that yields is woken by its scheduler, before that looks at `answer` again.
        match self.scheduler.as_ref().expect("it has not been dropped").block_on(answer) {
            Ok(()) => Poll::Pending,
            Err(_) => Poll::Ready(()),
        }
    }
}

impl Drop for OwnTask {
    /// A plain drop of a runtime would panic within another's task.
    fn drop(&mut self) {
        self.scheduler.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Within {
    fn poll(&mut self, waker: &Waker) -> Poll<()> {
        let _inside = self.runtime.enter();
        let future = self.future.as_mut().expect("it has not been dropped");
        future.as_mut().poll(&mut Context::from_waker(waker))
    }
}

impl Drop for Within {
    fn drop(&mut self) {
        let _inside = self.runtime.enter();
        self.future = None;
    }
}
