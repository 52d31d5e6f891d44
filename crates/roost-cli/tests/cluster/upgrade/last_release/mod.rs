//! The real binary of the last release, under load, on its way to this one.

#[cfg(feature = "typescript")]
mod deployed_app;

use std::collections::BTreeSet;

use roost_client::Method;
use roost_config::CONFIG_FILE;
use roost_node::control::NodeReport;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::queued_sale;
use super::released_data::read_config;
use crate::continuous::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, ROOST, Writers, call, put, read, until};

pub fn last_release() -> String {
    std::env::var("ROOST_LAST").expect("scripts/test names the binary")
}

pub async fn founded_by_last_release() -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.binary = last_release();
    cluster.run_production().await;
    cluster
}

/// As it is after every node has left 0.4.0, and before `roost finish-upgrade`.
async fn with_last_upgrade_unfinished() -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.binary = last_release();
    cluster.init().await;
    for folder in NYC.map(|name| cluster.dir().join(name)) {
        let mut config = read_config(&folder);
        config["map"]["wire_version"] = 7.into();
        std::fs::write(folder.join(CONFIG_FILE), config.to_string()).unwrap();
    }
    cluster.start(&NYC);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    cluster
}

/// As the manual says to. The operator's command is replaced first.
pub async fn roll_out(cluster: &mut Cluster, writers: &Writers, names: &[&str], binary: &str) {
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
fn formats(cluster: &Cluster) -> BTreeSet<(String, u64)> {
    let of_node = |name: &String| {
        let disk = std::fs::read_to_string(cluster.data_dir(name).join("format")).unwrap();
        let config = std::fs::read(cluster.dir().join(name).join("charter.json")).unwrap();
        (disk, serde_json::from_slice::<Value>(&config).unwrap()["format"].as_u64().unwrap())
    };
    cluster.names().iter().map(of_node).collect()
}

fn everywhere(disk: u16, config: u64) -> BTreeSet<(String, u64)> {
    [(format!("roost disk format {disk}\n"), config)].into()
}

pub async fn finish_upgrade(cluster: &Cluster, config_format_before: u64) {
    assert_eq!(formats(cluster), everywhere(7, config_format_before));
    let finished = cluster.roost(&["finish-upgrade"]).await.ok();
    assert!(finished.contains("Wire version 9 is in force"));
    let is_marked = async || (formats(cluster) == everywhere(8, 7)).then_some(());
    until("every node has the new formats", is_marked).await;
}

/// The sale was opened by an earlier release, which also admitted its first buyer.
async fn assert_hall_is_guarded(cluster: &Cluster) {
    assert_eq!(queued_sale::hold(cluster, "eve", 9).await.as_deref(), Some("not_admitted"));
    assert_eq!(queued_sale::hold(cluster, "buyer-0", 9).await, None);
}

pub fn assert_all_was_understood(cluster: &Cluster) {
    for name in &cluster.names() {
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
    finish_upgrade(&cluster, 6).await;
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
    }
    for restored in [&by_last, &by_this] {
        restored.resume().await;
        assert_sold(restored, 2).await;
    }
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn a_cluster_with_one_upgraded_node_is_restored_with_all_that_its_tenant_rested_on() {
    let (old, mut new) = tokio::join!(Cluster::production(), founded_by_last_release());
    let each = ["each", "log", "append", "--args", r#"{"value": "bonus"}"#];
    call(&old.client(NYC[0]), "log", "l", "append", json!({"value": "joined"})).await;
    for line in [&each[..], &["block", "register.put"], &["set", "private_hosts", "bank.internal"]]
    {
        old.roost(line).await.ok();
    }
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();

    new.binary = ROOST.into();
    new.end(&NYC[4..], Signal::TERM).await;
    new.start(&NYC[4..]);
    new.until_healthy(&NYC).await;
    new.roost(&["import", &file]).await.ok();
    assert!(new.roost(&["resume"]).await.error().contains("bank.internal"));
    new.roost(&["set", "private_hosts", "bank.internal"]).await.ok();
    new.roost(&["resume"]).await.ok();
    new.roost(&each).await.ok();
    assert_eq!(
        read::<Value>(&new.client(NYC[0]), "log", "l", "read").await,
        json!(["joined", "bonus"])
    );
    assert_eq!(new.status().await["blocks"][0]["handler"], "register.put");
    assert_all_was_understood(&new);
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn a_cluster_that_has_not_finished_its_last_upgrade_is_told_to_do_so() {
    let mut cluster = with_last_upgrade_unfinished().await;
    cluster.binary = ROOST.into();
    let address = cluster.free_address();
    let refusal = cluster.roost(&["add", "nyc1", &address]).await.error();
    assert!(refusal.contains("its `roost finish-upgrade`"), "{refusal}");
    let addresses = read_config(&cluster.dir().join(NYC[0]))["addresses"].take();
    assert_eq!(addresses.as_array().unwrap().len(), NYC.len());
    cluster.end(&NYC[..1], Signal::TERM).await;
    cluster.start(&NYC[..1]);
    assert_eq!(cluster.exit_code(NYC[0]).await, Some(78));

    cluster.binary = last_release();
    cluster.start(&NYC[..1]);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["finish-upgrade"]).await.ok();
    cluster.end(&NYC, Signal::TERM).await;
    cluster.binary = ROOST.into();
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    finish_upgrade(&cluster, 6).await;
}

/// A shard that may have lost entries waits for its audit, which the other metro cannot answer. So
/// its members of either release must be able to tell a restarted leader that nothing is lost.
#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn any_two_nodes_may_restart_in_mid_upgrade_while_the_other_metro_is_down() {
    let mut cluster = Cluster::empty();
    cluster.binary = last_release();
    cluster.run_dev().await;
    let london = Vec::from_iter(cluster.names().into_iter().filter(|it| it.starts_with("lon")));
    let writers = Writers::start_local(&cluster, &NYC);
    writers.make_progress(10).await;

    // London has the ledger, so these cannot have their build admitted, and must take no shard back.
    cluster.kill(&london).await;
    restart_nodes(&mut cluster, &[0, 1], 2).await;
    writers.make_progress(500).await;
    for upgraded in [2, 3] {
        for pair in pairs() {
            restart_nodes(&mut cluster, &pair, upgraded).await;
            writers.make_progress(3).await;
            until_caught_up(&cluster, &NYC[..upgraded]).await;
            cluster.until_healthy(&NYC[upgraded..]).await;
        }
    }
    restart_nodes(&mut cluster, &[2], 2).await;

    for (upgraded, next) in [(2, &NYC[2..2]), (3, &NYC[2..3]), (5, &NYC[3..])] {
        cluster.binary = last_release();
        cluster.start(&london);
        cluster.until_healthy(&cluster.names()).await;
        roll_out(&mut cluster, &writers, next, ROOST).await;
        cluster.kill(&london).await;
        for pair in pairs() {
            restart_nodes(&mut cluster, &pair, upgraded).await;
            writers.make_progress(3).await;
            cluster.until_healthy(&NYC).await;
        }
    }
    writers.verify(&cluster.client(NYC[0])).await;
}

fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..NYC.len()).flat_map(|second| (0..second).map(move |first| [first, second]))
}

