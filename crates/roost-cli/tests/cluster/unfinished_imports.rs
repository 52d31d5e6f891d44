//! No export is imported in the place of one whose import was stopped or left objects out, unless the operator says so.

use std::process::Stdio;
use std::time::UNIX_EPOCH;

use roost_client::{Client, Method};
use roost_config::ClusterConfig;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, ROOST, get, put, until};

/// Leaves the ledger as a run does that found the cluster fresh and was killed at once.
/// So a fault that follows meets the next run as it sends objects, and not as it looks for ones in use.
pub async fn begin_import(admin: &Client, file: &str) {
    let text = std::fs::read_to_string(file).unwrap();
    let header: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    let [source, began] = ["cluster", "began"].map(|it| header[it].as_str().unwrap());
    let name = format!("{source} {began} {}", header["cut"]);
    let digest = ring::digest::digest(&ring::digest::SHA256, name.as_bytes());
    let id = u64::from_be_bytes(*digest.as_ref().first_chunk().unwrap());
    let class = &header["only_class"];
    let file = json!({"id": id, "began": began, "tenants": ["default"], "only_class": class});
    let since = humantime::parse_rfc3339(began).unwrap().duration_since(UNIX_EPOCH).unwrap();
    let stage = json!({"stage": "shut", "since": since.as_millis() as u64});
    let shut = json!({"map": {"Restore": {"tenant": "default", "stage": stage}}});
    for change in [shut, json!({"begin_import": file})] {
        until("no node's own change overtakes it", async || {
            let config: ClusterConfig =
                admin.request(Method::GET, "/v1/admin/charter/agreed", &()).await.unwrap();
            let proposal = json!({"after": config.change_count(), "amendment": change});
            admin.request::<()>(Method::PUT, "/v1/admin/amendments", &proposal).await.ok()
        })
        .await;
    }
}

#[tokio::test]
async fn an_older_export_is_refused_beside_the_objects_of_a_killed_import() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let [older, newer, unrelated] =
        ["older", "newer", "unrelated"].map(|it| new.dir().join(it).display().to_string());
    put(&old.client("lon1-0"), "r@lon1", "older").await;
    old.roost(&["export", &older]).await.ok();
    put(&old.client("lon1-0"), "r@lon1", "newer").await;
    put(&old.client("lon1-0"), "late@lon2", 1).await;
    old.roost(&["export", &newer]).await.ok();
    old.roost(&["export", "--class", "log", &unrelated]).await.ok();
    drop(old);

    begin_import(&new.client("lon1-0"), &newer).await;
    // The import waits for an id whose registrar cannot reach its owner.
    new.roost(&["move", "register", "r@lon1", "nyc2"]).await.ok();
    let [nyc, lon] = ["nyc1,nyc2,nyc3,nyc4,nyc5", "lon1,lon2,lon3,lon4,lon5"];
    new.roost(&["fault", "partition", nyc, lon]).await.ok();
    let mut import = tokio::process::Command::new(ROOST);
    import.args(["import", &newer, "--url", &new.node("lon1-0").url]).stderr(Stdio::null());
    let mut import = import.kill_on_drop(true).spawn().unwrap();
    let client = new.client("lon2-0");
    until("an object is in", async || {
        let path = "/v1/admin/objects/register/late@lon2";
        let report: Value = client.request(Method::GET, path, &()).await.unwrap();
        (report["result"]["exists"] == true).then_some(())
    })
    .await;
    import.kill().await.unwrap();
    new.roost(&["fault", "heal"]).await.ok();

    let error = new.roost(&["import", &older]).await.error();
    assert!(error.contains("nothing was imported") && error.contains("not ended"), "{error}");
    assert_ne!(new.stored("r@lon1").await, "older");
    new.roost(&["import", &unrelated]).await.ok();
    assert!(new.roost(&["resume"]).await.error().contains("--accept unfinished-import"));

    // Its last request may have got through after the healing.
    for id in ["r@lon1", "late@lon2"] {
        client.object("register", id).delete().await.unwrap();
    }
    let abandon = ["import", &older, "--abandon-unfinished"];
    until("the older export is in", async || {
        if new.roost(&abandon).await.has_succeeded() {
            return Some(());
        }
        client.object("register", "r@lon1").delete().await.unwrap();
        None
    })
    .await;
    new.resume().await;
    assert_eq!(get(&client, "r@lon1").await, "older");
    new.roost(&["import", &older]).await.ok();
}

#[tokio::test]
async fn so_is_it_beside_those_of_an_import_that_left_others_out() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let [older, newer] = ["older", "newer"].map(|it| new.dir().join(it).display().to_string());
    let client = old.client("nyc1-0");
    put(&client, "early", 1).await;
    old.roost(&["export", &older]).await.ok();
    client.object("register", "early").delete().await.unwrap();
    for id in ["late", "pinned"] {
        put(&client, id, 1).await;
    }
    old.roost(&["move", "register", "pinned", "nyc4", "--pin"]).await.ok();
    let export = old.roost(&["export", "-"]).await.ok().replace("nyc4", "mars");
    let lines = Vec::from_iter(export.lines());
    std::fs::write(&newer, sealed(lines[0], &lines[1..lines.len() - 1])).unwrap();

    let client = new.admin("nyc1-0").await;
    new.roost(&["import", &newer]).await.error();
    assert_eq!(new.stored("late").await, 1);
    let error = new.roost(&["import", &older]).await.error();
    assert!(
        error.contains("nothing was imported") && error.contains("left objects out"),
        "{error}"
    );
    assert!(new.stored("early").await.is_null());
    let abandon = ["import", &older, "--abandon-unfinished"];
    assert!(new.roost(&abandon).await.error().contains("register/late"));
    client.object("register", "late").delete().await.unwrap();
    new.roost(&abandon).await.ok();
}
