//! Objects leave one cluster in a file and enter another.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use roost_client::{Client, Method};
use roost_sdk::limits::{RESULT_BYTES, WRITE_BYTES};
use serde_json::{Value, json};

use crate::harness::{Cluster, ROOST, Writers, call, get, put, read, roost, until};

const LONDON: [&str; 5] = ["lon1", "lon2", "lon3", "lon4", "lon5"];

/// Each record's name and rows, sorted.
fn contents(export: &str) -> Vec<String> {
    let records = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let content = |it: Value| {
        // Each import adds to the row of lives, `n`.
        let rows = it["rows"].as_array().unwrap().iter().filter(|row| row[0] != "bg==");
        let rows: Vec<_> = rows.filter_map(lasting_part).collect();
        json!([it["class"], it["id"], rows]).to_string()
    };
    let mut contents: Vec<_> = records.filter(|it| it["rows"].is_array()).map(content).collect();
    contents.sort();
    contents
}

/// The row of the last write, `u`, also has its version, which an import raises, and the outages since, to
/// which a restore adds. An object may have that row for its outages alone.
fn lasting_part(row: &Value) -> Option<Value> {
    use base64::prelude::{BASE64_STANDARD, Engine};
    type LastWrite = (u64, u64, Option<Duration>, Option<u64>, Duration);

    let bytes = |text: &Value| BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap();
    if bytes(&row[0]) != b"u" {
        return Some(row.clone());
    }
    let (_version, at, span, refused_since, outages): LastWrite =
        roost_core::codec::decode(&bytes(&row[1])).unwrap();
    let is_for_outages = span.is_none() && refused_since.is_none() && !outages.is_zero();
    (!is_for_outages).then(|| json!([row[0], at, span, refused_since]))
}

/// Returns whether it succeeded. `path` is a name of standard input.
fn import_from_pipe(cluster: &Cluster, path: &str, export: &str) -> bool {
    let mut command = Command::new(ROOST);
    command.args(["import", path, "--dir"]).arg(cluster.dir()).stdin(Stdio::piped());
    let mut import = command.spawn().unwrap();
    import.stdin.take().unwrap().write_all(export.as_bytes()).unwrap();
    import.wait().unwrap().success()
}

/// An export of objects that have one record each.
pub fn sealed(header: &str, records: &[&str]) -> String {
    let lines = format!("{header}\n{}\n", records.join("\n"));
    let digest = ring::digest::digest(&ring::digest::SHA256, lines.as_bytes());
    let sha256: String = digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{lines}{}\n", json!({"objects": records.len(), "sha256": sha256}))
}

/// The hold outlasts any test, so the hall has a timer.
async fn create_hall_with_hold(client: &Client, id: &str) {
    call(client, "seatmap", id, "create", json!({"seats": 3})).await;
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(client, "seatmap", id, "hold", hold).await;
}

#[tokio::test]
async fn ids_that_were_only_read_are_served_nearby_but_neither_listed_nor_exported() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("lon2-0");
    put(&client, "written", 1).await;
    let site_of = async |id: &str| {
        let report = cluster.roost(&["inspect", "register", id, "--json"]).await.json();
        assert_eq!(report["exists"], false);
        report["site"].as_str().unwrap().to_owned()
    };
    // A node that finds this machine's network congested reserves nothing for a while.
    let mut is_reserved = false;
    for id in (0..200).map(|n| format!("read-{n}")) {
        if !is_reserved && site_of(&id).await.starts_with("nyc") {
            call(&client, "register", &id, "get", json!({})).await;
            is_reserved = site_of(&id).await == "lon2";
        }
    }
    assert!(is_reserved);
    assert_eq!(cluster.roost(&["list", "--json"]).await.json().as_array().unwrap().len(), 1);
    assert_eq!(contents(&cluster.roost(&["export", "-"]).await.ok()).len(), 1);
}

