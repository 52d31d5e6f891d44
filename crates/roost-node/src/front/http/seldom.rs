//! For what a busy task waits on and is seldom woken by, such as the node's stop.
//!
//! A task polls all that it waits on whenever it runs. That can take a lock which every connection
//! shares, or a WebSocket's way down to its socket and back.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;

/// Passes over the polls of one thing from when it is pending until it wakes the task.
#[derive(Default)]
pub struct Doze {
    signal: Arc<Signal>,
    /// As the signal has it, while the thing is pending.
    task: Option<Waker>,
}

#[derive(Default)]
struct Signal {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl Doze {
    #[inline]
    pub fn poll<T>(
        &mut self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let Self { signal, task } = self;
        let is_same_task = task.as_ref().is_some_and(|it| it.will_wake(cx.waker()));
        if is_same_task && !signal.is_woken.load(Acquire) {
            return Poll::Pending;
        }
        signal.is_woken.swap(false, AcqRel);
        signal.task.register(cx.waker());
        let outcome = poll(&mut Context::from_waker(&Arc::clone(signal).into()));
        *task = outcome.is_pending().then(|| cx.waker().clone());
        outcome
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_woken.store(true, Release);
        self.task.wake();
    }
}

/// A future that dozes. Once it has been ready, it stays pending.
pub struct Seldom<'a>(Option<BoxFuture<'a, ()>>, Doze);

impl<'a> Seldom<'a> {
    pub fn new(future: impl Future<Output = ()> + Send + 'a) -> Self {
        Self(Some(Box::pin(future)), Doze::default())
    }
}

impl Future for Seldom<'_> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self(future, doze) = self.get_mut();
        let Some(pending) = future else { return Poll::Pending };
        let outcome = doze.poll(cx, |cx| pending.as_mut().poll(cx));
        future.take_if(|_| outcome.is_ready());
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::atomic::AtomicUsize;

    use futures_util::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn it_is_polled_only_when_it_asks_and_wakes_the_task_that_has_it_now() {
        let ((sender, mut receiver), polls) = (oneshot::channel(), Arc::new(AtomicUsize::new(0)));
        let counted = Arc::clone(&polls);
        let mut seldom = Seldom::new(poll_fn(move |cx| {
            counted.fetch_add(1, AcqRel);
            receiver.poll_unpin(cx).map(Result::unwrap)
        }));
        let first = poll_fn(|cx| Poll::Ready((0..100).all(|_| seldom.poll_unpin(cx).is_pending())));
        assert!(first.await);
        assert_eq!(polls.load(Acquire), 1);

        let moved = tokio::spawn(seldom);
        while polls.load(Acquire) < 2 {
            tokio::task::yield_now().await;
        }
        sender.send(()).unwrap();
        moved.await.unwrap();
    }
}
