//! No node runs a bundle whose SDK is older than 0.4.0, and its data outlasts that.

use std::fs;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use roost_client::{Method, Target};
use roost_sandbox::NoFetch;
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};
use crate::support::{bundle, sandbox};

const REFUSAL: &str = "its SDK is older than 0.4.0";

const DESK: &str = r#"
    import { app, cell, expireAfter, read, t, write } from "roost-sdk";
    class Desk {
      life = expireAfter(86400000);
      seats = cell(t.int(), 0);
      book = write({}, () => this.seats.set(2));
      get = read({}, () => this.seats.get());
    }
    export default app({ classes: { desk: Desk } });
"#;

/// As the SDK of 0.3.0 words it.
fn with_old_sdk(code: &str) -> String {
    code.replace("make it a cell with a plain name,", "make it a cell,")
}

#[test]
fn the_sandbox_refuses_it() {
    let folder = bundle("seats");
    let path = folder.path().join("app.js");
    fs::write(&path, with_old_sdk(&fs::read_to_string(&path).unwrap())).unwrap();
    let refusal = sandbox(&folder).load(folder.path(), Arc::new(NoFetch)).err().unwrap();
    assert!(refusal.to_string().contains(REFUSAL), "{refusal}");
}

async fn ask(cluster: &Cluster, path: &str, body: &Value) -> Value {
    cluster.client.request(Method::PUT, &format!("/v1/admin/{path}"), body).await.unwrap()
}

/// Records the live release with an old SDK, as a node of 0.4.0 would have. Returns its id.
async fn age_live_release(cluster: &Cluster) -> String {
    let charter = cluster.client.request::<Value>(Method::GET, "/v1/admin/charter/agreed", &());
    let mut app = charter.await.unwrap()["apps"]["default"].take();
    let code = ask(cluster, "releases/download", &app["live"]["app.js"]).await;
    let code = String::from_utf8(STANDARD.decode(code.as_str().unwrap()).unwrap()).unwrap();
    let code = json!(STANDARD.encode(with_old_sdk(&code)));
    app["live"]["app.js"] = ask(cluster, "apps/default/upload", &code).await;
    let deploy = json!({"after": app["deploy"], "bundle": app["live"], "percent": 100, "is_rollback": false});
    ask(cluster, "apps/default/change", &json!({"deploy": deploy})).await;
    cluster.releases().await["releases"][0]["release"].as_str().unwrap().into()
}

async fn until_no_node_runs_it(cluster: &Cluster) {
    let all = Vec::from_iter(cluster.nodes.iter().map(|it| &it.name[..])).join(" ");
    until("the status says why", async || {
        let (Ok(said) | Err(said)) = cluster.run(&["status"]).await;
        said.contains(&format!("does not load on {all}, so its objects wait there: {REFUSAL}"))
    })
    .await;
}

async fn seats(cluster: &Cluster) -> u8 {
    cluster.client.object("desk", "d").call("get", &()).await.unwrap().result
}

async fn assert_calls_wait(cluster: &Cluster) {
    until_no_node_runs_it(cluster).await;
    let hasty = Target::dev(cluster.path("")).discover().await.unwrap().client();
    let hasty = hasty.without_retries().build().unwrap();
    until("a call is told to wait", async || {
        let error = hasty.object("desk", "d").call::<u8>("get", &()).await.unwrap_err();
        error.problem().is_some_and(|it| it.code == "old_build")
    })
    .await;
}

#[tokio::test]
async fn its_app_waits_for_a_deploy_even_after_an_import_and_no_rollback_returns_to_it() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(DESK, &[]).await.unwrap();
    cluster.client.object("desk", "d").call::<()>("book", &()).await.unwrap();
    let old = age_live_release(&cluster).await;
    let file = cluster.path("export").display().to_string();
    cluster.run(&["export", &file]).await.unwrap();
    assert_calls_wait(&cluster).await;
    cluster.deploy(DESK, &[]).await.unwrap();
    assert_eq!(seats(&cluster).await, 2);
    let refusal = cluster.run(&["rollback", &old]).await.unwrap_err();
    assert!(refusal.contains(REFUSAL), "{refusal}");

    let restored = Cluster::start(&[]).await;
    restored.run(&["import", &file]).await.unwrap();
    until_no_node_runs_it(&restored).await;
    restored.deploy(DESK, &[]).await.unwrap();
    restored.resume().await;
    assert_eq!(seats(&restored).await, 2);
    restored.stop().await;
    cluster.stop().await;
}
