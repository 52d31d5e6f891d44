//! Watches as server-sent events, and everything over a WebSocket.

use std::time::Duration;

use roost_client::Protocol;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::{Cluster, SITES, eventually};
use crate::links::set_faults;
use crate::streams::{Events, Socket};

/// Only ends a test that would otherwise hang.
const AT_LAST: Duration = Duration::from_secs(60);

async fn cut_off_the_last_site(cluster: &Cluster) {
    set_faults(cluster, 0..5, json!({ "partition": { "from": ["e"], "to": &SITES[..4] } })).await;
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
    let again = timeout(AT_LAST, resumed.next()).await;
    assert_eq!(again, Ok(Some(last)), "a deploy may have changed the answer");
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
async fn watchers_of_a_large_result_share_one_copy_of_it() {
    const WATCHERS: usize = 100;
    let cluster = Cluster::start().await;
    let (client, note) = (cluster.client(0), "é".repeat(500_000));
    let resident_mib = async || client.metric("process_resident_memory_bytes").await / 1048576.0;
    let mut watchers = Vec::new();
    for _ in 0..WATCHERS {
        let (mut events, mut socket) =
            (Events::open(&client, "c@a/note").await, Socket::open(&client, "").await);
        socket.send(1, "watch", "note", Value::Null).await;
        tokio::join!(events.next(), socket.next());
        watchers.push((events, socket));
    }
    let before_mib = resident_mib().await;
    client.call("c@a/write_note", json!({ "note": note }).to_string()).await.result();
    for (events, socket) in &mut watchers {
        socket.send(2, "call", "total", Value::Null).await;
        assert!(events.next().await.unwrap()["result"] == note);
        let mut frames = [socket.next().await, socket.next().await];
        frames.sort_by_key(|frame| frame["id"].as_u64());
        assert!(frames[0]["result"] == note && frames[1]["result"] == 0);
    }
    let grown_mib = resident_mib().await - before_mib;
    assert!(grown_mib < 60.0, "{grown_mib} MiB, where a copy for each would take 190");
}

#[tokio::test]
async fn a_watch_whose_result_finds_no_room_is_refused_or_stalled_until_there_is_some() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut early = Socket::open(&client, "").await;
    early.send(1, "watch", "note", Value::Null).await;
    early.next().await;

    let (mut hog, padding) = (Socket::open(&client, "").await, "x".repeat(1 << 20));
    for id in 0..128 {
        hog.send(id, "watch", "echo", json!({ "any": id, "text": padding })).await;
        assert_eq!(hog.next().await["error"]["code"] == "overloaded", id == 127, "{id}");
    }
    client.call("c@a/write_note", json!({ "note": padding }).to_string()).await.result();
    let mut next_of_early = async || timeout(AT_LAST, early.next()).await.unwrap();
    assert_eq!(next_of_early().await["error"]["code"], "unavailable");
    drop(hog);
    assert!(next_of_early().await["result"] == padding);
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

#[tokio::test]
async fn a_stream_that_opens_at_a_cut_off_gateway_begins_once_that_is_back() {
    let cluster = Cluster::start().await;
    cluster.client(0).add("c@a", 7).await;
    cut_off_the_last_site(&cluster).await;
    let gateway = cluster.client(4);
    let stale = gateway.with("roost-read", "snapshot");
    eventually("its rows are stale", async || stale.read("c@a/total").await.status == 503).await;

    let mut events = Events::open(&gateway, "c@a/total").await;
    assert_eq!(events.headers["roost-watch"], "stalled");
    set_faults(&cluster, 0..5, json!({ "partition": { "from": [], "to": [] } })).await;
    assert_eq!(timeout(AT_LAST, events.next()).await.unwrap().unwrap()["result"], 7);
}

#[tokio::test]
async fn a_stalled_watch_says_so_and_shows_a_newcomer_nothing_stale() {
    let cluster = Cluster::start().await;
    let (writer, gateway) = (cluster.client(0), cluster.client(4));
    writer.add("c@a", 1).await;
    let mut socket = Socket::open(&gateway, "").await;
    socket.send(1, "watch", "total", Value::Null).await;
    while socket.next().await["result"] != 1 {}
    cut_off_the_last_site(&cluster).await;
    writer.add("c@a", 1).await;
    assert_eq!(timeout(AT_LAST, socket.next()).await.unwrap()["error"]["code"], "unavailable");

    let mut newcomer = Events::open(&gateway, "c@a/total").await;
    set_faults(&cluster, 0..5, json!({ "partition": { "from": [], "to": [] } })).await;
    assert_eq!(newcomer.next().await.unwrap()["result"], 2);
    assert_eq!(socket.next().await["result"], 2);
}

#[tokio::test]
async fn a_rust_watch_leaves_a_gateway_that_answers_but_is_cut_off() {
    let cluster = Cluster::start().await;
    cluster.client(0).add("c@a", 1).await;
    let watch_by = |protocol| {
        let gateways = [4, 1].map(|node| cluster.config.addresses[node].url.clone());
        let client = roost_client::Client::builder(gateways).protocol(protocol).build().unwrap();
        client.object("counter", "c@a").watch::<u64>("total", &()).unwrap()
    };
    let protocols = [Protocol::Http1, Protocol::Http2, Protocol::WebSocket];
    let mut earlier = protocols.map(watch_by);
    for watch in &mut earlier {
        while watch.next().await.unwrap().result != 1 {}
    }
    cut_off_the_last_site(&cluster).await;
    cluster.client(0).add("c@a", 1).await;
    for mut watch in earlier.into_iter().chain(protocols.map(watch_by)) {
        assert_eq!(timeout(AT_LAST, watch.next()).await.unwrap().unwrap().result, 2);
    }
}

#[tokio::test]
async fn a_stream_asks_proxies_not_to_buffer_it() {
    let cluster = Cluster::start().await;
    let events = Events::open(&cluster.client(0), "c@a/total").await;
    assert_eq!(events.headers["x-accel-buffering"], "no");
}

#[tokio::test]
async fn a_clients_close_is_echoed_even_with_a_call_in_flight() {
    let cluster = Cluster::start().await;
    for calls in 0..2 {
        let mut socket = Socket::open(&cluster.client(0), "").await;
        for id in 0..calls {
            socket.send(id, "call", "add", json!({ "amount": 1 })).await;
        }
        socket.close(4321).await;
        assert_eq!(socket.close_code().await, Some(4321));
    }
}

#[tokio::test]
async fn a_node_says_by_a_code_why_it_closes_a_socket() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut too_large = Socket::open(&client, "").await;
    too_large.send_text(&" ".repeat(3 << 20)).await;
    assert_eq!(too_large.close_code().await, Some(1009));

    let (unmasked, not_utf8) = (b"\x81\x01x".as_slice(), b"\x81\x81\0\0\0\0\xff".as_slice());
    for (frame, code) in [(unmasked, 1002), (not_utf8, 1007)] {
        let mut socket = Socket::open(&client, "").await;
        socket.send_raw(frame).await;
        assert_eq!(socket.close_code().await, Some(code));
    }

    let mut open = Socket::open(&client, "").await;
    open.send(1, "call", "total", Value::Null).await;
    open.next().await;
    assert_eq!(tokio::join!(cluster.stop(0), open.close_code()), (true, Some(1001)));
}
