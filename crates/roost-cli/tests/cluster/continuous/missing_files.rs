//! Whatever a backup has lost, an export from it fails or is whole, and never shows an erased id.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use roost_backup::Moment;
use serde_json::Value;
use tempfile::TempDir;

use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, Ran, put, until};

const ERASED: &str = "erased-id@nyc1";
const SEED: u64 = 1;

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let files = paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] });
    // The others are still being written.
    files.filter(|it| !it.to_str().unwrap().contains('#')).collect()
}

fn files_of_kind(store: &Path, kind: &str) -> Vec<PathBuf> {
    files_in(store).into_iter().filter(|it| it.iter().any(|part| part == kind)).collect()
}

/// The name of a base begins with its run and its time, and that of a log with its two ends.
fn number_in(file: &Path, position: usize) -> u64 {
    file.file_name().unwrap().to_str().unwrap().split('-').nth(position).unwrap().parse().unwrap()
}

/// Returns a time at which it had data.
async fn write_and_erase(cluster: &Cluster) -> String {
    let client = cluster.client("nyc1-0");
    put(&client, ERASED, "a home address").await;
    let then = moment().await;
    until_backed_up(cluster, &then).await;
    client.object("register", ERASED).delete().await.unwrap();
    cluster.roost(&["backup", "erase", "register", ERASED]).await.ok();
    then
}

/// Two stores of a cluster that has ended. Each shard has two bases, and `times` has one after each.
struct Backup {
    cluster: Cluster,
    disk: TempDir,
    times: [String; 2],
}

/// What an export has, and the sites that it says it lacks.
#[derive(Debug, PartialEq)]
struct Contents {
    records: BTreeSet<String>,
    lacks: Value,
}

impl Contents {
    fn of(export: Ran) -> Option<Self> {
        assert!(!export.printed().contains(ERASED), "it shows an erased id");
        let text = export.has_succeeded().then(|| export.ok())?;
        let lines = Vec::from_iter(text.lines());
        let mut header: Value = serde_json::from_str(lines[0]).unwrap();
        let records = lines[1..lines.len() - 1].iter().map(|&it| it.to_owned()).collect();
        Some(Self { records, lacks: header["partial"]["missing"].take() })
    }
}

impl Backup {
    async fn generate(seed: u64) -> Self {
        let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
        let [main, other] = ["main", "other"].map(|it| disk.path().join(it).display().to_string());
        let start = ["backup", "start", &main, "--also", &format!("nyc5={other}")];
        cluster.roost(&start).await.ok();
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut work = async || {
            for _ in 0..40 {
                let id = format!("r{}@nyc{}", dice.u8(..6), dice.u8(1..=5));
                put(&cluster.client(NYC[dice.usize(..5)]), &id, dice.u32(..)).await;
                if dice.u8(..8) == 0 {
                    let site = format!("nyc{}", dice.u8(1..=5));
                    cluster.roost(&["move", "register", &id, &site, "--pin"]).await.ok();
                }
            }
        };
        work().await;
        let early = write_and_erase(&cluster).await;

        // A leader that misses a part takes another base.
        let parts = files_of_kind(disk.path(), "parts");
        let contents = Vec::from_iter(parts.iter().map(|it| fs::read(it).unwrap()));
        parts.iter().for_each(|it| fs::remove_file(it).unwrap());
        cluster.roost(&start).await.ok();
        let has_all = async || (files_of_kind(disk.path(), "bases").len() >= 40).then_some(());
        until("each shard has a second base", has_all).await;
        parts.iter().zip(contents).for_each(|(part, sound)| fs::write(part, sound).unwrap());
        work().await;
        let late = moment().await;
        // A log that ends is a shard that has stopped, so each gets a file after that time's.
        until_backed_up(&cluster, &late).await;
        let logs = files_of_kind(disk.path(), "log");
        until("each shard has shipped again", async || {
            let new = files_of_kind(disk.path(), "log").into_iter().filter(|it| !logs.contains(it));
            let shards =
                BTreeSet::from_iter(new.map(|it| it.ancestors().nth(3).unwrap().to_owned()));
            (shards.len() == 20).then_some(())
        })
        .await;
        cluster.kill(&NYC).await;
        Self { cluster, disk, times: [early, late] }
    }

