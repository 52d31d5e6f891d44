//! Tells a node's answer from that of a proxy or a waiting room in its place, which is no answer.
//!
//! An answer must echo a word that was made up for its request. A route's has no other sign. Roost's own
//! answers have a form too, so they may lack the echo once a node's refusal has come that way without one,
//! as through a proxy that rewrites headers. A success then needs `Roost-Time`, unless the refusal lacked that too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::Method;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::head::Head;
use super::http::{Endpoint, Http};
use super::request::Request;
use super::response::Whole;
use crate::{Error, Problem};

/// Every node refuses what is under it, and every proxy that passes calls passes that.
const NO_OBJECT: &str = "/v1/objects/-/-/-";

/// What a node answers a request with, if not with a problem.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    /// A result and a version.
    Call,
    /// Any success, at another path under `/v1/`.
    Api,
    /// Its health or its metrics. Release 0.5.0, which commands ask during an upgrade, echoes nothing there.
    Probe,
    /// Anything at all.
    Route,
}

impl Form {
    pub fn of_path(path: &str) -> Self {
        match path {
            "/healthz" | "/readyz" | "/metrics" => Self::Probe,
            _ if path.starts_with("/v1/") => Self::Api,
            _ => Self::Route,
        }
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
            Self::Probe | Self::Route => true,
        }
    }
}

/// What a node's answers have been seen to lack on the way from one gateway.
#[derive(Default)]
pub(crate) struct Way {
    lacks_echo: AtomicBool,
    lacks_time: AtomicBool,
}

impl Way {
    /// Threads share the flag, so it is written only if it changes.
    fn rule_out(lack: &AtomicBool) {
        if lack.load(Relaxed) {
            lack.store(false, Relaxed);
        }
    }

    pub fn on_time(&self) {
        Self::rule_out(&self.lacks_time);
    }
}

impl Form {
    /// Returns the word that the answer is to echo.
    pub(super) fn ask_for_echo(self, request: &mut Request) -> Result<Option<u64>, Error> {
        match self {
            Self::Call | Self::Api => Ok(Some(request.ask_for_echo())),
            Self::Probe => Ok(None),
            Self::Route => request.ask_route_for_echo().map(Some),
        }
    }
}

impl Http {
    pub(super) async fn require_from_node(
        &self,
        gateway: &Endpoint,
        (form, word): (Form, Option<u64>),
        answer: &Whole,
    ) -> Result<(), Error> {
        let (Head { echo, time, .. }, problem) = (&answer.head, answer.problem());
        let is_from_node = match (word, problem) {
            (_, None) if !form.fits(answer) => false,
            (Some(_), _) if echo.is_some() => {
                // A route's word has come by another way than `Accept`.
                if form != Form::Route {
                    Way::rule_out(&gateway.way.lacks_echo);
                }
                *echo == word
            }
            (None, Some(_)) => true,
            // It is tried again either way, and a node under load has no time for a second question.
            (_, Some(problem)) if problem.retryable => true,
            // A node that has not read the headers cannot echo one.
            (_, Some(problem)) if problem.status == 431 => true,
            _ if form == Form::Route => false,
            (Some(_), problem) => {
                self.may_lack_echo(gateway, time.is_some() || problem.is_some()).await?
            }
            (None, None) => time.is_some() || self.may_lack_time(gateway).await?,
        };
        match is_from_node {
            true => Ok(()),
            false => Err(Error::foreign(&gateway.url, answer.head.status, &answer.body)),
        }
    }

    /// `has_other_sign` is a node's time, or the form of its errors.
    async fn may_lack_echo(&self, gateway: &Endpoint, has_other_sign: bool) -> Result<bool, Error> {
        let Way { lacks_echo, lacks_time } = &gateway.way;
        let is_usual = || lacks_echo.load(Relaxed) && (has_other_sign || lacks_time.load(Relaxed));
        Ok(is_usual() || self.try_way(gateway).await?.is_some() && is_usual())
    }

    pub(super) async fn may_lack_time(&self, gateway: &Endpoint) -> Result<bool, Error> {
        Ok(gateway.way.lacks_time.load(Relaxed)
            || self.try_way(gateway).await?.is_some_and(|head| head.time.is_none()))
    }

    /// Learns from a node's refusal, if one comes, what answers lack on this way.
    async fn try_way(&self, gateway: &Endpoint) -> Result<Option<Head>, Error> {
        let refusal = Box::pin(self.refusal_at(gateway)).await.map_err(Error::after_doubt)?;
        Ok(refusal.inspect(|head| {
            gateway.way.lacks_echo.store(head.echo.is_none(), Relaxed);
            gateway.way.lacks_time.store(head.time.is_none(), Relaxed);
        }))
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
        // No cache has an answer under a new path.
        let path = format!("{NO_OBJECT}/{:x}", fastrand::u64(..));
        let mut request = self.head(Method::GET, gateway, path).finish(None)?;
        let word = request.ask_for_echo();
        let answer = self.send_probe(gateway, request).await?;
        let is_fresh = answer.head.echo.is_none_or(|it| it == word);
        Ok(answer.problem().filter(|_| is_fresh).map(|_| answer.head))
    }
}
