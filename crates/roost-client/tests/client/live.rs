//! A gateway that keeps the rules of a node, for one object whose feed a test moves by hand.
//! It sends none of Roost's headers, as if a proxy dropped them.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{SinkExt, StreamExt};
use http::{Method, Request, Response, StatusCode};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use roost_client::{Client, Protocol};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::scripted::{listen, of_node, problem, success};

pub const PROTOCOLS: [Protocol; 3] = [Protocol::Http1, Protocol::Auto, Protocol::WebSocket];
/// As at nginx.
pub const STREAMS: usize = 128;

/// In a feed, word that the object cannot be reached.
const STALL: u64 = 0;

type Body = StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

/// What stands before the node, and answers some requests even while that is frozen.
pub enum Proxy {
    /// It has its own 404 for every path outside `/v1/`.
    OfTheApi,
    /// It has its own 404 for every path outside `/v1/objects/`.
    OfObjects,
    /// It gives each request but a watch to another node.
    Balancer,
    /// It has lost the node, and answers each request but a watch with 502.
    CutOff,
}

pub struct Live {
    pub url: String,
    /// The owner's. Each write raises it, and each read gives it.
    pub version: AtomicU64,
    fed: AtomicU64,
    updates: broadcast::Sender<u64>,
    /// Answers and heartbeats wait while this is true.
    pub frozen: watch::Sender<bool>,
    pub proxy: OnceLock<Proxy>,
    pub watches_begun: AtomicUsize,
}

impl Live {
    /// The object and its feed are at version 1.
    pub async fn start() -> Arc<Self> {
        let (listener, url) = listen().await;
        let live = Arc::new(Self {
            url,
            version: 1.into(),
            fed: 1.into(),
            updates: broadcast::Sender::new(1024),
            frozen: Default::default(),
            proxy: OnceLock::new(),
            watches_begun: 0.into(),
        });
        let server = live.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                tokio::spawn(server.clone().serve(stream));
            }
        });
        live
    }

    pub fn client(&self, protocol: Protocol) -> Client {
        Client::builder([&self.url]).protocol(protocol).build().unwrap()
    }

    pub fn feed(&self, version: u64) {
        self.fed.store(version, SeqCst);
        let _ = self.updates.send(version);
    }

    /// Lasts until the next `feed`.
    pub fn stall(&self) {
        self.feed(STALL);
    }

    fn watch(&self) -> BoxStream<'static, u64> {
        self.watches_begun.fetch_add(1, SeqCst);
        let later = stream::unfold(self.updates.subscribe(), async |mut updates| {
            Some((updates.recv().await.ok()?, updates))
        });
        stream::iter([self.fed.load(SeqCst)]).chain(later).boxed()
    }

    async fn thawed(&self) {
        drop(self.frozen.subscribe().wait_for(|frozen| !frozen).await);
    }

    fn heartbeats(self: Arc<Self>, asked_at: Instant) -> BoxStream<'static, String> {
        let next = move |live: Arc<Self>| async move {
            sleep(Duration::from_secs(3)).await;
            live.thawed().await;
            let status = if live.fed.load(SeqCst) == STALL { "stalled" } else { "current" };
            let data = json!({"elapsed_ms": asked_at.elapsed().as_millis()});
            Some((format!(": {status}\nevent: {status}\ndata: {data}\n\n"), live))
        };
        stream::unfold(self, next).boxed()
    }

    fn call(&self, is_write: bool) -> u64 {
        self.version.fetch_add(is_write.into(), SeqCst) + u64::from(is_write)
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) {
        let mut start = [0; 14];
        let _ = stream.peek(&mut start).await;
        if start == *b"GET /v1/socket" {
            self.serve_socket(stream).await;
            return;
        }
        let mut server = auto::Builder::new(TokioExecutor::new());
        server.http2().max_concurrent_streams(STREAMS as u32);
        let service = hyper::service::service_fn(|request| self.clone().respond(request));
        let _ = server.serve_connection(TokioIo::new(stream), service).await;
    }

    async fn respond(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let is_watch = request.headers().get("accept").is_some_and(|it| it.as_bytes()[0] != b'*');
        let passed = match self.proxy.get() {
            Some(Proxy::OfTheApi) => "/v1/",
            Some(Proxy::OfObjects) => "/v1/objects/",
            Some(Proxy::Balancer | Proxy::CutOff) | None => "/",
        };
        match self.proxy.get() {
            _ if !request.uri().path().starts_with(passed) => {
                return Ok(bare(StatusCode::NOT_FOUND));
            }
            Some(Proxy::CutOff) if !is_watch => return Ok(bare(StatusCode::BAD_GATEWAY)),
            Some(Proxy::Balancer) if !is_watch => {}
            _ => self.thawed().await,
        }
        let event = |version| match version {
            STALL => ": stalled\n\n".to_owned(),
            _ => format!("data: {}\n\n", success(version).1),
        };
        let parts = match request.method() {
            _ if is_watch => {
                assert_eq!(
                    request.headers()["accept"],
                    "text/event-stream; heartbeats=on; differences=on; renewals=on"
                );
                stream::select(self.watch().map(event), self.heartbeats(Instant::now())).boxed()
            }
            method => stream::iter([success(self.call(method == Method::POST)).1]).boxed(),
        };
        let body = StreamBody::new(parts.map(|it| Ok(Frame::data(it.into()))).boxed());
        Ok(of_node(&request).body(body).unwrap())
    }

    async fn serve_socket(&self, stream: TcpStream) -> Option<()> {
        let mut socket = tokio_tungstenite::accept_async(stream).await.ok()?;
        let mut answers = stream::SelectAll::<BoxStream<'static, (Value, u64)>>::new();
        loop {
            tokio::select! {
                Some((id, version)) = answers.next() => {
                    let mut frame = json!({"id": id, "result": null, "version": version});
                    if version == STALL {
                        frame["error"] = problem(503, "not_applied").1.parse().unwrap();
                        frame["error"]["status"] = 503.into();
                    }
                    socket.send(frame.to_string().into()).await.ok()?;
                }
                message = socket.next() => {
                    let Message::Text(text) = message?.ok()? else { continue };
                    let frame: Value = text.parse().unwrap();
                    self.thawed().await;
                    let versions = match frame["op"].as_str()? {
                        "ping" => {
                            let pong = json!({"id": frame["id"]});
                            socket.send(pong.to_string().into()).await.ok()?;
                            continue;
                        }
                        "watch" => self.watch(),
                        "call" => stream::iter([self.call(frame["key"].is_string())]).boxed(),
                        _ => continue,
                    };
                    answers.push(versions.map(move |it| (frame["id"].clone(), it)).boxed());
                }
            }
        }
    }
}

fn bare(status: StatusCode) -> Response<Body> {
    let mut response = Response::new(StreamBody::new(stream::empty().boxed()));
    *response.status_mut() = status;
    response
}

/// Fails a test that would otherwise hang.
pub async fn at_last<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

pub async fn until(is_so: impl Fn() -> bool) {
    at_last(async {
        while !is_so() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
