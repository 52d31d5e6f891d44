//! A command that is slow to read a backup does not take the backup for being behind.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use roost_backup::Moment;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use super::changes::backed_up;
use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, Ran, copy_folder, shell, until};

const MARK: &str = "lacks_writes_until";
/// An export has that mark if shards' logs end further apart than this.
const USUAL_SPREAD: Duration = Duration::from_secs(10);

async fn export_latest(cluster: &Cluster, store: &Path) -> Ran {
    cluster.roost(&["export", "-", "--from", store.to_str().unwrap(), "--at", "latest"]).await
}

/// No shard is far behind in it.
async fn copy_of_store(cluster: &Cluster, name: &str) -> PathBuf {
    let (copy, script) = (cluster.dir().join(name), format!("rm -rf {name}; cp -a store {name}"));
    until("the store is copied", async || {
        // A file that is renamed meanwhile fails the copy.
        shell(cluster.dir(), &script).await.has_succeeded().then_some(())?;
        let export = export_latest(cluster, &copy).await;
        (export.has_succeeded() && !export.ok().contains(MARK)).then_some(())
    })
    .await;
    copy
}

/// Makes the file a pipe, and calls `meanwhile` while its reader waits for the last of so many reads.
async fn hold_up(file: &Path, reads: usize, meanwhile: impl AsyncFnOnce()) {
    let contents = fs::read(file).unwrap();
    let [sound, next] = ["sound#", "next#"].map(|it| file.with_file_name(it));
    fs::rename(file, &sound).unwrap();
    let put_pipe = || {
        mkfifoat(CWD, &next, Mode::RWXU).unwrap();
        fs::rename(&next, file).unwrap();
    };
    let reader = async || {
        until("the file is read", async || pipe::OpenOptions::new().open_sender(file).ok()).await
    };
    put_pipe();
    for _ in 1..reads {
        let mut pipe = reader().await;
        put_pipe();
        pipe.write_all(&contents).await.unwrap();
    }
    let mut pipe = reader().await;
    fs::rename(sound, file).unwrap();
    meanwhile().await;
    pipe.write_all(&contents).await.unwrap();
}

#[tokio::test]
async fn what_is_shipped_while_an_export_reads_is_not_called_lacking() {
    let mut cluster = Cluster::production().await;
    cluster.roost(&["backup", "start", cluster.dir().join("store").to_str().unwrap()]).await.ok();
    let early = copy_of_store(&cluster, "early").await;
    let copied: Moment = moment().await.parse().unwrap();
    until_backed_up(&cluster, &copied.plus(USUAL_SPREAD).to_string()).await;
    let late = copy_of_store(&cluster, "late").await;
    cluster.kill(&NYC).await;

    // An export reads the first charter after each listing, and the store grows just then.
    let export_beside_growth = async |reads: usize| {
        let store = cluster.dir().join(format!("growing-{reads}"));
        copy_folder(&late, &store);
        let show_shards_of = |copy: &Path| {
            fs::remove_dir_all(store.join("shards")).unwrap();
            symlink(copy.join("shards"), store.join("shards")).unwrap();
        };
        show_shards_of(&early);
        let charter = fs::read_dir(store.join("charters")).unwrap().map(|it| it.unwrap().path());
        let charter = charter.min().unwrap();
        let growth = hold_up(&charter, reads, async || show_shards_of(&late));
        let ((), export) = tokio::join!(biased; growth, export_latest(&cluster, &store));
        let export = export.ok();
        assert!(!export.contains(MARK), "it grew at read {reads}: {export}");
    };
    join_all([1, 2].map(export_beside_growth)).await;
}

#[tokio::test]
async fn a_stop_whose_first_read_outlasts_its_wait_for_shipments_still_finds_every_write() {
    let cluster = Cluster::production().await;
    let _store = backed_up(&cluster).await;
    let key = cluster.dir().join("operator/backup.key");
    let delay = hold_up(&key, 1, async || tokio::time::sleep(Duration::from_secs(15)).await);
    let ((), stop) = tokio::join!(biased; delay, cluster.roost(&["backup", "stop"]));
    assert!(stop.ok().contains("It has every write"));
}