#[tokio::test]
async fn a_fresh_cluster_gets_equal_objects_with_their_timers_keys_and_places() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let client = old.client("lon2-0");
    join_all((0..200).map(async |n| put(&client, &format!("r/{n} é"), n).await)).await;
    client.object("register", "r/7 é").delete().await.unwrap();
    let (large, entry) = (client.object("log", "large"), json!({"value": "x".repeat(50_000)}));
    for position in 0..16 {
        large.call_once::<u64>(&format!("entry {position}"), "append", &entry).await.unwrap();
    }
    create_hall_with_hold(&client, "hall").await;
    old.roost(&[
        "move",
        "seatmap",
        "hall",
        "lon4",
        "--pin",
        "--accept",
        "old-bytes",
        "--confine",
        &LONDON.join(","),
    ])
    .await
    .ok();

    let file = old.dir().join("export.jsonl");
    let misspelt =
        old.roost(&["export", "--class", "regster", file.to_str().unwrap()]).await.error();
    assert!(misspelt.contains("no class") && !file.exists(), "{misspelt}");
    old.roost(&["export", file.to_str().unwrap()]).await.ok();
    new.roost(&["import", file.to_str().unwrap()]).await.ok();
    new.resume().await;

    let exported = contents(&std::fs::read_to_string(&file).unwrap());
    assert!(exported.len() > 199 + 2, "the large object takes several records");
    assert_eq!(contents(&new.roost(&["export", "-"]).await.ok()), exported);
    let hall = new.roost(&["inspect", "seatmap", "hall", "--json"]).await.json();
    assert_eq!(
        json!([hall["site"], hall["pinned"], hall["confined_to"]]),
        json!(["lon4", true, LONDON])
    );
    assert_eq!(hall["timers"].as_array().unwrap().len(), 1);
    let client = new.client("nyc1-0");
    let repeat = client.object("log", "large").call_once::<u64>("entry 3", "append", &entry).await;
    assert_eq!(repeat.unwrap().result, 3);

    put(&client, "r/9 é", "newer").await;
    new.roost(&["import", file.to_str().unwrap()]).await.ok();
    new.resume().await;
    assert_eq!(get(&client, "r/9 é").await, "newer");
}

#[tokio::test]
async fn a_client_of_the_old_cluster_is_served_by_the_restored_one() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let (before, ids) = (old.client("nyc1-0"), ["in the file", "born later"]);
    put(&before, ids[0], "exported").await;
    let export = old.roost(&["export", "-"]).await.ok();
    let mut seen = 0;
    for id in ids.repeat(5) {
        let put = before.object("register", id).call::<()>("put", &json!({"value": "lost"})).await;
        seen = seen.max(put.unwrap().version);
    }

    assert!(import_from_pipe(&new, "-", &export));
    new.resume().await;
    for (id, value) in ids.into_iter().zip([json!("exported"), json!(null)]) {
        let path = format!("/v1/objects/register/{}/get", id.replace(' ', "%20"));
        let read: Value = new.client("lon1-0").request(Method::GET, &path, &()).await.unwrap();
        assert_eq!(read["result"], value);
        assert!((seen + 1..1 << 53).contains(&read["version"].as_u64().unwrap()), "{read}");
    }
}

#[tokio::test]
async fn an_import_that_is_run_again_brings_back_neither_a_deleted_object_nor_its_pin() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    create_hall_with_hold(&old.client("nyc1-0"), "hall").await;
    old.roost(&["move", "seatmap", "hall", "lon4", "--pin"]).await.ok();
    let export = old.roost(&["export", "-"]).await.ok();

    assert!(import_from_pipe(&new, "-", &export));
    new.resume().await;
    new.client("nyc1-0").object("seatmap", "hall").delete().await.unwrap();
    assert!(import_from_pipe(&new, "-", &export));
    let hall = new.roost(&["inspect", "seatmap", "hall", "--json"]).await.json();
    assert_eq!(json!([hall["exists"], hall["pinned"], hall["timers"]]), json!([false, false, []]));
}

#[tokio::test]
async fn a_cluster_under_load_exports_and_a_cut_file_imports_nothing() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::production());
    let writers = Writers::start(&old, &["nyc1-0", "lon1-0"]);
    writers.make_progress(6).await;
    let export = old.roost(&["export", "-"]).await.ok();
    writers.verify(&old.client("nyc1-0")).await;

    let file = new.dir().join("export.jsonl");
    std::fs::write(&file, &export[..export.trim_end().rfind('\n').unwrap()]).unwrap();
    assert!(new.roost(&["import", file.to_str().unwrap()]).await.error().contains("cut short"));
    assert_eq!(new.roost(&["list", "--json"]).await.json(), json!([]));

    std::fs::write(&file, export).unwrap();
    new.roost(&["import", file.to_str().unwrap()]).await.ok();
    new.resume().await;
    let whole: Vec<Value> = read(&old.client("nyc1-0"), "log", "shared", "read").await;
    let backed_up: Vec<Value> = read(&new.client("nyc1-0"), "log", "shared", "read").await;
    assert!(backed_up.len() >= 6 && whole.starts_with(&backed_up));
}

