//! An error in the form that every HTTP caller of Roost gets.

use std::fmt::Display;

use http::header::{ACCEPT_ENCODING, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use roost_api::json_text::to_json;
use schemars::JsonSchema;
use serde::{Serialize, Serializer};

use super::{Response, respond};
use crate::Failure;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Serialize, JsonSchema, thiserror::Error)]
#[error("{code}: {detail}")]
pub struct Problem {
    #[serde(serialize_with = "as_number")]
    #[schemars(with = "u16")]
    pub status: StatusCode,
    pub code: String,
    pub detail: String,
    pub retryable: bool,
    /// `not_applied`, or `unknown` if a write may have taken effect.
    pub outcome: &'static str,
    /// Of the object that refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}

fn as_number<S: Serializer>(status: &StatusCode, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u16(status.as_u16())
}

impl Problem {
    /// A final error that changed nothing.
    pub fn new(status: StatusCode, code: &str, detail: impl Display) -> Self {
        let (code, detail) = (code.into(), detail.to_string());
        Self { status, code, detail, retryable: false, outcome: "not_applied", version: None }
    }

    pub(super) fn no_token() -> Self {
        Self::new(StatusCode::UNAUTHORIZED, "unauthenticated", "this request needs a token")
    }

    pub(crate) fn old_build(detail: impl Display) -> Self {
        Self { retryable: true, ..Self::new(StatusCode::SERVICE_UNAVAILABLE, "old_build", detail) }
    }

    /// The handler may have written to objects before it failed.
    #[doc(hidden)]
    pub fn handler_failed(detail: impl Display) -> Self {
        let problem = Self::new(StatusCode::INTERNAL_SERVER_ERROR, "handler_failed", detail);
        Self { outcome: "unknown", ..problem }
    }

    pub(super) fn into_response(self) -> Response {
        let mut response = respond("application/problem+json", to_json(&self));
        *response.status_mut() = self.status;
        if self.retryable {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        let advice = match self.code.as_str() {
            "unauthenticated" => Some((WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
            "unsupported_encoding" => Some((ACCEPT_ENCODING, HeaderValue::from_static("identity"))),
            _ => None,
        };
        response.headers_mut().extend(advice);
        response
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let (status, code) = match &failure {
            Failure::Refused { code, .. } => (StatusCode::CONFLICT, code.as_str()),
            Failure::NoSuchMethod => (StatusCode::NOT_FOUND, "no_such_method"),
            Failure::BadArguments(_) => (StatusCode::UNPROCESSABLE_ENTITY, "bad_arguments"),
            Failure::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Failure::TooLarge(_) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Failure::Panicked(_) => (StatusCode::INTERNAL_SERVER_ERROR, "handler_failed"),
        };
        Self::new(status, code, &failure)
    }
}
