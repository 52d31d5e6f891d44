//! The continuous backup, as an operator uses it.

mod bucket;
mod changes;
mod erasures;
mod last_writes;
mod lost_shards;
mod missing_files;
mod postgres;
mod slow_readers;
mod stores;
mod troubles;
mod unreadable;

use std::time::SystemTime;

use roost_core::owner::backup::is_key;
use roost_node::admin::backup::Record;
use serde_json::{Value, json};

use crate::harness::{Cluster, call, get, put, until};

/// A time after all that has been answered, and before whatever is sent next.
pub async fn moment() -> String {
    // More than nodes' clocks on one machine differ by.
    let margin = || tokio::time::sleep(std::time::Duration::from_millis(100));
    margin().await;
    let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    margin().await;
    now
}

pub async fn until_backed_up(cluster: &Cluster, time: &str) -> Value {
    until("the backup has that time", async || {
        let status = cluster.roost(&["backup", "status", "--json"]).await.json();
        let last = status["restorable"].as_array()?.last()?["to"].as_str()?;
        (last >= time).then_some(status)
    })
    .await
}

#[tokio::test]
async fn a_bad_write_is_undone_from_a_folder() {
    let (cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
    undo_a_bad_write(cluster, store.path().to_str().unwrap()).await;
}

async fn undo_a_bad_write(mut cluster: Cluster, store: &str) {
    let client = cluster.roaming_client("nyc1-0");
    put(&client, "zoë", "in the base").await;
    cluster.roost(&["backup", "start", store]).await.ok();
    let first = moment().await;
    cluster.roost(&["move", "register", "zoë", "nyc3", "--pin"]).await.ok();
    put(&client, "zoë", "good").await;
    cluster.kill(&["nyc3-0"]).await;
    put(&client, "zoë", "bad").await;

    let history = cluster.roost(&["history", "register", "zoë", "--json"]).await.json();
    assert_eq!(history["covered"].as_array().unwrap().len(), 1, "{history}");
    let [.., good, bad] = &history["versions"].as_array().unwrap()[..] else { panic!("{history}") };
    let [good_time, bad_time] = [good, bad].map(|it| it["time"].as_str().unwrap());
    for (time, value) in [(&*first, "in the base"), (good_time, "good"), (bad_time, "bad")] {
        let data = cluster.roost(&["get", "register", "zoë", "--at", time]).await.json();
        assert_eq!(data, json!({"value": value}));
    }

    let restore = async |more: &[&str]| {
        cluster.roost(&[&["restore", "register", "zoë", "--at", good_time], more].concat()).await
    };
    restore(&["--as", "copy"]).await.ok();
    assert_eq!(get(&client, "copy").await, "good");
    assert!(restore(&["--as", "copy"]).await.error().contains("--replace"));
    assert!(
        restore(&["--if-version", &good["version"].to_string()])
            .await
            .error()
            .contains("--if-version")
    );
    restore(&["--dry-run"]).await.ok();
    assert_eq!(get(&client, "zoë").await, "bad");
    restore(&["--if-version", &bad["version"].to_string()]).await.ok();
    assert_eq!(get(&client, "zoë").await, "good");

    assert!(cluster.roost(&["backup", "stop"]).await.ok().contains("It has every write"));
    let rest = Vec::from_iter(cluster.names().into_iter().filter(|name| name != "nyc3-0"));
    cluster.kill(&rest).await;
    let file = cluster.dir().join("latest.jsonl");
    let file = file.to_str().unwrap();
    cluster.roost(&["export", "--from", store, "--at", "latest", file]).await.ok();
    let fresh = Cluster::dev().await;
    fresh.roost(&["import", file]).await.ok();
    fresh.resume().await;
    for id in ["zoë", "copy"] {
        assert_eq!(get(&fresh.client("lon1-0"), id).await, "good");
    }
}

#[tokio::test]
async fn get_shows_cells_lists_and_tables_by_field() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("lon2-0");
    call(&client, "cart", "c", "add", json!({"item": "t-shirt \"L\"", "qty": 2})).await;
    for value in [json!(u64::MAX), json!({"a": null})] {
        call(&client, "log", "l", "append", json!({"value": value})).await;
    }
    let has = async |class, id, value: Value| {
        let fields = cluster.roost(&["get", class, id]).await.json();
        assert!(fields.as_object().unwrap().values().any(|it| *it == value), "{fields}");
    };
    has("cart", "c", json!({"t-shirt \"L\"": 2})).await;
    has("log", "l", json!([u64::MAX, {"a": null}])).await;
    assert!(cluster.roost(&["get", "cart", "none"]).await.error().contains("has no data"));
    let past = cluster.roost(&["get", "cart", "c", "--at", "1s-ago"]).await.error();
    assert!(past.contains("no backup is running"), "{past}");
}

