//! Edge handlers: stateless async code behind HTTP routes, run in the caller's site. They may
//! wait, and they reach state only by calling objects.

mod calls;
mod earlier_sends;
mod guard;
mod lacking;
mod problem;
mod router;
mod visitor_keys;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use bytes::Bytes;
pub use earlier_sends::EarlierSends;
use futures_util::future::BoxFuture;
use guard::WriteGuard;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, StatusCode};
pub use problem::Problem;
use roost_api::json_text::to_json;
pub use router::Route;
pub(crate) use router::{Audience, Router};
use serde::Serialize;
use serde::de::DeserializeOwned;
use visitor_keys::AllowedKeys;

use crate::runtime::{self, Address};
use crate::shape::rounding::may_have_long_number;
use crate::shape::{Declared, Gaps};
use crate::{Call, Caller, Claims, Class};

pub type Response = http::Response<Bytes>;

pub use crate::runtime::TRUSTED_CALLER;

/// How the host lets edge handlers reach objects.
pub trait Objects: Send + Sync {
    /// The result is JSON.
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>>;

    /// Whether the call is of a method that can change its object.
    fn writes(&self, call: &ObjectCall) -> bool;

    /// Told that the handler may change something outside Roost.
    fn on_outside_write(&self) {}

    /// Whether the call is of a method that needs no token.
    fn admits_anyone(&self, _call: &ObjectCall) -> bool {
        false
    }

    /// Told of a write that ignores its request's key, which is refused.
    fn on_unkeyed(&self, _write: &ObjectCall) {}

    /// A fresh id whose object is born in this site.
    fn mint_id(&self) -> String;

    /// What the handlers' build lacks of the cluster's others.
    fn gaps(&self) -> Arc<Gaps>;
}

#[derive(Clone, Debug)]
pub struct ObjectCall {
    pub to: Address,
    pub call: runtime::Call,
    pub caller: Caller,
    pub idempotency_key: Option<String>,
    /// Whether the handler means it to apply in each copy of a request.
    pub each_time: bool,
    /// Whether a nearby copy may answer a read-only method.
    pub snapshot: bool,
}

/// Where a request came in, and what its user's token says. A host puts it among the request's extensions.
#[doc(hidden)]
#[derive(Clone)]
pub struct Arrival {
    pub site: String,
    pub client_address: IpAddr,
    /// The client's, if the connection or a trusted proxy shows it.
    pub scheme: Option<&'static str>,
    pub claims: Claims,
}

impl Default for Arrival {
    fn default() -> Self {
        let client_address = Ipv4Addr::LOCALHOST.into();
        Self { site: "test".into(), client_address, scheme: None, claims: Claims::default() }
    }
}

/// One request to an edge handler.
pub struct Edge {
    request: http::Request<Bytes>,
    path_parameters: Vec<(String, String)>,
    arrival: Arrival,
    caller: Option<Caller>,
    objects: Arc<dyn Objects>,
    guard: Arc<WriteGuard>,
}

/// Ends the result of a turn that read a row without one of its members. It is still the same JSON
/// to every client and every release, and no other result ends so.
const PARTIAL_MARK: &[u8] = b" ";

pub(crate) fn mark_as_partial(result: &[u8]) -> Bytes {
    [result, PARTIAL_MARK].concat().into()
}

impl Edge {
    pub fn request(&self) -> &http::Request<Bytes> {
        &self.request
    }

    /// `None` when a public route is called without a token.
    pub fn caller(&self) -> Option<&Caller> {
        self.caller.as_ref()
    }

    /// What the calling user's token says. Any other caller has none.
    pub fn claims(&self) -> &Claims {
        &self.arrival.claims
    }

    /// The name of the site that serves the request.
    pub fn site(&self) -> &str {
        &self.arrival.site
    }

    /// That of the connection, or the one in `X-Forwarded-For` if the node's `trusted_proxies` sent it.
    pub fn client_address(&self) -> IpAddr {
        self.arrival.client_address
    }

    /// Of the URL that the client asked for.
    #[doc(hidden)]
    pub fn scheme(&self) -> &str {
        self.arrival.scheme.or(self.request.uri().scheme_str()).unwrap_or("http")
    }

    /// The decoded part of the path that matched `{name}`.
    ///
    /// # Panics
    /// If the route has no such parameter.
    pub fn parameter(&self, name: &str) -> &str {
        let found = self.path_parameters.iter().find(|(known, _)| known == name);
        &found.unwrap_or_else(|| panic!("the route has no `{{{name}}}`")).1
    }

