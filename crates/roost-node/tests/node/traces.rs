//! A request's trace id is in the log wherever the request, or what it caused, is slow or fails.

use roost_client::{Client, Protocol};
use serde_json::json;

use crate::cluster::{Cluster, SITES, eventually};
use crate::streams::Socket;

const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

/// Of all nodes.
fn lines_with(cluster: &Cluster, texts: &[&str]) -> usize {
    let logs: String = (0..SITES.len()).map(|node| cluster.log(node)).collect();
    logs.lines().filter(|line| texts.iter().all(|text| line.contains(text))).count()
}

async fn until_logged(cluster: &Cluster, texts: &[&str]) {
    eventually(&format!("{texts:?} is logged"), async || lines_with(cluster, texts) > 0).await;
}

#[tokio::test]
async fn slow_and_failed_calls_are_logged_with_their_ids_at_the_gateway_and_the_owner() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1);
    client.with("traceparent", TRACEPARENT).call("c@a/stall", r#"{"millis":600}"#).await.result();
    until_logged(&cluster, &[TRACEPARENT, "a call was slow", "counter/c@a", "stall"]).await;
    until_logged(&cluster, &[TRACEPARENT, "a handler is slow"]).await;
    client.call("c@a/stall", r#"{"millis":600}"#).await.result();
    until_logged(&cluster, &["a call was slow", r#"class="counter" method="stall""#]).await;

    assert_eq!(client.with("x-request-id", "r-17").call("c@a/panic", "").await.status, 500);
    until_logged(&cluster, &["r-17", "a call failed"]).await;
    until_logged(&cluster, &["r-17", "a secret of the object"]).await;

    let mut socket = Socket::open(&client, "").await;
    let command = json!({
        "id": 1, "op": "call", "class": "counter", "object": "c@a", "method": "panic",
        "trace": "r-18\nERROR forged",
    });
    socket.send_text(&command.to_string()).await;
    until_logged(&cluster, &[r#""r-18?ERROR forged""#, "a call failed"]).await;
}

#[tokio::test]
async fn an_id_follows_an_edge_handlers_call_through_messages_to_an_effect_and_its_callback() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1).with("traceparent", TRACEPARENT);
    assert_eq!(client.send("POST", "/relay/c@a", "").await.status, 200);
    until_logged(&cluster, &[TRACEPARENT, "work failed and is kept", "on_failed"]).await;
    assert!(lines_with(&cluster, &[TRACEPARENT, "the effect runs"]) >= 2);
    assert_eq!(lines_with(&cluster, &[TRACEPARENT, "an effect failed for good"]), 1);
}

#[tokio::test]
async fn the_rust_client_sends_a_trace_id_by_every_protocol() {
    let cluster = Cluster::start().await;
    for protocol in [Protocol::Http1, Protocol::Http2, Protocol::WebSocket] {
        let builder = Client::builder([&cluster.config.addresses[0].url]);
        let (client, id) = (builder.protocol(protocol).build().unwrap(), format!("r-{protocol:?}"));
        client.object("counter", "c@a").traced(&id).call::<()>("panic", &()).await.unwrap_err();
        until_logged(&cluster, &[&id, "a call failed"]).await;
    }
}