#[tokio::test]
async fn an_erased_id_is_never_read_back_and_can_be_used_again() {
    let (cluster, store) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let (client, store) = (cluster.client("nyc1-0"), store.path().to_str().unwrap());
    cluster.roost(&["backup", "start", store]).await.ok();
    put(&client, "forget-me", "private").await;
    put(&client, "keep-me", "public").await;
    let then = moment().await;
    let erase = async || cluster.roost(&["backup", "erase", "register", "forget-me"]).await;
    assert!(erase().await.error().contains("Delete it first"));
    client.object("register", "forget-me").delete().await.unwrap();
    erase().await.ok();
    let unused = moment().await;
    put(&cluster.client("nyc2-0"), "forget-me", "another's").await;

    for command in ["get", "restore"] {
        let refusal =
            cluster.roost(&[command, "register", "forget-me", "--at", &then]).await.error();
        assert!(refusal.contains("has been erased"), "{refusal}");
    }
    let history = cluster.roost(&["history", "register", "forget-me", "--json"]).await.json();
    let versions = history["versions"].as_array().unwrap().iter();
    assert_eq!(versions.filter(|it| it["has_data"] == true).count(), 1, "{history}");
    let export =
        async |at: &str| cluster.roost(&["export", "--from", store, "--at", at, "-"]).await.ok();
    for time in [then, unused] {
        let export = export(&time).await;
        assert!(export.contains("keep-me") && !export.contains("forget-me"), "{export}");
    }
    let later = export(&moment().await).await;
    let line = later.lines().find(|line| line.contains("forget-me")).unwrap();
    let rows = serde_json::from_str::<Record>(line).unwrap().decoded_page().unwrap().rows;
    assert_eq!(rows.iter().filter(|(row, _)| is_key(row)).count(), 1, "only the new write's");
    let again = cluster.roost(&["get", "register", "forget-me", "--at", &moment().await]).await;
    assert_eq!(again.json(), json!({"value": "another's"}));
}

#[tokio::test]
async fn a_confined_object_goes_only_to_a_store_within_its_sites() {
    const LONDON: &str = "lon1,lon2,lon3,lon4,lon5";
    let (cluster, store) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let store = store.path().to_str().unwrap();
    let confine = async |id, site, sites| {
        cluster.roost(&["move", "register", id, site, "--confine", sites]).await
    };
    confine("british", "lon1", LONDON).await.ok();
    for site in [&[][..], &["--site", "nyc1"]] {
        let refusal = cluster.roost(&[&["backup", "start", store], site].concat()).await.error();
        assert!(refusal.contains("register/british is confined"), "{refusal}");
    }
    cluster.roost(&["backup", "start", store, "--site", "lon2"]).await.ok();
    confine("english", "lon1", LONDON).await.ok();
    let american = async || confine("american", "nyc1", "nyc1,nyc2,nyc3,nyc4,nyc5").await;
    assert!(american().await.error().contains("continuous backup"));
    cluster.roost(&["backup", "stop"]).await.ok();
    until("it may be confined", async || american().await.has_succeeded().then_some(())).await;
}

#[tokio::test]
async fn a_node_joins_without_a_gap() {
    let (mut cluster, store) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    let address = cluster.free_address();
    cluster.roost(&["add", "ams1", &address, "--lat", "52.4", "--lon", "4.9"]).await.ok();
    crate::membership::start_added_node(&mut cluster, "ams1-0").await;
    put(&cluster.client("ams1-0"), "new@ams1", "there").await;
    let status = until_backed_up(&cluster, &moment().await).await;
    assert!(store.path().join("shards/40").exists());
    assert_eq!(status["gaps"], json!([]), "{status}");
}
