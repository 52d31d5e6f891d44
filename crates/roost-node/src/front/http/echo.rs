//! Repeats a word that a client has made up for one request, which no proxy or cache would do in a node's place.
//!
//! It comes back in `Content-Type`, since proxies keep that and browsers show it. A call has the word in
//! `Accept`, for which a browser needs no leave. A route has it in the query, since its `Accept` is the
//! handler's, and its answer may be one that caches keep.

use http::StatusCode;
use http_body_util::Either;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Map, Value};

use crate::reply::{Headers, Name, Response};

const MAX_BYTES: u8 = 32;
/// Stands for the type of a handler that gave none.
const UNTYPED: &[u8] = b"roost/untyped";
/// Escapes may triple it, and proxies often refuse an answer whose headers have over 4 KiB.
const MAX_PROBLEM_BYTES: usize = 512;

pub struct Echo {
    word: [u8; MAX_BYTES as usize],
    length: u8,
}

impl Echo {
    pub fn asked_by_call(request: &Headers) -> Option<Self> {
        Self::of(request.get(Name::Accept)?.strip_prefix(b"*/*; echo=")?)
    }

    /// No handler sees the word, so none passes it on to something that might echo it.
    pub fn take_from_route(request: &mut Headers) -> Option<Self> {
        let echo = Self::of(request.get(Name::Echo)?);
        request.remove(Name::Echo);
        echo
    }

    fn of(given: &[u8]) -> Option<Self> {
        let mut echo = Self { word: [0; _], length: given.len().try_into().ok()? };
        echo.word.get_mut(..given.len())?.copy_from_slice(given);
        given.iter().all(u8::is_ascii_alphanumeric).then_some(echo)
    }

    /// `seen` has the versions that a route's handler saw.
    pub fn add_to(&self, response: &mut Response, seen: Option<&str>, is_head: bool) {
        let kind = response.headers.get(Name::ContentType).unwrap_or(UNTYPED);
        let mut value = [kind, b"; echo=", &self.word[..self.length.into()]].concat();
        let problem = is_head.then(|| problem_in(response)).flatten();
        for (name, text) in [("; seen=", seen), ("; problem=", problem.as_deref())] {
            value.extend(text.iter().flat_map(|text| name.bytes().chain(text.bytes())));
        }
        let added = kind.len() + "; ".len();
        // A proxy may take the type off an answer that has no content, as nginx does.
        if has_no_content(response.status) {
            response.headers.set_changing(Name::Echo, &value[added..]);
        }
        response.headers.set_changing(Name::ContentType, value);
    }
}

pub fn has_no_content(status: StatusCode) -> bool {
    matches!(status, StatusCode::NO_CONTENT | StatusCode::RESET_CONTENT | StatusCode::NOT_MODIFIED)
}

/// The body of an error, escaped. An answer to a `HEAD` could not otherwise show whose error it is.
fn problem_in(Response { status, body, .. }: &Response) -> Option<String> {
    let Either::Left(body) = body else { return None };
    let body = body.clone().into_inner().filter(|_| !status.is_success())?;
    let mut problem: Map<String, Value> = serde_json::from_slice(&body).ok()?;
    if body.len() > MAX_PROBLEM_BYTES {
        problem.insert("detail".into(), "".into());
    }
    let text = problem.contains_key("outcome").then(|| Value::from(problem).to_string());
    let text = text.filter(|it| it.len() <= MAX_PROBLEM_BYTES)?;
    Some(utf8_percent_encode(&text, NON_ALPHANUMERIC).to_string())
}
