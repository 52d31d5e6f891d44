//! What the host is doing for one run of an effect or a route: timeouts, fetches and calls.

use std::future::poll_fn;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::time::{Instant, sleep_until};
use wasmtime::{Result, ensure};

use crate::types::Data;
use crate::vm::Value;

const MAX_PENDING: usize = 1024;
/// The host holds a run's requests, so the sandbox's own limit on memory does not bound them.
const MAX_SENT_BYTES: usize = 32 << 20;

/// The values for the promise of the SDK's `completion`. A request's first is its error, or absent.
pub type Results = BoxFuture<'static, Vec<Data>>;

#[derive(Default)]
pub struct Operations {
    started: i32,
    sent_bytes: usize,
    /// Requests in the order in which they began, and then timeouts in the order in which they end.
    pending: Vec<Operation>,
}

struct Operation {
    number: i32,
    kind: Kind,
    results: Results,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Fetch,
    Call,
    Timeout(Instant),
}

impl Kind {
    fn end(self) -> Option<Instant> {
        if let Self::Timeout(end) = self { Some(end) } else { None }
    }
}

impl Operations {
    /// Returns the number by which the SDK knows it.
    pub fn start_fetch(
        &mut self,
        results: impl Future<Output = Vec<Data>> + Send + 'static,
    ) -> Result<Value> {
        self.start(Kind::Fetch, results.boxed())
    }

    pub fn start_call(
        &mut self,
        results: impl Future<Output = Vec<Data>> + Send + 'static,
    ) -> Result<Value> {
        self.start(Kind::Call, results.boxed())
    }

    pub fn start_timeout(&mut self, end: Instant) -> Result<Value> {
        self.start(Kind::Timeout(end), sleep_until(end).map(|()| Vec::new()).boxed())
    }

    fn start(&mut self, kind: Kind, results: Results) -> Result<Value> {
        let has_room = self.pending.len() < MAX_PENDING;
        ensure!(
            has_room,
            "a handler may wait for {MAX_PENDING} timeouts, fetches and calls at once"
        );
        self.started += 1;
        let place = self.pending.partition_point(|it| it.kind.end() <= kind.end());
        self.pending.insert(place, Operation { number: self.started, kind, results });
        Ok(Value::int(self.started))
    }

    pub fn count_sent(&mut self, bytes: usize) -> Result<()> {
        self.sent_bytes += bytes;
        ensure!(
            self.sent_bytes <= MAX_SENT_BYTES,
            "a handler may send {MAX_SENT_BYTES} bytes in all"
        );
        Ok(())
    }

    pub fn cancel(&mut self, number: Option<usize>) {
        self.pending.retain(|it| Some(it.number as usize) != number);
    }

    /// The number and the results of the next operation to end, or `None` if there is none to wait for.
    /// It always yields, or a handler whose calls fail at once could loop past its timeout.
    pub async fn next(&mut self) -> Option<Vec<Data>> {
        let mut polls = 0;
        let ended = poll_fn(|context| {
            polls += 1;
            for (place, operation) in self.pending.iter_mut().enumerate() {
                if let Poll::Ready(mut results) = operation.results.poll_unpin(context) {
                    results.insert(0, Data::Int(self.pending.remove(place).number.into()));
                    return Poll::Ready(Some(results));
                }
                if operation.kind.end().is_some() {
                    break; // No later timeout may pass this one.
                }
            }
            if self.pending.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        })
        .await;
        if polls == 1 {
            tokio::task::yield_now().await;
        }
        ended
    }

    /// What is left of the fetches and of the calls, once the handler has ended. Timeouts are dropped.
    pub fn into_requests(self) -> (Vec<Results>, Vec<Results>) {
        let (mut fetches, mut calls) = (Vec::new(), Vec::new());
        for Operation { kind, results, .. } in self.pending {
            match kind {
                Kind::Fetch => fetches.push(results),
                Kind::Call => calls.push(results),
                Kind::Timeout(_) => {}
            }
        }
        (fetches, calls)
    }
}