#[tokio::test]
async fn every_export_is_whole_while_a_node_is_added_and_a_site_removed() {
    let mut cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    let id = |n: usize| format!("{n}{}", ["", "@lon1", "@nyc2"][n % 3]);
    join_all((0..600).map(async |n| put(&client, &id(n), n).await)).await;
    let whole = contents(&cluster.roost(&["export", "-"]).await.ok());
    assert_eq!(whole.len(), 600);

    let (dir, done) = (cluster.dir().to_str().unwrap().to_owned(), AtomicBool::new(false));
    let exports = async {
        while !done.load(Ordering::Relaxed) {
            assert_eq!(contents(&roost(&["export", "--dir", &dir, "-"]).await.ok()), whole);
        }
    };
    let changes = async {
        let address = cluster.free_address();
        cluster.roost(&["add", "nyc2", &address]).await.ok();
        cluster.relist().await;
        cluster.start(&["nyc2-1"]);
        cluster.until_healthy(&["nyc2-1"]).await;
        cluster.roost(&["remove", "--site", "lon1"]).await.ok();
        done.store(true, Ordering::Relaxed);
    };
    tokio::join!(exports, changes);
    assert_eq!(contents(&cluster.roost(&["export", "-"]).await.ok()), whole);
}

#[tokio::test]
async fn an_import_that_stopped_within_a_pinned_object_is_finished_by_the_next() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    let (log, entry) = (client.object("log", "large"), json!({"value": "x".repeat(50_000)}));
    for _ in 0..16 {
        log.call::<u64>("append", &entry).await.unwrap();
    }
    let confine = LONDON.join(",");
    cluster
        .roost(&[
            "move",
            "log",
            "large",
            "lon4",
            "--pin",
            "--accept",
            "old-bytes",
            "--confine",
            &confine,
        ])
        .await
        .ok();
    let export = cluster.roost(&["export", "-"]).await.ok();
    log.delete().await.unwrap();

    let first_record: String = export.split_inclusive('\n').take(2).collect();
    assert!(!import_from_pipe(&cluster, "-", &first_record));
    assert!(import_from_pipe(&cluster, "-", &export));
    cluster.resume().await;
    assert_eq!(read::<Vec<Value>>(&client, "log", "large", "read").await.len(), 16);
    let log = cluster.roost(&["inspect", "log", "large", "--json"]).await.json();
    assert_eq!(
        json!([log["site"], log["pinned"], log["confined_to"]]),
        json!(["lon4", true, LONDON])
    );
}

#[tokio::test]
async fn an_object_is_exported_with_the_site_of_its_pin_while_a_neighbour_serves_it() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("lon1-0"), "r", 1).await;
    cluster.roost(&["move", "register", "r", "lon4", "--pin"]).await.ok();
    cluster.roost(&["drain", "lon4-0"]).await.ok();
    let export = cluster.roost(&["export", "-"]).await.ok();
    let record: Value = serde_json::from_str(export.lines().nth(1).unwrap()).unwrap();
    assert_eq!(json!([record["site"], record["pinned"]]), json!(["lon4", true]));
}

#[tokio::test]
async fn a_pipe_that_is_cut_short_or_damaged_imports_nothing() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let client = old.client("nyc1-0");
    create_hall_with_hold(&client, "hall@nyc1").await;
    // Enough to fill a batch long before the end.
    for n in 0..6 {
        put(&client, &format!("{n}@nyc1"), "x".repeat(50_000)).await;
        call(&client, "log", "large", "append", json!({"value": "x".repeat(60_000)})).await;
    }
    let export = old.roost(&["export", "-"]).await.ok();
    let lines_with = |text| export.split_inclusive('\n').filter(move |line| line.contains(text));
    let parts = ["roost_export", r#"class":"seatmap""#, r#"class":"register""#, r#"class":"log""#];
    let without_its_end: String = parts.into_iter().flat_map(lines_with).collect();

    let damaged = export.replacen("eHh4", "eHh5", 1);

    let exists = async |class, id| {
        new.roost(&["inspect", class, id, "--json"]).await.json()["exists"] == json!(true)
    };
    for unsound in [without_its_end, damaged] {
        assert!(!import_from_pipe(&new, "-", &unsound));
        assert_eq!(contents(&new.roost(&["export", "-"]).await.ok()), [""; 0]);
    }
    assert!(import_from_pipe(&new, "-", &export));
    assert!(exists("seatmap", "hall@nyc1").await && exists("log", "large").await);
}

