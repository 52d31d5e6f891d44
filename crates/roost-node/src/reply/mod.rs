//! Responses, and errors as `application/problem+json`.

mod body;
pub mod headers;
mod methods;

use std::borrow::Cow;
use std::io;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use http::StatusCode;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::{Body as _, Frame};
use roost_core::ids::Version;
use roost_core::request::{self, Answer, Outcome};
use roost_core::time::Timestamp;
use roost_sdk::edge;
use roost_sdk::runtime::Failure;
use serde::Serialize;

pub use self::body::{content, parse};
pub use self::headers::{Headers, Name};
pub use self::methods::Methods;

pub type Body = Either<Full<Bytes>, UnsyncBoxBody<Bytes, io::Error>>;

pub struct Response {
    pub status: StatusCode,
    pub headers: Headers,
    pub body: Body,
}

pub fn response(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    typed(content_type, whole(body))
}

pub fn whole(body: impl Into<Bytes>) -> Body {
    Either::Left(Full::new(body.into()))
}

pub fn json(value: &impl Serialize) -> Response {
    response("application/json", serde_json::to_vec(value).expect("replies have string keys"))
}

/// An error in `chunks` breaks the response off, so the client cannot take it for whole.
pub fn stream(
    content_type: &'static str,
    chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Response {
    typed(content_type, Either::Right(StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync()))
}

/// Holds `guard` for as long as a streamed body lasts.
pub fn keep_until_sent(response: Response, guard: impl Send + 'static) -> Response {
    let body = match response.body {
        Either::Right(stream) => {
            let guarded = stream.map_frame(move |frame| {
                let _ = &guard;
                frame
            });
            Either::Right(guarded.boxed_unsync())
        }
        whole => whole,
    };
    Response { body, ..response }
}

/// A cache may keep a reply that says nothing, and would answer later reads with it. Only an edge
/// handler can know that this is safe. Returns whether the reply has terms of its own.
pub fn forbid_caching_by_default(Response { headers, .. }: &mut Response) -> bool {
    let has_terms = headers.has(Name::Expires) || headers.has(Name::CacheControl);
    if !has_terms {
        headers.add(Name::CacheControl, "no-store");
    }
    has_terms
}

/// For the answer to a `HEAD`. Over HTTP/2 the body would be sent, which clients take for an error.
pub fn drop_body(Response { headers, body, .. }: &mut Response) {
    if let Some(length) = body.size_hint().exact().filter(|_| !headers.has(Name::ContentLength)) {
        headers.add(Name::ContentLength, itoa::Buffer::new().format(length));
    }
    *body = whole("");
}

fn typed(content_type: &'static str, body: Body) -> Response {
    let mut headers = Headers::default();
    headers.add(Name::ContentType, content_type);
    Response { status: StatusCode::OK, headers, body }
}

impl From<http::Response<Bytes>> for Response {
    fn from(response: http::Response<Bytes>) -> Self {
        let (status, headers) = (response.status(), response.headers().into());
        Self { status, headers, body: whole(response.into_body()) }
    }
}

impl From<Response> for http::Response<Body> {
    fn from(Response { status, headers, body }: Response) -> Self {
        let mut response = Self::new(body);
        (*response.status_mut(), *response.headers_mut()) = (status, headers.into());
        response
    }
}

/// Why a request failed.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{code}: {detail}")]
pub struct Problem {
    pub status: u16,
    pub code: Cow<'static, str>,
    pub detail: String,
    pub retryable: bool,
    /// `not_applied` or `unknown`.
    pub outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// In seconds, if the client should wait for more than one.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after: Option<u8>,
    /// What a refused stamp should have been.
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<Timestamp>,
    #[serde(flatten)]
    advice: Option<Box<Advice>>,
}

/// What few problems have.
#[derive(Clone, Debug, Serialize)]
struct Advice {
    /// A 405's `Allow`.
    #[serde(skip)]
    allowed: Option<String>,
    /// The URL of a calm neighbour of a full gateway.
    #[serde(skip_serializing_if = "Option::is_none")]
    elsewhere: Option<String>,
}

impl Advice {
    fn allowing(methods: &str) -> Option<Box<Self>> {
        Some(Box::new(Self { allowed: Some(methods.into()), elsewhere: None }))
    }
}

impl Problem {
    /// A request that changed nothing. It is retryable if the status is 429 or 503.
    pub fn new(status: u16, code: impl Into<Cow<'static, str>>, detail: impl ToString) -> Self {
        Self {
            status,
            code: code.into(),
            detail: detail.to_string(),
            retryable: matches!(status, 429 | 503),
            outcome: "not_applied",
            version: None,
            retry_after: None,
            time: None,
            advice: None,
        }
    }

    pub fn not_found() -> Self {
        Self::new(404, "not_found", "there is nothing at this path")
    }

    pub fn no_token() -> Self {
        Self::new(401, "unauthenticated", "this request needs a token")
    }

    pub fn wrong_method(allowed: &str) -> Self {
        let detail = format!("this path takes {allowed}");
        Self { advice: Advice::allowing(allowed), ..Self::new(405, "wrong_method", detail) }
    }

    pub fn not_read_only() -> Self {
        let detail = "this method writes, so it cannot be read or watched";
        Self { advice: Advice::allowing("POST"), ..Self::new(405, "not_read_only", detail) }
    }

    pub fn overloaded() -> Self {
        request::Problem::Overloaded.into()
    }

    #[must_use]
    pub fn with_outcome(mut self, outcome: Outcome) -> Self {
        if outcome == Outcome::Unknown {
            self.outcome = "unknown";
        }
        self
    }

    #[must_use]
    pub fn with_retry_after(self, seconds: u8) -> Self {
        Self { retry_after: Some(seconds).filter(|&seconds| seconds > 1), ..self }
    }

    #[must_use]
    pub fn naming(self, neighbour: Option<String>) -> Self {
        let advice = neighbour.map(|url| Box::new(Advice { allowed: None, elsewhere: Some(url) }));
        Self { advice, ..self }
    }

    /// For an error that the object did not give. An earlier send under the same key may have applied,
    /// however wrong this one looks: a deploy, a setting or a proxy may have come between them.
    #[must_use]
    pub fn for_keyed_write(self) -> Self {
        self.with_outcome(Outcome::Unknown)
    }

    /// The result and version of a response from the core, if it is a success.
    pub fn check(response: request::Response) -> Result<(Bytes, Version), Self> {
        match response.answer {
            Ok(answer) if response.failed_after_changes => {
                Self::check_answer(answer).map_err(|it| it.with_outcome(Outcome::Unknown))
            }
            Ok(answer) => Self::check_answer(answer),
            Err((problem, outcome)) => Err(Self::from(problem).with_outcome(outcome)),
        }
    }

    pub(crate) fn check_answer(answer: Answer) -> Result<(Bytes, Version), Self> {
        match answer.result {
            Ok(result) => Ok((result, answer.version)),
            Err(failure) => Err(Self { version: Some(answer.version), ..failure.into() }),
        }
    }

    pub(crate) fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a problem has string keys")
    }
}