    #[doc(hidden)]
    pub fn parameters(&self) -> &[(String, String)] {
        &self.path_parameters
    }

    /// The request's body, read as JSON. A compressed one is refused.
    pub fn body<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        self.body_declared(None)
    }

    /// The same, for a caller that goes on to read it as the `declared` type.
    #[doc(hidden)]
    pub fn body_declared<T: DeserializeOwned>(
        &self,
        declared: Option<&'static dyn Declared>,
    ) -> Result<T, Problem> {
        require_unencoded(self.request.headers())?;
        let gaps = self.objects.gaps();
        let seen = lacking::search::<T>(&gaps, self.request.body(), declared);
        if let Some(path) = seen.dropped {
            return Err(Problem::old_build(Gaps::failure_at(path)));
        }
        let may_round = declared.filter(|_| may_have_long_number(self.request.body()));
        if let Some(why) = may_round.and_then(|it| it.views().find_rounded(self.request.body())) {
            return Err(self.unfit_body(why));
        }
        self.guard.add(seen.kept);
        self.guard.on_body_typed();
        serde_json::from_slice(self.request.body()).map_err(|error| {
            if error.is_data() {
                self.unfit_body(error)
            } else {
                Problem::new(StatusCode::BAD_REQUEST, "bad_json", error)
            }
        })
    }

    /// For a body that is JSON of the wrong type.
    #[doc(hidden)]
    pub fn unfit_body(&self, error: impl std::fmt::Display) -> Problem {
        if self.objects.gaps().is_behind() {
            Problem::old_build(format_args!("another build may read this body: {error}"))
        } else {
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "bad_arguments", error)
        }
    }

    /// As [`Turn::is_upgraded_to`](crate::Turn::is_upgraded_to).
    pub fn is_upgraded_to(&self, major: u16, minor: u16) -> bool {
        self.objects.gaps().is_upgraded_to(major, minor)
    }

    pub fn mint_id(&self) -> String {
        self.objects.mint_id()
    }

    /// For a [self-contained](Route::self_contained) route or a `GET`, before a step that changes something
    /// outside Roost, such as a charge. No later error then says `not_applied`.
    pub fn note_outside_write(&self) {
        self.objects.on_outside_write();
    }

    /// Calls an object with the rights of the request's caller. Await it to send it.
    pub fn call<C: Class, R>(&self, id: &str, call: Call<C, R>) -> EdgeCall<R> {
        self.call_untyped(Address { class: C::NAME.into(), id: id.into() }, call.untyped)
    }

    #[doc(hidden)]
    pub fn call_untyped<R>(&self, to: Address, call: runtime::Call) -> EdgeCall<R> {
        EdgeCall {
            objects: Arc::clone(&self.objects),
            guard: Arc::clone(&self.guard),
            to,
            call,
            caller: self.caller.clone(),
            idempotency_key: None,
            request_key: self.request.headers().get("idempotency-key").map(key_text),
            allowed_keys: AllowedKeys::of(self.caller(), self.request.headers()),
            each_time: false,
            snapshot: false,
            declared: None,
            result: std::marker::PhantomData,
        }
    }
}

#[must_use = "a call is sent when it is awaited"]
pub struct EdgeCall<R> {
    objects: Arc<dyn Objects>,
    guard: Arc<WriteGuard>,
    to: Address,
    call: runtime::Call,
    caller: Option<Caller>,
    idempotency_key: Option<String>,
    request_key: Option<String>,
    allowed_keys: AllowedKeys,
    each_time: bool,
    snapshot: bool,
    declared: Option<&'static dyn Declared>,
    result: std::marker::PhantomData<fn() -> R>,
}

impl<R> EdgeCall<R> {
    /// Calls with a server's rights, for a handler that has made its own checks.
    pub fn trusted(self) -> Self {
        Self { caller: Some(Caller::Server(TRUSTED_CALLER.into())), ..self }
    }

    /// Applies the write once, however often it is sent under `key`. The key belongs to the
    /// request's caller, even in a trusted call.
    ///
    /// If the request has no token, only the key tells its sender from others. So the write is refused
    /// unless `key`, and any `Idempotency-Key` of the request, holds a random id such as a UUID.
    pub fn key(self, key: impl Into<String>) -> Self {
        Self { idempotency_key: Some(key.into()), ..self }
    }

