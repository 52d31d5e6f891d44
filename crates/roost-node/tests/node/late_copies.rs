//! A write that has waited long on its way, in a node's socket or before it, is not run.

use std::time::Duration;

use roost_core::request::LONG_PAUSE;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::{Cluster, eventually};
use crate::streams::Socket;

const ONE: &str = r#"{"amount":1}"#;
const A_MINUTE_MS: u64 = 60_000;

#[tokio::test]
async fn a_node_that_was_paused_for_long_runs_nothing_that_waited_in_its_sockets() {
    let cluster = Cluster::start().await;
    let (paused, other) = (cluster.client(4), cluster.client(0));
    other.add("c@a", 1).await;
    let mut socket = Socket::open(&paused, "").await;

    cluster.signal(4, Signal::STOP);
    let pause = tokio::time::sleep(LONG_PAUSE + Duration::from_secs(3));
    eventually("the node has stopped", async || {
        tokio::time::timeout(Duration::from_millis(500), paused.get("/healthz")).await.is_err()
    })
    .await;
    let call = json!({
        "id": 1, "op": "call", "class": "counter", "object": "c@a", "method": "add",
        "args": {"amount": 10}, "key": "by-socket",
    });
    socket.send_text(&call.to_string()).await;
    let mut unaccepted = paused.connect().await.unwrap();
    let head = "POST /v1/objects/counter/c@a/add HTTP/1.1\r\nhost: x\r\nidempotency-key: k";
    let request = format!("{head}\r\nconnection: close\r\ncontent-length: 12\r\n\r\n{ONE}");
    unaccepted.write_all(request.as_bytes()).await.unwrap();
    pause.await;
    cluster.signal(4, Signal::CONT);

    let mut reply = Vec::new();
    let _ = unaccepted.read_to_end(&mut reply).await;
    assert!(!reply.starts_with(b"HTTP/1.1 200"));
    eventually("it says why", async || cluster.log(4).contains("has been paused")).await;
    cluster.until_healthy(4).await;
    assert_eq!(paused.with("idempotency-key", "later").add("c@a", 100).await, 101);
}

#[tokio::test]
async fn a_write_runs_only_under_a_stamp_that_is_near_the_clusters_time() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1).with("idempotency-key", "k");
    let time: u64 = client.read("c@a/total").await.header("roost-time").parse().unwrap();
    let mut socket = Socket::open(&cluster.client(1), "").await;
    for stamp in [0, time - A_MINUTE_MS, time + 10 * A_MINUTE_MS, u64::MAX] {
        let refused = client.with("roost-stamp", stamp).call("c@a/add", ONE).await;
        assert_eq!(refused.refusal(), (412, "stale_stamp"));
        assert!(refused.json["time"].as_u64().unwrap().abs_diff(time) < A_MINUTE_MS);

        let unkeyed = cluster.client(1).with("roost-stamp", stamp).call("c@a/add", ONE).await;
        assert_eq!(unkeyed.refusal(), (412, "stale_stamp"));

        let call = json!({
            "id": 1, "op": "call", "class": "counter", "object": "c@a", "method": "add",
            "args": {"amount": 1}, "key": "k", "stamp": stamp,
        });
        socket.send_text(&call.to_string()).await;
        assert_eq!(socket.next().await["error"]["code"], "stale_stamp");
    }
    assert_eq!(client.with("roost-stamp", time).add("c@a", 1).await, 1);
    assert_eq!(client.with("roost-stamp", time - A_MINUTE_MS).add("c@a", 1).await, 1);
}
