//! The calls of one WebSocket, from when they are sent until their answers are written.
//!
//! An answer counts against its caller only once its call is polled. So every call is polled as it
//! ends, whether or not the client is reading.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::task::coop::unconstrained;

use crate::front::client::{Busy, InFlight, Place, Slot};

pub struct Calls {
    /// Each gives the frame that answers it.
    waiting: FuturesUnordered<BoxFuture<'static, Bytes>>,
    /// Each still counts as a call in flight, which is all that bounds the small ones.
    answered: VecDeque<(Bytes, Slot, Busy)>,
    in_flight: InFlight,
    place: Place,
}

impl Calls {
    pub fn new(in_flight: InFlight, place: Place) -> Self {
        Self { waiting: FuturesUnordered::new(), answered: VecDeque::new(), in_flight, place }
    }

    pub fn push(&mut self, call: BoxFuture<'static, Bytes>) {
        self.waiting.push(call);
    }

    /// `None` if there are no calls. Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Option<Bytes> {
        poll_fn(|cx| {
            self.collect_answers(cx);
            match self.answered.pop_front() {
                Some((answer, ..)) => Poll::Ready(Some(answer)),
                None if self.waiting.is_empty() => Poll::Ready(None),
                None => Poll::Pending,
            }
        })
        .await
    }

    /// Awaits a write to the client, and collects the answers that come meanwhile.
    pub async fn during<T>(&mut self, write: impl Future<Output = T>) -> T {
        let mut write = pin!(write);
        poll_fn(|cx| {
            let written = write.as_mut().poll(cx);
            if written.is_pending() {
                self.collect_answers(cx);
            }
            written
        })
        .await
    }

    /// Outside tokio's budget. Once that is spent, each answered call would be polled in vain and woken
    /// again, so a burst of answers would cost the square of their number.
    fn collect_answers(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(answer)) = unconstrained(self.waiting.next()).poll_unpin(cx) {
            self.answered.push_back((answer, self.in_flight.overdraw(), self.place.busy()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::sync::oneshot;

    use super::*;
    use crate::front::client::Connections;

    #[tokio::test]
    async fn a_burst_of_answers_polls_each_call_once() {
        const CALLS: usize = 5000;
        let place = Connections::new(1).admit().unwrap();
        let (mut calls, polls) =
            (Calls::new(InFlight::new(CALLS), place), Arc::new(AtomicUsize::new(0)));
        for _ in 0..CALLS {
            let ((sender, mut answer), polls) = (oneshot::channel(), Arc::clone(&polls));
            sender.send(Bytes::new()).unwrap();
            calls.push(Box::pin(poll_fn(move |cx| {
                polls.fetch_add(1, Relaxed);
                answer.poll_unpin(cx).map(Result::unwrap)
            })));
        }
        tokio::spawn(async move { while calls.next().await.is_some() {} }).await.unwrap();
        assert_eq!(polls.load(Relaxed), CALLS);
    }
}
