//! Keeps count of a handler's writes, so that its failure never hides one that took effect.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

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
    /// The request has a key, so an earlier send of it may have written.
    is_keyed: bool,
    /// The last refusal that an object keeps under a key. A send that ends with it ends where every
    /// earlier one did.
    kept_refusal: Arc<Mutex<Option<Problem>>>,
}

impl CountedWrites {
    pub fn new(objects: Arc<dyn Objects>, request: &http::Request<Bytes>) -> Self {
        let is_keyed =
            !request.method().is_safe() && request.headers().contains_key("idempotency-key");
        Self { objects, unrefuted: Arc::default(), is_keyed, kept_refusal: Arc::default() }
    }

    /// Makes the problem's outcome that of the whole request, and not just of its last step.
    pub fn qualify(&self, problem: Problem) -> Problem {
        let is_kept = self.kept_refusal.lock().is_ok_and(|kept| kept.as_ref() == Some(&problem));
        match self.unrefuted.load(Relaxed) > 0 || (self.is_keyed && !is_kept) {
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
        let (is_keyed, kept) = (call.idempotency_key.is_some(), self.kept_refusal.clone());
        let (answer, unrefuted) = (self.objects.call(call), Arc::clone(&self.unrefuted));
        Box::pin(async move {
            let answer = answer.await;
            if let Err(problem @ Problem { outcome: "not_applied", status, .. }) = &answer {
                unrefuted.fetch_sub(1, Relaxed);
                if is_keyed
                    && *status == StatusCode::CONFLICT
                    && let Ok(mut kept) = kept.lock()
                {
                    *kept = Some(problem.clone());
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
