//! `roost changes`, as lines of JSON.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::troubles::log_files;
use super::{moment, until_backed_up};
use crate::harness::{Cluster, ROOST, Ran, Writers, call, put, shell, until};

/// By tenant, class, id, field and key, as JSON.
pub type Rows = BTreeMap<String, Value>;

pub async fn backed_up(cluster: &Cluster) -> TempDir {
    let store = tempfile::tempdir().unwrap();
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    store
}

pub fn name_of(row: &Value) -> String {
    json!(["tenant", "class", "id", "field", "key"].map(|part| &row[part])).to_string()
}

pub async fn rows_of(cluster: &Cluster, options: &[&str]) -> Rows {
    let export = cluster.roost(&[&["export", "--plain", "-"], options].concat()).await.ok();
    parse(&export).into_iter().map(|mut row| (name_of(&row), row["value"].take())).collect()
}

/// It runs until it is dropped, which kills it.
pub fn follower(cluster: &Cluster, options: &[&str], output: impl Into<Stdio>) -> Child {
    let mut command = Command::new(ROOST);
    command.args(["changes", "--follow", "--dir"]).arg(cluster.dir()).args(options);
    command.stdout(output).kill_on_drop(true).spawn().unwrap()
}

pub fn parse(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub async fn changes(cluster: &Cluster, cursor: &str, options: &[&str]) -> Ran {
    let cursor = cluster.dir().join(cursor);
    let command = ["changes", "--accept=unstored-lines", "--cursor", cursor.to_str().unwrap()];
    cluster.roost(&[&command, options].concat()).await
}

pub fn summary(ran: Ran) -> Value {
    let lines = parse(&ran.ok()).into_iter();
    lines.map(|it| json!([it["change"], it["id"], it["key"], it["value"]])).collect()
}

#[tokio::test]
async fn it_gives_the_present_rows_and_then_each_change_and_no_move() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    assert!(changes(&cluster, "all", &[]).await.error().contains("roost backup start"));
    put(&client, "r", "old").await;
    let _store = backed_up(&cluster).await;
    put(&client, "r", "present").await;
    let then = moment().await;
    let first = parse(&changes(&cluster, "all", &[]).await.ok());
    let [row] = &first[..] else { panic!("{first:?}") };
    let (version, time) = (row["version"].as_u64().unwrap(), row["time"].as_str().unwrap());
    let expected = json!({
        "change": "present", "tenant": "default", "class": "register", "id": "r", "version": version,
        "schema": 1, "time": time, "field": "value", "key": null, "value": "present",
    });
    assert!(*row == expected && time > &*then, "{row}");

    cluster.roost(&["move", "register", "r", "nyc3"]).await.ok();
    put(&client, "r", "moved").await;
    call(&client, "cart", "c", "add", json!({"item": "hat", "qty": 2})).await;
    call(&client, "cart", "c", "remove", json!({"item": "hat"})).await;
    client.object("register", "r").delete().await.unwrap();
    cluster.roost(&["restore", "register", "r", "--at", &then]).await.ok();
    let later = json!([
        ["written", "r", null, "moved"],
        ["written", "c", "hat", 2],
        ["removed", "c", "hat", null],
        ["deleted", "r", null, null],
        ["cleared", "r", null, null],
        ["written", "r", null, "present"],
    ]);
    let only_carts = ["--class", "cart", "--from", &then];
    let (all, carts) =
        tokio::join!(changes(&cluster, "all", &[]), changes(&cluster, "carts", &only_carts));
    assert_eq!(summary(all), later);
    assert_eq!(summary(carts), json!([later[1], later[2]]));
    assert!(changes(&cluster, "carts", &[]).await.error().contains(r#"--class "cart""#));
    assert!(changes(&cluster, "nodes.txt", &["--resync"]).await.error().contains("no cursor"));
}

#[tokio::test]
async fn after_a_gap_or_a_whole_restore_it_fails_until_a_resync() {
    let (cluster, restored) = tokio::join!(Cluster::test_bed(), Cluster::test_bed());
    let (store, _other) = tokio::join!(backed_up(&cluster), backed_up(&restored));
    let client = cluster.client("nyc1-0");
    put(&client, "r", 1).await;
    changes(&cluster, "cursor", &[]).await.ok();
    cluster.roost(&["backup", "stop"]).await.ok();
    put(&client, "r", 2).await;
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    for options in [&[][..], &["--follow"]] {
        assert!(changes(&cluster, "cursor", options).await.error().contains("--resync"));
    }
    let resync = summary(changes(&cluster, "cursor", &["--resync"]).await);
    assert_eq!(resync, json!([["reset", null, null, null], ["present", "r", null, 2]]));

    std::fs::copy(cluster.dir().join("cursor"), restored.dir().join("cursor")).unwrap();
    let error = changes(&restored, "cursor", &[]).await.error();
    assert!(error.contains("another cluster") && error.contains("--resync"), "{error}");
}

#[tokio::test]
async fn of_an_erased_object_it_gives_only_the_delete() {
    let cluster = Cluster::test_bed().await;
    let (_store, client) = (backed_up(&cluster).await, cluster.client("nyc1-0"));
    let before = moment().await;
    put(&client, "r", "private").await;
    client.object("register", "r").delete().await.unwrap();
    cluster.roost(&["backup", "erase", "register", "r"]).await.ok();
    let lines = summary(changes(&cluster, "cursor", &["--from", &before]).await);
    assert_eq!(lines, json!([["deleted", "r", null, null]]));
}

#[tokio::test]
async fn it_follows_an_object_from_one_store_to_another_and_never_goes_without_one() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [us, uk, away] = ["us", "uk", "away"].map(|it| disk.path().join(it).display().to_string());
    let (client, london) = (cluster.client("nyc1-0"), "lon1,lon2,lon3,lon4,lon5");
    cluster.roost(&["backup", "start", &us, "--also", &format!("{london}={uk}")]).await.ok();
    changes(&cluster, "cursor", &[]).await.ok();
    put(&client, "r@nyc1", 1).await;
    let confine = ["move", "register", "r@nyc1", "lon1", "--confine", london, "--accept=old-bytes"];
    cluster.roost(&confine).await.ok();
    put(&client, "r@nyc1", 2).await;
    std::fs::rename(&uk, &away).unwrap();
    assert!(changes(&cluster, "cursor", &[]).await.error().contains(&uk));
    std::fs::rename(&away, &uk).unwrap();
    let lines = summary(changes(&cluster, "cursor", &[]).await);
    assert_eq!(lines, json!([["written", "r@nyc1", null, 1], ["written", "r@nyc1", null, 2]]));
}

#[tokio::test]
async fn a_reader_that_is_killed_misses_nothing_through_moves_and_failovers() {
    let mut cluster = Cluster::test_bed().await;
    let _store = backed_up(&cluster).await;
    let (cursor, output) = (cluster.dir().join("cursor"), cluster.dir().join("changes.jsonl"));
    let append = || File::options().create(true).append(true).open(&output).unwrap();
    let length = |file: &Path| file.metadata().unwrap().len();
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc2-0"]);
    for (site, victim) in [("nyc3", "nyc3-0"), ("nyc4", "nyc5-0"), ("nyc1", "nyc1-0")] {
        let mut reader = follower(&cluster, &["--cursor", cursor.to_str().unwrap()], append());
        let before = length(&output);
        cluster.roost(&["move", "log", "shared", site]).await.ok();
        cluster.kill(&[victim]).await;
        writers.make_progress(20).await;
        cluster.start(&[victim]);
        cluster.until_healthy(&[victim]).await;
        until("it prints more", async || (length(&output) > before).then_some(())).await;
        assert!(changes(&cluster, "cursor", &[]).await.error().contains("another reader"));
        reader.kill().await.unwrap();
    }
    writers.verify(&cluster.client("nyc2-0")).await;
    let printed = std::fs::read_to_string(&output).unwrap();
    // A kill may have cut a line, which then comes again.
    let whole = printed.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let (mut rows, mut lengths) = (Rows::new(), BTreeMap::new());
    for mut line in whole.chain(parse(&changes(&cluster, "cursor", &[]).await.ok())) {
        let (length, position) = (lengths.entry(line["id"].to_string()).or_insert(0), &line["key"]);
        let position: u64 = position.as_str().unwrap().parse().unwrap();
        assert!(position <= *length, "{line} comes too soon");
        *length = (position + 1).max(*length);
        rows.insert(name_of(&line), line["value"].take());
    }
    assert!(rows == rows_of(&cluster, &[]).await);
}

#[tokio::test]
async fn no_line_goes_to_a_pipe_until_its_risk_is_accepted() {
    let cluster = Cluster::test_bed().await;
    let _store = backed_up(&cluster).await;
    let feed = "roost changes --dir . --cursor cursor";
    let (to_pipe, to_file) = (
        format!("set -o pipefail; {feed} | (cat >/dev/null; exit 1)"),
        format!("{feed} >lines; cat lines"),
    );
    // The cursor is new at first, and then goes on.
    for value in [1, 2] {
        put(&cluster.client("nyc1-0"), "r", value).await;
        let error = shell(cluster.dir(), &to_pipe).await.error();
        let lines = parse(&shell(cluster.dir(), &to_file).await.ok());
        assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["value"])), [&json!(value)]);
        assert!(error.contains("--accept unstored-lines"), "{error}");
    }
}

