//! `roost recover`, as the runbook has an operator use it.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::harness::{Cluster, NYC, Writers, copy_folder, get, put, until};

/// Its shard's members are [`NYC`].
const ID: &str = "r@nyc1";

async fn until_status_says(cluster: &Cluster, text: &str) {
    let status = async || cluster.roost(&["status"]).await;
    until("some node has started", async || status().await.failure().is_none().then_some(())).await;
    until(text, async || status().await.ok().find(text)).await;
}

#[tokio::test]
async fn a_metro_serves_without_machines_that_miss_its_power_cuts_and_they_rejoin() {
    let mut cluster = Cluster::dev().await;
    let needless = cluster.roost(&["recover", "--without", "nyc1-0"]).await.ok();
    assert!(needless.contains("nothing was changed"), "{needless}");
    let writers = Writers::start(&cluster, &["nyc3-0", "nyc4-0", "lon2-0"]);
    for away in [1, 2] {
        writers.make_progress(10).await;
        cluster.kill(&NYC[away - 1..]).await;
        cluster.start(&NYC[away..]);
        let command = [&["recover", "--without"], &NYC[..away]].concat();
        until_status_says(&cluster, &format!("`roost {}`", command.join(" "))).await;
        let too_many = [&["recover", "--without"], &NYC[..3]].concat();
        assert!(cluster.roost(&too_many).await.error().contains("could never recover"));
        assert!(cluster.roost(&command).await.ok().contains("two bad disks"));
    }
    writers.make_progress(10).await;
    cluster.start(&NYC[..2]);
    cluster.until_healthy(&NYC).await;

    cluster.kill(&["nyc5-0"]).await;
    writers.make_progress(10).await;
    writers.verify(&cluster.client("nyc1-0")).await;
    assert_eq!(cluster.metric("nyc1-0", "roost_set_aside_bytes").await, 0.0);
}

#[tokio::test]
async fn an_owner_that_was_only_cut_off_gives_no_old_value_and_rejoins() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, 1).await;
    let others = "nyc2,nyc3,nyc4,nyc5,lon1,lon2,lon3,lon4,lon5";
    cluster.roost(&["fault", "partition", "nyc1", others]).await.ok();
    cluster.kill(&NYC[3..]).await;
    cluster.start(&NYC[3..]);
    until("the shards recover", async || {
        cluster.roost(&["recover", "--without", "nyc1-0"]).await.printed().find("They serve")
    })
    .await;
    put(&cluster.client("nyc2-0"), ID, 2).await;

    cluster.roost(&["fault", "heal"]).await.ok();
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 2);
    cluster.until_healthy(&NYC).await;
}

#[tokio::test]
async fn a_node_with_writes_that_the_recovery_lost_sets_them_aside_and_says_so() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, 1).await;
    let backup = |node: &str| format!("{node}-backup");
    cluster.kill(&NYC[1..3]).await;
    for node in &NYC[1..3] {
        copy_folder(&cluster.data_dir(node), &cluster.dir().join(backup(node)));
    }
    cluster.start(&NYC[1..3]);
    cluster.until_healthy(&NYC).await;
    cluster.kill(&NYC[3..]).await;
    for value in 2..6 {
        put(&cluster.client("nyc1-0"), ID, value).await;
    }

    cluster.kill(&NYC[..3]).await;
    for node in &NYC[1..3] {
        std::fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        copy_folder(&cluster.dir().join(backup(node)), &cluster.data_dir(node));
    }
    cluster.start(&NYC[1..]);
    until_status_says(&cluster, "`roost recover --without nyc1-0`").await;
    cluster.roost(&["recover", "--without", "nyc1-0"]).await.ok();
    put(&cluster.client("nyc2-0"), ID, 7).await;

    cluster.start(&["nyc1-0"]);
    assert!(cluster.exit_code("nyc1-0").await.is_some_and(|code| code != 0));
    cluster.start(&["nyc1-0"]);
    cluster.until_healthy(&NYC).await;
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 7);
    assert_eq!(cluster.metric("nyc1-0", "roost_set_aside_has_lost_writes").await, 1.0);
    until_status_says(&cluster, "WRITES WERE LOST").await;
    until_status_says(&cluster, "is serving, but WRITES WERE LOST").await;

    let values_in = |text: &str| {
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Vec::from_iter(lines.filter(|it| it["id"] == ID).map(|it| it["value"].as_u64().unwrap()))
    };
    let data = cluster.data_dir("nyc1-0");
    let folder = data.join("set-aside").display().to_string();
    let export = cluster.roost(&["export", "-", "--plain", "--set-aside", &folder]).await.ok();
    assert!(matches!(values_in(&export)[..], [2..=5]), "{export}");

    let files = std::fs::read_dir(data.join("abandoned-writes")).unwrap();
    let texts = files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap());
    assert_eq!(values_in(&String::from_iter(texts)), [2, 3, 4, 5]);
    assert_eq!(cluster.metric("nyc1-0", "roost_has_abandoned_writes").await, 1.0);
}

