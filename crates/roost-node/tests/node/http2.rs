//! What is particular to HTTP/2: windows, resets, limits of heads and the way that a node stops.
//! The client is `h2`, which shares no code with the node's side.

use std::future::poll_fn;

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use http::{HeaderMap, Request};
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::Client;
use crate::cluster::{Cluster, eventually};

const ADD: &str = "/v1/objects/counter/c/add";
const ONE: Bytes = Bytes::from_static(br#"{"amount":1}"#);
/// Together they are several times a connection's window.
const LARGE_BODIES: usize = 12;

/// One connection.
struct Line(SendRequest<Bytes>);

impl Line {
    async fn to(client: &Client) -> Self {
        let socket = client.connect().await.unwrap();
        let (streams, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        Self(streams)
    }

    async fn begin_post(&mut self, path: &str) -> (ResponseFuture, SendStream<Bytes>) {
        poll_fn(|cx| self.0.poll_ready(cx)).await.unwrap();
        let request = Request::post(format!("http://node{path}")).body(()).unwrap();
        self.0.send_request(request, false).unwrap()
    }

    async fn post(&mut self, path: &str, body: Bytes) -> Value {
        let (response, mut upload) = self.begin_post(path).await;
        upload.send_data(body, true).unwrap();
        json_of(response).await
    }
}

async fn json_of(response: ResponseFuture) -> Value {
    let (mut body, mut text) = (response.await.unwrap().into_body(), Vec::new());
    while let Some(chunk) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(chunk.len()).unwrap();
        text.extend(chunk);
    }
    serde_json::from_slice(&text).unwrap()
}

fn one_padded_to(bytes: usize) -> Bytes {
    let mut body = ONE.to_vec();
    body.resize(bytes, b' ');
    body.into()
}

#[tokio::test]
async fn large_bodies_give_their_window_back_whether_they_are_read_or_refused() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    for total in 1..=LARGE_BODIES {
        let unread = line.post("/v1/objects/abacus/c/add", one_padded_to(2 << 20)).await;
        assert_eq!(unread["code"], "no_such_class");
        assert_eq!(line.post(ADD, one_padded_to(3 << 20)).await["code"], "too_large");
        assert_eq!(line.post(ADD, one_padded_to(2 << 20)).await["result"], total);
    }
}

#[tokio::test]
async fn a_body_that_is_broken_off_never_runs_and_gives_its_window_back() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    for total in 1..=LARGE_BODIES {
        let (_response, mut upload) = line.begin_post(ADD).await;
        upload.send_data(one_padded_to(1 << 20), false).unwrap();
        assert_eq!(line.post(ADD, one_padded_to(1 << 20)).await["result"], total);
        upload.send_reset(Reason::CANCEL);
    }
}

#[tokio::test]
async fn a_proxy_may_reset_thousands_of_streams_and_keep_its_connection() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    let mut streams = Vec::new();
    for _ in 0..5000 {
        streams.push(line.begin_post(ADD).await);
    }
    assert_eq!(line.post(ADD, ONE).await["result"], 1);
    streams.iter_mut().for_each(|(_, upload)| upload.send_reset(Reason::CANCEL));
    for total in [2, 3] {
        assert_eq!(line.post(ADD, ONE).await["result"], total);
    }
}

#[tokio::test]
async fn trailers_end_a_body_and_are_not_taken_for_a_request() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    for total in [1, 3] {
        let (response, mut upload) = line.begin_post(ADD).await;
        upload.send_data(ONE, false).unwrap();
        let key = ("idempotency-key".parse().unwrap(), "late".parse().unwrap());
        upload.send_trailers(HeaderMap::from_iter([key])).unwrap();
        assert_eq!(json_of(response).await["result"], total);
        assert_eq!(line.post(ADD, ONE).await["result"], total + 1);
    }
}

#[tokio::test]
async fn a_head_past_the_limit_gets_431() {
    let cluster = Cluster::start().await;
    let padded = |count| {
        let client = cluster.client(0).over_http2();
        (0..count).fold(client, |client, _| client.with("x-padding", "a".repeat(10_000)))
    };
    assert_eq!(padded(7).call("counter/c/add", ONE).await.refusal(), (431, "too_large"));
    assert_eq!(padded(6).add("c", 1).await, 1);
}

