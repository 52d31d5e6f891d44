//! An erasure hides the past that it was asked about wherever that is, and nothing that comes after.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;

use super::changes::{backed_up, changes, parse, summary};
use super::{moment, until_backed_up};
use crate::harness::{Cluster, DEADLINE, NYC, put, until};

async fn put_most_clocks_an_hour_ahead(cluster: &Cluster) {
    for node in &NYC[..3] {
        cluster.roost(&["fault", "clock", node, "--offset-ms", "3600000"]).await.ok();
    }
    for node in NYC {
        let disputes = async || cluster.metric(node, "roost_clock_dispute_seconds").await > 3000.0;
        until("the time is disputed", async || disputes().await.then_some(())).await;
    }
}

#[tokio::test]
async fn while_most_clocks_are_ahead_an_erasure_hides_no_later_write() {
    let cluster = Cluster::test_bed().await;
    let (store, client) = (backed_up(&cluster).await, cluster.client("nyc1-0"));
    put(&client, "r", "erased").await;
    client.object("register", "r").delete().await.unwrap();
    put_most_clocks_an_hour_ahead(&cluster).await;
    cluster.roost(&["backup", "erase", "register", "r"]).await.ok();
    put(&client, "r", "later").await;
    let (store, then) = (store.path().to_str().unwrap(), moment().await);
    let export = cluster.roost(&["export", "--plain", "-", "--from", store, "--at", &then]).await;
    assert!(export.ok().contains("later"));
}

#[tokio::test]
async fn an_exports_header_names_an_erased_id_only_if_that_is_in_use_again() {
    let cluster = Cluster::dev().await;
    let (store, client) = (backed_up(&cluster).await, cluster.client("nyc1-0"));
    for id in ["reused-id", "stranger", "the-erased-id"] {
        put(&client, id, 1).await;
        cluster.roost(&["block", "register.put", "--id", id]).await.ok();
    }
    let each = ["each", "register", "put", "--args", r#"{"value": 2}"#];
    assert!(cluster.roost(&each).await.error().contains("failed on 3 objects"));
    for id in ["reused-id", "the-erased-id"] {
        client.object("register", id).delete().await.unwrap();
        cluster.roost(&["backup", "erase", "register", id]).await.ok();
    }
    cluster.roost(&["unblock", "register.put", "--id", "reused-id"]).await.ok();
    put(&client, "reused-id", 3).await;
    let (store, then) = (store.path().to_str().unwrap(), moment().await);
    until_backed_up(&cluster, &then).await;
    for source in [&[][..], &["--from", store, "--at", &then]] {
        let text = cluster.roost(&[&["export", "-"], source].concat()).await.ok();
        let header = text.lines().next().unwrap();
        assert!(header.contains("reused-id") && header.contains("stranger"));
        assert!(!text.contains("the-erased-id"));
    }
}

#[tokio::test]
async fn while_most_clocks_are_ahead_the_feed_ends_and_the_backup_is_not_behind() {
    let cluster = Cluster::test_bed().await;
    let _store = backed_up(&cluster).await;
    changes(&cluster, "cursor", &[]).await.ok();
    put_most_clocks_an_hour_ahead(&cluster).await;
    put(&cluster.client("nyc1-0"), "r", 1).await;
    let ran = tokio::time::timeout(DEADLINE, changes(&cluster, "cursor", &[])).await;
    assert_eq!(summary(ran.expect("it ends")), json!([["written", "r", null, 1]]));
    assert!(cluster.metric("nyc1-0", "roost_backup_lag_seconds").await < 3000.0);
    cluster.roost(&["backup", "stop"]).await.ok();
}

#[tokio::test]
async fn the_feed_has_each_write_that_races_an_erasure_of_its_id() {
    let cluster = Cluster::dev().await;
    let (_store, client) = (backed_up(&cluster).await, cluster.client("lon1-0"));
    let before = moment().await;
    let race = async |number: u32| {
        let id = format!("{number}@lon1");
        put(&client, &id, "erased").await;
        client.object("register", &id).delete().await.unwrap();
        let write = async {
            // So that some write falls between each two steps of the command.
            tokio::time::sleep(Duration::from_millis(25) * number).await;
            put(&client, &id, "later").await;
        };
        let erase = ["backup", "erase", "register", &id, "--accept", "kept-copies"];
        let failure = tokio::join!(cluster.roost(&erase), write).0.failure();
        assert!(failure.as_ref().is_none_or(|it| it.contains("still has data")), "{failure:?}");
        id
    };
    let mut ids = BTreeSet::new();
    for round in 0..8 {
        ids.extend(join_all((0..4).map(|it| race(round + 8 * it))).await);
    }
    let lines = parse(&changes(&cluster, "cursor", &["--from", &before]).await.ok());
    let later = lines.iter().filter(|it| it["value"] == "later");
    assert_eq!(BTreeSet::from_iter(later.map(|it| it["id"].as_str().unwrap().to_owned())), ids);
}

#[tokio::test]
async fn an_erasure_reaches_the_earlier_stores_or_fails() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [old, new] = ["old", "new"].map(|it| disk.path().join(it).display().to_string());
    let client = cluster.client("nyc1-0");
    cluster.roost(&["backup", "start", &old]).await.ok();
    put(&client, "r", "private").await;
    let then = moment().await;
    cluster.roost(&["backup", "start", &new]).await.ok();
    client.object("register", "r").delete().await.unwrap();
    let erase = ["backup", "erase", "register", "r"];
    cluster.roost(&erase).await.ok();
    let past = cluster.roost(&["get", "register", "r", "--from", &old, "--at", &then]).await;
    assert!(past.error().contains("has been erased"));
    fs::write(format!("{old}/roost-backup.json"), "damaged").unwrap();
    assert!(cluster.roost(&erase).await.error().contains("--accept kept-copies"));
}

#[tokio::test]
async fn an_erasure_by_another_cluster_hides_all_that_the_store_had_and_no_more() {
    let (owner, other) = tokio::join!(Cluster::production(), Cluster::production());
    let (store, client) = (backed_up(&owner).await, owner.client("nyc1-0"));
    // Its runs get higher numbers than the store's.
    for _ in 0..2 {
        let _store = backed_up(&other).await;
        other.roost(&["backup", "stop"]).await.ok();
    }
    put(&client, "r", "private").await;
    let then = moment().await;
    until_backed_up(&owner, &then).await;
    let key = owner.dir().join("operator/backup.key").display().to_string();
    let from = ["--from", store.path().to_str().unwrap(), "--key", &key];
    other.roost(&[&["backup", "erase", "register", "r"], &from[..]].concat()).await.ok();
    let get = async |time: &str| owner.roost(&["get", "register", "r", "--at", time]).await;
    assert!(get(&then).await.error().contains("has been erased"));
    put(&client, "r", "later").await;
    assert_eq!(get(&moment().await).await.json(), json!({"value": "later"}));
}
