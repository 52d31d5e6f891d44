//! What an edge route or a refusal says of a write or a version is true.

use roost_config::Mode;
use roost_sdk::edge::{self, Edge, Problem, Route};
use roost_sdk::http::StatusCode;
use roost_sdk::{App, Class};
use serde_json::json;

use crate::app::Counter;
use crate::cluster::Cluster;

pub fn add_to(app: App) -> App {
    app.with_route(Route::post("/add-and-show/{id}"), |edge: Edge| async move {
        let id = edge.parameter("id");
        let written = edge.call(id, Counter::CALL.add(1)).await?;
        Ok(edge::json(&[written, edge.call(id, Counter::CALL.total()).snapshot().await?]))
    })
    .with_route(Route::get("/show/{id}"), |edge: Edge| async move {
        Ok(edge::json(&edge.call(edge.parameter("id"), Counter::CALL.total()).snapshot().await?))
    })
    .with_route(Route::post("/take-last/{id}"), |edge: Edge| async move {
        let (id, amount) = (edge.parameter("id"), edge.body::<u64>()?);
        let key = edge.request().headers()["idempotency-key"].to_str().unwrap();
        // A refusal that the handler expects, and goes on from.
        _ = edge.call("full@a", Counter::CALL.add(1)).key(format!("{key}/first")).await;
        if edge.call(id, Counter::CALL.total()).await? == 1 {
            return Err(Problem::new(StatusCode::CONFLICT, "sold_out", "none is left"));
        }
        Ok(edge::json(&edge.call(id, Counter::CALL.add(amount)).key(key).await?))
    })
}

#[tokio::test]
async fn a_handlers_snapshot_is_never_behind_what_it_or_its_client_has_seen() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    let client = cluster.client(2).with("roost-read", "snapshot");
    let pinned = client.send("PUT", "/v1/placement/counter/c@a", r#"{"site":"a","pin":true}"#);
    assert_eq!(pinned.await.status, 200);
    for round in 0..40 {
        let both = client.send("POST", "/add-and-show/c@a", "").await;
        assert_eq!(both.json, json!([2 * round + 1, 2 * round + 1]));
        let written = client.call("c@a/add", r#"{"amount":1}"#).await;
        let session = client.with("roost-min-version", &written.json["version"]);
        assert_eq!(&session.get("/show/c@a").await.json, written.result());
    }
}

#[tokio::test]
async fn a_route_that_was_not_asked_for_a_snapshot_is_never_behind_an_earlier_request() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    let pin = r#"{"site":"a","pin":true}"#;
    assert_eq!(cluster.client(0).send("PUT", "/v1/placement/counter/c@a", pin).await.status, 200);
    for _ in 0..1000 {
        let written = cluster.client(0).send("POST", "/add-and-show/c@a", "").await.json;
        let shown = cluster.client(2).get("/show/c@a").await.json;
        if let Some((written, shown)) = written[0].as_u64().zip(shown.as_u64()) {
            assert!(shown >= written, "the second request went back");
        }
    }
}

#[tokio::test]
async fn a_keyed_repeat_that_fails_before_its_write_does_not_deny_that_it_applied() {
    let cluster = Cluster::start().await;
    cluster.client(0).add("full@a", u64::MAX).await;
    let keyed = cluster.client(0).with("idempotency-key", "order-1");
    assert_eq!(keyed.send("POST", "/take-last/c@a", "1").await.json, 1);
    let repeat = keyed.send("POST", "/take-last/c@a", "1").await;
    assert_eq!((repeat.refusal(), &repeat.json["outcome"]), ((409, "sold_out"), &json!("unknown")));

    let refused = keyed.send("POST", "/take-last/full@a", "1").await;
    assert_eq!(refused.refusal(), (409, "overflow"));
    assert_eq!(refused.json["outcome"], "unknown", "an earlier send may have gone another way");
}

#[tokio::test]
async fn a_refusal_that_a_handler_passes_on_has_its_status_and_version() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    client.add("full@a", u64::MAX).await;
    let mut direct = client.call("full@a/add", r#"{"amount":1}"#).await;
    assert!(direct.json["version"].is_u64());
    direct.json["outcome"] = "unknown".into();
    assert_eq!(client.send("POST", "/add-and-show/full@a", "").await.json, direct.json);
}

#[tokio::test]
async fn a_route_is_described_and_sees_its_site_and_its_client_behind_a_trusted_proxy_only() {
    let mut cluster = Cluster::plan(roost_config::Mode::Dev, 0.0);
    cluster.settings[1].trusted_proxies = vec!["127.0.0.0/8".to_owned()].try_into().unwrap();
    let cluster = cluster.launch().await;
    for (node, seen) in [(0, "127.0.0.1 at a"), (1, "192.0.2.7 at b")] {
        let client = cluster.client(node).with("x-forwarded-for", "198.51.100.1, 192.0.2.7");
        assert_eq!(client.get("/whence/x").await.json, seen);
        assert_eq!(client.over_http2().get("/whence/x").await.json, seen);
    }
    let described = cluster.client(0).get("/v1/openapi.json").await.json;
    let route = &described["paths"]["/whence/{rest}"]["get"];
    assert_eq!(route["description"], "Says who asks.");
    assert_eq!(route["parameters"][0]["name"], "rest");
    assert_eq!(
        route["responses"]["200"]["content"]["application/json"]["schema"]["type"],
        "string"
    );
}
