//! The real binaries of the two earlier releases, under load, on their way to this one.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::queued_sale;
use crate::harness::{Cluster, NYC, ROOST, Writers, call, read, until};

async fn founded_by(variable: &str) -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.binary = std::env::var(variable).expect("scripts/test names the binary");
    cluster.run_production().await;
    add_tenants_key(&cluster).await;
    cluster
}

/// As the manual says to. The operator's command is replaced first.
async fn roll_out(cluster: &mut Cluster, writers: &Writers, names: &[&str], binary: &str) {
    binary.clone_into(&mut cluster.binary);
    for name in names {
        cluster.roost(&["drain", name]).await.ok();
        cluster.end(&[name], Signal::TERM).await;
        cluster.start(&[name]);
        cluster.until_healthy(&NYC).await;
        writers.make_progress(10).await;
    }
}

/// The node is then filled by its peers, whichever release they run.
async fn lose_disk(cluster: &mut Cluster, writers: &Writers, name: &str, binary: &str) {
    binary.clone_into(&mut cluster.binary);
    cluster.kill(&[name]).await;
    std::fs::remove_dir_all(cluster.data_dir(name)).unwrap();
    writers.make_progress(10).await;
    cluster.start(&[name]);
    cluster.until_healthy(&NYC).await;
}

/// Sells a seat, and makes a write that is safe to repeat only while its key is known.
async fn sell(cluster: &Cluster, seat: usize) {
    let client = cluster.roaming_client("nyc1-0");
    let claim = json!({"buyer": format!("buyer {seat}"), "seats": [seat], "ttl_ms": 60_000});
    call(&client, "seatmap", "hall", "hold", claim.clone()).await;
    call(&client, "seatmap", "hall", "buy", json!({"buyer": claim["buyer"], "seats": [seat]}))
        .await;
    assert_sold(cluster, seat + 1).await;
    queued_sale::wait_and_hold(cluster, seat as u64).await;
}

/// Repeats the keyed write of every sale so far.
async fn assert_sold(cluster: &Cluster, seats: usize) {
    let client = cluster.roaming_client("nyc2-0");
    for seat in 0..seats {
        let (receipts, key) = (client.object("log", "receipts"), format!("receipt-{seat}"));
        let reply = receipts.call_once::<usize>(&key, "append", &json!({"value": seat})).await;
        assert_eq!(reply.unwrap().result, seat);
    }
    assert_eq!(read::<usize>(&client, "log", "receipts", "length").await, seats);
    assert_eq!(read::<Value>(&client, "seatmap", "hall", "counts").await["sold"], seats);
}

async fn open_sale(cluster: &Cluster) -> Writers {
    call(&cluster.client("nyc1-0"), "seatmap", "hall", "create", json!({"seats": 10})).await;
    queued_sale::open(cluster).await;
    sell(cluster, 0).await;
    Writers::start(cluster, &NYC)
}

/// Of each node's disk, and of its configuration.
fn formats(cluster: &Cluster) -> Vec<(String, Value)> {
    let of_node = |name| {
        let disk = std::fs::read_to_string(cluster.data_dir(name).join("format")).unwrap();
        let config = std::fs::read(cluster.dir().join(name).join("charter.json")).unwrap();
        (disk, serde_json::from_slice::<Value>(&config).unwrap()["format"].take())
    };
    NYC.map(of_node).into()
}

fn everywhere(disk: u8, config: u8) -> Vec<(String, Value)> {
    vec![(format!("roost disk format {disk}\n"), config.into()); NYC.len()]
}

/// Both releases add it with no audience.
async fn add_tenants_key(cluster: &Cluster) {
    let x = "A".repeat(43);
    let file = cluster.dir().join("login.json");
    let jwk = json!({"kid": "login", "kty": "OKP", "crv": "Ed25519", "x": x});
    std::fs::write(&file, jwk.to_string()).unwrap();
    cluster.roost(&["key", "add", "default", file.to_str().unwrap()]).await.ok();
}

