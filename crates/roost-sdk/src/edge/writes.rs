//! Keeps count of a handler's writes, so that its failure never hides one that took effect.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::BoxFuture;

use super::{ObjectCall, Objects, Problem};
use crate::shape::Gaps;

/// The objects as one request's handler reaches them.
pub(super) struct CountedWrites {
    objects: Arc<dyn Objects>,
    /// Writes that were sent, less those known to have changed nothing.
    unrefuted: Arc<AtomicUsize>,
    /// The request has a key, so an earlier send of it may have written, whatever this one meets.
    is_keyed: bool,
}

impl CountedWrites {
    pub fn new(objects: Arc<dyn Objects>, request: &http::Request<Bytes>) -> Self {
        let is_keyed =
            !request.method().is_safe() && request.headers().contains_key("idempotency-key");
        Self { objects, unrefuted: Arc::default(), is_keyed }
    }

    /// Makes the problem's outcome that of the whole request, and not just of its last step.
    pub fn qualify(&self, problem: Problem) -> Problem {
        match self.unrefuted.load(Relaxed) > 0 || self.is_keyed {
            true => Problem { outcome: "unknown", ..problem },
            false => problem,
        }
    }
}

impl Objects for CountedWrites {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        if !self.writes(&call) {
            return self.objects.call(call);
        }
        self.unrefuted.fetch_add(1, Relaxed);
        let (answer, unrefuted) = (self.objects.call(call), Arc::clone(&self.unrefuted));
        Box::pin(async move {
            let answer = answer.await;
            if answer.as_ref().is_err_and(|problem| problem.outcome == "not_applied") {
                unrefuted.fetch_sub(1, Relaxed);
            }
            answer
        })
    }

    fn writes(&self, call: &ObjectCall) -> bool {
        self.objects.writes(call)
    }

    fn mint_id(&self) -> String {
        self.objects.mint_id()
    }

    fn gaps(&self) -> Arc<Gaps> {
        self.objects.gaps()
    }
}
