//! Single attempts over HTTP. An error says `NotApplied` only if the request was never sent, or
//! the cluster itself said so.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Method, Uri, header};
use http_body_util::Full;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client as Pool;
use hyper_util::client::legacy::connect::Connection as _;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use percent_encoding::utf8_percent_encode;
use roost_dns::HttpDialer;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tower_service::Service;

use super::cluster_time::ClusterTime;
use super::elsewhere::Elsewhere;
use super::fallback::Fallback;
use super::head::Head;
use super::http2::{Http2, NotTaken};
use super::line::Line;
use super::metered::Metered;
use super::provenance::{Form, Way};
use super::request::{Draft, Request};
use super::response::{Body, Response, Whole};
use super::trickle::Trickle;
use super::watch_lines::WatchLines;
use super::{KEEP_ALIVE, Transport};
use crate::call::{Call, ESCAPED, Mode, RawReply};
use crate::moment::Moment;
use crate::{Error, Outcome, Problem, Protocol};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Beyond this many HTTP/1.1 calls wait their turn, so a stall cannot use up file descriptors.
const HTTP1_CONNECTIONS: usize = 512;
/// A larger write is not sent just to be refused with the time.
const SMALL_WRITE_BYTES: usize = 16 << 10;
/// A proxy ends a connection after so many requests, and a burst can use up the next ones too.
const MAX_RESENDS: usize = 4;
/// Room for the usual key, sequence and stamp.
const WRITE_QUERY_BYTES: usize = 128;

static ACCEPT: HeaderName = header::ACCEPT;
static AUTHORIZATION: HeaderName = header::AUTHORIZATION;
static KEY: HeaderName = HeaderName::from_static("idempotency-key");
static SEQUENCE: HeaderName = HeaderName::from_static("idempotency-sequence");
static STAMP: HeaderName = HeaderName::from_static("roost-stamp");
static BIRTH_SITE: HeaderName = HeaderName::from_static("roost-birth-site");
pub(crate) static REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
static PATH: HeaderName = HeaderName::from_static("roost-path");
pub(crate) static READ: HeaderName = HeaderName::from_static("roost-read");
static MIN_VERSION: HeaderName = HeaderName::from_static("roost-min-version");

/// Which of a gateway's HTTP/2 connections a request takes.
#[derive(Clone, Copy)]
enum Traffic {
    Calls,
    Watches,
}

type Connector = HttpsConnector<HttpDialer>;

/// Where requests go, and the HTTP/2 connections that they share.
pub(crate) struct Endpoint {
    /// With no slash at the end.
    pub url: String,
    parsed_url: Uri,
    pub trickle: Arc<Trickle>,
    pub elsewhere: Arc<Elsewhere>,
    pub(super) way: Way,
    calls: Line<Http2>,
    watches: WatchLines,
    fallback: Fallback,
}

impl Endpoint {
    pub fn new(url: String) -> Self {
        let (trickle, elsewhere, way, calls, watches, fallback) = Default::default();
        let parsed_url = url.parse().expect("gateway URLs are checked when the client is built");
        Self { url, parsed_url, trickle, elsewhere, way, calls, watches, fallback }
    }

    /// A proxy may serve the gateway under a path of its own.
    fn target_of(&self, path: impl Into<String>) -> String {
        match self.parsed_url.path() {
            "/" => path.into(),
            prefix => [prefix, &path.into()].concat(),
        }
    }
}

pub(crate) struct Http {
    pub authorization: Option<HeaderValue>,
    pub time: Arc<ClusterTime>,
    http2_connector: Connector,
    /// Offers only HTTP/1.1 in the TLS handshake, as a WebSocket needs.
    http1_connector: Connector,
    http1: Http1,
    protocol: Protocol,
}

struct Http1 {
    pool: Pool<Connector, Full<Bytes>>,
    connections: Semaphore,
}

impl Http {
    pub fn new(
        tls: rustls::ClientConfig,
        protocol: Protocol,
        authorization: Option<HeaderValue>,
    ) -> Self {
        let tcp = HttpDialer { patience: CONNECT_TIMEOUT, keep_alive: Some(KEEP_ALIVE) };
        let https = |tls| HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        // A proxy ends a handshake that offers nothing which it speaks.
        let http2_connector = match protocol {
            Protocol::Auto => https(tls.clone()).enable_all_versions().wrap_connector(tcp),
            _ => https(tls.clone()).enable_http2().wrap_connector(tcp),
        };
        let http1_connector = https(tls).enable_http1().wrap_connector(tcp);
        let http1 = Http1 {
            pool: Pool::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .build(http1_connector.clone()),
            connections: Semaphore::new(HTTP1_CONNECTIONS),
        };
        let time = Arc::default();
        Self { authorization, time, http2_connector, http1_connector, http1, protocol }
    }

    pub async fn connect_for_socket(&self, gateway: &str) -> Result<Transport, Error> {
        connect(self.http1_connector.clone(), gateway).await
    }

