//! Watches as server-sent events, and everything over a WebSocket.

use serde_json::{Value, json};

use crate::cluster::{Cluster, eventually};
use crate::streams::{Events, Socket};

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
    socket.send_text("{").await;
    assert_eq!(socket.next().await["error"]["code"], "bad_json");
}
