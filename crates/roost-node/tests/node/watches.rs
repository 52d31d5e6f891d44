//! Watches as server-sent events, and everything over a WebSocket.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::client::{Client, Io};
use crate::cluster::{Cluster, eventually};

pub struct Events {
    body: Incoming,
    unread: String,
}

impl Events {
    pub async fn open(client: &Client, call: &str) -> Self {
        let (client, path) =
            (client.with("accept", "text/event-stream"), format!("/v1/objects/counter/{call}"));
        let response = client.open("GET", &path, Bytes::new()).await;
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { body: response.into_body(), unread: String::new() }
    }

    /// The next event's data, or `None` at the end of the stream.
    pub async fn next(&mut self) -> Option<Value> {
        loop {
            let Some(end) = self.unread.find("\n\n") else {
                let chunk = self.body.frame().await?.unwrap().into_data().unwrap();
                self.unread += str::from_utf8(&chunk).unwrap();
                continue;
            };
            let event: String = self.unread.drain(..end + 2).collect();
            if let Some((id, data)) = event.split_once("\ndata: ") {
                let data: Value = serde_json::from_str(data).unwrap();
                assert_eq!(id, format!("id: {}", data["version"]));
                return Some(data);
            }
        }
    }
}

pub struct Socket(WebSocketStream<Box<dyn Io>>);

impl Socket {
    pub async fn open(client: &Client, query: &str) -> Self {
        let url = format!("ws://{}/v1/socket{query}", client.address);
        Self(client_async(url, client.connect().await.unwrap()).await.unwrap().0)
    }

    pub async fn send(&mut self, id: u64, op: &str, method: &str, args: Value) {
        let command = json!({ "id": id, "op": op, "class": "counter", "object": "c@a", "method": method, "args": args });
        self.0.send(Message::text(command.to_string())).await.unwrap();
    }

    pub async fn next(&mut self) -> Value {
        loop {
            if let Message::Text(text) = self.0.next().await.unwrap().unwrap() {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn watchers_share_one_watch_and_resume_on_another_node() {
    let mut cluster = Cluster::start().await;
    let (writer, gateway) = (cluster.client(0), cluster.client(1));
    let mut watchers = Vec::new();
    for client in [&gateway, &gateway.over_http2(), &gateway] {
        let mut events = Events::open(client, "c@a/total").await;
        assert_eq!(events.next().await.unwrap()["result"], 0);
        watchers.push(events);
    }
    assert_eq!(
        (gateway.metric("roost_watches").await, gateway.metric("roost_watchers").await),
        (1.0, 3.0)
    );

    writer.add("c@a", 1).await;
    let mut last = Value::Null;
    for events in &mut watchers {
        last = events.next().await.unwrap();
        assert_eq!(last["result"], 1);
    }
    assert!(cluster.stop(1).await);
    assert_eq!(watchers[0].next().await, None);

    let elsewhere = cluster.client(2).with("last-event-id", &last["version"]);
    let mut resumed = Events::open(&elsewhere, "c@a/total").await;
    writer.add("c@a", 1).await;
    assert_eq!(resumed.next().await.unwrap()["result"], 2);
    drop(resumed);
    eventually("the watch ends", async || elsewhere.metric("roost_watches").await == 0.0).await;

    let mistyped = elsewhere.with("accept", "text/event-stream").read("c@a/total?colour=red").await;
    assert_eq!(mistyped.refusal(), (422, "bad_arguments"));
}

#[tokio::test]
async fn a_watcher_that_does_not_read_skips_ahead_and_holds_nobody_up() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut sleeper = Events::open(&client.over_http2(), "c@a/note").await;
    let mut reader = Events::open(&client, "c@a/note").await;
    let (rounds, padding) = (40, "x".repeat(200_000));
    for round in 1..=rounds {
        client
            .call("c@a/write_note", json!({ "note": [round, padding] }).to_string())
            .await
            .result();
        while reader.next().await.unwrap()["result"][0] != round {}
    }
    let mut skipped_over = rounds;
    while sleeper.next().await.unwrap()["result"][0] != rounds {
        skipped_over -= 1;
    }
    assert!(skipped_over > rounds / 2, "only {skipped_over} updates were merged");
}

#[tokio::test]
async fn one_socket_carries_calls_watches_and_errors() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1);
    let mut socket = Socket::open(&client, "").await;
    for id in 1..=500 {
        socket.send(id, "call", "add", json!({ "amount": 1 })).await;
    }
    let mut totals = Vec::new();
    for _ in 1..=500 {
        totals.push(socket.next().await["result"].as_u64().unwrap());
    }
    totals.sort_unstable();
    assert_eq!(totals, Vec::from_iter(1..=500));

    socket.send(7, "watch", "total", Value::Null).await;
    while socket.next().await["result"] != 500 {}
    client.add("c@a", 1).await;
    let update = socket.next().await;
    assert_eq!((&update["id"], &update["result"]), (&json!(7), &json!(501)));
    socket.send(7, "cancel", "", Value::Null).await;
    eventually("the watch ends", async || client.metric("roost_watches").await == 0.0).await;

    for (op, method, status) in
        [("watch", "add", 405), ("call", "add", 422), ("call", "x", 404), ("x", "add", 422)]
    {
        socket.send(8, op, method, Value::Null).await;
        let error = socket.next().await;
        assert_eq!(
            (&error["id"], &error["error"]["status"]),
            (&json!(8), &json!(status)),
            "{op} {method}"
        );
    }
    socket.0.send(Message::text("{")).await.unwrap();
    assert_eq!(socket.next().await["error"]["code"], "bad_json");
}