#[tokio::test]
async fn one_bad_answer_is_read_again_and_a_file_that_stays_bad_is_named_and_no_gap() {
    let cluster = Cluster::test_bed().await;
    put(&cluster.client("nyc1-0"), "r", 1).await;
    let store = backed_up(&cluster).await;
    let shard = cluster.roost(&["inspect", "register", "r", "--json"]).await.json()["shard"].take();
    changes(&cluster, "cursor", &[]).await.ok();
    let logs = || log_files(store.path(), 0);
    let next = logs().len();
    until("two more log files are written", async || logs().get(next + 1).cloned()).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.roost(&["backup", "stop"]).await.ok();

    let (log, from) = (&logs()[next], store.path().to_str().unwrap());
    let sound = std::fs::read(log).unwrap();
    std::fs::write(log, "Back soon").unwrap();
    let error = changes(&cluster, "cursor", &["--store", from]).await.error();
    let name = log.file_name().unwrap().to_str().unwrap();
    assert!(error.contains(name) && !error.contains("gap"), "{error}");
    std::fs::write(log, sound).unwrap();

    // A pipe gives its first reader a page, and the file is back for the next.
    let mut bases = std::fs::read_dir(format!("{from}/shards/{shard}/parts")).unwrap();
    let part = bases.next().unwrap().unwrap().path().join("0");
    let aside = store.path().join("aside");
    std::fs::rename(&part, &aside).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &part, rustix::fs::Mode::RWXU).unwrap();
    std::thread::spawn(move || {
        let mut pipe = File::options().write(true).open(&part).unwrap();
        std::fs::rename(aside, part).unwrap();
        pipe.write_all(b"Back soon").unwrap();
    });
    let got = cluster.roost(&["get", "register", "r", "--from", from, "--at", &then]).await;
    assert_eq!(got.json(), json!({"value": 1}));
}
