//! A folder store in which single files cannot be read or written.

use std::fs;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use roost_backup::{Access, Address, Archive, Key, Reader, Scrubber, Stamp, Store, Upkeep};
use roost_config::files::read_secret;
use roost_core::ids::ShardId;

use super::troubles::log_files;
use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, until};

#[tokio::test]
async fn neither_an_unreadable_file_nor_a_refused_mark_stops_a_review() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let path = |name: &str| disk.path().join(name);
    cluster.roost(&["backup", "start", disk.path().to_str().unwrap()]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let key = read_secret(&cluster.dir().join("operator/backup.key")).unwrap();
    drop(cluster);

    let store = Store::open(&Address::Folder(disk.path().into()), &Access::default()).unwrap();
    let archive = Archive::open(store.clone(), Key::try_from(key).unwrap()).await.unwrap();
    let index = store.all_under("shards/0/bases").await.unwrap().pop().unwrap();
    let base = Vec::from_iter(index.rsplit('/').next().unwrap().split('-'));
    let shipped = Stamp { run: base[0].parse().unwrap(), micros: base[1].parse().unwrap() };
    let wants_base = async |scrubber: &mut Scrubber| {
        let keep = std::time::Duration::from_hours(1);
        let review = Upkeep::review(&archive, ShardId(0), shipped, keep, scrubber).await;
        review.map(|it| it.wants_base)
    };
    let damage_in_status = async || {
        let reader = Reader::open(archive.clone()).await.unwrap();
        reader.heed_damage().await.unwrap();
        reader.remarks().concat()
    };
    // A socket's file is listed, but opening it fails, as on a bad sector.
    let spoil = |name: &str| {
        _ = fs::rename(path(name), path("sound"));
        UnixListener::bind(path("socket")).unwrap();
        fs::rename(path("socket"), path(name)).unwrap();
    };

    for file in [&(index.replace("bases", "parts") + "/0"), &index] {
        let scrubber = &mut Scrubber::default();
        assert!(!wants_base(scrubber).await.unwrap());
        spoil(file);
        fs::write(path("damaged"), "in the way of marks").unwrap();
        assert!(wants_base(scrubber).await.unwrap(), "{file}");
        fs::remove_file(path("damaged")).unwrap();
        assert!(wants_base(scrubber).await.unwrap(), "{file}");
        assert!(damage_in_status().await.contains(file));
        fs::rename(path("sound"), path(file)).unwrap();
        assert_eq!(damage_in_status().await, "");
        fs::remove_dir_all(path("damaged")).unwrap();
    }
    spoil("last-cut");
    assert!(!wants_base(&mut Scrubber::default()).await.unwrap());
    spoil(&index);
    spoil("roost-backup.json");
    assert!(wants_base(&mut Scrubber::default()).await.is_err(), "an outage is no damage");
}

/// Gives shard 0 two sound bases on one unbroken log. Returns the first part of each.
async fn back_up_with_two_bases(cluster: &Cluster, store: &Path) -> [PathBuf; 2] {
    let first_parts = || {
        let indexes = fs::read_dir(store.join("shards/0/bases")).unwrap();
        let names = indexes.map(|it| it.unwrap().file_name().into_string().unwrap());
        let part = |name| store.join(format!("shards/0/parts/{name}/0"));
        let mut parts = Vec::from_iter(names.filter(|it| !it.contains('#')).map(part));
        parts.sort();
        parts
    };
    review_now(cluster, store).await;
    for _ in 0..3 {
        until_backed_up(cluster, &moment().await).await;
    }
    let first = first_parts().remove(0);
    let sound = fs::read(&first).unwrap();
    fs::remove_file(&first).unwrap();
    review_now(cluster, store).await;
    let both = until("there is a second base", async || first_parts().try_into().ok()).await;
    fs::write(&first, sound).unwrap();
    until_backed_up(cluster, &moment().await).await;
    both
}

/// Leaders look at their store whenever the plan changes.
async fn review_now(cluster: &Cluster, store: &Path) {
    cluster.roost(&["backup", "start", store.to_str().unwrap()]).await.ok();
}

#[tokio::test]
async fn an_earlier_base_stands_in_for_one_that_gives_read_errors() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [first, second] = back_up_with_two_bases(&cluster, disk.path()).await;
    cluster.roost(&["backup", "stop"]).await.ok();
    let export_without = async |part: &Path| {
        UnixListener::bind(disk.path().join("socket")).unwrap();
        fs::rename(disk.path().join("socket"), part).unwrap();
        let store = disk.path().to_str().unwrap();
        cluster.roost(&["export", "-", "--from", store, "--at", "latest"]).await
    };
    export_without(&second).await.ok();
    let error = export_without(&first).await.error();
    assert!(error.contains("shards/0/parts") && error.contains("cannot be read"), "{error}");
}

async fn alerts(cluster: &Cluster) -> f64 {
    let mut count = 0.0;
    for node in NYC {
        count += cluster.metric(node, "roost_backup_gaps_total").await;
    }
    count
}

#[tokio::test]
async fn a_leader_finds_that_a_log_file_or_a_charter_from_before_its_last_base_is_missing() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    back_up_with_two_bases(&cluster, disk.path()).await;
    let log = log_files(disk.path(), 0).remove(2);
    let number = log.to_str().unwrap().rsplit('-').next().unwrap();
    let charter = disk.path().join(format!("charters/{number}-20"));
    for (file, folder) in [(&log, "shards/0/log"), (&charter, "charters")] {
        let before = alerts(&cluster).await;
        fs::remove_file(file).unwrap();
        review_now(&cluster, disk.path()).await;
        until("a node raises the alert, and names the file", async || {
            let is_named = |line: &str| line.contains("an older file") && line.contains(folder);
            let has_named = NYC.iter().any(|it| cluster.log(it).lines().any(is_named));
            (has_named && alerts(&cluster).await > before).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_leader_finds_damage_from_before_its_last_base() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [first, _] = back_up_with_two_bases(&cluster, disk.path()).await;
    let alerts = async || alerts(&cluster).await;
    let status = async || cluster.roost(&["backup", "status", "--json"]).await.json();
    let (before, start) = (alerts().await, status().await["restorable"][0]["from"].take());

    fs::write(&log_files(disk.path(), 0)[2], "damaged").unwrap();
    review_now(&cluster, disk.path()).await;
    until("the damaged log file shows as a gap", async || {
        (status().await["gaps"][0].is_object() && alerts().await > before).then_some(())
    })
    .await;

    fs::remove_file(first).unwrap();
    review_now(&cluster, disk.path()).await;
    until("the first base's times are no longer listed", async || {
        (status().await["restorable"][0]["from"].as_str() > start.as_str()).then_some(())
    })
    .await;
}
