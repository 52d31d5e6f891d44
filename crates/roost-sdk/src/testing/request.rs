//! A request to one of the app's routes, whose handler calls the world's objects.

use std::future::{poll_fn, ready};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::StatusCode;

use super::host::closing_failure;
use super::{Host, World, lock};
use crate::Failure;
use crate::edge::{ObjectCall, Objects, Problem, Response};
use crate::limits::{InvalidId, is_valid_id};
use crate::runtime::Classes;
use crate::shape::Gaps;

/// A request whose handler may be waiting for a callback's answer.
#[doc(hidden)]
pub struct StartedRequest {
    response: BoxFuture<'static, Response>,
    objects: Arc<WorldObjects>,
}

struct WorldObjects {
    claims: crate::Claims,
    host: Arc<Mutex<Host>>,
    /// A call has found that its answer needs the test's next step.
    is_waiting: Arc<AtomicBool>,
    /// Whether such a call waits. If not it fails at once, as it would in a cluster after some seconds.
    may_wait: bool,
}

impl World {
    /// Sends `request` to the app's edge handlers. A write that ignores the request's key fails as
    /// in a cluster, but keys are not kept, so a repeat applies again.
    ///
    /// No effect can end meanwhile. So a call that is answered after one fails as it would in a cluster
    /// whose effect is slow: with 503 `unavailable` and the outcome `unknown`.
    pub fn request(&self, request: http::Request<impl Into<Bytes>>) -> Response {
        self.serve(request.map(Into::into), false).response().expect("no call of it waits")
    }

    #[doc(hidden)]
    pub fn start_request(&self, request: http::Request<Bytes>) -> StartedRequest {
        self.serve(request, true)
    }

    fn serve(&self, mut request: http::Request<Bytes>, may_wait: bool) -> StartedRequest {
        request.extensions_mut().insert(self.arrival.clone());
        let (app, host) = (self.host().app(), Arc::clone(&self.host));
        let claims = self.arrival.claims.clone();
        let objects = Arc::new(WorldObjects { host, claims, is_waiting: Arc::default(), may_wait });
        let caller = Some(self.caller.clone()).filter(|it| !it.is_visitor());
        let response = app.serve(request, caller, objects.clone());
        StartedRequest { response, objects }
    }
}

impl StartedRequest {
    /// Runs the handler as far as it can go. `None` if it then waits for the test.
    pub fn response(&mut self) -> Option<Response> {
        futures_executor::block_on(poll_fn(|context| match self.response.poll_unpin(context) {
            Poll::Pending if self.objects.is_waiting.swap(false, Relaxed) => Poll::Ready(None),
            polled => polled.map(Some),
        }))
    }
}

/// What a gateway does before it sends a call on.
#[doc(hidden)]
pub fn require_valid_id(id: &str) -> Result<(), Problem> {
    let refusal = || Problem::new(StatusCode::BAD_REQUEST, "bad_id", InvalidId);
    is_valid_id(id).then_some(()).ok_or_else(refusal)
}

impl Objects for WorldObjects {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        if let Err(refusal) = require_valid_id(&call.to.id) {
            return Box::pin(ready(Err(refusal)));
        }
        let slot = lock(&self.host).start(&call.to, &call.call, (&call.caller, &self.claims));
        let (is_waiting, may_wait) = (Arc::clone(&self.is_waiting), self.may_wait);
        let app = lock(&self.host).app();
        let methods = app.class(&call.to.class).map_or(&[][..], |it| &it.methods);
        let has_method = methods.iter().any(|it| it.name == call.call.method);
        Box::pin(poll_fn(move |_| match slot.get() {
            Some(Err(Failure::NoSuchMethod)) if has_method => {
                Poll::Ready(Err(Problem::old_build("the call waits for another build")))
            }
            Some(answer) => Poll::Ready(answer.clone().map_err(problem_of)),
            // It needs no waker, since the test asks again after each of its steps.
            None if may_wait => {
                is_waiting.store(true, Relaxed);
                Poll::Pending
            }
            None => Poll::Ready(Err(unanswered())),
        }))
    }

    fn writes(&self, call: &ObjectCall) -> bool {
        lock(&self.host).writes(&call.to.class, &call.call.method)
    }

    fn admits_anyone(&self, ObjectCall { to, call, .. }: &ObjectCall) -> bool {
        let app = lock(&self.host).app();
        let method = app.class(&to.class).and_then(|class| class.method(&call.method));
        method.is_some_and(|it| it.access == crate::runtime::Access::Anyone)
    }

    fn mint_id(&self) -> String {
        lock(&self.host).mint_id()
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::clone(&lock(&self.host).gaps)
    }
}

/// What a gateway would answer for a world's failure.
#[doc(hidden)]
pub fn problem_of(failure: Failure) -> Problem {
    if failure != closing_failure() {
        return failure.into();
    }
    let problem = Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", failure);
    Problem { retryable: true, ..problem }
}

fn unanswered() -> Problem {
    let detail = "the callback that is to answer waits for an effect, or for failed work";
    let problem = Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail);
    Problem { retryable: true, outcome: "unknown", ..problem }
}
