//! A response as it arrives, in either version of HTTP.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::Instant;

use super::head::Head;
use super::http::Endpoint;
use super::http2;
use crate::call::RawReply;
use crate::{Error, Outcome, Problem};

pub(crate) struct Response {
    pub head: Head,
    body: Body,
}

/// A response that has been read to its end, from whomever.
pub(crate) struct Whole {
    pub head: Head,
    pub body: Bytes,
}

pub(crate) enum Body {
    Http1(Incoming),
    Http2(http2::Stream),
}

impl Response {
    pub fn new(head: Head, body: Body) -> Self {
        Self { head, body }
    }

    /// The next part of the body, or `None` at its end.
    pub async fn chunk(&mut self, gateway: &str) -> Result<Option<Bytes>, Error> {
        let broken = |error: &(dyn std::error::Error + 'static)| {
            Error::unreachable(gateway, error, Outcome::Unknown)
        };
        match &mut self.body {
            Body::Http1(body) => {
                let frame = body.frame().await.transpose().map_err(|error| broken(&error))?;
                Ok(frame.and_then(|frame| frame.into_data().ok()))
            }
            Body::Http2(body) => body.chunk().await.map_err(|error| broken(&error)),
        }
    }

    /// Notes that an answer or an event has come to its end.
    pub fn on_whole_message(&self) {
        if let Body::Http2(body) = &self.body {
            body.on_whole_message();
        }
    }

    pub async fn finish(mut self, gateway: &Endpoint) -> Result<Whole, Error> {
        gateway.elsewhere.hear(self.head.elsewhere.as_deref());
        let began = Instant::now();
        // Most bodies come in one part, which is then neither copied nor listed.
        let (mut first, mut rest) = (None, Vec::new());
        while let Some(chunk) = self.chunk(&gateway.url).await? {
            gateway.trickle.on_part(began);
            if first.is_none() { first = Some(chunk) } else { rest.push(chunk) }
        }
        self.on_whole_message();
        let mut body = first.unwrap_or_default();
        if !rest.is_empty() {
            rest.insert(0, body);
            body = rest.concat().into();
        }
        if let Some(problem) = self.head.problem.take().filter(|_| body.is_empty()) {
            body = problem.into();
        }
        Ok(Whole { head: self.head, body })
    }
}

impl Whole {
    /// `None` unless it is an error in the cluster's format.
    pub fn problem(&self) -> Option<Problem> {
        Problem::of_node(self.head.status, &self.body).map(|it| self.with_retry_after(it))
    }

    pub fn into_reply(self) -> Result<RawReply, Error> {
        match (self.problem(), self.head.status) {
            (Some(problem), _) => Err(problem.into()),
            (None, status) if status.is_success() => {
                Ok(RawReply { body: self.body, owner: self.head.owner })
            }
            (None, status) => {
                Err(self.with_retry_after(Problem::of_handler(status, &self.body)).into())
            }
        }
    }

    fn with_retry_after(&self, problem: Problem) -> Problem {
        let retry_after = self.head.retry_after_seconds.map(|it| Duration::from_secs(it.into()));
        Problem { retry_after, ..problem }
    }
}
