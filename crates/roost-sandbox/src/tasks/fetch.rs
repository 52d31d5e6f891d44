//! `fetch`. The sandbox has no sockets: it hands each request to whatever loaded the app.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use roost_sdk::EffectError;
use serde::Deserialize;
use serde_json::json;
use wasmtime::{Result, ensure};

use super::{TaskScope, coding};
use crate::types::{Data, Type};
use crate::vm::{Arguments, Js, Value};

/// Makes an app's HTTP requests. Each is for a host that the app lists. This decides which addresses
/// they may reach, and how large an answer may be.
pub trait Fetch: Send + Sync {
    /// An error rejects the promise of `fetch` with a `TypeError`. An abort drops the future.
    fn fetch(
        &self,
        request: Request<Bytes>,
    ) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>>;
}

/// Refuses every request.
pub struct NoFetch;

impl Fetch for NoFetch {
    fn fetch(&self, _: Request<Bytes>) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>> {
        Box::pin(async { Err("this app may make no requests".into()) })
    }
}

/// As in the Fetch standard, each character of a value stands for one byte.
#[derive(Deserialize)]
pub struct Headers(Vec<(String, String)>);

impl Headers {
    pub fn parse(self) -> Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for (name, value) in self.0 {
            let value = value.chars().map(u8::try_from).collect::<Result<Vec<_>, _>>()?;
            headers.try_append(HeaderName::try_from(name)?, HeaderValue::try_from(value)?)?;
        }
        Ok(headers)
    }

    pub fn json_of(headers: &HeaderMap) -> serde_json::Value {
        let text = |value: &HeaderValue| {
            String::from_iter(value.as_bytes().iter().map(|&it| char::from(it)))
        };
        headers.iter().map(|(name, value)| json!([name.as_str(), text(value)])).collect()
    }
}

#[derive(Deserialize)]
struct RequestHead {
    method: String,
    url: String,
    headers: Headers,
}

pub fn fetch(js: &mut Js, [head, body, ..]: Arguments) -> Result<Value> {
    let scope = TaskScope::of(js)?;
    let head = scope.program.take(js, Type::ANY, head, "fetch")?.to_json();
    let (body, fetcher) = (js.contents(body)?, scope.fetch.clone());
    let mut operations = scope.operations.borrow_mut();
    operations.count_sent(head.len() + body.len())?;
    let hosts = &scope.program.description.hosts;
    let exchange = async move {
        let RequestHead { method, url, headers } = serde_json::from_slice(&head)?;
        let mut request = Request::builder().method(&*method).uri(url).body(body.into())?;
        *request.headers_mut() = headers.parse()?;
        let host = request.uri().host().unwrap_or_default();
        let is_listed = hosts.iter().any(|it| it.eq_ignore_ascii_case(host));
        ensure!(is_listed, "the app's `hosts` do not list `{host}`");
        let response = fetcher.fetch(request).await.map_err(wasmtime::Error::from_boxed)?;
        let response = coding::decode(response);
        let (status, headers) = (response.status(), Headers::json_of(response.headers()));
        let head = json!({"status": status.as_u16(), "statusText": status.canonical_reason(), "headers": headers});
        Ok(vec![Data::Absent, Data::of(head)?, Data::Bytes(response.into_body())])
    };
    let failed = |error: wasmtime::Error| vec![Data::Text(format!("{error:#}"))];
    operations.start_fetch(async move { exchange.await.unwrap_or_else(failed) })
}