    pub fn head(&self, method: Method, gateway: &Endpoint, path: impl Into<String>) -> Draft {
        let path = path.into();
        let repeated = fragile_path(&path).map(String::from);
        let head =
            Draft::new(method, gateway.target_of(path)).with_changing(&PATH, repeated.as_deref());
        match &self.authorization {
            Some(token) => head.with(&AUTHORIZATION, token.clone()),
            None => head,
        }
    }

    /// The head of one try of a write, which applies once if it has a key.
    ///
    /// The query repeats each header, since a proxy may drop those that it does not know.
    pub fn write_head(
        &self,
        method: Method,
        gateway: &Endpoint,
        mut path: String,
        key: Option<&str>,
        sequence: Option<u64>,
        birth_site: Option<&str>,
    ) -> Draft {
        let mut digits = [itoa::Buffer::new(); 2];
        let [stamp, number] = &mut digits;
        let (stamp, sequence) =
            (stamp.format(self.time.stamp()), sequence.map(|it| number.format(it)));
        let fields = [
            (&KEY, "roost-key=", key),
            (&SEQUENCE, "roost-sequence=", sequence),
            (&STAMP, "roost-stamp=", Some(stamp)),
            (&BIRTH_SITE, "roost-birth-site=", birth_site),
        ];
        path.reserve(WRITE_QUERY_BYTES);
        let mut separator = if path.contains('?') { "&" } else { "?" };
        for (_, parameter, value) in fields {
            let Some(value) = value else { continue };
            path.extend([std::mem::replace(&mut separator, "&"), parameter]);
            path.extend(utf8_percent_encode(value, ESCAPED));
        }
        if let Some(repeated) = fragile_path(&path) {
            path += &format!("&roost-path={}", utf8_percent_encode(repeated, ESCAPED));
        }
        let head = self.head(method, gateway, path);
        fields.into_iter().fold(head, |head, (name, _, value)| head.with_changing(name, value))
    }

    /// Has an empty request refused for want of the time, in place of a large write.
    pub async fn ask_time_before(
        &self,
        gateway: &Endpoint,
        body: Option<&RawValue>,
    ) -> Result<(), Error> {
        if body.is_none_or(|it| it.get().len() <= SMALL_WRITE_BYTES) || self.time.now().is_some() {
            return Ok(());
        }
        let head = self.head(Method::GET, gateway, "/v1/time").with(&STAMP, 0.into());
        match Box::pin(self.round_trip(gateway, head.finish(None)?)).await?.problem() {
            Some(problem) if problem.retryable => Err(problem.into()),
            // A proxy may not pass this path. The write itself is then refused with the time.
            _ => Ok(()),
        }
    }

    pub fn request_for(&self, gateway: &Endpoint, call: &Call<'_>) -> Result<Request, Error> {
        let (method, path, body) = call.over_http();
        let head = match call.mode {
            Mode::Write { key, sequence, birth_site } => {
                self.write_head(method, gateway, path, Some(key), sequence, birth_site)
            }
            Mode::Read => self.head(method, gateway, path),
            Mode::Snapshot { min_version } => {
                let mut digits = itoa::Buffer::new();
                let min_version = min_version.map(|it| digits.format(it));
                let head = self.head(method, gateway, path);
                let head = head.with_changing(&MIN_VERSION, min_version);
                head.with(&READ, HeaderValue::from_static("snapshot"))
            }
            Mode::Watch => self.head(method, gateway, path).with(
                &ACCEPT,
                HeaderValue::from_static(
                    "text/event-stream; heartbeats=on; differences=on; renewals=on",
                ),
            ),
        };
        head.with_changing(&REQUEST_ID, call.trace).finish(body)
    }

    /// Sends a request and reads a node's whole response, which is an error unless it is a success.
    pub async fn exchange(
        &self,
        gateway: &Endpoint,
        request: Request,
        form: Form,
    ) -> Result<RawReply, Error> {
        self.ask(gateway, request, form).await?.into_reply()
    }

    /// The same, but gives an error as the node has sent it.
    pub async fn ask(
        &self,
        gateway: &Endpoint,
        mut request: Request,
        form: Form,
    ) -> Result<Whole, Error> {
        let word = form.ask_for_echo(&mut request)?;
        let answer = self.round_trip(gateway, request).await?;
        self.require_from_node(gateway, (form, word), &answer).await?;
        Ok(answer)
    }

    async fn round_trip(&self, gateway: &Endpoint, request: Request) -> Result<Whole, Error> {
        let connection = self.http2(Traffic::Calls, gateway).await?;
        let _turn = match connection {
            Some(_) => None,
            None => self.http1.connections.acquire().await.ok(),
        };
        let response = self.send_on((Traffic::Calls, connection), gateway, request).await?;
        if let Some(time) = response.head.time {
            gateway.way.on_time();
            self.time.hear(time);
        }
        let answer = response.finish(gateway).await?;
        if answer.problem().is_some_and(|it| it.status == Problem::STALE_STAMP)
            && let Ok(correction) = serde_json::from_slice(&answer.body)
        {
            self.time.correct(correction);
        }
        Ok(answer)
    }

