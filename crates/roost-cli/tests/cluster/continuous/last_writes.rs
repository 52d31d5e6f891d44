//! A command that finds the backup without some acknowledged write says so, and does not succeed.

use std::fs;

use serde_json::json;

use super::changes::{backed_up, changes, summary};
use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, put, until};

const DOUBT: &str = "--accept missing-writes";

#[tokio::test]
async fn a_store_that_is_away_shows_in_status_and_is_not_left_unasked() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [store, away, new] =
        ["store", "away", "new"].map(|it| disk.path().join(it).display().to_string());
    assert!(cluster.roost(&["status"]).await.ok().contains("No continuous backup"));
    cluster.roost(&["backup", "start", &store]).await.ok();
    fs::rename(&store, &away).unwrap();
    put(&cluster.client("nyc1-0"), "seat", "sold").await;
    for line in [&["backup", "stop"][..], &["backup", "start", &new]] {
        assert!(cluster.roost(line).await.error().contains(DOUBT));
    }
    let verdict = async || cluster.roost(&["status"]).await.ok().contains("THE BACKUP IS BEHIND");
    until("status says so", async || verdict().await.then_some(())).await;
    assert_eq!(cluster.status().await["healthy"], false);

    fs::rename(&away, &store).unwrap();
    until("it is healthy", async || (cluster.status().await["healthy"] == true).then_some(()))
        .await;
    cluster.roost(&["backup", "stop"]).await.ok();
    let seat =
        cluster.roost(&["get", "register", "seat", "--from", &store, "--at", "latest"]).await;
    assert_eq!(seat.json(), json!({"value": "sold"}));
}

#[tokio::test]
async fn a_feed_from_the_store_alone_has_the_last_write_or_fails() {
    let cluster = Cluster::production().await;
    let (store, client) = (backed_up(&cluster).await, cluster.client("nyc1-0"));
    let options = ["--store", store.path().to_str().unwrap()];
    put(&client, "r", 1).await;
    let lines = summary(changes(&cluster, "cursor", &options).await);
    assert_eq!(lines[0][3], 1, "{lines}");
    cluster.roost(&["backup", "stop"]).await.ok();
    put(&client, "r", 2).await;
    assert!(changes(&cluster, "cursor", &options).await.error().contains(DOUBT));
}

#[tokio::test]
async fn a_history_with_a_gap_fails() {
    let cluster = Cluster::production().await;
    let store = backed_up(&cluster).await;
    cluster.roost(&["backup", "stop"]).await.ok();
    for value in ["unseen", "seen"] {
        put(&cluster.client("nyc1-0"), "r", value).await;
    }
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    let line = ["history", "register", "r", "--accept", "missing-writes"];
    assert!(cluster.roost(&line[..3]).await.error().contains(DOUBT));
    assert!(cluster.roost(&line).await.ok().contains("as it already was"));
}

#[tokio::test]
async fn a_start_fails_if_a_node_has_not_tried_the_store() {
    let (mut cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
    cluster.kill(&["nyc5-0"]).await;
    let line = ["backup", "start", store.path().to_str().unwrap(), "--accept", "silent-nodes"];
    assert!(cluster.roost(&line[..3]).await.error().contains("--accept silent-nodes"));
    cluster.roost(&line).await.ok();
}

#[tokio::test]
async fn a_folder_is_the_same_store_by_any_path_and_keeps_as_long_once_it_has_moved() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [app, winding, store, link, moved] = ["app", "app/../store", "store", "link", "moved"]
        .map(|it| disk.path().join(it).display().to_string());
    fs::create_dir(&app).unwrap();
    cluster.roost(&["backup", "start", &winding, "--keep", "2y"]).await.ok();
    fs::remove_dir(&app).unwrap();
    std::os::unix::fs::symlink(&store, &link).unwrap();
    for path in [&store, &link] {
        assert!(cluster.roost(&["backup", "start", path]).await.ok().contains("keeping 2years"));
    }
    let status = until_backed_up(&cluster, &moment().await).await;
    assert_eq!((&status["gaps"], &status["store"]), (&json!([]), &json!(store)));

    cluster.roost(&["backup", "stop"]).await.ok();
    fs::rename(&store, &moved).unwrap();
    assert!(cluster.roost(&["backup", "start", &moved]).await.ok().contains("keeping 2years"));
}

#[tokio::test]
async fn a_site_whose_files_end_while_its_neighbours_go_on_is_not_taken_for_stopped() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, other] = ["main", "other"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &main, "--also", &format!("nyc5={other}")]).await.ok();
    let copy = cluster.dir().join("older");
    // A file that is renamed meanwhile fails the copy.
    let script = format!("rm -rf older; cp -a '{other}' older");
    let copied = async || crate::harness::shell(cluster.dir(), &script).await.has_succeeded();
    until("the store is copied", async || copied().await.then_some(())).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.kill(&NYC).await;
    fs::remove_dir_all(&other).unwrap();
    crate::harness::copy_folder(&copy, other.as_ref());
    let export = cluster.roost(&["export", "-", "--from", &main, "--at", &then, "--partial"]).await;
    assert!(export.error().contains("--accept missing-files"));
}