    /// The shard's logs that lie between two others, on the same side of each base and exported time as
    /// both. They play the same part as those, and a slower machine makes more of them.
    fn inner_logs(&self, shard: &str) -> Vec<PathBuf> {
        let own = |kind| {
            let files = files_of_kind(self.disk.path(), kind).into_iter();
            files.filter(|it| it.to_str().unwrap().contains(shard))
        };
        let times = self.times.iter().map(|it| it.parse::<Moment>().unwrap().0);
        let marks = Vec::from_iter(own("bases").map(|it| number_in(&it, 1)).chain(times));
        let mut alike = BTreeMap::<_, BTreeSet<_>>::new();
        for log in own("log") {
            let ends = [0, 1].map(|position| number_in(&log, position));
            let sides = Vec::from_iter(marks.iter().map(|mark| ends.map(|end| end.cmp(mark))));
            alike.entry(sides).or_default().insert(log);
        }
        alike.into_values().flat_map(|logs| logs.into_iter().skip(1).rev().skip(1)).collect()
    }

    /// Each time, whole and partial.
    async fn exports(&self, options: &[&str]) -> Vec<Option<Contents>> {
        let main = self.disk.path().join("main").display().to_string();
        let export = async |(time, more): (&String, &[&str])| {
            let line = [&["export", "-", "--from", &main, "--at", time], more, options].concat();
            Contents::of(self.cluster.roost(&line).await)
        };
        let kinds = self.times.iter().flat_map(|it| [(it, &[][..]), (it, &["--partial"])]);
        futures_util::future::join_all(kinds.map(export)).await
    }

    async fn without<T>(&self, path: &Path, check: impl AsyncFnOnce() -> T) -> T {
        let away = tempfile::tempdir_in(self.cluster.dir()).unwrap();
        fs::rename(path, away.path().join("it")).unwrap();
        let outcome = check().await;
        fs::rename(away.path().join("it"), path).unwrap();
        outcome
    }

    /// The first of the files without which an export succeeds, and differs.
    async fn unnoticed_loss(&self, files: &[PathBuf], options: &[&str]) -> Option<PathBuf> {
        let whole = self.exports(options).await;
        assert!(whole.iter().skip(1).step_by(2).all(Option::is_some), "partial exports work");
        for file in files {
            let exports = self.without(file, async || self.exports(options).await).await;
            if exports.iter().zip(&whole).any(|(now, whole)| now.is_some() && now != whole) {
                return Some(file.clone());
            }
        }
        None
    }
}

#[tokio::test]
async fn without_any_one_file_or_store_an_export_fails_or_is_whole() {
    let backup = Backup::generate(SEED).await;
    // The commands would wait for a recent time to reach the store.
    let last: Moment = backup.times[1].parse().unwrap();
    let is_old = async || {
        let now: Moment = moment().await.parse().unwrap();
        (now.since(last) > Duration::from_secs(15)).then_some(())
    };
    until("the times are old", is_old).await;
    let [main, other] = ["main", "other"].map(|it| backup.disk.path().join(it));
    for export in backup.exports(&[]).await {
        assert!(export.is_some_and(|it| it.lacks.is_null() && it.records.len() > 10));
    }
    // Shards' files are much alike, so those of a few stand for all.
    let mut dice = fastrand::Rng::with_seed(SEED);
    let shards = [dice.u8(..8), dice.u8(8..16), dice.u8(16..20)].map(|it| format!("/shards/{it}/"));
    // One of each shard's inner logs is tried.
    let inner_logs =
        Vec::from_iter(shards.iter().flat_map(|it| backup.inner_logs(it).into_iter().skip(1)));
    let is_chosen = |file: &PathBuf| {
        let name = file.to_str().unwrap();
        let is_in_chosen_shard = shards.iter().any(|it| name.contains(it));
        !name.contains("/shards/") || is_in_chosen_shard && !inner_logs.contains(file)
    };
    let chosen = |files: Vec<PathBuf>| Vec::from_iter(files.into_iter().filter(is_chosen));
    assert_eq!(backup.unnoticed_loss(&chosen(files_in(backup.disk.path())), &[]).await, None);

    backup
        .without(&other, async || {
            for (position, export) in backup.exports(&[]).await.into_iter().enumerate() {
                let lacks = export.map(|it| it.lacks["sites"].to_string());
                assert_eq!(lacks.as_deref(), (position % 2 == 1).then_some(r#"["nyc5"]"#));
            }
            assert_eq!(backup.unnoticed_loss(&chosen(files_in(&main)), &[]).await, None);

            // Planted bugs: a command that passes over its doubts, and a store with no index.
            let logs = chosen(files_of_kind(&main, "log"));
            assert!(backup.unnoticed_loss(&logs, &["--accept", "missing-files"]).await.is_some());
            fs::remove_file(main.join("erasures")).unwrap();
            fs::remove_dir_all(main.join("erased")).unwrap();
            let from = main.to_str().unwrap();
            let line = ["export", "-", "--from", from, "--at", &backup.times[0], "--partial"];
            assert!(backup.cluster.roost(&line).await.ok().contains(ERASED));
        })
        .await;
}

#[tokio::test]
async fn a_shard_whose_files_end_while_its_site_goes_on_is_not_taken_for_stopped() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let store = disk.path().to_str().unwrap();
    cluster.roost(&["backup", "start", store]).await.ok();
    let client = cluster.client("nyc1-0");
    put(&client, "early", 1).await;
    let found = cluster.roost(&["inspect", "register", "early", "--json"]).await.json();
    let folder = disk.path().join(format!("shards/{}", found["shard"]));
    let early_logs = files_of_kind(&folder, "log");
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.kill(&NYC).await;
    let line =
        ["export", "-", "--from", store, "--at", &then, "--partial", "--accept", "missing-files"];
    assert!(cluster.roost(&line[..7]).await.ok().contains("early"));

    for log in files_of_kind(&folder, "log").iter().filter(|it| !early_logs.contains(it)) {
        fs::remove_file(log).unwrap();
    }
    assert!(cluster.roost(&line[..7]).await.error().contains("--accept missing-files"));
    fs::remove_dir_all(folder).unwrap();
    assert!(cluster.roost(&line[..7]).await.error().contains("--accept missing-files"));
    let lacks = Contents::of(cluster.roost(&line).await).unwrap().lacks;
    assert_eq!(lacks["shards"], serde_json::json!([found["shard"]]));
}

#[tokio::test]
async fn a_node_that_starts_indexes_the_erasures_of_an_earlier_release() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let (store, index) = (disk.path().to_str().unwrap(), disk.path().join("erasures"));
    cluster.roost(&["backup", "start", store]).await.ok();
    let then = write_and_erase(&cluster).await;
    cluster.kill(&["nyc2-0"]).await;
    fs::remove_file(&index).unwrap();
    cluster.start(&["nyc2-0"]);
    until("the index is written", async || index.exists().then_some(())).await;
    fs::remove_dir_all(disk.path().join("erased")).unwrap();
    let export = cluster.roost(&["export", "-", "--from", store, "--at", &then]).await;
    assert!(Contents::of(export).is_some());
}