#[tokio::test]
async fn one_very_long_header_gets_431_and_costs_no_other_stream() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    // Huffman coding takes five bits for the letter, and eight for the star.
    let values = ["a".repeat(70_000), "*".repeat(70_000), "a".repeat(250_000), "*".repeat(250_000)];
    for (value, total) in values.into_iter().zip(1..) {
        let (bystander, mut upload) = line.begin_post(ADD).await;
        poll_fn(|cx| line.0.poll_ready(cx)).await.unwrap();
        let long = Request::post(format!("http://node{ADD}")).header("x-padding", value);
        let (refusal, _) = line.0.send_request(long.body(()).unwrap(), true).unwrap();
        assert_eq!(json_of(refusal).await["status"], 431);
        upload.send_data(ONE, true).unwrap();
        assert_eq!(json_of(bystander).await["result"], total);
    }
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
}

/// A write with fields that no library would send.
fn raw_write(stream: u8, fields: &[(&str, &str)]) -> Vec<u8> {
    let pseudo = [(":method", "POST"), (":scheme", "http"), (":authority", "a"), (":path", ADD)];
    let mut head = Vec::new();
    for (name, value) in pseudo.iter().chain(fields) {
        head.extend([0, name.len() as u8].into_iter().chain(name.bytes()));
        head.extend([value.len() as u8].into_iter().chain(value.bytes()));
    }
    let (ends_head, ends_stream) = (4, 1);
    [frame(HEADERS, ends_head, stream, &head), frame(DATA, ends_stream, stream, &ONE)].concat()
}

#[tokio::test]
async fn a_malformed_write_does_not_run_and_costs_only_its_own_stream() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut socket = client.connect().await.unwrap();
    socket.write_all(&[roost_http2::PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
    let cases: [(&[_], _); _] = [
        (&[("idempotency-key", "a\x01b")], RESET),
        (&[("Idempotency-Key", "a")], RESET),
        (&[("content-length", "11")], RESET),
        (&[("content-length", "13")], RESET),
        (&[("content-length", "12"), ("content-length", "13")], RESET),
        (&[("transfer-encoding", "chunked")], RESET),
        (&[(":path", ADD)], RESET),
        (&[(":status", "200")], RESET),
        (&[("content-length", "12"), ("te", "trailers")], HEADERS),
    ];
    for ((fields, answer), stream) in cases.into_iter().zip((1..).step_by(2)) {
        socket.write_all(&raw_write(stream, fields)).await.unwrap();
        let mut header = [0; 9];
        while header[8] != stream {
            socket.read_exact(&mut header).await.unwrap();
            let length = u16::from_be_bytes([header[1], header[2]]);
            socket.read_exact(&mut vec![0; length.into()]).await.unwrap();
        }
        assert_eq!(header[3], answer, "{fields:?}");
    }
    assert_eq!(client.add("c", 0).await, 1);
}

#[tokio::test]
async fn a_stopping_node_takes_no_new_stream_and_answers_the_open_ones() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    let (response, mut upload) = line.begin_post(ADD).await;
    assert_eq!(line.post(ADD, ONE).await["result"], 1);
    cluster.signal(0, Signal::TERM);
    eventually("it gives notice", async || line.0.clone().ready().await.is_err()).await;
    upload.send_data(ONE, true).unwrap();
    assert_eq!(json_of(response).await["result"], 2);
}

#[tokio::test]
async fn a_handler_gets_a_browsers_cookies_in_one_header_and_its_wrong_length_is_replaced() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let browser = client.over_http2().with("cookie", "a=1").with("cookie", "b=2");
    for client in [browser, client.with("cookie", "a=1; b=2")] {
        assert_eq!(client.get("/cookies").await.json, "a=1; b=2");
    }
}

#[tokio::test]
async fn a_client_that_expects_a_100_gets_one_only_if_its_body_is_wanted() {
    let cluster = Cluster::start().await;
    let mut line = Line::to(&cluster.client(0)).await;
    let mut ask = async |path: &str| {
        poll_fn(|cx| line.0.poll_ready(cx)).await.unwrap();
        let request = Request::post(format!("http://node{path}")).header("expect", "100-continue");
        let (mut response, upload) = line.0.send_request(request.body(()).unwrap(), false).unwrap();
        let interim = poll_fn(|cx| response.poll_informational(cx)).await;
        (interim.map(|it| it.unwrap().status().as_u16()), response, upload)
    };
    let (interim, response, mut upload) = ask(ADD).await;
    assert_eq!(interim, Some(100));
    upload.send_data(ONE, true).unwrap();
    assert_eq!(json_of(response).await["result"], 1);

    let (interim, response, _upload) = ask("/v1/objects/abacus/c/add").await;
    assert_eq!(interim, None);
    assert_eq!(json_of(response).await["code"], "no_such_class");
}
