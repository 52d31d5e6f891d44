//! A run that leaves an object out frees no id for which an earlier run's work may have messages.

use roost_client::Method;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, call, put, read};

/// A file with two halls that have timers and a register, and a cluster in which that is in use.
async fn file_and_cluster() -> (String, Cluster) {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    for hall in ["first", "second"] {
        call(&client, "seatmap", hall, "create", json!({"seats": 3})).await;
        let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
        call(&client, "seatmap", hall, "hold", hold).await;
    }
    put(&client, "r", "exported").await;
    put(&new.client("nyc1-0"), "r", "in use").await;
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();
    (file, new)
}

/// Leaves the halls as an import does that is killed between their last pages.
async fn start_only_the_first_hall(cluster: &Cluster, file: &str) {
    send_halls(cluster, file, &["first", "second"]).await;
}

/// Sends these halls, and starts only the first.
async fn send_halls(cluster: &Cluster, file: &str, halls: &[&str]) {
    let text = std::fs::read_to_string(file).unwrap();
    let mut lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let header = lines.next().unwrap();
    let [id, began] = ["cluster", "began"].map(|it| header[it].as_str().unwrap());
    let name = format!("{id} {began} {}", header["cut"]);
    let digest = ring::digest::digest(&ring::digest::SHA256, name.as_bytes());
    let file_id = u64::from_be_bytes(*digest.as_ref().first_chunk().unwrap());
    let admin =
        cluster.builder("nyc1-0").token(cluster.token(&["admin", "test"]).await).build().unwrap();
    for mut hall in lines.filter(|it| halls.iter().any(|id| it["id"] == *id)) {
        hall["last"] = json!(hall["id"] == "first");
        let body = json!([file_id, [[hall, {"run": 1, "index": 0}]]]);
        let outcome: Value = admin.request(Method::PUT, "/v1/admin/import", &body).await.unwrap();
        assert_eq!(outcome, json!(["done"]));
    }
}

#[tokio::test]
async fn a_rerun_frees_no_id_once_a_killed_run_has_started_work() {
    let (file, cluster) = file_and_cluster().await;
    start_only_the_first_hall(&cluster, &file).await;
    for _ in 0..2 {
        cluster.roost(&["import", &file]).await.error();
        let error = cluster.roost(&["export", "-"]).await.error();
        assert!(error.contains("second") && error.contains("partly imported"), "{error}");
    }
    let client = cluster.client("nyc1-0");
    client.object("register", "r").delete().await.unwrap();
    cluster.roost(&["import", &file]).await.ok();
    assert_eq!(read::<Value>(&client, "seatmap", "second", "counts").await["held"], 1);
}

#[tokio::test]
async fn but_it_does_after_a_run_that_ended() {
    let (file, cluster) = file_and_cluster().await;
    for _ in 0..2 {
        cluster.roost(&["import", &file, "--start", "default/seatmap/first"]).await.error();
        cluster.roost(&["export", "-"]).await.ok();
    }
}

/// The ledger cannot tell of every run of such a file.
fn turn_into_format_2(file: &str) {
    let text = std::fs::read_to_string(file).unwrap();
    let lines = Vec::from_iter(text.lines());
    let header = lines[0].replace(r#""roost_export":4"#, r#""roost_export":2"#);
    assert_ne!(header, lines[0]);
    std::fs::write(file, sealed(&header, &lines[1..lines.len() - 1])).unwrap();
}

#[tokio::test]
async fn a_run_that_the_ledger_lacks_is_known_by_its_claims() {
    let (file, cluster) = file_and_cluster().await;
    turn_into_format_2(&file);
    start_only_the_first_hall(&cluster, &file).await;
    cluster.roost(&["import", &file]).await.error();
    assert!(cluster.roost(&["export", "-"]).await.error().contains("partly imported"));
}

/// As after a run with `--start` before `roost finish-upgrade`.
#[tokio::test]
async fn and_ids_that_it_left_free_stay_free() {
    let (file, cluster) = file_and_cluster().await;
    turn_into_format_2(&file);
    send_halls(&cluster, &file, &["first"]).await;
    cluster.roost(&["import", &file]).await.error();
    cluster.roost(&["export", "-"]).await.ok();
}

#[tokio::test]
async fn to_abandon_a_killed_run_does_not_count_as_its_end() {
    let (file, cluster) = file_and_cluster().await;
    let other = cluster.dir().join("other").display().to_string();
    cluster.roost(&["export", &other]).await.ok();
    start_only_the_first_hall(&cluster, &file).await;
    // It leaves an id claimed, so the ledger has its beginning and no end.
    cluster.roost(&["import", &file]).await.error();
    let error = cluster.roost(&["import", &other, "--abandon-unfinished"]).await.error();
    assert!(error.contains("in_use"), "{error}");
    cluster.roost(&["import", &file]).await.error();
    assert!(cluster.roost(&["export", "-"]).await.error().contains("partly imported"));
}
