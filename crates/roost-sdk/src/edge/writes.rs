//! Keeps count of a handler's writes, so that its failure never hides one that took effect.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::BoxFuture;

use super::{EarlierSends, ObjectCall, Objects, Problem};
use crate::shape::Gaps;

/// The objects as one request's handler reaches them.
pub(super) struct CountedWrites {
    objects: Arc<dyn Objects>,
    /// Writes that were sent, less those known to have changed nothing.
    unrefuted: Arc<AtomicUsize>,
    earlier_sends: EarlierSends,
}

impl CountedWrites {
    pub fn new(objects: Arc<dyn Objects>, request: &http::Request<Bytes>) -> Self {
        let earlier_sends = EarlierSends::of_route(request.method(), request.headers());
        Self { objects, unrefuted: Arc::default(), earlier_sends }
    }

    /// Makes the problem's outcome that of the whole request, and not just of its last step.
    pub fn qualify(&self, problem: Problem) -> Problem {
        match self.unrefuted.load(Relaxed) > 0
            || self.earlier_sends.may_have_written(problem.retryable)
        {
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