    /// It tests the connection of the calls, unless it might wait behind an upload there.
    pub(super) async fn send_probe(
        &self,
        gateway: &Endpoint,
        request: Request,
    ) -> Result<Whole, Error> {
        let is_uploading = gateway.calls.usable().is_some_and(|it| it.may_be_uploading());
        let kind = if is_uploading { Traffic::Watches } else { Traffic::Calls };
        let connection = (kind, self.http2(kind, gateway).await?);
        self.send_on(connection, gateway, request).await?.finish(gateway).await
    }

    /// Returns a response that never ends as soon as it begins, and when the request left.
    pub async fn send_among_watches(
        &self,
        gateway: &Endpoint,
        request: Request,
    ) -> Result<(Moment, Response), Error> {
        let connection = (Traffic::Watches, self.http2(Traffic::Watches, gateway).await?);
        Ok((Moment::now(), self.send_on(connection, gateway, request).await?))
    }

    /// `None` if requests go by HTTP/1.1. That is settled before any is sent, so none is sent twice.
    async fn http2(&self, kind: Traffic, gateway: &Endpoint) -> Result<Option<Http2>, Error> {
        if matches!(self.protocol, Protocol::Http1 | Protocol::WebSocket)
            || gateway.fallback.is_on()
        {
            return Ok(None);
        }
        let connection = match kind {
            Traffic::Calls => gateway.calls.get(|| self.open_http2(gateway)).await,
            Traffic::Watches => Box::pin(gateway.watches.get(self.open_http2(gateway))).await,
        };
        match connection {
            Err(_) if gateway.fallback.is_on() => Ok(None),
            connection => connection.map(Some),
        }
    }

    async fn open_http2(&self, gateway: &Endpoint) -> Result<Http2, Error> {
        let Endpoint { url, trickle, fallback, .. } = gateway;
        let unreachable = |error: &io::Error| Error::unreachable(url, error, Outcome::NotApplied);
        // Another call has found that out while this one waited for its turn to connect.
        if fallback.is_on() {
            return Err(unreachable(&io::ErrorKind::Unsupported.into()));
        }
        let transport = connect(self.http2_connector.clone(), url).await?;
        let may_lack_http2 = self.protocol == Protocol::Auto && !has_agreed_on_http2(&transport);
        let opened = Http2::open(Metered::new(transport, trickle.clone()), may_lack_http2).await;
        match &opened {
            Ok(_) => fallback.on_http2(),
            Err(error) if may_lack_http2 => fallback.on_failed_greeting(error),
            Err(_) => {}
        }
        opened.map_err(|error| unreachable(&error))
    }

    /// A request that `http2` does not take goes on the next connection of that `kind`.
    async fn send_on(
        &self,
        (kind, mut http2): (Traffic, Option<Http2>),
        gateway: &Endpoint,
        request: Request,
    ) -> Result<Response, Error> {
        let (Endpoint { url, parsed_url, .. }, mut resends) = (gateway, 0..MAX_RESENDS);
        while let Some(connection) = http2 {
            let error = match connection.send(parsed_url, &request).await {
                Ok((head, body)) => return Ok(Response::new(head, Body::Http2(body))),
                Err(error) => error,
            };
            if !error.get_ref().is_some_and(|it| it.is::<NotTaken>()) {
                return Err(Error::unreachable(url, &error, Outcome::Unknown));
            }
            if resends.next().is_none() {
                return Err(Error::unreachable(url, &error, Outcome::NotApplied));
            }
            http2 = Box::pin(self.http2(kind, gateway)).await?;
        }
        let response = self.http1.pool.request(request.for_http1(parsed_url)).await;
        let response = response.map_err(|error| {
            let outcome = if error.is_connect() { Outcome::NotApplied } else { Outcome::Unknown };
            Error::unreachable(url, &error, outcome)
        })?;
        Ok(Response::new(Head::of(&response), Body::Http1(response.into_body())))
    }
}

/// The path of a target of Roost's own, if a proxy that unescapes and tidies it would change its meaning.
fn fragile_path(target: &str) -> Option<&str> {
    let path = target.split('?').next().filter(|it| it.starts_with("/v1/") && it.contains('%'))?;
    (path.contains("%2F") || path.contains("/%2E")).then_some(path)
}

fn has_agreed_on_http2(transport: &Transport) -> bool {
    transport.inner().connected().is_negotiated_h2()
}

async fn connect(mut connector: Connector, gateway: &str) -> Result<Transport, Error> {
    let address = gateway.parse().expect("gateway URLs are checked when the client is built");
    let stream = connector.call(address).await.map(TokioIo::new);
    stream.map_err(|error| Error::unreachable(gateway, &*error, Outcome::NotApplied))
}
