//! Exports beside silent nodes and slow readers, and restores of confined objects.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::time::timeout;

use crate::backup::sealed;
use crate::harness::{Cluster, NYC, ROOST, call, get, put, roost, until};
use crate::membership::start_added_node;

const LONDON: &str = "lon1,lon2,lon3,lon4,lon5";

async fn confine(cluster: &Cluster, sites: &str) {
    put(&cluster.client("lon1-0"), "private@lon1", "kept").await;
    cluster
        .roost(&["move", "register", "private@lon1", "--accept", "old-bytes", "--confine", sites])
        .await
        .ok();
}

/// The object is confined to the nine sites that have nodes. Then a nearer site gets one.
#[tokio::test]
async fn a_confined_object_is_restored_into_the_same_sites() {
    let (mut old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    old.roost(&["remove", "--site", "lon4"]).await.ok();
    confine(&old, "lon1,lon2,lon3,lon5,nyc1,nyc2,nyc3,nyc4,nyc5").await;
    let address = old.free_address();
    old.roost(&["add", "lon4", &address]).await.ok();
    start_added_node(&mut old, "lon4-1").await;
    assert_eq!(get(&old.client("lon1-0"), "private@lon1").await, "kept");
    let file = old.dir().join("export.jsonl").display().to_string();
    old.roost(&["export", &file]).await.ok();

    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    let report = new.roost(&["inspect", "register", "private@lon1", "--json"]).await.json();
    assert!(report["site"] == "lon1" && !report.to_string().contains("lon4"), "{report}");
    assert_eq!(get(&new.client("lon1-0"), "private@lon1").await, "kept");
}

/// The new cluster lacks one of the five sites of a confinement.
#[tokio::test]
async fn an_object_that_an_import_refuses_stops_no_export() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    confine(&old, LONDON).await;
    let export = old.roost(&["export", "-"]).await.ok();
    let export = export.replace("lon4", "mars");
    let [header, record, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let file = new.dir().join("export.jsonl").display().to_string();
    std::fs::write(&file, sealed(header, &[record])).unwrap();

    let refusal = new.roost(&["import", &file]).await.failure();
    assert!(refusal.is_some_and(|it| it.contains("register/private@lon1")));
    // The import has not ended, so its tenant may lack any object.
    assert!(new.roost(&["export", "-"]).await.error().contains("--accept unfinished-import"));
    let failure = new.roost(&["export", "-", "--accept", "unfinished-import"]).await.failure();
    assert!(failure.is_none(), "{failure:?}");
    assert!(new.stored("private@lon1").await.is_null());
}

/// One machine takes connections and says nothing. Another crashes as the export's survey ends.
#[tokio::test]
async fn an_export_outlasts_a_failover_beside_a_silent_site() {
    let mut cluster = Cluster::production().await;
    let token = cluster.token(&["admin", "backups"]).await;
    let trusted = cluster.target.authority.as_ref().unwrap().display().to_string();
    cluster.kill(&["nyc1-0"]).await;
    cluster.until_healthy(&NYC[1..]).await;
    put(&cluster.client("nyc3-0"), "r@nyc3", 1).await;
    let report = cluster.roost(&["inspect", "register", "r@nyc3", "--json"]).await.json();
    let leader = report["owner"].as_str().unwrap();
    let url = cluster.node(if leader == "nyc4-0" { "nyc5-0" } else { "nyc4-0" }).url.clone();
    let address = cluster.node("nyc1-0").url.trim_start_matches("https://");
    let silent = TcpListener::bind(address).await.unwrap();

    // Given one URL, the command first calls the silent machine in its survey.
    let args = ["export", "-", "--url", &url, "--token", &token, "--authority", &trusted];
    let crash = async {
        let survey = silent.accept().await.unwrap();
        cluster.kill(&[leader]).await;
        drop(survey);
    };
    let failure = tokio::join!(roost(&args), crash).0.failure();
    assert!(failure.is_none(), "{failure:?}");
}

/// Its output is not read, and it must still hear its nodes' replies and, as here, a signal.
#[tokio::test]
async fn an_export_goes_on_listening_while_its_output_waits() {
    let cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), "r", "x".repeat(900_000)).await;
    let mut command = Command::new(ROOST);
    command.args(["export", "-", "--dir"]).arg(cluster.dir()).kill_on_drop(true);
    let mut export = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = export.stdout.take().unwrap();
    output.read_exact(&mut vec![0; 100_000]).await.unwrap();

    kill_process(Pid::from_raw(export.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let ended = timeout(Duration::from_secs(10), export.wait()).await;
    assert!(ended.is_ok(), "a write to its output blocks its only thread");
}

#[tokio::test]
async fn an_import_lifts_no_confinement_that_the_id_has() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    for (id, site) in [("outside", "nyc1"), ("inside", "lon2")] {
        put(&old.client("nyc1-0"), id, "secret").await;
        old.roost(&["move", "register", id, site, "--pin"]).await.ok();
        new.roost(&["move", "register", id, "lon1", "--confine", LONDON]).await.ok();
    }
    let file = old.dir().join("export.jsonl").display().to_string();
    old.roost(&["export", &file]).await.ok();

    let error = new.roost(&["import", &file]).await.error();
    assert!(error.contains("register/outside") && !error.contains("register/inside"), "{error}");
    for (id, exists, site) in [("outside", false, "lon1"), ("inside", true, "lon2")] {
        let report = new.roost(&["inspect", "register", id, "--json"]).await.json();
        assert_eq!(report["confined_to"].as_array().unwrap().len(), 5, "{report}");
        assert!(report["exists"] == exists && report["site"] == site, "{report}");
    }
}

#[tokio::test]
async fn an_export_of_a_large_object_to_a_file_needs_no_temporary_folder() {
    let cluster = Cluster::production().await;
    let (client, entry) = (cluster.client("nyc1-0"), json!({"value": "x".repeat(60_000)}));
    join_all((0..50).map(|_| call(&client, "log", "large", "append", entry.clone()))).await;
    let export = async |path: &Path| {
        let mut command = Command::new(ROOST);
        command.arg("export").arg(path).arg("--dir").arg(cluster.dir());
        command.env("TMPDIR", cluster.dir().join("absent")).output().await.unwrap()
    };
    let to_file = export(&cluster.dir().join("export.jsonl")).await;
    assert!(to_file.status.success(), "{to_file:?}");
    let error = String::from_utf8(export(Path::new("-")).await.stderr).unwrap();
    assert!(error.contains("absent; set TMPDIR"), "{error}");
}

#[tokio::test]
async fn an_export_that_is_killed_leaves_no_draft() {
    let mut cluster = Cluster::dev().await;
    // It then waits for these shards, with its draft open.
    cluster.kill(&NYC).await;
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(ROOST);
    command.arg("export").arg(folder.path().join("export.jsonl")).arg("--dir").arg(cluster.dir());
    let mut export = command.kill_on_drop(true).spawn().unwrap();
    let descriptors = format!("/proc/{}/fd", export.id().unwrap());
    until("its draft is open", async || {
        let open = std::fs::read_dir(&descriptors).unwrap();
        let mut paths = open.filter_map(|entry| entry.ok()?.path().read_link().ok());
        paths.any(|path| path.starts_with(folder.path())).then_some(())
    })
    .await;
    export.kill().await.unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
