//! Tells a node's answer from that of a proxy or a waiting room in its place, which is no answer.
//!
//! A node's errors have a form that nothing else has. Any other answer needs the node's `Roost-Time`,
//! unless the way to its gateway drops that header. A call's success needs its own form too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::head::Head;
use super::http::{Endpoint, Http};
use super::response::Whole;
use crate::{Error, Problem};

/// Every node refuses it, and every proxy that passes calls passes it.
const NO_OBJECT: &str = "/v1/objects/-/-/-/-";

/// What a node answers a request with, if not with a problem.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    /// A result and a version.
    Call,
    /// Any success, at another path under `/v1/`.
    Api,
    /// Anything at all. Release 0.4.0 sends no `Roost-Time` with it.
    Route,
}

impl Form {
    pub fn of_path(path: &str) -> Self {
        if path.starts_with("/v1/") { Self::Api } else { Self::Route }
    }

    fn fits(self, Whole { head, body }: &Whole) -> bool {
        #[derive(Deserialize)]
        #[expect(dead_code, reason = "only their presence counts")]
        struct Success {
            result: IgnoredAny,
            version: u64,
        }
        match self {
            Self::Call => {
                head.status.is_success()
                    && body.trim_ascii_start().starts_with(b"{")
                    && serde_json::from_slice::<Success>(body).is_ok()
            }
            Self::Api => head.status.is_success(),
            Self::Route => true,
        }
    }
}

/// Whether `Roost-Time` is known to come from a gateway.
#[derive(Default)]
pub(crate) struct PassesTime(AtomicBool);

impl PassesTime {
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }
}

impl Http {
    /// For an answer that is not a problem.
    pub(super) async fn require_from_node(
        &self,
        gateway: &Endpoint,
        form: Form,
        answer: &Whole,
    ) -> Result<(), Error> {
        let is_timed = answer.head.time.is_some();
        match form.fits(answer) && (is_timed || self.may_lack_time(gateway, form).await?) {
            true => Ok(()),
            false => Err(Error::foreign(&gateway.url, answer.head.status, &answer.body)),
        }
    }

    /// A call's form must do until the header has been seen. Otherwise a node's refusal shows how things are.
    pub(super) async fn may_lack_time(
        &self,
        gateway: &Endpoint,
        form: Form,
    ) -> Result<bool, Error> {
        if form == Form::Call && !gateway.passes_time.0.load(Relaxed) {
            return Ok(true);
        }
        let refusal = Box::pin(self.refusal_at(gateway)).await.map_err(Error::after_doubt)?;
        let Some(head) = refusal else { return Ok(false) };
        gateway.passes_time.0.store(head.time.is_some(), Relaxed);
        Ok(head.time.is_none() || form == Form::Route && !head.times_routes)
    }

    /// `None` unless a node answers.
    pub async fn is_healthy(&self, gateway: &Endpoint) -> Option<bool> {
        let answer = self.get(gateway, "/healthz").await.ok()?;
        let is_healthy = answer.head.status.is_success();
        if !(is_healthy && answer.body == "ok\n" || answer.problem().is_some()) {
            // A proxy may keep this path for itself.
            self.refusal_at(gateway).await.ok()??;
        }
        Some(is_healthy)
    }

    /// The node's error, if a `GET` of the path meets one.
    pub(super) async fn problem_at(&self, gateway: &Endpoint, path: &str) -> Option<Problem> {
        self.get(gateway, path).await.ok()?.problem()
    }

    async fn get(&self, gateway: &Endpoint, path: &str) -> Result<Whole, Error> {
        self.send_probe(gateway, self.head(Method::GET, gateway, path).finish(None)?).await
    }

    /// Asks for what only a node would say, and gives its head if it comes.
    async fn refusal_at(&self, gateway: &Endpoint) -> Result<Option<Head>, Error> {
        let answer = self.get(gateway, NO_OBJECT).await?;
        Ok(answer.problem().map(|_| answer.head))
    }
}
