//! No command fences nodes that a shard cannot spare, and `status` advises none that would.

use std::process::Stdio;

use roost_client::Method;
use roost_config::ClusterConfig;
use roost_core::ids::NodeId;
use roost_node::admin::FencePlan;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{Cluster, NYC, ROOST, copy_folder, get, put, roost, until};
use crate::membership::start_added_node;

/// Its shard's members are [`NYC`].
const ID: &str = "r@nyc1";

fn fenced(cluster: &Cluster, by: &str) -> Vec<String> {
    let config = ClusterConfig::load(&cluster.dir().join(by).join("charter.json")).unwrap();
    let gone = config.map.node_ids().filter(|&node| !config.admits(node));
    gone.map(|node| config.map.node(node).name.clone()).collect()
}

pub async fn until_status_says(cluster: &Cluster, words: &str) -> String {
    let says = async || Some(cluster.roost(&["status"]).await.ok()).filter(|it| it.contains(words));
    until(&format!("status says {words:?}"), says).await
}

#[tokio::test]
async fn an_empty_disk_counts_as_lost_for_declare_lost_and_for_the_advice_to_run_it() {
    let mut cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    cluster.kill(&NYC).await;
    std::fs::remove_dir_all(cluster.data_dir("nyc3-0")).unwrap();
    cluster.start(&NYC[..3]);
    cluster.client("nyc1-0").request::<Value>(Method::GET, "/v1/cluster", &()).await.unwrap();
    let status = until_status_says(&cluster, "Do not fence nyc4-0 nyc5-0").await;
    assert!(!status.contains("declare-lost"), "{status}");
    until_status_says(&cluster, "3 of 5 nodes are running").await;

    let refusal = cluster.roost(&["declare-lost", "nyc4-0", "nyc5-0"]).await.error();
    assert!(refusal.contains("nyc3-0") && refusal.contains("could never recover"), "{refusal}");
    cluster.start(&NYC[3..]);
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, "sold");
}

#[tokio::test]
async fn declare_lost_refuses_until_three_members_of_every_shard_answer() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    cluster.kill(&NYC).await;
    let command = ["declare-lost", "nyc1-0", "nyc2-0"];
    let refusal = cluster.roost(&command).await.error();
    assert!(refusal.contains("none of them answers"), "{refusal}");

    cluster.start(&NYC[3..]);
    until_status_says(&cluster, "7 of 10 nodes are running").await;
    let refusal = cluster.roost(&command).await.error();
    assert!(refusal.contains("lacks an answer from nyc3-0"), "{refusal}");
    assert!(fenced(&cluster, "lon1-0").is_empty());

    cluster.start(&["nyc3-0"]);
    until_status_says(&cluster, "roost declare-lost nyc1-0 nyc2-0").await;
    cluster.roost(&command).await.ok();
    assert_eq!(get(&cluster.client("lon1-0"), ID).await, "sold");
    let config = ClusterConfig::load(&cluster.dir().join("lon1-0/charter.json")).unwrap();
    assert!(config.map.landmarks().len() >= 20, "a fence comes with landmarks");
}

#[tokio::test]
async fn commands_that_overlap_never_fence_three_members_between_them() {
    let cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    let fence = |name| {
        let mut command = tokio::process::Command::new(ROOST);
        command.args(["declare-lost", name, "--dir"]).arg(cluster.dir()).output()
    };
    futures_util::future::join_all(NYC[2..].iter().map(|name| fence(*name))).await;
    assert!(fenced(&cluster, "nyc1-0").len() < 3);
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, "sold");
}

/// As a command does that has been held up before it could fence `nyc4-0` and `nyc5-0`.
async fn leave_plan(cluster: &Cluster) {
    let plan = FencePlan { run: 7, nodes: vec![NodeId(3), NodeId(4)], decider: NodeId(0) };
    for name in NYC {
        let client = cluster.client(name);
        client.request::<Value>(Method::PUT, "/v1/admin/fence-plan", &plan).await.unwrap();
    }
}

#[tokio::test]
async fn a_fence_that_was_held_up_fails_once_another_has_overtaken_it() {
    let cluster = Cluster::dev().await;
    leave_plan(&cluster).await;
    cluster.roost(&["declare-lost", "nyc3-0"]).await.ok();

    let order = json!({"run": 7, "news": {"after": 0, "amendments": [], "lost": [3, 4]}});
    let decider = cluster.strict_client("nyc1-0");
    let refusal = decider.request::<()>(Method::PUT, "/v1/admin/fence", &order).await.unwrap_err();
    assert_eq!(refusal.refusal(), Some("overtaken"));
    assert_eq!(fenced(&cluster, "nyc1-0"), ["nyc3-0"]);
}

#[tokio::test]
async fn a_fence_that_may_have_been_made_out_of_earshot_counts_even_after_a_power_cut() {
    let mut cluster = Cluster::dev().await;
    leave_plan(&cluster).await;
    cluster.kill(&NYC).await;
    cluster.start(&NYC[1..]);
    until_status_says(&cluster, "9 of 10 nodes are running").await;
    let refusal = cluster.roost(&["declare-lost", "nyc1-0"]).await.error();
    assert!(refusal.contains("another command may have fenced"), "{refusal}");
}

