//! A client's session takes in what its routes have seen, and its routes never go back in it.

use http::Method;
use roost_config::Mode;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::{App, Class};
use serde_json::json;

use crate::app::Counter;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::tokens::{Signer, bearing};

pub fn add_to(app: App) -> App {
    app.with_route(Route::post("/session/{id}").users(), |edge: Edge| async move {
        for other in 0..edge.body::<u32>()? {
            edge.call(&format!("other-{other}@a"), Counter::CALL.total()).trusted().await?;
        }
        Ok(edge::json(&edge.call(edge.parameter("id"), Counter::CALL.add(1)).trusted().await?))
    })
    .with_route(Route::get("/session/{id}").users(), |edge: Edge| async move {
        let total = edge.call(edge.parameter("id"), Counter::CALL.total()).trusted().snapshot();
        Ok(edge::json(&total.await?))
    })
    .with_route(Route::get("/session/vouchers/{id}").users(), |edge: Edge| async move {
        let claim = crate::trusted_keys::Vouchers::CALL.claim();
        Ok(edge::json(&edge.call(edge.parameter("id"), claim).trusted().await?))
    })
}

async fn pin(admin: &Client) {
    admin.add("c@a", 1).await;
    let pinned = admin.send("PUT", "/v1/placement/counter/c@a", r#"{"site":"a","pin":true}"#);
    assert_eq!(pinned.await.status, 200);
}

#[tokio::test]
async fn a_client_reads_its_own_writes_whether_they_go_by_call_or_by_route() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    pin(&cluster.client(0)).await;
    let client = roost_client::Client::builder([format!("http://{}", cluster.client(2).address)])
        .build()
        .unwrap();
    let counter = client.object("counter", "c@a");
    let mut watch = counter.watch::<u64>("total", &()).unwrap();
    // The second uses more objects than an answer names.
    for others in [0, 40].repeat(10) {
        let written: u64 = counter.call("add", &json!({"amount": 1})).await.unwrap().result;
        assert_eq!(client.request_snapshot::<u64>("/session/c@a").await.unwrap(), written);

        let written: u64 = client.request(Method::POST, "/session/c@a", &others).await.unwrap();
        assert_eq!(counter.snapshot::<u64>("total", &()).await.unwrap().result, written);

        let written: u64 = client.request(Method::POST, "/session/c@a", &others).await.unwrap();
        assert_eq!(watch.next().await.unwrap().result, written);
    }
}

#[tokio::test]
async fn an_answer_shows_no_id_and_no_version_that_its_caller_could_not_read() {
    let (mut plan, signer) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![signer.public_key(None)];
    let cluster = plan.launch().await;
    let type_for = async |role| {
        let client = bearing(&cluster.client(0), &signer.sign(role, "ann", "default", 600));
        client.get("/session/vouchers/v@a?roost-echo=7").await.header("content-type").to_owned()
    };
    assert_eq!(type_for("user").await, "application/json; echo=7; seen=hidden");
    assert_eq!(
        type_for("server").await,
        "application/json; echo=7; seen=3fbcd3792079e2497649f062.2"
    );
}
