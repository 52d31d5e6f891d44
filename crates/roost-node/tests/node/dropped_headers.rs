//! Writes stay safe behind a proxy that drops the headers that it does not know.

use bytes::Bytes;
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_client::Protocol;
use roost_sdk::App;
use roost_sdk::edge::{self, Edge, Route};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::client::Client;
use crate::cluster::Cluster;

pub fn add_to(app: App) -> App {
    app.with_route(Route::new(Method::PUT, "/seen"), |edge: Edge| async move {
        let has = |name| edge.request().headers().contains_key(name);
        Ok(edge::json(&(edge.request().uri().query(), has("idempotency-key"), has("roost-stamp"))))
    })
}

/// The proxy passes no header either way, and sends each request twice, as a retry would. It tidies
/// `ann/../` out of a path, as nginx does.
async fn behind_a_proxy(node: Client) -> roost_client::Client {
    behind_a_proxy_that_returns(&[], node).await.build().unwrap()
}

async fn behind_a_proxy_that_returns(
    kept: &'static [&'static str],
    node: Client,
) -> roost_client::Builder {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let service = service_fn(move |request: Request<Incoming>| {
        let (node, (head, body)) = (node.clone(), request.into_parts());
        async move {
            let (target, body) = (head.uri.to_string(), body.collect().await?.to_bytes());
            let target = target.replace("/ann%2F%2E%2E%2F", "/");
            node.send(head.method.as_str(), &target, body.clone()).await;
            let reply = node.send(head.method.as_str(), &target, body).await;
            let response = Response::builder().status(reply.status);
            let response =
                kept.iter().fold(response, |it, &name| it.header(name, reply.header(name)));
            hyper::Result::Ok(response.body(Full::<Bytes>::from(reply.text)).unwrap())
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(
                http1::Builder::new().serve_connection(TokioIo::new(stream), service.clone()),
            );
        }
    });
    roost_client::Client::builder([url]).protocol(Protocol::Http1)
}

#[tokio::test]
async fn each_write_applies_once_though_no_header_reaches_the_node() {
    let cluster = Cluster::start().await;
    let client = behind_a_proxy(cluster.client(0)).await;
    let (counter, one) = (client.object("counter", "c@a"), json!({"amount": 1}));
    for total in [1, 2] {
        assert_eq!(counter.call::<u64>("add", &one).await.unwrap().result, total);
    }
    let key = "a&b=c +%2F?#";
    assert_eq!(counter.call_once::<u64>(key, "add", &one).await.unwrap().result, 3);
    assert_eq!(cluster.client(1).with("idempotency-key", key).add("c@a", 1).await, 3);

    let client = behind_a_proxy_that_returns(&["content-type"], cluster.client(0)).await;
    let client = client.build().unwrap();
    let seen: Value = client.request_once("k", Method::PUT, "/seen", &()).await.unwrap();
    assert_eq!(seen, json!([null, true, true]));
    let seen: Value = client.request_once("k", Method::PUT, "/seen?a=%20&b", &()).await.unwrap();
    assert_eq!(seen, json!(["a=%20&b", true, true]));
    let seen = cluster.client(0).send("PUT", "/seen?a=%20&roost-key=k&roost-b", "").await;
    assert_eq!(seen.json, json!(["a=%20&roost-b", true, false]));
}

#[tokio::test]
async fn what_a_query_says_is_judged_as_its_header_would_be() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    client.add("c@a", 1).await;
    for (query, refusal) in [
        ("roost-key=k&roost-stamp=1", (412, "stale_stamp")),
        ("roost-key=k&roost-sequence=x", (400, "bad_header")),
        ("roost-key=k%0A", (400, "bad_header")),
        ("roost-key=", (400, "bad_key")),
    ] {
        let reply = client.call(&format!("c@a/add?{query}"), r#"{"amount":1}"#).await;
        assert_eq!(reply.refusal(), refusal, "{query}");
    }
}

#[tokio::test]
async fn a_request_whose_path_a_proxy_has_changed_is_refused() {
    let cluster = Cluster::start().await;
    let (node, one) = (cluster.client(0), json!({"amount": 1}));
    node.add("bob@a", 1).await;
    let client = behind_a_proxy(cluster.client(0)).await;
    let stray = client.object("counter", "ann/../bob@a");
    let (added, deleted) = (stray.call::<u64>("add", &one).await, stray.delete().await);
    for error in [added.unwrap_err(), deleted.unwrap_err()] {
        assert_eq!(error.problem().unwrap().code, "bad_path");
    }
    let sent_as = |path| cluster.client(0).with("roost-path", path);
    let changed = sent_as("/v1/objects/counter/bob@a%2F/add").call("bob@a/add", "{}").await;
    assert_eq!(changed.refusal(), (400, "bad_path"));
    assert_eq!(sent_as("/v1/objects/counter/bob%40a/add").add("bob@a", 1).await, 2);
    assert_eq!(client.object("counter", "a/b@a").call::<u64>("add", &one).await.unwrap().result, 1);
}

#[tokio::test]
async fn so_is_a_read_whose_header_the_proxy_has_dropped_too() {
    let cluster = Cluster::start().await;
    cluster.client(0).add("bob@a", 1).await;
    let client = behind_a_proxy(cluster.client(0)).await;
    let stray = client.object("counter", "ann/../bob@a");
    for args in [json!({}), json!({"long": "a".repeat(50_000)})] {
        let error = stray.read::<u64>("total", &args).await.unwrap_err();
        assert_eq!(error.problem().unwrap().code, "bad_path");
    }
    assert_eq!(
        client.object("counter", "a/b@a").read::<u64>("total", &()).await.unwrap().result,
        0
    );
}

#[tokio::test]
async fn so_is_a_request_to_a_route() {
    let cluster = Cluster::start().await;
    let client = behind_a_proxy_that_returns(&["content-type"], cluster.client(0)).await;
    let client = client.build().unwrap();
    for (method, route) in [(Method::GET, "show"), (Method::POST, "add-and-show")] {
        let path = format!("/{route}/ann%2F%2E%2E%2Fbob@a");
        let error = client.request::<Value>(method, &path, &()).await.unwrap_err();
        assert_eq!(error.problem().unwrap().code, "bad_path");
    }
    assert_eq!(client.request::<u64>(Method::GET, "/show/a%2Fb@a", &()).await.unwrap(), 0);
}

#[tokio::test]
async fn a_routes_answer_counts_for_nothing_once_every_header_is_dropped() {
    let cluster = Cluster::start().await;
    let client = behind_a_proxy_that_returns(&[], cluster.client(0)).await.without_retries();
    let answer = client.build().unwrap().request::<u64>(Method::GET, "/show/c@a", &()).await;
    assert!(matches!(answer, Err(roost_client::Error::Unreachable { .. })), "{answer:?}");
}