/// Kills these nodes of New York, whose first so many are `upgraded`, and starts them again.
async fn restart_nodes(cluster: &mut Cluster, nodes: &[usize], upgraded: usize) {
    cluster.kill(&Vec::from_iter(nodes.iter().map(|&it| NYC[it]))).await;
    for &node in nodes {
        cluster.binary = if node < upgraded { ROOST.into() } else { last_release() };
        cluster.start(&[NYC[node]]);
    }
}

/// For nodes whose `/healthz` fails until their build is admitted.
async fn until_caught_up(cluster: &Cluster, names: &[&str]) {
    for name in names {
        let client = cluster.strict_client(name);
        until(&format!("{name} has caught up"), async || {
            let report = client.request::<NodeReport>(Method::GET, "/v1/admin/node", &()).await;
            let shards = report.ok()?.status.shards;
            (!shards.is_empty() && shards.iter().all(|it| !it.catching_up)).then_some(())
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs the last release's binary, which scripts/test builds"]
async fn a_continuous_backup_keeps_every_time_on_the_way_forth_and_back() {
    let (mut cluster, store) = (founded_by_last_release().await, tempfile::tempdir().unwrap());
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    let (last, writers, mut times) = (last_release(), Writers::start(&cluster, &NYC), Vec::new());
    // The command of the release that was last rolled out reads all that both have shipped.
    let mut write_and_look_back = async |cluster: &Cluster| {
        put(&cluster.roaming_client(NYC[0]), "step", times.len()).await;
        let status = until_backed_up(cluster, times.push_mut(moment().await)).await;
        assert_eq!(status["restorable"].as_array().unwrap().len(), 1, "{status}");
        for (step, time) in times.iter().enumerate() {
            let data = cluster.roost(&["get", "register", "step", "--at", time]).await.json();
            assert_eq!(data, json!({"value": step}));
        }
    };

    write_and_look_back(&cluster).await;
    for (names, binary) in [(&NYC[..3], ROOST), (&NYC[3..], ROOST), (&NYC, &last), (&NYC, ROOST)] {
        roll_out(&mut cluster, &writers, names, binary).await;
        write_and_look_back(&cluster).await;
    }
    finish_upgrade(&cluster, 6).await;
    write_and_look_back(&cluster).await;
    writers.verify(&cluster.client(NYC[0])).await;
    assert_all_was_understood(&cluster);
}
