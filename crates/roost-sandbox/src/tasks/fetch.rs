//! `fetch`. The sandbox has no sockets: it hands each request to whatever loaded the app.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use roost_sdk::EffectError;
use roost_sdk::limits::RESULT_BYTES;
use serde::Deserialize;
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

    /// From an array of names and values in turn.
    pub fn read(js: &mut Js, list: Value) -> Result<Self> {
        let (mut headers, mut bytes) = (Vec::new(), 0);
        for nth in 0..js.length(list)? / 2 {
            js.burn_fuel()?;
            let (name, value) = (js.item(list, 2 * nth)?, js.item(list, 2 * nth + 1)?);
            let (name, value) = (js.lossy_text(name)?, js.lossy_text(value)?);
            bytes += name.len() + value.len();
            ensure!(bytes <= RESULT_BYTES, "headers may take {RESULT_BYTES} bytes");
            headers.push((name, value));
        }
        Ok(Self(headers))
    }

    pub fn data_of(headers: &HeaderMap) -> Data {
        let pair = |(name, value): (&HeaderName, &HeaderValue)| {
            let value = String::from_iter(value.as_bytes().iter().map(|&it| char::from(it)));
            Data::Array(vec![Data::Text(name.as_str().into()), Data::Text(value)])
        };
        Data::Array(headers.iter().map(pair).collect())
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
    let body = js.contents(body)?;
    let mut operations = scope.operations.borrow_mut();
    operations.count_sent(head.len() + body.len())?;
    let hosts = &scope.program.description.hosts;
    // The host is told of it during the run, since a fetch may outlast that.
    let sending = (|| {
        let RequestHead { method, url, headers } = serde_json::from_slice(&head)?;
        let mut request = Request::builder().method(&*method).uri(url).body(body.into())?;
        *request.headers_mut() = headers.parse()?;
        let host = request.uri().host().unwrap_or_default();
        let is_listed = hosts.iter().any(|it| it.eq_ignore_ascii_case(host));
        ensure!(is_listed, "the app's `hosts` do not list `{host}`");
        if let Some(edge) = scope.edge.as_ref().filter(|_| !request.method().is_safe()) {
            edge.note_outside_write();
        }
        Ok(scope.fetch.fetch(request))
    })();
    let exchange = async move {
        let response = sending?.await.map_err(wasmtime::Error::from_boxed)?;
        let response = coding::decode(response);
        let status = response.status();
        let reason = status.canonical_reason().map_or(Data::Null, |it| Data::Text(it.into()));
        let head = Data::Map(vec![
            ("status".into(), Data::Int(status.as_u16().into())),
            ("statusText".into(), reason),
            ("headers".into(), Headers::data_of(response.headers())),
        ]);
        Ok(vec![Data::Absent, head, Data::Bytes(response.into_body())])
    };
    let failed = |error: wasmtime::Error| vec![Data::Text(format!("{error:#}"))];
    operations.start_fetch(async move { exchange.await.unwrap_or_else(failed) })
}
