//! A plain HTTP client that retries nothing and hides nothing.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderMap, Request};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

pub trait Io: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

#[derive(Clone)]
pub struct Client {
    pub address: SocketAddr,
    pub tls: Option<TlsConnector>,
    headers: Vec<(&'static str, String)>,
    http2: bool,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// Null unless the text is JSON.
    pub json: Value,
}

impl Reply {
    pub fn refusal(&self) -> (u16, &str) {
        (self.status, self.json["code"].as_str().unwrap_or_default())
    }

    /// Empty if there is none.
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |value| value.to_str().unwrap())
    }

    #[track_caller]
    pub fn result(&self) -> &Value {
        assert_eq!(self.status, 200, "{}", self.text);
        &self.json["result"]
    }
}

impl Client {
    pub fn new(address: SocketAddr, authority: Option<&str>) -> Self {
        let tls = authority.map(|authority| {
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
            let config = ClientConfig::builder_with_provider(roost_tls::provider())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
            Arc::new(config).into()
        });
        Self { address, tls, headers: Vec::new(), http2: false }
    }

    pub fn with(&self, name: &'static str, value: impl ToString) -> Self {
        let mut client = self.clone();
        client.headers.push((name, value.to_string()));
        client
    }

    pub fn over_http2(&self) -> Self {
        Self { http2: true, ..self.clone() }
    }

    pub async fn connect(&self) -> std::io::Result<Box<dyn Io>> {
        let socket = TcpStream::connect(self.address).await?;
        Ok(match &self.tls {
            Some(tls) => Box::new(tls.connect(self.address.ip().into(), socket).await?),
            None => Box::new(socket),
        })
    }

    /// Returns once the head of the response is in.
    pub async fn open(&self, method: &str, path: &str, body: Bytes) -> http::Response<Incoming> {
        let io = TokioIo::new(self.connect().await.unwrap());
        let mut request = Request::builder().method(method);
        for (name, value) in &self.headers {
            request = request.header(*name, value);
        }
        if self.http2 {
            let request = request.uri(format!("http://{}{path}", self.address));
            let (mut sender, connection) =
                http2::handshake(TokioExecutor::new(), io).await.unwrap();
            tokio::spawn(connection);
            sender.send_request(request.body(Full::new(body)).unwrap()).await.unwrap()
        } else {
            let request = request.uri(path).header("host", self.address.to_string());
            let (mut sender, connection) = http1::handshake(io).await.unwrap();
            tokio::spawn(connection);
            sender.send_request(request.body(Full::new(body)).unwrap()).await.unwrap()
        }
    }

    pub async fn send(&self, method: &str, path: &str, body: impl Into<Bytes>) -> Reply {
        let (head, body) = self.open(method, path, body.into()).await.into_parts();
        let text = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
        let json = serde_json::from_str(&text).unwrap_or_default();
        Reply { status: head.status.as_u16(), headers: head.headers, text, json }
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.send("GET", path, "").await
    }

    /// `call` is `ID/METHOD` of a counter.
    pub async fn call(&self, call: &str, body: impl Into<Bytes>) -> Reply {
        self.send("POST", &format!("/v1/objects/counter/{call}"), body).await
    }

    pub async fn read(&self, call: &str) -> Reply {
        self.get(&format!("/v1/objects/counter/{call}")).await
    }

    /// Returns the new total.
    pub async fn add(&self, id: &str, amount: u64) -> u64 {
        let reply = self.call(&format!("{id}/add"), format!(r#"{{"amount":{amount}}}"#)).await;
        reply.result().as_u64().unwrap()
    }

    /// Zero if the node has no such series.
    pub async fn metric(&self, series: &str) -> f64 {
        let page = self.get("/metrics").await.text;
        let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.map_or(0.0, |value| value.parse().unwrap())
    }
}
