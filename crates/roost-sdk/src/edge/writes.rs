//! Keeps count of a handler's writes, so that its failure never hides one that took effect.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::StatusCode;

use super::{ObjectCall, Objects, Problem};
use crate::shape::Gaps;

/// The objects as one request's handler reaches them.
pub(super) struct CountedWrites {
    objects: Arc<dyn Objects>,
    /// Writes that were sent, less those known to have changed nothing.
    unrefuted: Arc<AtomicUsize>,
    /// The request has a key, so an earlier send of it may have written. Only a refusal that an
    /// object keeps under a key shows that none did.
    may_have_run: Arc<AtomicBool>,
}

impl CountedWrites {
    pub fn new(objects: Arc<dyn Objects>, request: &http::Request<Bytes>) -> Self {
        let is_keyed =
            !request.method().is_safe() && request.headers().contains_key("idempotency-key");
        Self { objects, unrefuted: Arc::default(), may_have_run: Arc::new(is_keyed.into()) }
    }

    /// Makes the problem's outcome that of the whole request, and not just of its last step.
    pub fn qualify(&self, problem: Problem) -> Problem {
        match self.unrefuted.load(Relaxed) > 0 || self.may_have_run.load(Relaxed) {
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
        let (is_keyed, may_have_run) = (call.idempotency_key.is_some(), self.may_have_run.clone());
        let (answer, unrefuted) = (self.objects.call(call), Arc::clone(&self.unrefuted));
        Box::pin(async move {
            let answer = answer.await;
            if let Err(Problem { outcome: "not_applied", status, .. }) = &answer {
                unrefuted.fetch_sub(1, Relaxed);
                if is_keyed && *status == StatusCode::CONFLICT {
                    may_have_run.store(false, Relaxed);
                }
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
