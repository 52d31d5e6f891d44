//! Each try of a write says when it was sent, by the cluster's time.

use http::Method;
use roost_client::{Client, Outcome, Protocol};
use serde_json::json;

use crate::scripted::{Gateway, problem, success, write};
use crate::watches::socket_gateway;

/// Far from the machine's own time.
const TIME: u64 = 5_000_000;
const A_MINUTE_MS: u64 = 60_000;

fn stale(time: u64) -> (u16, String) {
    let body = json!({
        "code": "stale_stamp", "detail": "", "retryable": true, "outcome": "unknown", "time": time,
    });
    (412, body.to_string())
}

fn stamps(gateway: &Gateway) -> Vec<u64> {
    gateway.headers("roost-stamp").iter().filter_map(|stamp| stamp.parse().ok()).collect()
}

#[tokio::test]
async fn a_first_write_asks_for_the_time_and_every_later_one_bears_it() {
    let gateway = Gateway::start(vec![stale(TIME), success(1)]).await;
    let client = Client::builder([&gateway.url]).without_retries().build().unwrap();
    write(&client).await;
    client.object("cart", "c").delete().await.unwrap();
    client.request_bytes(Method::PUT, "/price", &()).await.unwrap();
    let stamps = stamps(&gateway);
    assert_eq!((stamps[0], stamps.len()), (0, 4));
    assert!(stamps[1..].iter().all(|stamp| (TIME..TIME + A_MINUTE_MS).contains(stamp)));
}

#[tokio::test]
async fn a_refused_stamp_leaves_no_doubt() {
    let gateway = Gateway::start(vec![stale(TIME), problem(403, "not_applied")]).await;
    let error = gateway.client().object("cart", "c").call::<()>("add", &()).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::NotApplied);
}

#[tokio::test]
async fn a_write_in_doubt_is_given_up_once_the_cluster_says_that_its_key_may_have_expired() {
    let later = TIME + 17 * A_MINUTE_MS;
    let script = vec![stale(TIME), problem(503, "unknown"), stale(later), success(1)];
    let gateway = Gateway::start(script).await;
    let error = gateway.client().object("cart", "c").call::<()>("add", &()).await.unwrap_err();
    assert_eq!((error.outcome(), stamps(&gateway).len()), (Outcome::Unknown, 3));
}

#[tokio::test]
async fn a_large_first_write_is_sent_once_whether_or_not_its_node_tells_the_time() {
    let args = json!({"text": "x".repeat(100_000)});
    for (answer, tells_time) in [(stale(TIME), true), (problem(404, "not_applied"), false)] {
        for is_call in [true, false] {
            let gateway = Gateway::start(vec![answer.clone(), success(1)]).await;
            let client = Client::builder([&gateway.url]).without_retries().build().unwrap();
            if is_call {
                client.object("cart", "c").call::<()>("add", &args).await.unwrap();
            } else {
                client.request_bytes(Method::PUT, "/price", &args).await.unwrap();
            }
            assert_eq!(gateway.headers("content-type"), ["", "application/json"]);
            assert_eq!(stamps(&gateway)[1] >= TIME, tells_time);
        }
    }
}

#[tokio::test]
async fn a_frame_has_a_stamp_though_its_sockets_handshake_told_no_time() {
    let (url, mut frames) = socket_gateway(json!({"result": null, "version": 1})).await;
    write(&Client::builder([url]).protocol(Protocol::WebSocket).build().unwrap()).await;
    assert_eq!(frames.recv().await.unwrap()["stamp"], 0);
}
