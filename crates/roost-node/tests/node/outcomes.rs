//! Under a key, only the object can say that no try of a write has applied.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::streams::Socket;

const ONE: &str = r#"{"amount":1}"#;

/// A proxy, a deploy or a setting can bring any of these on a repeat.
#[tokio::test]
async fn every_error_of_a_gateway_leaves_a_keyed_write_in_doubt() {
    let (cluster, huge) = (Cluster::start().await, "x".repeat(8 << 20));
    let (add, plain) = ("/v1/objects/counter/c/add", ("accept", "*/*"));
    let cases = [
        ("POST", add, plain, r#"{"amount":"#, "bad_json"),
        ("POST", add, plain, &huge, "too_large"),
        ("POST", add, ("roost-stamp", "soon"), ONE, "bad_header"),
        ("POST", add, ("roost-stamp", "0"), ONE, "stale_stamp"),
        ("POST", add, ("roost-read", "stale"), ONE, "bad_read"),
        ("POST", add, ("roost-birth-site", "atlantis"), ONE, "no_such_site"),
        ("POST", add, ("content-encoding", "gzip"), ONE, "unsupported_encoding"),
        ("POST", add, ("origin", "https://other.example"), ONE, "origin_refused"),
        ("PUT", add, plain, ONE, "wrong_method"),
        ("POST", "/v1/objects/counter/c/subtract", plain, ONE, "no_such_method"),
        ("POST", "/v1/objects/abacus/c/add", plain, ONE, "no_such_class"),
        ("DELETE", "/v1/objects/abacus/c", plain, "", "no_such_class"),
        ("POST", "/no-route", plain, ONE, "not_found"),
        ("PUT", "/order-and-block", plain, ONE, "wrong_method"),
    ];
    for client in [cluster.client(0), cluster.client(0).over_http2()] {
        for (verb, path, (name, value), body, code) in cases {
            let client = client.with("idempotency-key", "k").with(name, value);
            let reply = client.send(verb, path, body.to_owned()).await.json;
            assert_eq!([&reply["code"], &reply["outcome"]], [code, "unknown"]);
        }
    }

    let mut socket = Socket::open(&cluster.client(0), "").await;
    for (member, value, code) in [
        ("class", json!("abacus"), "no_such_class"),
        ("method", json!("subtract"), "no_such_method"),
        ("read", json!("linearizable"), "not_read_only"),
        ("stamp", json!(0), "stale_stamp"),
    ] {
        let mut frame = json!({
            "id": 1, "op": "call", "class": "counter", "object": "c", "method": "add",
            "args": {"amount": 1}, "key": "k",
        });
        frame[member] = value;
        socket.send_text(&frame.to_string()).await;
        let error: Value = socket.next().await["error"].take();
        assert_eq!([&error["code"], &error["outcome"]], [code, "unknown"]);
    }
}

/// Its handler may make a key from the path or the body, as one that a rollback has removed did.
#[tokio::test]
async fn a_routes_final_error_leaves_any_write_in_doubt() {
    let cluster = Cluster::start().await;
    for (verb, outcome) in
        [("GET", "not_applied"), ("POST", "unknown"), ("PUT", "unknown"), ("DELETE", "unknown")]
    {
        assert_eq!(cluster.client(0).send(verb, "/no-route", "").await.json["outcome"], outcome);
    }
}

#[tokio::test]
async fn the_order_of_a_repeated_member_tells_two_calls_apart() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).with("idempotency-key", "k");
    let write = async |note| client.call("c/write_note", format!(r#"{{"note":{note}}}"#)).await;
    assert_eq!(write(r#"{"a":1,"b":0,"a":2}"#).await.status, 200);
    assert_eq!(write(r#"{"b":0,"a":1,"a":2}"#).await.status, 200);
    assert_eq!(write(r#"{"a":2,"b":0,"a":1}"#).await.refusal(), (422, "key_reused"));
}
