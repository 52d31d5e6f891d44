//! What an event stream says of itself, and what becomes of one that nobody reads.

use std::time::{Duration, Instant};

use bytes::Bytes;
use http::Request;
use http_body_util::Empty;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tokio::time::timeout;

use crate::cluster::{Cluster, eventually};
use crate::streams::Events;

/// Only ends a test that would otherwise hang.
const AT_LAST: Duration = Duration::from_secs(90);

async fn next_heartbeat(events: &mut Events) -> Duration {
    loop {
        let block = timeout(AT_LAST, events.next_block()).await.unwrap().unwrap();
        if let Some(data) = block.strip_prefix(": current\nevent: current\ndata: ") {
            let data: Value = data.parse().unwrap();
            return Duration::from_millis(data["elapsed_ms"].as_u64().unwrap());
        }
    }
}

#[tokio::test]
async fn heartbeats_say_when_they_were_sent_and_go_only_to_those_who_expect_them() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    client.add("c@a", 1).await;
    let mut plain = Events::open(&client, "c@a/total").await;
    let asking = client.with("accept", "text/event-stream; heartbeats=on");
    for expecting in [asking, client.with("user-agent", "Mozilla/5.0")] {
        let asked_at = Instant::now();
        let mut events = Events::open(&expecting, "c@a/total").await;
        assert_eq!(events.headers["roost-heartbeats"], "on");
        let mut elapsed = next_heartbeat(&mut events).await;
        while elapsed < Duration::from_secs(2) {
            elapsed = next_heartbeat(&mut events).await;
        }
        assert!(elapsed <= asked_at.elapsed());
    }
    client.add("c@a", 1).await;
    loop {
        let block = plain.next_block().await.unwrap();
        assert!(!block.contains("event:"), "older clients take this for an error: {block}");
        if block.contains(r#""result":2"#) {
            break;
        }
    }
}

#[tokio::test]
async fn an_http2_watch_of_small_updates_is_closed_if_unread_and_kept_if_read() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).over_http2();
    client.add("c@a", 1).await;
    let mut read = Events::open(&client, "c@a/total").await;
    let io = TokioIo::new(client.connect().await.unwrap());
    let mut windowless = http2::Builder::new(TokioExecutor::new());
    let (mut sender, connection) =
        windowless.initial_stream_window_size(0).handshake(io).await.unwrap();
    let connection = tokio::spawn(connection);
    let request = Request::get("http://node/v1/objects/counter/c@a/total")
        .header("accept", "text/event-stream")
        .body(Empty::<Bytes>::new());
    let unread = sender.send_request(request.unwrap()).await.unwrap();
    assert_eq!(unread.status(), 200);

    let _ = timeout(AT_LAST, connection).await.expect("the node closes it");
    eventually("its watch has ended", async || client.metric("roost_watchers").await == 1.0).await;
    client.add("c@a", 1).await;
    while read.next().await.unwrap()["result"] != 2 {}
}
