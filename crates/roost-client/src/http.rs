//! Single attempts over HTTP. An error says `NotApplied` only if the request was never sent, or
//! the cluster itself said so.

use std::time::Duration;

use bytes::Bytes;
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderValue, Method, Request, Response, request};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client as Pool;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde_json::value::RawValue;
use tokio::sync::Semaphore;

use crate::call::{Call, Mode, RawReply};
use crate::{Error, Outcome, Problem, Protocol};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection is probed after this much silence, and given up after as much again.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// Beyond this many HTTP/1.1 calls wait their turn, so a stall cannot use up file descriptors.
const HTTP1_CONNECTIONS: usize = 512;

pub(crate) struct Http {
    pub connector: HttpsConnector<HttpConnector>,
    pub authorization: Option<HeaderValue>,
    pool: Pool<HttpsConnector<HttpConnector>, Full<Bytes>>,
    connections: Option<Semaphore>,
}

impl Http {
    pub fn new(
        tls: rustls::ClientConfig,
        protocol: Protocol,
        authorization: Option<HeaderValue>,
    ) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.set_keepalive(Some(KEEP_ALIVE));
        let http2 = protocol == Protocol::Http2;
        let https = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let connector = if http2 {
            https.enable_http2().wrap_connector(tcp)
        } else {
            https.enable_http1().wrap_connector(tcp)
        };
        let pool = Pool::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .http2_only(http2)
            .http2_keep_alive_interval(KEEP_ALIVE)
            .http2_keep_alive_timeout(KEEP_ALIVE)
            .build(connector.clone());
        let connections = (!http2).then(|| Semaphore::new(HTTP1_CONNECTIONS));
        Self { connector, authorization, pool, connections }
    }

    pub fn request(&self, method: Method, gateway: &str, path: &str) -> request::Builder {
        let request = Request::builder().method(method).uri([gateway, path].concat());
        match &self.authorization {
            Some(token) => request.header(AUTHORIZATION, token),
            None => request,
        }
    }

    pub fn request_for(&self, gateway: &str, call: &Call<'_>) -> Result<request::Builder, Error> {
        let path = call.path()?;
        let get = || self.request(Method::GET, gateway, &path);
        Ok(match call.mode {
            Mode::Write { key, sequence, birth_site } => {
                let post =
                    self.request(Method::POST, gateway, &path).header("idempotency-key", key);
                with(with(post, "idempotency-sequence", sequence), "roost-birth-site", birth_site)
            }
            Mode::Read => get(),
            Mode::Snapshot { min_version } => {
                with(get().header("roost-read", "snapshot"), "roost-min-version", min_version)
            }
            Mode::Watch { after } => {
                with(get().header(ACCEPT, "text/event-stream"), "last-event-id", after)
            }
        })
    }

    pub async fn call(&self, gateway: &str, call: &Call<'_>) -> Result<RawReply, Error> {
        let body = call.args.filter(|_| matches!(call.mode, Mode::Write { .. }));
        self.exchange(gateway, self.request_for(gateway, call)?, body).await
    }

    /// Sends a request and reads its whole response.
    pub async fn exchange(
        &self,
        gateway: &str,
        request: request::Builder,
        json: Option<&RawValue>,
    ) -> Result<RawReply, Error> {
        let _turn = match &self.connections {
            Some(connections) => connections.acquire().await.ok(),
            None => None,
        };
        let response = self.send(gateway, request, json).await?;
        let owner = header(response.headers(), "roost-owner");
        Ok(RawReply { owner, body: read_body(gateway, response.into_body()).await? })
    }

    /// Sends a request, and returns a successful response as soon as it begins.
    pub async fn send(
        &self,
        gateway: &str,
        request: request::Builder,
        json: Option<&RawValue>,
    ) -> Result<Response<Incoming>, Error> {
        let request = match json {
            Some(json) => request
                .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
                .body(Full::from(json.get().to_owned())),
            None => request.body(Full::default()),
        };
        let request = request.map_err(|error| Error::Invalid(format!("bad request: {error}")))?;
        let response = self.pool.request(request).await.map_err(|error| {
            let outcome = if error.is_connect() { Outcome::NotApplied } else { Outcome::Unknown };
            Error::unreachable(gateway, &error, outcome)
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let seconds = header::<u32>(response.headers(), RETRY_AFTER.as_str());
        let retry_after = seconds.map(|seconds| Duration::from_secs(seconds.into()));
        let body = read_body(gateway, response.into_body()).await?;
        Err(Problem { retry_after, ..Problem::from_response(status, &body) }.into())
    }
}

fn with<V>(request: request::Builder, name: &'static str, value: Option<V>) -> request::Builder
where
    V: TryInto<HeaderValue, Error: Into<http::Error>>,
{
    match value {
        Some(value) => request.header(name, value),
        None => request,
    }
}

fn header<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

async fn read_body(gateway: &str, body: Incoming) -> Result<Bytes, Error> {
    match body.collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) => Err(Error::unreachable(gateway, &error, Outcome::Unknown)),
    }
}
