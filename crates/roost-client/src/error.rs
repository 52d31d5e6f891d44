//! What can go wrong with a call, and whether the call may have been applied all the same.

use std::time::Duration;

use http::StatusCode;
use serde::Deserialize;

/// What a failed call did to its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No copy of the request was applied, or ever will be.
    NotApplied,
    /// The request may have been applied.
    Unknown,
}

/// An error as the cluster reports it.
#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("{detail} ({code}, HTTP {status})")]
pub struct Problem {
    #[serde(default)]
    pub status: u16,
    pub code: String,
    pub detail: String,
    pub retryable: bool,
    pub outcome: Outcome,
    /// The version of the object that refused the call.
    pub version: Option<u64>,
    #[serde(default, deserialize_with = "whole_seconds")]
    pub retry_after: Option<Duration>,
    /// The URL of a calm neighbour of a gateway that is too busy.
    pub elsewhere: Option<String>,
}

fn whole_seconds<'de, D: serde::Deserializer<'de>>(json: D) -> Result<Option<Duration>, D::Error> {
    Ok(Option::<u32>::deserialize(json)?.map(|seconds| Duration::from_secs(seconds.into())))
}

impl Problem {
    /// The code of an error that is not in the cluster's format.
    const FREE_FORM: &str = "unexpected_response";
    const REFUSED: u16 = 409;
    pub(crate) const STALE_STAMP: u16 = 412;
    pub(crate) const OVERLOADED: u16 = 429;
    pub(crate) const UNAVAILABLE: u16 = 503;

    /// `None` unless the response is an error in the cluster's format.
    pub(crate) fn of_node(status: StatusCode, body: &[u8]) -> Option<Self> {
        let problem = (!status.is_success()).then(|| serde_json::from_slice(body).ok())??;
        Some(Self { status: status.as_u16(), ..problem })
    }

    /// For an error that a route's handler has written in its own format.
    pub(crate) fn of_handler(status: StatusCode, body: &[u8]) -> Self {
        Self {
            status: status.as_u16(),
            code: Self::FREE_FORM.to_owned(),
            detail: excerpt(body),
            retryable: matches!(status.as_u16(), 429 | 502..=504),
            outcome: Outcome::Unknown,
            version: None,
            retry_after: None,
            elsewhere: None,
        }
    }
}

fn excerpt(body: &[u8]) -> String {
    String::from_utf8_lossy(&body[..body.len().min(200)]).into_owned()
}

/// Why a call failed, after every retry that was safe.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The cluster answered with an error, which may be a handler's refusal.
    #[error(transparent)]
    Problem(Box<Problem>),
    /// No node answered, though a proxy may have. This is the last gateway that was tried.
    #[error("no answer from {gateway}: {cause}")]
    Unreachable { gateway: String, cause: String, outcome: Outcome },
    /// The call succeeded, but its result is not of the type that was asked for.
    #[error("cannot read the reply: {0}")]
    BadReply(String),
    /// A setting or an argument is unusable. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    /// Whether the call may have been applied, counting every attempt that was made.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Problem(problem) => problem.outcome,
            Self::Unreachable { outcome, .. } => *outcome,
            Self::BadReply(_) => Outcome::Unknown,
            Self::Invalid(_) => Outcome::NotApplied,
        }
    }

    /// The cluster's own account of the error, if it gave one.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Problem(problem) => Some(problem),
            _ => None,
        }
    }

    /// The code with which the object's handler refused the call, such as `taken`.
    pub fn refusal(&self) -> Option<&str> {
        let refused = self.problem().filter(|problem| problem.status == Problem::REFUSED);
        refused.map(|problem| problem.code.as_str()).filter(|&code| code != Problem::FREE_FORM)
    }

    /// Whether the same request may fare better later.
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Unreachable { .. }) || self.problem().is_some_and(|it| it.retryable)
    }

    /// Whether the attempt did nothing but fetch the cluster's time.
    pub(crate) fn is_stale_stamp(&self) -> bool {
        self.problem()
            .is_some_and(|it| it.status == Problem::STALE_STAMP && it.code == "stale_stamp")
    }

    /// Accounts for an earlier attempt that may have been applied.
    pub(crate) fn after_doubt(mut self) -> Self {
        match &mut self {
            Self::Problem(problem) => problem.outcome = Outcome::Unknown,
            Self::Unreachable { outcome, .. } => *outcome = Outcome::Unknown,
            Self::BadReply(_) | Self::Invalid(_) => {}
        }
        self
    }

    /// For a failure to connect, however that ended.
    pub(crate) fn before_sending(mut self) -> Self {
        if let Self::Unreachable { outcome, .. } = &mut self {
            *outcome = Outcome::NotApplied;
        }
        self
    }

    /// Accounts for other attempts or calls under the same key. A refusal is the answer that the
    /// object has recorded under it, so it speaks for them all. No other error says anything of them.
    pub(crate) fn among_keyed_attempts(self) -> Self {
        if self.refusal().is_some() { self } else { self.after_doubt() }
    }

    pub(crate) fn unreachable(
        gateway: &str,
        error: &(dyn std::error::Error + 'static),
        outcome: Outcome,
    ) -> Self {
        let root = std::iter::successors(Some(error), |error| error.source()).last();
        let cause = root.unwrap_or(error).to_string();
        Self::Unreachable { gateway: gateway.to_owned(), cause, outcome }
    }

    /// The connection ended, or fell silent, after the request may have been sent.
    pub(crate) fn lost(gateway: &str, cause: &str) -> Self {
        let (gateway, cause) = (gateway.to_owned(), cause.to_owned());
        Self::Unreachable { gateway, cause, outcome: Outcome::Unknown }
    }

    /// Something answered in a node's place, and may have passed the request on as well.
    pub(crate) fn foreign(gateway: &str, status: StatusCode, body: &[u8]) -> Self {
        let (status, text) = (status.as_u16(), excerpt(body));
        Self::lost(gateway, &format!("something that is not a node answered {status}: {text:?}"))
    }

    /// What a gateway that cannot reach a watch's object would say to a call of it.
    pub(crate) fn stalled() -> Self {
        Self::from(Problem {
            status: Problem::UNAVAILABLE,
            code: "unavailable".to_owned(),
            detail: "the gateway cannot reach the object".to_owned(),
            retryable: true,
            outcome: Outcome::NotApplied,
            version: None,
            retry_after: None,
            elsewhere: None,
        })
    }

    pub(crate) fn bad_reply(error: serde_json::Error) -> Self {
        Self::BadReply(error.to_string())
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self::Problem(Box::new(problem))
    }
}
