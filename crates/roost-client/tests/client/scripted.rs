//! A gateway that follows a script.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::request::Parts;
use http::{Request, Response};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use roost_client::Client;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;

/// In a script, an answer that never comes.
pub const NEVER: (u16, String) = (0, String::new());

/// In a script, the status of a success whose body stays open.
pub const ENDLESS: u16 = 206;

/// Gives the scripted answers in order, the last one for ever, and keeps the requests.
pub struct Gateway {
    pub url: String,
    pub requests: Arc<Mutex<Vec<Parts>>>,
    /// Answers wait while this is true.
    pub frozen: watch::Sender<bool>,
}

impl Gateway {
    pub async fn start(script: Vec<(u16, String)>) -> Self {
        Self::with_heads(script, |_| &[("roost-time", "0")]).await
    }

    /// `heads` gives the headers of each answer, by its number. One that tells the time echoes too, unless
    /// it has a type of its own.
    pub async fn with_heads(
        script: Vec<(u16, String)>,
        heads: fn(usize) -> &'static [(&'static str, &'static str)],
    ) -> Self {
        let (listener, url) = listen().await;
        let requests = Arc::new(Mutex::new(Vec::new()));
        let (seen, (frozen, state)) = (requests.clone(), watch::channel(false));
        let service = hyper::service::service_fn(move |request: Request<_>| {
            let mut seen = seen.lock().unwrap();
            let (status, body) = script[seen.len().min(script.len() - 1)].clone();
            let is_healthy = status == 200 && request.uri().path() == "/healthz";
            let body = if is_healthy && body.contains("result") { "ok\n".into() } else { body };
            let heads = heads(seen.len());
            let mut response =
                heads.iter().fold(Response::builder(), |it, head| it.header(head.0, head.1));
            let has = |name| heads.iter().any(|it| it.0 == name);
            if has("roost-time") && !has("content-type") {
                response = response.header("content-type", echoing_type(&request));
            }
            seen.push(request.into_parts().0);
            let rest = stream::pending().take(usize::from(status == ENDLESS));
            let body = stream::iter([Ok::<_, Infallible>(Frame::data(Bytes::from(body)))]);
            let response = response
                .status(status)
                .header("retry-after", u16::from(status == 429))
                .body(StreamBody::new(body.chain(rest)));
            let mut state = state.clone();
            async move {
                let _ = state.wait_for(|frozen| !frozen).await;
                if status == NEVER.0 {
                    pending::<()>().await;
                }
                Ok::<_, Infallible>(response.unwrap())
            }
        });
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (server, service) = (auto::Builder::new(TokioExecutor::new()), service.clone());
                let stream = TokioIo::new(stream);
                tokio::spawn(async move { server.serve_connection(stream, service).await });
            }
        });
        Self { url, requests, frozen }
    }

    pub fn client(&self) -> Client {
        Client::builder([&self.url]).build().unwrap()
    }

    pub fn headers(&self, name: &str) -> Vec<String> {
        let header = |request: &Parts| {
            request.headers.get(name).map_or("", |value| value.to_str().unwrap()).to_owned()
        };
        self.requests.lock().unwrap().iter().map(header).collect()
    }

    /// The key and sequence of each write, without the probes.
    pub fn writes(&self) -> Vec<(String, String)> {
        let keys = self.headers("idempotency-key").into_iter();
        keys.zip(self.headers("idempotency-sequence")).filter(|(key, _)| !key.is_empty()).collect()
    }
}

/// The head of a node's answer to the request.
pub fn of_node<B>(request: &Request<B>) -> http::response::Builder {
    Response::builder().header("roost-time", "0").header("content-type", echoing_type(request))
}

fn echoing_type<B>(request: &Request<B>) -> String {
    let accept = request.headers().get("accept").map_or("", |it| it.to_str().unwrap());
    match request.uri().query().and_then(|it| it.split_once("roost-echo=")) {
        Some((_, word)) => format!("application/json; echo={word}"),
        None => format!("application/json{}", accept.strip_prefix("*/*").unwrap_or_default()),
    }
}

pub async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

pub fn success(version: u64) -> (u16, String) {
    (200, json!({"result": null, "version": version}).to_string())
}

pub fn problem(status: u16, outcome: &str) -> (u16, String) {
    let retryable = matches!(status, 429 | 503);
    let body = json!({"code": "taken", "detail": "", "retryable": retryable, "outcome": outcome});
    (status, body.to_string())
}

pub fn busy(outcome: &str) -> (u16, String) {
    let (status, body) = problem(429, outcome);
    (status, body.replace("taken", "gateway_busy"))
}

/// Moves a paused clock by a millisecond for each round of I/O, however long the machine takes.
pub fn drive_the_clock() {
    roost_client::stop_wall_clock_at(SystemTime::now());
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_micros(300));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
}

pub async fn write(client: &Client) -> u64 {
    client.object("cart", "c").call::<()>("add", &()).await.unwrap().version
}
