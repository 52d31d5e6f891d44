//! Requests other than calls of objects: those to an app's routes, and admin calls.

use bytes::Bytes;
use http::{HeaderValue, Method};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::retry::{Repeat, Retries};
use crate::call::encode;
use crate::gateways::Gateway;
use crate::transport::http::READ;
use crate::transport::provenance::Form;
use crate::{Client, Error, json};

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
    /// may be behind what this client has seen.
    pub async fn request_snapshot<R: DeserializeOwned>(&self, path: &str) -> Result<R, Error> {
        read(&self.send(Method::GET, path, &(), Wish::Snapshots).await?)
    }

    /// One attempt may take all of the client's patience.
    async fn send(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
        wish: Wish<'_>,
    ) -> Result<Bytes, Error> {
        let (http, body, form) = (&self.0.http, encode(body)?, Form::of_path(path));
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
            http.exchange(endpoint, head.finish(body)?, form).await
        };
        let repeat = match method.is_safe() || key.is_some() {
            true => Repeat::Idempotent,
            false => Repeat::OnlyIfNotApplied,
        };
        let retries =
            Retries::new(&self.0, 0, repeat).uploading(body.map_or(0, |it| it.get().len()));
        Ok(self.retrying_by(retries, self.0.patience, attempt).await?.body)
    }
}

fn read<R: DeserializeOwned>(reply: &[u8]) -> Result<R, Error> {
    json::read(if reply.is_empty() { b"null" } else { reply })
}
