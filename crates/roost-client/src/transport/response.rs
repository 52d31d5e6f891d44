//! A response as it arrives, in either version of HTTP.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::Instant;

use super::cluster_time::Correction;
use super::head::Head;
use super::http::Endpoint;
use super::http2;
use crate::call::RawReply;
use crate::{Error, Outcome, Problem};

pub(crate) struct Response {
    pub head: Head,
    /// Once it is finished, if it refuses a stamp.
    pub correction: Option<Correction>,
    body: Body,
}

pub(crate) enum Body {
    Http1(Incoming),
    Http2(http2::Stream),
}

impl Response {
    pub fn new(head: Head, body: Body) -> Self {
        Self { head, correction: None, body }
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

    /// Reads the rest, which is an error unless the status is a success.
    pub async fn finish(&mut self, gateway: &Endpoint) -> Result<RawReply, Error> {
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
        if self.head.status.is_success() {
            return Ok(RawReply { body, owner: self.head.owner.take() });
        }
        if self.head.status == Problem::STALE_STAMP {
            self.correction = serde_json::from_slice(&body).ok();
        }
        let retry_after = self.head.retry_after_seconds.map(|it| Duration::from_secs(it.into()));
        Err(Problem { retry_after, ..Problem::from_response(self.head.status, &body) }.into())
    }
}
