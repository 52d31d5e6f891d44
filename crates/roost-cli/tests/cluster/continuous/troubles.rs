//! Stores that are away, spoiled or another's, and clusters that go back.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use roost_config::{CONFIG_FILE, ClusterConfig};
use serde_json::json;

use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, copy_folder, get, put, until};

/// In the order of their times.
pub fn log_files(store: &Path, shard: u32) -> Vec<PathBuf> {
    let inside = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = inside(store.join(format!("shards/{shard}/log"))).flat_map(inside);
    let mut files = Vec::from_iter(files.filter(|it| !it.to_str().unwrap().contains('#')));
    files.sort();
    files
}

#[tokio::test]
async fn writes_go_on_while_the_store_is_away_and_are_shipped_when_it_is_back() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let (mounted, store) = (disk.path().join("mounted"), disk.path().join("mounted/store"));
    let client = cluster.client("nyc1-0");
    cluster.roost(&["backup", "start", store.to_str().unwrap()]).await.ok();
    fs::rename(&mounted, disk.path().join("away")).unwrap();
    put(&client, "r", "meanwhile").await;
    let meanwhile = moment().await;
    put(&client, "r", "later").await;
    until("the trouble shows", async || {
        let status = cluster.roost(&["backup", "status"]).await.ok();
        let lag = cluster.metric("nyc1-0", "roost_backup_lag_seconds").await;
        (status.contains("-0: it holds no backup") && lag > 5.0).then_some(())
    })
    .await;

    fs::rename(disk.path().join("away"), &mounted).unwrap();
    until_backed_up(&cluster, &moment().await).await;
    let data = cluster.roost(&["get", "register", "r", "--at", &meanwhile]).await.json();
    assert_eq!(data, json!({"value": "meanwhile"}));
}

