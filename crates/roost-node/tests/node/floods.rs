//! A node that is behind refuses calls unparsed, and says all that it would have said after parsing them.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{HeaderValue, Request};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_node::config::Mode;
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

const CALLS: usize = 3000;
const PAGE: &str = "https://shop.example";
/// Once parsed, these get 404 before they can be refused as late.
const READ: &str = "/v1/objects/abacus/c/total";
const WRITE: &str = "/v1/objects/abacus/c/add";

/// The node hardly runs during the flood's first second, so its queue stands.
async fn while_starved<T>(cluster: &Cluster, flood: impl Future<Output = T>) -> T {
    let starve = async {
        for _ in 0..8 {
            cluster.signal(0, Signal::STOP);
            sleep(Duration::from_millis(150)).await;
            cluster.signal(0, Signal::CONT);
            sleep(Duration::from_millis(2)).await;
        }
    };
    let flood = pin!(timeout(Duration::from_secs(120), flood));
    tokio::join!(flood, starve).0.expect("every call is answered")
}

struct Kind {
    method: &'static str,
    path: &'static str,
    header: (&'static str, &'static str),
    /// `None` if it is never refused unparsed.
    outcome: Option<&'static str>,
}

#[rustfmt::skip]
const KINDS: [Kind; 8] = [
    Kind { method: "POST", path: "/v1/objects/counter/c@b/add", header: ("x", "y"), outcome: Some("not_applied") },
    Kind { method: "GET", path: READ, header: ("x", "y"), outcome: Some("not_applied") },
    Kind { method: "GET", path: READ, header: ("origin", PAGE), outcome: Some("not_applied") },
    Kind { method: "POST", path: WRITE, header: ("x", "y"), outcome: Some("not_applied") },
    Kind { method: "POST", path: WRITE, header: ("idempotency-key", "k"), outcome: Some("unknown") },
    Kind { method: "POST", path: "/v1/objects/abacus/c/add?roost-key=k", header: ("x", "y"), outcome: Some("unknown") },
    Kind { method: "GET", path: READ, header: ("accept", "text/event-stream"), outcome: None },
    Kind { method: "GET", path: "/v1/time", header: ("x", "y"), outcome: None },
];

impl Kind {
    fn request(&self) -> Request<Full<Bytes>> {
        // So that each call takes many bytes, however well its other headers compress.
        let mut padding = HeaderValue::try_from("x".repeat(500)).unwrap();
        padding.set_sensitive(true);
        let request =
            Request::builder().method(self.method).uri(format!("http://node{}", self.path));
        let body = if self.method == "POST" { r#"{"amount":1}"# } else { "" };
        request
            .header(self.header.0, self.header.1)
            .header("padding", padding)
            .body(body.into())
            .unwrap()
    }
}

#[tokio::test]
async fn each_call_of_a_flood_gets_the_refusal_that_fits_it_and_none_of_those_applies() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    plan.settings[0].cors_origins = vec![PAGE.to_owned()];
    let cluster = plan.launch().await;
    let io = TokioIo::new(cluster.client(0).connect().await.unwrap());
    let (sender, connection) = http2::handshake(TokioExecutor::new(), io).await.unwrap();
    tokio::spawn(connection);

    let (mut was_refused, mut added, mut in_doubt) = (KINDS.map(|_| false), 0, 0);
    while was_refused != KINDS.map(|kind| kind.outcome.is_some()) {
        let call = async |nth: usize| {
            let response = sender.clone().send_request(KINDS[nth].request()).await.unwrap();
            let (head, body) = response.into_parts();
            let body: Value =
                serde_json::from_slice(&body.collect().await.unwrap().to_bytes()).unwrap();
            (nth, head, body)
        };
        let flood = join_all((0..KINDS.len()).cycle().take(CALLS).map(call));
        for (nth, head, body) in while_starved(&cluster, flood).await {
            let Kind { header, outcome, .. } = KINDS[nth];
            assert_eq!(head.headers.contains_key("access-control-allow-origin"), header.1 == PAGE);
            added += u64::from(nth == 0 && head.status == 200);
            in_doubt += u64::from(nth == 0 && body["outcome"] == "unknown");
            if body["code"] == "gateway_busy" {
                assert_eq!((head.status.as_u16(), body["outcome"].as_str()), (429, outcome));
                assert!(
                    head.headers.contains_key("retry-after")
                        && head.headers.contains_key("roost-time")
                );
                was_refused[nth] = true;
            }
        }
    }
    let total = cluster.client(1).add("c@b", 0).await;
    assert!(
        (added..=added + in_doubt).contains(&total),
        "{total} applied, and {added} were answered"
    );
}

#[tokio::test]
async fn a_flood_over_http1_is_refused_unparsed_and_keeps_its_connection() {
    let cluster = Cluster::start().await;
    let call =
        format!("POST {WRITE} HTTP/1.1\r\nhost: a\r\ncontent-length: 500\r\n\r\n{:500}", "{}");
    let calls =
        call.repeat(CALLS) + "GET /v1/time HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";
    let mut answers = String::new();
    while !answers.contains("gateway_busy") {
        answers.clear();
        let (mut reader, mut writer) = tokio::io::split(cluster.client(0).connect().await.unwrap());
        let flood = async {
            tokio::try_join!(
                writer.write_all(calls.as_bytes()),
                reader.read_to_string(&mut answers)
            )
        };
        while_starved(&cluster, flood).await.unwrap();
        assert_eq!(answers.matches("HTTP/1.1 ").count(), CALLS + 1);
    }
}