#[tokio::test]
async fn a_deleted_order_that_owes_a_refund_still_owes_it_after_a_restore() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let client = old.client("nyc1-0");
    create_hall_with_hold(&client, "gig").await;
    call(&client, "queue", "gig", "join", json!({"buyer": "ada"})).await;
    call(&client, "queue", "gig", "admit", json!({"count": 1})).await;
    let start = json!({"sale": "gig", "seats": [1], "card": "visa"});
    call(&client, "checkout", "ada~1", "start", start).await;
    client.object("checkout", "ada~1").delete().await.unwrap();

    // With no payment server the charge goes unanswered, and its refund is tried for ever.
    let owes_refund = async |cluster: &Cluster| {
        let order = cluster.roost(&["inspect", "checkout", "ada~1", "--json"]).await.json();
        let is_owed = |effect: &Value| effect["name"] == "refund" && effect["failed"] == false;
        (order["exists"] == false && order["effects"].as_array()?.iter().any(is_owed)).then_some(())
    };
    until("the order owes a refund", async || owes_refund(&old).await).await;
    assert!(import_from_pipe(&new, "-", &old.roost(&["export", "-"]).await.ok()));
    new.roost(&["resume", "--args", r#"{"accept": ["unlisted"]}"#]).await.ok();
    until("the restored order does", async || owes_refund(&new).await).await;
}

#[tokio::test]
async fn work_waits_for_an_object_that_has_no_place_until_that_may_go_anywhere() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let client = old.client("nyc1-0");
    create_hall_with_hold(&client, "hall").await;
    put(&client, "pinned", 1).await;
    old.roost(&["move", "register", "pinned", "lon4", "--pin"]).await.ok();

    let export = old.roost(&["export", "-"]).await.ok().replace("lon4", "mars");
    let [header, first, second, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let file = new.dir().join("export.jsonl");
    std::fs::write(&file, sealed(header, &[first, second])).unwrap();

    let error = new.roost(&["import", file.to_str().unwrap()]).await.error();
    assert!(error.contains("register/pinned") && error.contains("lacks"), "{error}");
    assert!(error.contains("1 objects that have timers"), "{error}");
    assert_eq!(new.roost(&["inspect", "seatmap", "hall", "--json"]).await.json()["exists"], false);
    new.roost(&["import", file.to_str().unwrap(), "--place-anywhere"]).await.ok();
    new.resume().await;
    assert_eq!(get(&new.client("nyc1-0"), "pinned").await, 1);
    assert_eq!(read::<Value>(&new.client("nyc1-0"), "seatmap", "hall", "counts").await["held"], 1);
}

/// That is a callback with the largest arguments and the largest result. A bad build keeps it.
#[tokio::test]
async fn the_largest_row_that_an_object_can_hold_is_imported() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "r", 1).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    cluster.client("nyc1-0").object("register", "r").delete().await.unwrap();
    let [header, record, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let mut record: Value = serde_json::from_str(record).unwrap();
    let value = "eHh4".repeat((WRITE_BYTES + RESULT_BYTES) / 3);
    (record["id"], record["rows"]) = (json!("large"), json!([["ZA==", value]]));

    assert!(import_from_pipe(&cluster, "-", &sealed(header, &[&record.to_string()])));
    assert!(cluster.roost(&["export", "-"]).await.ok().contains(&value));
}

#[tokio::test]
async fn an_import_reads_a_pipe_that_has_a_path() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    put(&client, "r", 1).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    client.object("register", "r").delete().await.unwrap();
    assert!(import_from_pipe(&cluster, "/dev/stdin", &export));
    cluster.resume().await;
    assert_eq!(get(&client, "r").await, 1);
}

#[tokio::test]
async fn an_export_to_a_link_replaces_the_file_that_it_leads_to() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("lon1-0"), "r", 1).await;
    let [file, link] = ["offsite.jsonl", "latest.jsonl"].map(|name| cluster.dir().join(name));
    std::fs::write(&file, "").unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    cluster.roost(&["export", link.to_str().unwrap()]).await.ok();
    assert_eq!(contents(&std::fs::read_to_string(file).unwrap()).len(), 1);
    assert!(link.is_symlink());
}
