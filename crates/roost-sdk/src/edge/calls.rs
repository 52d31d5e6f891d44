//! Holds a handler's calls to what its request asked for, and keeps count of its writes, so that its
//! failure never hides one that took effect, in an object or at an outside service.
//!
//! A request with an `Idempotency-Key` asked to apply once. Only the handler knows which of its writes
//! are the same in each copy, so it must say. A write of which it has said nothing fails the whole
//! request. A handler cannot go on past that, or a client could skip a write by sending a key.
//!
//! A copy may answer a read only if the request asked for that, as with a direct call.

use std::future::ready;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::StatusCode;

use super::{EarlierSends, ObjectCall, Objects, Problem, Response};
use crate::shape::Gaps;

/// The objects as one request's handler reaches them.
pub(super) struct RequestCalls {
    objects: Arc<dyn Objects>,
    has_key: bool,
    takes_copies: bool,
    /// Writes that may have been sent, less those known to have changed nothing.
    unrefuted: Arc<AtomicUsize>,
    earlier_sends: EarlierSends,
    unkeyed_write: OnceLock<Problem>,
}

impl RequestCalls {
    pub fn new(objects: Arc<dyn Objects>, request: &http::Request<Bytes>) -> Self {
        let headers = request.headers();
        let read = headers.get("roost-read");
        let wants_copies = read.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"snapshot"));
        let has_key = headers.contains_key("idempotency-key");
        Self {
            objects,
            has_key,
            // A least version does not say of which object it is. Only owners are sure to have it.
            takes_copies: wants_copies && !headers.contains_key("roost-min-version"),
            unrefuted: Arc::default(),
            earlier_sends: EarlierSends::of_route(request.method(), has_key),
            unkeyed_write: OnceLock::new(),
        }
    }

    /// The request's response, given its handler's.
    pub fn conclude(&self, handled: Result<Response, Problem>) -> Response {
        let handled = self.unkeyed_write.get().cloned().map_or(handled, Err);
        handled.unwrap_or_else(|problem| self.qualify(problem).into_response())
    }

    /// Makes the problem's outcome that of the whole request, and not just of its last step.
    fn qualify(&self, problem: Problem) -> Problem {
        match self.unrefuted.load(Relaxed) > 0
            || self.earlier_sends.may_have_written(problem.retryable)
        {
            true => Problem { outcome: "unknown", ..problem },
            false => problem,
        }
    }

    fn is_unkeyed(&self, write: &ObjectCall) -> bool {
        self.has_key && write.idempotency_key.is_none() && !write.each_time
    }
}

impl Objects for RequestCalls {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        let writes = self.writes(&call);
        if writes && self.is_unkeyed(&call) {
            self.objects.on_unkeyed(&call);
            self.unkeyed_write.get_or_init(|| unkeyed_write(&call));
        }
        if let Some(problem) = self.unkeyed_write.get() {
            return Box::pin(ready(Err(problem.clone())));
        }
        let answer =
            self.objects.call(ObjectCall { snapshot: call.snapshot && self.takes_copies, ..call });
        if !writes {
            return answer;
        }
        self.unrefuted.fetch_add(1, Relaxed);
        let unrefuted = Arc::clone(&self.unrefuted);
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

    fn on_outside_write(&self) {
        self.unrefuted.fetch_add(1, Relaxed);
    }

    fn admits_anyone(&self, call: &ObjectCall) -> bool {
        self.objects.admits_anyone(call)
    }

    fn mint_id(&self) -> String {
        self.objects.mint_id()
    }

    fn gaps(&self) -> Arc<Gaps> {
        self.objects.gaps()
    }
}

/// Only the handler knows which of its keys stand for the request's, and so would need the number. Without
/// it each later write would be confirmed as a repeat of the first.
pub(super) fn require_no_sequence(request: &http::Request<Bytes>) -> Result<(), Problem> {
    let detail = "a route takes no Idempotency-Sequence: give each request a key of its own";
    match request.headers().contains_key("idempotency-sequence") {
        true => Err(Problem::new(StatusCode::BAD_REQUEST, "bad_key", detail)),
        false => Ok(()),
    }
}

fn unkeyed_write(ObjectCall { to, call, .. }: &ObjectCall) -> Problem {
    let detail = format!(
        "the request has an Idempotency-Key, so its handler must give its call of {}.{} a key, or \
         mark it to run each time",
        to.class, call.method
    );
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "unkeyed_write", detail)
}