    /// As [`Self::key`] with the request's own `Idempotency-Key`, if it has one. That suits one write to
    /// each object, whose arguments are the same in each copy of the request.
    pub fn request_key(self) -> Self {
        Self { idempotency_key: self.request_key.clone(), ..self }
    }

    /// Applies the write in each copy of a request. In a request with an `Idempotency-Key`, a write that
    /// has neither this nor a key fails the request with 500 `unkeyed_write`.
    pub fn each_time(self) -> Self {
        Self { each_time: true, ..self }
    }

    /// Lets a nearby copy answer, at most two seconds stale, if the request has `Roost-Read: snapshot`.
    pub fn snapshot(self) -> Self {
        Self { snapshot: true, ..self }
    }

    /// For a caller that goes on to read the result as this type.
    #[doc(hidden)]
    pub fn returning(self, declared: &'static dyn Declared) -> Self {
        Self { declared: Some(declared), ..self }
    }

    /// For a caller that has left out what the arguments' types lack. `given` reads them as they were.
    #[doc(hidden)]
    pub fn trimmed_from(self, given: impl FnOnce() -> Option<serde_json::Value>) -> Self {
        self.guard.check_trimmed((&self.to.class, &self.call), given, &self.objects.gaps());
        self
    }
}

impl<R: DeserializeOwned> IntoFuture for EdgeCall<R> {
    type Output = Result<R, Problem>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Self {
            objects,
            guard,
            to,
            call,
            caller,
            idempotency_key,
            allowed_keys,
            each_time,
            snapshot,
            declared,
            ..
        } = self;
        Box::pin(async move {
            let idempotency_key = idempotency_key.filter(|_| caller.is_some());
            let caller = caller.unwrap_or(Caller::VISITOR);
            let call = ObjectCall { to, call, caller, idempotency_key, each_time, snapshot };
            if call.caller.is_visitor() && !objects.admits_anyone(&call) {
                return Err(Problem::no_token());
            }
            if let Some(key) = call.idempotency_key.as_deref().filter(|_| objects.writes(&call)) {
                allowed_keys.check(key)?;
            }
            let objection = guard.objection_to(&call, &objects.gaps());
            if let Some(problem) = objection.filter(|_| objects.writes(&call)) {
                return Err(problem);
            }
            let called = (call.to.class.clone(), call.call.method.clone());
            let (result, gaps) = (objects.call(call).await?, objects.gaps());
            let seen = lacking::search::<R>(&gaps, &result, declared);
            guard.add(seen.kept);
            if let Some(path) = seen.dropped {
                guard.bar(Gaps::failure_at(path));
            } else if result.ends_with(PARTIAL_MARK) {
                guard.bar("a result came from a row with a property that its build lacks");
            }
            // The owner's build is newer, and the handler would answer its client without the member.
            let in_result = || {
                let gaps = &gaps.unseen_by(&called.0, &called.1)?.in_result;
                lacking::search::<R>(gaps, &result, declared).dropped_writable
            };
            if let Some(path) = seen.dropped_writable.or_else(in_result) {
                return Err(Problem::old_build(Gaps::failure_at(path)));
            }
            serde_json::from_slice(&result).map_err(|error| match gaps.is_behind() {
                true => {
                    Problem::old_build(format_args!("another build may read a result: {error}"))
                }
                false => Problem::handler_failed(error),
            })
        })
    }
}

/// Keys that are not UTF-8 stay apart, as they would not if their bytes were replaced.
fn key_text(key: &HeaderValue) -> String {
    let bytes = key.as_bytes();
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string(), str::to_owned)
}

/// Refuses a request whose body has a `Content-Encoding`, such as gzip.
pub fn require_unencoded(headers: &HeaderMap) -> Result<(), Problem> {
    let is_plain = |coding: &HeaderValue| {
        coding.is_empty() || coding.as_bytes().eq_ignore_ascii_case(b"identity")
    };
    if headers.get_all(CONTENT_ENCODING).iter().all(is_plain) {
        return Ok(());
    }
    let detail = "send the body uncompressed, with no Content-Encoding";
    Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_encoding", detail))
}

/// A 200 response. No cache keeps it, unless the handler adds a `Cache-Control` of its own.
pub fn respond(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// A 200 response with a JSON body.
///
/// # Panics
/// If it has a NaN or an infinity, which JSON would turn into null.
pub fn json(body: &impl Serialize) -> Response {
    crate::lossless::check_result(body).unwrap_or_else(|why| panic!("{why}"));
    respond("application/json", to_json(body))
}