async fn finish_upgrade(cluster: &Cluster) {
    let unasked = cluster.roost(&["finish-upgrade"]).await.error();
    assert!(unasked.contains(r#"["login"] accept tokens with no `aud`"#), "{unasked}");
    assert_eq!(formats(cluster), everywhere(3, 2));
    let finished = cluster.roost(&["finish-upgrade", "--tokens-have-audience"]).await.ok();
    assert!(finished.contains("Wire version 5 is in force"));
    let is_marked = async || (formats(cluster) == everywhere(4, 3)).then_some(());
    until("every node has the new formats", is_marked).await;
}

/// The sale was opened by an earlier release, which also admitted its first buyer.
async fn assert_hall_is_guarded(cluster: &Cluster) {
    assert_eq!(queued_sale::hold(cluster, "eve", 9).await.as_deref(), Some("not_admitted"));
    assert_eq!(queued_sale::hold(cluster, "buyer-0", 9).await, None);
}

fn assert_all_was_understood(cluster: &Cluster) {
    for name in NYC {
        let log = cluster.log(name);
        assert!(!log.contains("unreadable") && !log.contains("a panic"), "{log}");
        assert!(!cluster.data_dir(name).join("set-aside").exists(), "{log}");
    }
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn the_last_release_works_beside_this_one_and_can_return_until_the_upgrade_is_finished() {
    let mut cluster = founded_by("ROOST_LAST").await;
    let (last, writers) = (cluster.binary.clone(), open_sale(&cluster).await);

    roll_out(&mut cluster, &writers, &NYC[..3], ROOST).await;
    let early = cluster.roost(&["finish-upgrade"]).await.error();
    assert!(early.contains("until these nodes are upgraded: nyc4-0"), "{early}");
    lose_disk(&mut cluster, &writers, "nyc5-0", &last).await;
    lose_disk(&mut cluster, &writers, "nyc1-0", ROOST).await;
    sell(&cluster, 1).await;
    let export = cluster.dir().join("mixed.jsonl").display().to_string();
    cluster.roost(&["export", &export]).await.ok();

    roll_out(&mut cluster, &writers, &NYC[3..], ROOST).await;
    sell(&cluster, 2).await;
    roll_out(&mut cluster, &writers, &NYC, &last).await;
    sell(&cluster, 3).await;
    roll_out(&mut cluster, &writers, &NYC, ROOST).await;
    cluster.binary.clone_from(&last);
    assert!(cluster.roost(&["finish-upgrade"]).await.error().contains("no `aud`"));
    cluster.binary = ROOST.into();
    finish_upgrade(&cluster).await;
    sell(&cluster, 4).await;
    assert_hall_is_guarded(&cluster).await;
    assert_all_was_understood(&cluster);

    cluster.kill(&["nyc5-0"]).await;
    cluster.binary = last;
    cluster.start(&["nyc5-0"]);
    assert_eq!(cluster.exit_code("nyc5-0").await, Some(1));
    cluster.binary = ROOST.into();
    cluster.start(&["nyc5-0"]);
    cluster.until_healthy(&NYC).await;
    writers.verify(&cluster.client("nyc5-0")).await;
    cluster.kill(&NYC).await;

    let (mut by_last, by_this) = tokio::join!(founded_by("ROOST_LAST"), Cluster::production());
    for restored in [&by_last, &by_this] {
        restored.roost(&["import", &export]).await.ok();
        assert_sold(restored, 2).await;
    }
    // Its owners do not say whether this file filled an id, so this release's command cannot either.
    by_last.binary = ROOST.into();
    assert!(by_last.roost(&["import", &export]).await.error().contains("cannot vouch for"));
}

#[tokio::test]
#[ignore = "needs the first release's binary, which scripts/test builds"]
async fn the_first_release_stops_under_load_and_starts_as_this_one() {
    let mut cluster = founded_by("ROOST_FIRST").await;
    let writers = open_sale(&cluster).await;
    writers.make_progress(20).await;

    cluster.end(&NYC, Signal::TERM).await;
    cluster.binary = ROOST.into();
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    writers.make_progress(20).await;
    sell(&cluster, 1).await;
    finish_upgrade(&cluster).await;

    cluster.kill(&NYC).await;
    cluster.start(&NYC);
    writers.make_progress(20).await;
    sell(&cluster, 2).await;
    assert_hall_is_guarded(&cluster).await;
    assert_all_was_understood(&cluster);
    writers.verify(&cluster.client("nyc1-0")).await;
}

/// Two ids are in use on the last release. Its own command imports one of them, and this release's
/// the other. Both imports are run again after the upgrade.
#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn an_import_that_the_last_release_left_short_succeeds_only_once_all_is_in() {
    let (source, mut cluster) = tokio::join!(founded_by("ROOST_LAST"), founded_by("ROOST_LAST"));
    let mut exports = Vec::new();
    for (id, binary) in [("ann", cluster.binary.clone()), ("bob", ROOST.into())] {
        for (cluster, item) in [(&source, "ticket"), (&cluster, "poster")] {
            call(&cluster.client("nyc1-0"), "cart", id, "add", json!({"item": item, "qty": 1}))
                .await;
        }
        let export = source.dir().join(id).display().to_string();
        source.roost(&["export", &export]).await.ok();
        cluster.binary = binary;
        assert_eq!(cluster.roost(&["import", &export]).await.has_succeeded(), id == "ann");
        exports.push(export);
    }

    cluster.end(&NYC, Signal::TERM).await;
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    finish_upgrade(&cluster).await;
    let client = cluster.client("nyc1-0");
    for id in ["ann", "bob"] {
        let error = cluster.roost(&["import", &exports[0]]).await.error();
        assert!(error.contains("cart/ann") && error.contains("unproven"), "{error}");
        client.object("cart", id).delete().await.unwrap();
    }
    cluster.roost(&["import", &exports[1]]).await.ok();
    for id in ["ann", "bob"] {
        assert!(read::<Value>(&client, "cart", id, "items").await.get("ticket").is_some());
    }
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn a_finished_clusters_export_waits_for_the_upgrade_to_be_finished() {
    let (source, mut standby) = tokio::join!(Cluster::production(), founded_by("ROOST_LAST"));
    call(&source.client("nyc1-0"), "seatmap", "hall", "create", json!({"seats": 3})).await;
    let export = source.dir().join("export").display().to_string();
    source.roost(&["export", &export]).await.ok();

    standby.end(&NYC, Signal::TERM).await;
    standby.binary = ROOST.into();
    standby.start(&NYC);
    standby.until_healthy(&NYC).await;
    let error = standby.roost(&["import", &export]).await.error();
    assert!(error.contains("nothing was imported") && error.contains("finish-upgrade"), "{error}");
    finish_upgrade(&standby).await;
    standby.roost(&["import", &export]).await.ok();
}