impl From<Failure> for Problem {
    fn from(mut failure: Failure) -> Self {
        if let Failure::Panicked(message) = &mut failure {
            // It may quote the object's state.
            *message = "the handler failed; see the owner's log".into();
        }
        edge::Problem::from(failure).into()
    }
}

impl From<edge::Problem> for Problem {
    fn from(edge::Problem { status, code, detail, .. }: edge::Problem) -> Self {
        Self::new(status.as_u16(), code, detail)
    }
}

impl From<request::Problem> for Problem {
    fn from(problem: request::Problem) -> Self {
        use request::Problem::{
            DiskFull, KeyAmbiguous, KeyReused, KeySuperseded, OldBuild, Overloaded, StaleStamp,
            Unavailable,
        };
        match problem {
            Overloaded => Self::new(429, "overloaded", "too much is waiting; try again shortly"),
            DiskFull => {
                Self::new(429, "disk_full", "the disks are nearly full; delete data or add room")
            }
            Unavailable => Self::new(503, "unavailable", "the owner did not answer in time"),
            OldBuild => {
                let detail =
                    "the owner's build lacks the class, method, property or schema that this needs";
                Self::new(503, "old_build", detail)
            }
            request::Problem::CallbackDropped => {
                Self::new(500, "callback_dropped", Failure::callback_dropped())
            }
            request::Problem::Closing => Self::new(
                503,
                "unavailable",
                "the object is past its deadline, and is finishing its work",
            ),
            request::Problem::Blocked => {
                Self::new(500, "blocked", "this has crashed a node, or an operator has blocked it")
            }
            KeyReused => Self::new(422, "key_reused", "the key was first used for another call"),
            KeySuperseded => Self::new(422, "key_superseded", "the key has a higher sequence now"),
            KeyAmbiguous => {
                let detail = "the key was used before an upgrade, by this caller or by another";
                Self::new(422, "key_ambiguous", detail)
            }
            StaleStamp(time) => {
                let stale = Self::new(412, "stale_stamp", "the stamp is not the cluster's time");
                Self { retryable: true, time: Some(time), ..stale }
            }
        }
    }
}

impl From<Problem> for Response {
    fn from(problem: Problem) -> Self {
        let mut response = response("application/problem+json", problem.to_json());
        response.status = StatusCode::from_u16(problem.status).expect("a three-digit status");
        if problem.retryable {
            let seconds = problem.retry_after.unwrap_or(1);
            response.headers.add(Name::RetryAfter, itoa::Buffer::new().format(seconds));
        }
        let advice = match problem.status {
            401 => Some((Name::WwwAuthenticate, "Bearer")),
            405 => {
                problem.advice.as_ref().and_then(|it| Some((Name::Allow, it.allowed.as_deref()?)))
            }
            415 => Some((Name::AcceptEncoding, "identity")),
            _ => None,
        };
        if let Some((name, value)) = advice {
            response.headers.add(name, value);
        }
        response
    }
}

/// Appends `"result":…,"version":N`.
pub fn write_success(out: &mut Vec<u8>, result: &[u8], version: Version) {
    out.extend_from_slice(b"\"result\":");
    out.extend_from_slice(result);
    out.extend_from_slice(b",\"version\":");
    out.extend_from_slice(itoa::Buffer::new().format(version.0).as_bytes());
}

/// A 422 that gives the error's whole chain of causes.
pub fn unusable(code: &'static str) -> impl FnOnce(anyhow::Error) -> Problem {
    move |error| Problem::new(422, code, format!("{error:#}"))
}
