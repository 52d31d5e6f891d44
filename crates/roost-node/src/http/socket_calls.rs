//! The calls of one WebSocket, from when they are sent until their answers are written.
//!
//! An answer counts against its caller only once its call is polled. So every call is polled as it
//! ends, whether or not the client is reading.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;

use crate::client::{Busy, InFlight, Place, Slot};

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

    fn collect_answers(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(answer)) = self.waiting.poll_next_unpin(cx) {
            self.answered.push_back((answer, self.in_flight.overdraw(), self.place.busy()));
        }
    }
}
