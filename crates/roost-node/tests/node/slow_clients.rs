//! Clients that are slow to send or to read cost only themselves.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::Request;
use http_body_util::Empty;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_config::Mode;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::streams::Socket;

#[tokio::test]
async fn silent_and_half_sent_connections_make_way_for_real_clients() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    plan.settings[0].limits.connections = 20;
    let cluster = plan.launch().await;
    let client = cluster.client(0);
    let half_a_body =
        "POST /v1/objects/counter/c/add HTTP/1.1\r\nhost: a\r\ncontent-length: 9\r\n\r\n{";
    let mut idlers = Vec::new();
    for start in ["", "GET /healthz HT", half_a_body].repeat(30) {
        let mut idler = client.connect().await.unwrap();
        idler.write_all(start.as_bytes()).await.unwrap();
        idlers.push(idler);
    }
    assert_eq!(client.add("c", 1).await, 1);
    assert!(client.metric("roost_connections").await <= 20.0);
    assert!(matches!(idlers[0].read(&mut [0]).await, Ok(0) | Err(_)), "the oldest was closed");
}

#[tokio::test]
async fn clients_that_take_no_answers_cannot_use_up_the_streams() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).over_http2();
    let request = || {
        let uri = format!("http://{}/healthz", client.address);
        Request::get(uri).body(Empty::<Bytes>::new()).unwrap()
    };
    // Together they open more streams than a node has.
    let mut stalled = Vec::new();
    for _ in 0..16 {
        let mut windowless = http2::Builder::new(TokioExecutor::new());
        let io = TokioIo::new(client.connect().await.unwrap());
        let (mut sender, connection) =
            windowless.initial_stream_window_size(0).handshake(io).await.unwrap();
        let connection = tokio::spawn(connection);
        let heads = join_all((0..16_000).map(|_| sender.send_request(request()))).await;
        stalled.push((connection, heads));
        stalled.retain(|(connection, _)| !connection.is_finished());
    }
    assert_eq!(client.add("c", 1).await, 1);
    assert!(stalled.len() < 8, "{} were left open", stalled.len());
}

#[tokio::test]
async fn a_websocket_that_is_never_read_is_held_back_while_others_are_served() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut deaf = Socket::open(&client, "").await;
    let (patience, mut sent) = (Duration::from_secs(2), 0);
    while timeout(patience, deaf.send(sent, "call", "no_such_method", json!({}))).await.is_ok() {
        sent += 1;
        assert!(sent < 1_000_000, "the node keeps reading, so it must be keeping the answers");
    }
    assert_eq!(client.add("c", 1).await, 1);
    assert_eq!(deaf.next().await["id"], 0);
}

#[tokio::test]
async fn a_slow_body_outlasts_the_wait_for_a_first_request() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut slow = client.connect().await.unwrap();
    let head = "POST /v1/objects/counter/c/add HTTP/1.1\r\nhost: a\r\ncontent-length: 12\r\n\r\n";
    slow.write_all(format!(r#"{head}{{"amount""#).as_bytes()).await.unwrap();
    let mut silent = client.connect().await.unwrap();
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);

    slow.write_all(b":1}").await.unwrap();
    let mut status = [0; 12];
    slow.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}