#[tokio::test]
async fn a_spoiled_file_is_named_and_its_gap_is_reported_and_mended() {
    let (cluster, folder) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let store = folder.path().to_str().unwrap();
    cluster.roost(&["backup", "start", store]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let files = log_files(folder.path(), 3).len();
    let file = until("two more files", async || {
        log_files(folder.path(), 3).get(files..files + 2).map(|it| it[0].clone())
    })
    .await;
    until_backed_up(&cluster, &moment().await).await;
    let name = file.file_name().unwrap().to_str().unwrap();
    let end = name.split('-').nth(1).unwrap().parse().unwrap();
    let time = roost_backup::Moment(end).to_string();
    let export =
        async |time: &str| cluster.roost(&["export", "--from", store, "--at", time, "-"]).await;
    export(&time).await.ok();

    fs::write(&file, &fs::read(&file).unwrap()[1..]).unwrap();
    let damaged = export(&time).await.error();
    fs::remove_file(&file).unwrap();
    for refusal in [damaged, export(&time).await.error()] {
        assert!(refusal.contains(name), "{refusal}");
        let (_, times) = refusal.split_once("can be restored").unwrap();
        export(times.split_whitespace().nth(1).unwrap()).await.ok();
    }

    // This has the leaders look at the store now, and not within the minute.
    cluster.roost(&["backup", "start", store]).await.ok();
    let status = until_backed_up(&cluster, &moment().await).await;
    assert_eq!(status["gaps"].as_array().unwrap().len(), 1, "{status}");
    export("latest").await.ok();
}

#[tokio::test]
async fn a_store_that_cannot_be_used_is_refused_and_nothing_starts() {
    let (ours, theirs) = (Cluster::dev().await, Cluster::production().await);
    let folder = tempfile::tempdir().unwrap();
    let store = folder.path().to_str().unwrap();
    theirs.roost(&["backup", "start", store]).await.ok();
    let file = format!("{store}/roost-backup.json");
    for (store, why) in [(store, "another cluster"), (&file, "cannot back up"), ("gs://b", "s3://")]
    {
        let refusal = ours.roost(&["backup", "start", store]).await.error();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert!(ours.roost(&["backup", "status"]).await.ok().contains("No backup is running"));
    assert!(!ours.dir().join("operator/backup.key").exists());

    let own = ours.dir().join("store");
    ours.roost(&["backup", "start", own.to_str().unwrap(), "--keep", "2y"]).await.ok();
    assert!(ours.roost(&["backup", "start", store]).await.error().contains("another cluster"));
    let again = ours.roost(&["backup", "start", own.to_str().unwrap()]).await.ok();
    assert!(again.contains("keeping 2years"), "{again}");
    let refusal = ours.roost(&["export", "--from", store, "--at", "latest", "-"]).await.error();
    assert!(refusal.contains("another key"), "{refusal}");
}

async fn value_at(cluster: &Cluster, time: &str) -> serde_json::Value {
    cluster.roost(&["get", "register", "r", "--at", time]).await.json()["value"].take()
}

async fn until_a_second_run(cluster: &Cluster) {
    until("a second run can be restored", async || {
        let status = cluster.roost(&["backup", "status", "--json"]).await.json();
        (status["restorable"].as_array()?.len() > 1).then_some(())
    })
    .await;
}

async fn set_clocks_and_accept(cluster: &Cluster, offset_ms: &str, jump: &str) {
    for node in cluster.names() {
        cluster.roost(&["fault", "clock", &node, "--offset-ms", offset_ms]).await.ok();
    }
    until("the jump is accepted", async || {
        cluster.roost(&["accept-time", "--by-seconds", jump]).await;
        let skew = cluster.metric("nyc1-0", "roost_clock_skew_seconds").await;
        (skew.abs() < 1.0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_id_that_is_erased_just_after_the_time_was_set_back_is_hidden_at_the_later_times() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    set_clocks_and_accept(&cluster, "3600000", "3600").await;
    put(&cluster.roaming_client("nyc3-0"), "r", "private").await;
    let get = async |time: &str| {
        cluster.roost(&["get", "register", "r", "--from", &away, "--at", time]).await
    };
    let written = roost_backup::Moment::from_str(&moment().await).unwrap();
    let ahead = written.plus(Duration::from_secs(3602)).to_string();
    until_backed_up(&cluster, &ahead).await;

    // While the nodes lack their store, they begin no new run, and their stamps stay ahead.
    fs::rename(&store, &away).unwrap();
    set_clocks_and_accept(&cluster, "0", "-3600").await;
    assert_eq!(get(&ahead).await.json()["value"], "private");
    cluster.roaming_client("nyc2-0").object("register", "r").delete().await.unwrap();
    let erase = ["backup", "erase", "register", "r", "--from", &away, "--accept", "kept-copies"];
    cluster.roost(&erase).await.ok();
    let refusal = get(&ahead).await.error();
    assert!(refusal.contains("has been erased"), "{refusal}");
}

#[tokio::test]
async fn the_backup_follows_the_time_when_it_is_set_back() {
    let (cluster, store) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let client = cluster.client("nyc1-0");
    put(&client, "r", "before").await;
    cluster.roost(&["backup", "start", store.path().to_str().unwrap(), "--keep", "30m"]).await.ok();
    let before = moment().await;
    let an_hour_on = roost_backup::Moment::from_str(&before).unwrap().plus(Duration::from_hours(1));
    for (offset_ms, jump) in [("3600000", "3600"), ("0", "-3600")] {
        set_clocks_and_accept(&cluster, offset_ms, jump).await;
        if offset_ms != "0" {
            until_backed_up(&cluster, &an_hour_on.to_string()).await;
            put(&cluster.roaming_client("nyc3-0"), "r", "ahead").await;
            until("the backup has that write", async || {
                let got = cluster.roost(&["get", "register", "r", "--at", "latest"]).await;
                (got.has_succeeded() && got.json()["value"] == "ahead").then_some(())
            })
            .await;
        }
    }
    until_a_second_run(&cluster).await;
    put(&cluster.client("nyc2-0"), "r", "after").await;
    assert_eq!(value_at(&cluster, "0s-ago").await, "after");
    assert_eq!(value_at(&cluster, &before).await, "before");

    let status = cluster.roost(&["backup", "status", "--json"]).await.json();
    let end = status["repeated"].as_array().unwrap().last().unwrap()["to"].as_str().unwrap();
    let history =
        cluster.roost(&["history", "register", "r", "--until", end, "--json"]).await.json();
    let ahead = history["versions"].as_array().unwrap().last().unwrap()["time"].as_str().unwrap();
    let (bare, _) = ahead.split_once('@').unwrap();
    let refusal = cluster.roost(&["get", "register", "r", "--at", bare]).await.error();
    assert!(refusal.contains(ahead), "{refusal}");
    let store = store.path().to_str().unwrap();
    let export = cluster.roost(&["export", "--from", store, "--at", ahead, "-"]).await.ok();
    assert!(export.contains("ImFoZWFkIg"), "it lacks the value's base64: {export}");
    let latest = ["export", "--from", store, "--at", "latest", "-", "--partial"];
    for line in [&latest[..6], &latest] {
        let export = cluster.roost(line).await.ok();
        assert!(!export.contains("lacks_writes_until") && !export.contains("\"partial\""));
    }
    cluster.roost(&["restore", "register", "r", "--at", ahead]).await.ok();
    assert_eq!(get(&cluster.client("nyc2-0"), "r").await, "ahead");
}

#[tokio::test]
async fn a_cluster_whose_disks_are_all_put_back_keeps_its_two_histories_apart() {
    let (mut cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let client = cluster.roaming_client("nyc1-0");
    put(&client, "r", "copied").await;
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    let folders =
        NYC.map(|node| (cluster.data_dir(node), cluster.dir().join(format!("copy-{node}"))));
    cluster.kill(&NYC).await;
    folders.iter().for_each(|(data, copy)| copy_folder(data, copy));
    cluster.start(&NYC);
    put(&client, "r", "abandoned").await;
    let abandoned = moment().await;
    until_backed_up(&cluster, &abandoned).await;

    cluster.kill(&NYC).await;
    for (data, copy) in &folders {
        fs::remove_dir_all(data).unwrap();
        copy_folder(copy, data);
    }
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    until_a_second_run(&cluster).await;
    assert_eq!(value_at(&cluster, &abandoned).await, "abandoned");
    assert_eq!(value_at(&cluster, "0s-ago").await, "copied");
}

/// Whether the configuration that the backup gives for the time has the tenant.
async fn has_tenant(cluster: &Cluster, store: &str, time: &str, tenant: &str) -> bool {
    let line = ["export", "-", "--from", store, "--at", time, "--tenant", tenant];
    let failure = cluster.roost(&line).await.failure();
    failure.inspect(|why| assert!(why.contains("no tenant named"), "{why}")).is_none()
}

async fn lag(cluster: &Cluster) -> f64 {
    let mut most = 0.0;
    for node in NYC {
        most = cluster.metric(node, "roost_backup_lag_seconds").await.max(most);
    }
    most
}

#[tokio::test]
async fn a_time_within_an_outage_has_its_own_configuration_and_a_restart_hides_no_lag() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    fs::rename(&store, &away).unwrap();
    cluster.roost(&["tenant", "set", "early"]).await.ok();
    let (meanwhile, since) = (moment().await, Instant::now());
    // The manual says to go back this far.
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.roost(&["tenant", "set", "late"]).await.ok();
    cluster.kill(&NYC).await;
    cluster.start(&NYC);
    until("the lag is as long as the outage", async || {
        let outage = since.elapsed().as_secs_f64();
        cluster.until_healthy(&NYC).await;
        (lag(&cluster).await >= outage - 1.0).then_some(())
    })
    .await;

    fs::rename(&away, &store).unwrap();
    until_backed_up(&cluster, &moment().await).await;
    assert!(has_tenant(&cluster, &store, &meanwhile, "early").await);
    assert!(!has_tenant(&cluster, &store, &meanwhile, "late").await);
    assert!(has_tenant(&cluster, &store, "latest", "late").await);
}

#[tokio::test]
async fn nodes_that_start_within_an_outage_give_each_time_its_own_configuration() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    // By a later shipment, each shard's log says where its next leader is to go on.
    until_backed_up(&cluster, &moment().await).await;
    cluster.kill(&NYC).await;
    fs::rename(&store, &away).unwrap();
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["tenant", "set", "early"]).await.ok();
    let meanwhile = moment().await;
    // The manual says to go back this far.
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.roost(&["tenant", "set", "late"]).await.ok();

    fs::rename(&away, &store).unwrap();
    until_backed_up(&cluster, &moment().await).await;
    assert!(has_tenant(&cluster, &store, &meanwhile, "early").await);
    assert!(!has_tenant(&cluster, &store, &meanwhile, "late").await);
}

/// Returns each node's folder with its copy.
async fn copy_whole_folders(cluster: &mut Cluster) -> [(PathBuf, PathBuf); 5] {
    let folders =
        NYC.map(|it| (cluster.dir().join(it), cluster.dir().join(format!("copies/{it}"))));
    cluster.kill(&NYC).await;
    fs::create_dir(cluster.dir().join("copies")).unwrap();
    folders.iter().for_each(|(folder, copy)| copy_folder(folder, copy));
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    folders
}

async fn start_from_copies(cluster: &mut Cluster, folders: &[(PathBuf, PathBuf)]) {
    for (folder, copy) in folders {
        fs::remove_dir_all(folder).unwrap();
        copy_folder(copy, folder);
    }
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
}

#[tokio::test]
async fn a_cluster_whose_whole_folders_are_put_back_keeps_its_two_configurations_apart() {
    let (mut cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let store = store.path().to_str().unwrap();
    cluster.roost(&["backup", "start", store]).await.ok();
    let folders = copy_whole_folders(&mut cluster).await;
    cluster.roost(&["tenant", "set", "lost"]).await.ok();
    cluster.roost(&["tenant", "set", "lost-too"]).await.ok();
    let abandoned = moment().await;
    until_backed_up(&cluster, &abandoned).await;

    cluster.kill(&NYC).await;
    let changes = || ClusterConfig::load(&folders[0].0.join(CONFIG_FILE)).unwrap().change_count();
    let lost_changes = changes();
    start_from_copies(&mut cluster, &folders).await;
    until_a_second_run(&cluster).await;
    while changes() < lost_changes {
        let (before, quota) = (changes(), (1000 + changes()).to_string());
        cluster.roost(&["tenant", "set", "default", "--requests-per-second", &quota]).await.ok();
        until("the node has saved that", async || (changes() > before).then_some(())).await;
    }
    until_backed_up(&cluster, &moment().await).await;
    assert!(!has_tenant(&cluster, store, "latest", "lost").await);
    assert!(has_tenant(&cluster, store, &abandoned, "lost").await);
    cluster.roost(&["tenant", "set", "kept"]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    assert!(has_tenant(&cluster, store, "latest", "kept").await);
}

#[tokio::test]
async fn folders_from_before_the_backups_last_start_begin_a_run_that_follows_it() {
    for was_running in [true, false] {
        let (mut cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
        let start = ["backup", "start", store.path().to_str().unwrap()];
        let client = cluster.roaming_client("nyc1-0");
        if was_running {
            cluster.roost(&start).await.ok();
        }
        let folders = copy_whole_folders(&mut cluster).await;
        // More than the nodes' own renewals would make up for.
        for number in 0..6 {
            cluster.roost(&["tenant", "set", &format!("lost-{number}")]).await.ok();
        }
        cluster.roost(&["backup", "stop"]).await.ok();
        cluster.roost(&start).await.ok();
        put(&client, "r", "abandoned").await;
        let abandoned = moment().await;
        until_backed_up(&cluster, &abandoned).await;

        cluster.kill(&NYC).await;
        start_from_copies(&mut cluster, &folders).await;
        if !was_running {
            cluster.roost(&start).await.ok();
        }
        put(&cluster.roaming_client("nyc2-0"), "r", "present").await;
        until_backed_up(&cluster, &moment().await).await;
        assert_eq!(value_at(&cluster, "latest").await, "present");
        assert_eq!(value_at(&cluster, &abandoned).await, "abandoned");
    }
}
