//! Requests other than calls of objects: those to an app's routes, and admin calls.

use std::borrow::Cow;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Method};
use percent_encoding::utf8_percent_encode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::retry::{Repeat, Retries};
use super::route_versions::RouteVersions;
use crate::call::{ESCAPED, encode};
use crate::gateways::Gateway;
use crate::transport::http::READ;
use crate::transport::provenance::Form;
use crate::transport::time_to_upload;
use crate::{Client, Error, json};

/// A route's handler has 30 s. A copy that was sent sooner would run a slow one twice.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(32);

/// What a request asks for beside its answer.
#[derive(Clone, Copy)]
enum Wish<'a> {
    Nothing,
    Once(&'a str),
    Snapshots,
}

impl Client {
    /// Makes any JSON request. `()` stands for no body, either way.
    ///
    /// A request that may write is repeated only if it was certainly not applied, since only its caller
    /// knows whether the route's handler takes a key. The exception is a `PUT` or `DELETE` of Roost's own.
    pub async fn request<R: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, Error> {
        read(&self.request_bytes(method, path, body).await?)
    }

    /// Like [`Client::request`], for a response that is not JSON.
    pub async fn request_bytes(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Bytes, Error> {
        // Without a key, a repeat or a late copy could undo a write that came in between.
        let is_keyed =
            Form::of_path(path) == Form::Api && method.is_idempotent() && !method.is_safe();
        let key = is_keyed.then(|| self.0.keys.unique());
        self.send(method, path, body, key.as_deref().map_or(Wish::Nothing, Wish::Once)).await
    }

    /// Like [`Client::request`], but repeated under this `Idempotency-Key` until it is answered. The
    /// route's handler must pass the key on to its writes.
    pub async fn request_once<R: DeserializeOwned>(
        &self,
        key: &str,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, Error> {
        read(&self.send(method, path, body, Wish::Once(key)).await.map_err(Error::after_doubt)?)
    }

    /// A `GET` of a route, whose handler may then read nearby copies. Those are at most 2 s stale, and
    /// never behind what this client has seen: if one is, the request is sent again, for the owners.
    pub async fn request_snapshot<R: DeserializeOwned>(&self, path: &str) -> Result<R, Error> {
        if self.session().may_ask_route_for_copies(Instant::now().into_std()) {
            let (answer, seen) = self.ask(Method::GET, path, &(), Wish::Snapshots).await;
            if answer.as_ref().is_err_and(Error::is_passing) || self.take_in(&seen, false) {
                return read(&answer?);
            }
        }
        self.request(Method::GET, path, &()).await
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
        wish: Wish<'_>,
    ) -> Result<Bytes, Error> {
        let may_write = !matches!(method, Method::GET | Method::HEAD);
        let (answer, seen) = self.ask(method, path, body, wish).await;
        self.take_in(&seen, may_write);
        answer
    }

    /// Says whether none of the versions was behind the session.
    fn take_in(&self, seen: &RouteVersions, may_write: bool) -> bool {
        self.session().observe_route(seen, may_write, Instant::now().into_std())
    }

    /// Also gives what the handler saw for its last answer.
    async fn ask(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
        wish: Wish<'_>,
    ) -> (Result<Bytes, Error>, RouteVersions) {
        let body = match encode(body) {
            Ok(body) => body,
            Err(error) => return (Err(error), RouteVersions::default()),
        };
        let (http, form, seen) = (&self.0.http, Form::of_path(path), &Mutex::new(None));
        let last_seen = || seen.lock().expect("nothing panics under this lock");
        let path = &*if form == Form::Route { guarded(path) } else { path.into() };
        let (method, body) = (&method, body.as_deref());
        let key = if let Wish::Once(key) = wish { Some(key) } else { None };
        let is_stamped = key.is_some() || form == Form::Route && !method.is_safe();
        let attempt = |gateway| async move {
            let Gateway { endpoint, .. }: &Gateway = gateway;
            let head = if is_stamped && !method.is_safe() {
                http.ask_time_before(endpoint, body).await?;
                http.write_head(method.clone(), endpoint, path.into(), key, None, None)
            } else {
                http.head(method.clone(), endpoint, path)
            };
            let head = match wish {
                Wish::Snapshots => head.with(&READ, HeaderValue::from_static("snapshot")),
                Wish::Nothing | Wish::Once(_) => head,
            };
            let mut answer = http.ask(endpoint, head.finish(body)?, form).await?;
            *last_seen() = answer.head.seen.take();
            answer.into_reply()
        };
        let repeat = match method.is_safe() || key.is_some() {
            true => Repeat::Idempotent,
            false => Repeat::OnlyIfNotApplied,
        };
        let retries =
            Retries::new(&self.0, 0, repeat).uploading(body.map_or(0, |it| it.get().len()));
        // An admin's call may take all of the client's patience.
        let limit = match form {
            Form::Route => ROUTE_TIMEOUT + time_to_upload(body.map_or(0, |it| it.get().len())),
            _ => self.0.patience,
        };
        let answer = self.retrying_by(retries, limit, attempt).await.map(|it| it.body);
        (answer, RouteVersions::parse(last_seen().as_deref().unwrap_or_default()))
    }
}

/// Repeats a route's path in its query, if a proxy that unescapes and tidies it would change its meaning.
fn guarded(target: &str) -> Cow<'_, str> {
    let (path, sign) = target.split_once('?').map_or((target, '?'), |(path, _)| (path, '&'));
    let plain = path.to_ascii_lowercase().replace("%2e", ".");
    let has_dots = plain.split('/').any(|part| matches!(part, "." | ".."));
    match has_dots || plain.contains("%2f") || plain.contains("//") {
        true => format!("{target}{sign}roost-path={}", utf8_percent_encode(path, ESCAPED)).into(),
        false => target.into(),
    }
}

fn read<R: DeserializeOwned>(reply: &[u8]) -> Result<R, Error> {
    json::read(if reply.is_empty() { b"null" } else { reply })
}