/// As a bucket's rule does. Returns the files that it took.
fn expire(store: &Path, age: Duration) -> Vec<PathBuf> {
    let is_old = |file: &PathBuf| {
        let written = fs::metadata(file).and_then(|it| it.modified());
        written.is_ok_and(|it| it.elapsed().is_ok_and(|it| it > age))
    };
    files_in(store).into_iter().filter(|it| is_old(it) && fs::remove_file(it).is_ok()).collect()
}

#[tokio::test]
async fn a_rule_that_expires_old_files_takes_none_that_is_needed() {
    const AGE: Duration = Duration::from_secs(40);
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, other] = ["main", "other"].map(|it| disk.path().join(it).display().to_string());
    let also = format!("nyc5={other}");
    cluster.roost(&["backup", "start", &main, "--also", &also, "--keep", "10s"]).await.ok();
    let client = cluster.client("nyc1-0");
    let log = client.object("log", ERASED);
    log.call_once::<u64>("key", "append", &serde_json::json!({"value": 1})).await.unwrap();
    log.delete().await.unwrap();
    cluster.roost(&["backup", "erase", "log", ERASED]).await.ok();
    let erased_at = Instant::now();
    until("the rule has taken all that was written once", async || {
        expire(disk.path(), AGE);
        (erased_at.elapsed() > AGE && files_of_kind(disk.path(), "erased").is_empty()).then_some(())
    })
    .await;
    put(&client, "last", 1).await;
    until_backed_up(&cluster, &moment().await).await;
    for store in [&main, &other] {
        assert!(Path::new(store).join("stores").exists());
        let text = cluster.roost(&["export", "-", "--from", store, "--at", "latest"]).await.ok();
        assert!(text.contains("last") && !text.contains(ERASED), "{text}");
    }
}

#[tokio::test]
async fn a_store_that_has_lost_its_identity_is_read_and_a_start_mends_it() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let store = disk.path().to_str().unwrap();
    cluster.roost(&["backup", "start", store]).await.ok();
    put(&cluster.client("nyc1-0"), "first", 1).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    let export = async |at| cluster.roost(&["export", "-", "--from", store, "--at", at]).await;
    fs::remove_file(disk.path().join("roost-backup.json")).unwrap();
    assert!(export(&then).await.ok().contains("first"));

    files_of_kind(disk.path(), "charters").iter().for_each(|it| fs::remove_file(it).unwrap());
    assert!(export(&then).await.error().contains("holds no backup"));
    cluster.roost(&["backup", "start", store]).await.ok();
    put(&cluster.client("nyc1-0"), "second", 1).await;
    until_backed_up(&cluster, &moment().await).await;
    assert!(export("latest").await.ok().contains("second"));
}
