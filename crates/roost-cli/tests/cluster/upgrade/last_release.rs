//! The real binary of the last release, under load, on its way to this one.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::queued_sale;
use crate::harness::{Cluster, NYC, ROOST, Writers, call, read, until};

async fn founded_by_last_release() -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.binary = std::env::var("ROOST_LAST").expect("scripts/test names the binary");
    cluster.run_production().await;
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
pub async fn assert_sold(cluster: &Cluster, seats: usize) {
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

fn everywhere(disk: u16, config: u16) -> Vec<(String, Value)> {
    vec![(format!("roost disk format {disk}\n"), config.into()); NYC.len()]
}

pub async fn finish_upgrade(cluster: &Cluster, config_format_before: u16) {
    assert_eq!(formats(cluster), everywhere(6, config_format_before));
    let finished = cluster.roost(&["finish-upgrade"]).await.ok();
    assert!(finished.contains("Wire version 8 is in force"));
    let is_marked = async || (formats(cluster) == everywhere(7, 6)).then_some(());
    until("every node has the new formats", is_marked).await;
}

/// The sale was opened by an earlier release, which also admitted its first buyer.
async fn assert_hall_is_guarded(cluster: &Cluster) {
    assert_eq!(queued_sale::hold(cluster, "eve", 9).await.as_deref(), Some("not_admitted"));
    assert_eq!(queued_sale::hold(cluster, "buyer-0", 9).await, None);
}

pub fn assert_all_was_understood(cluster: &Cluster) {
    for name in NYC {
        let log = cluster.log(name);
        assert!(!log.contains("unreadable") && !log.contains("a panic"), "{log}");
        assert!(!cluster.data_dir(name).join("set-aside").exists(), "{log}");
    }
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn the_last_release_works_beside_this_one_and_can_return_until_the_upgrade_is_finished() {
    let mut cluster = founded_by_last_release().await;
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
    finish_upgrade(&cluster, 5).await;
    sell(&cluster, 4).await;
    assert_hall_is_guarded(&cluster).await;
    assert_all_was_understood(&cluster);

    cluster.kill(&["nyc5-0"]).await;
    cluster.binary = last;
    cluster.start(&["nyc5-0"]);
    assert_eq!(cluster.exit_code("nyc5-0").await, Some(1));
    let refusal = cluster.roost(&["export", "-"]).await.error();
    assert!(refusal.contains("has been upgraded"), "{refusal}");
    cluster.binary = ROOST.into();
    cluster.start(&["nyc5-0"]);
    cluster.until_healthy(&NYC).await;
    writers.verify(&cluster.client("nyc5-0")).await;
    cluster.kill(&NYC).await;

    let (by_last, by_this) = tokio::join!(founded_by_last_release(), Cluster::production());
    for restored in [&by_last, &by_this] {
        restored.roost(&["import", &export]).await.ok();
        restored.resume().await;
        assert_sold(restored, 2).await;
    }
}