#[tokio::test]
async fn remove_leaves_no_shard_of_a_joining_node_on_the_nodes_that_it_fences() {
    let mut cluster = Cluster::dev().await;
    let address = cluster.free_address();
    cluster.roost(&["add", "nyc1", &address]).await.ok();
    let mut command = tokio::process::Command::new(ROOST);
    command.args(["remove", "nyc2-0", "nyc3-0", "nyc4-0", "--dir"]).arg(cluster.dir());
    let mut removal =
        command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut remarks = BufReader::new(removal.stderr.take().unwrap()).lines();
    assert!(remarks.next_line().await.unwrap().expect("it waits").contains("yet to replace"));

    start_added_node(&mut cluster, "nyc1-1").await;
    let (client, ids) = (cluster.client("nyc1-1"), (0..16).map(|n| format!("{n}@nyc1")));
    for id in ids.clone() {
        put(&client, &id, "sold").await;
    }
    assert!(removal.wait().await.unwrap().success());
    for id in ids {
        assert_eq!(get(&client, &id).await, "sold");
    }
    until_status_says(&cluster, "is healthy").await;
}

#[tokio::test]
async fn removing_a_fenced_node_leaves_alone_the_one_that_has_its_address_now() {
    let mut cluster = Cluster::production().await;
    let address = cluster.node("nyc1-0").url.rsplit('/').next().unwrap().to_owned();
    cluster.kill(&["nyc1-0"]).await;
    cluster.roost(&["declare-lost", "nyc1-0"]).await.ok();
    let token = cluster.roost(&["add", "nyc1", &address]).await.ok();
    let folder = cluster.dir().join("nyc1-1");
    roost(&["join", "--dir", folder.to_str().unwrap(), &token]).await.ok();
    start_added_node(&mut cluster, "nyc1-1").await;

    cluster.roost(&["remove", "nyc1-0"]).await.ok();
    assert!(cluster.roost(&["drain", "nyc1-0"]).await.error().contains("declared lost"));
    let mut target = cluster.target.clone();
    target.token = Some(cluster.token(&["admin", "on-call"]).await);
    let admin = target.client([&cluster.node("nyc1-1").url]).build().unwrap();
    let drain = admin.request::<Value>(Method::PUT, "/v1/admin/drain?node=0", &7).await;
    assert_eq!(drain.unwrap_err().refusal(), Some("other_node"));
    until_status_says(&cluster, "is healthy").await;
}

#[tokio::test]
async fn the_only_members_whose_disks_are_not_known_to_be_old_are_not_fenced() {
    let mut cluster = Cluster::dev().await;
    let (old, intact) = NYC.split_at(3);
    put(&cluster.client("nyc1-0"), ID, "free").await;
    cluster.kill(old).await;
    let backup = |cluster: &Cluster, name: &str| cluster.dir().join(format!("backup-{name}"));
    old.iter().for_each(|name| copy_folder(&cluster.data_dir(name), &backup(&cluster, name)));
    cluster.start(old);
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    cluster.until_healthy(&cluster.names()).await;
    // Any fence brings a landmark for every shard.
    cluster.roost(&["declare-lost", "lon5-0"]).await.ok();

    cluster.kill(&NYC).await;
    for name in old {
        std::fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        copy_folder(&backup(&cluster, name), &cluster.data_dir(name));
    }
    cluster.start(old);
    until_status_says(&cluster, "7 of 9 nodes are running").await;
    let refusal = cluster.roost(&["declare-lost", "nyc4-0", "nyc5-0"]).await.error();
    assert!(refusal.contains("logs that lack committed entries"), "{refusal}");
    until_status_says(&cluster, "Do not fence nyc4-0 nyc5-0").await;
    cluster.start(intact);
    assert_eq!(get(&cluster.client("nyc1-0"), ID).await, "sold");
}

#[tokio::test]
async fn a_live_and_a_dead_founder_of_a_joining_nodes_shards_are_removed_together() {
    let mut cluster = Cluster::dev().await;
    let address = cluster.free_address();
    cluster.roost(&["add", "nyc1", &address]).await.ok();
    cluster.kill(&["nyc3-0"]).await;
    cluster.relist().await;
    cluster.start(&["nyc1-1"]);

    cluster.roost(&["remove", "nyc2-0", "nyc3-0"]).await.ok();
    until_status_says(&cluster, "is healthy").await;
}

#[tokio::test]
async fn emptied_founders_of_a_node_that_has_yet_to_start_block_neither_a_fence_nor_its_joining() {
    let mut cluster = Cluster::dev().await;
    let address = cluster.free_address();
    cluster.roost(&["add", "nyc1", &address]).await.ok();
    let names = cluster.names();
    let running: Vec<_> = names.iter().filter(|name| *name != "nyc1-1").cloned().collect();
    for name in &NYC[1..3] {
        cluster.kill(&[name]).await;
        std::fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        cluster.start(&[name]);
        cluster.until_healthy(&running).await;
    }
    cluster.kill(&["nyc4-0"]).await;
    cluster.roost(&["remove", "nyc4-0"]).await.ok();
    start_added_node(&mut cluster, "nyc1-1").await;
    until_status_says(&cluster, "is healthy").await;
}