#[tokio::test]
async fn it_refuses_to_count_on_a_second_node_that_is_cut_off() {
    let mut cluster = Cluster::dev().await;
    let others = "nyc3,nyc4,nyc5,lon1,lon2,lon3,lon4,lon5";
    cluster.roost(&["fault", "partition", "nyc1,nyc2", others]).await.ok();
    cluster.kill(&NYC[2..]).await;
    cluster.start(&NYC[2..]);
    let have_stopped = async || (cluster.status().await["shards_serving"] == 20).then_some(());
    until("New York's shards have stopped", have_stopped).await;
    let refusal = cluster.roost(&["recover", "--without", "nyc1-0"]).await.error();
    assert!(refusal.contains("nyc2-0 runs, but hears none"), "{refusal}");
    cluster.roost(&["recover", "--without", "nyc1-0", "nyc2-0"]).await.ok();
}

/// New York's disks are from before the register moved to London, and its nodes are down.
async fn cluster_with_old_disks(old: &[&str]) -> Cluster {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, 1).await;
    let backup = |node: &str| format!("{node}-backup");
    cluster.kill(&NYC).await;
    old.iter().for_each(|it| copy_folder(&cluster.data_dir(it), &cluster.dir().join(backup(it))));
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    move_to(&cluster, "lon1").await;
    put(&cluster.client("lon1-0"), ID, 2).await;
    cluster.kill(&NYC).await;
    swap_disks(&cluster, old);
    cluster
}

/// Until each shard serves or has gone back. One that is still choosing its leader needs another order.
async fn serve_without_audit(cluster: &Cluster) {
    until("the other shards serve", async || {
        cluster.roost(&["recover", "--without-audit"]).await;
        let status = cluster.status().await;
        let mut findings = status["findings"].as_array().unwrap().iter();
        let is_settled =
            findings.all(|it| it["serving"] == true || it.to_string().contains("HAS GONE BACK"));
        is_settled.then_some(())
    })
    .await;
}

async fn move_to(cluster: &Cluster, site: &str) {
    until("the register has moved", async || {
        cluster.roost(&["move", "register", ID, site]).await.failure().is_none().then_some(())
    })
    .await;
}

fn swap_disks(cluster: &Cluster, nodes: &[&str]) {
    for node in nodes {
        let (data, spare) = (cluster.data_dir(node), cluster.dir().join("spare"));
        let backup = cluster.dir().join(format!("{node}-backup"));
        for (from, to) in [(&data, &spare), (&backup, &data), (&spare, &backup)] {
            std::fs::rename(from, to).unwrap();
        }
    }
}

#[tokio::test]
async fn it_refuses_to_forget_a_move_that_another_metro_remembers() {
    let mut cluster = cluster_with_old_disks(&NYC[..3]).await;
    cluster.start(&NYC[..3]);
    for command in [&["recover", "--without"][..], &["declare-lost"]] {
        let command = [command, &NYC[3..]].concat();
        let refuses = async || cluster.roost(&command).await.error().find("would forget");
        until("it says what would be forgotten", refuses).await;
    }
    cluster.start(&NYC[3..]);
    cluster.until_healthy(&NYC).await;
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 2);
}

#[tokio::test]
async fn a_shard_that_has_gone_back_stops_until_its_current_disks_are_put_back() {
    let mut cluster = cluster_with_old_disks(&NYC).await;
    cluster.start(&NYC);
    until_status_says(&cluster, "HAS GONE BACK").await;
    assert_eq!(get(&cluster.client("lon1-0"), ID).await, 2);
    serve_without_audit(&cluster).await;
    let file = cluster.dir().join("survivors.jsonl");
    // It fails while New York's other shards are still changing their leaders.
    let export = ["export", "--partial", file.to_str().unwrap()];
    until("the rest is exported", async || {
        cluster.roost(&export).await.failure().is_none().then_some(())
    })
    .await;
    let exported = std::fs::read_to_string(file).unwrap();
    assert_eq!(exported.lines().filter(|line| line.contains(ID)).count(), 1, "{exported}");

    cluster.kill(&NYC).await;
    swap_disks(&cluster, &NYC);
    cluster.start(&NYC);
    // A shard that took part in the export has now forgotten that.
    serve_without_audit(&cluster).await;
    move_to(&cluster, "nyc1").await;
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 2);
}

#[tokio::test]
async fn a_metro_that_reboots_while_another_is_down_serves_once_an_operator_says_so() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, 1).await;
    cluster.kill(&cluster.names()).await;
    cluster.forget_boots(&Vec::from_iter(NYC[..3].iter().map(ToString::to_string)));
    cluster.start(&NYC);
    until_status_says(&cluster, "`roost recover --without-audit`").await;
    assert_eq!(cluster.status().await["shards_serving"], 0);
    // A shard that is still choosing its leader needs another order.
    until("New York serves", async || {
        cluster.roost(&["recover", "--without-audit"]).await;
        (cluster.status().await["shards_serving"] == 20).then_some(())
    })
    .await;
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 1);
}

/// London is down, and two of New York's machines reboot. So all rests on the disk of a third, which
/// `harm` is given beside a copy from before the last write.
async fn restart_new_york_alone(harm: fn(&Path, &Path)) -> Cluster {
    let mut cluster = Cluster::dev().await;
    let (data, older) = (cluster.data_dir(NYC[2]), cluster.dir().join("older"));
    put(&cluster.client("nyc1-0"), ID, 1).await;
    cluster.kill(&NYC[2..3]).await;
    copy_folder(&data, &older);
    cluster.start(&NYC[2..3]);
    cluster.until_healthy(&NYC).await;
    put(&cluster.client("nyc1-0"), ID, 2).await;
    cluster.kill(&cluster.names()).await;
    cluster.forget_boots(&[NYC[0].into(), NYC[1].into()]);
    harm(&data, &older);
    cluster.start(&NYC);
    cluster
}

#[tokio::test]
async fn it_needs_no_operator_if_three_of_its_machines_did_not_reboot() {
    let cluster = restart_new_york_alone(|_, _| {}).await;
    cluster.until_healthy(&NYC).await;
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 2);
}

#[tokio::test]
async fn it_does_if_one_of_those_has_an_old_disk_or_has_lost_its_store() {
    let harms: [fn(&Path, &Path); 2] = [
        |data, older| fs::remove_dir_all(data).and_then(|()| fs::rename(older, data)).unwrap(),
        |data, _| fs::remove_file(data.join("store/manifest")).unwrap(),
    ];
    for harm in harms {
        let cluster = restart_new_york_alone(harm).await;
        until_status_says(&cluster, "`roost recover --without-audit`").await;
        assert_eq!(cluster.status().await["shards_serving"], 0);
    }
}

#[tokio::test]
async fn three_disks_that_a_silent_metro_cannot_check_serve_only_if_the_operator_says_so() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, 1).await;
    cluster.kill(&cluster.names()).await;
    cluster.start(&NYC[..3]);
    let command = ["recover", "--without", "nyc4-0", "nyc5-0", "--without-audit"];
    until_status_says(&cluster, &format!("`roost {}`", command.join(" "))).await;
    until_status_says(&cluster, "only if none of the remaining disks was restored").await;
    let refusal = cluster.roost(&command[..4]).await.error();
    assert!(refusal.contains("nothing was changed") && refusal.contains("add --without-audit"));
    cluster.roost(&command).await.ok();
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, 1);
}
