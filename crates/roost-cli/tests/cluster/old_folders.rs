//! Nodes that come back with data or a configuration from before the members changed.

use std::fs;

use roost_config::ClusterConfig;
use serde_json::Value;

use crate::harness::{Cluster, NYC, copy_folder, get, put, until};
use crate::membership::start_added_node;

const ID: &str = "r@nyc3";

#[tokio::test]
async fn one_old_disk_and_two_stale_members_do_not_recover_without_two_that_were_removed() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc3-0"), ID, "free").await;
    let backup = cluster.dir().join("backup");
    cluster.kill(&["nyc3-0"]).await;
    copy_folder(&cluster.data_dir("nyc3-0"), &backup);
    cluster.start(&["nyc3-0"]);
    cluster.until_healthy(&NYC).await;

    cluster.kill(&NYC[..2]).await;
    cluster.roost(&["remove", "nyc4-0", "nyc5-0"]).await.ok();
    put(&cluster.client("nyc3-0"), ID, "sold").await;

    let london = ["lon1-0", "lon2-0", "lon3-0", "lon4-0", "lon5-0"];
    cluster.kill(&[&london[..], &["nyc3-0"]].concat()).await;
    fs::remove_dir_all(cluster.data_dir("nyc3-0")).unwrap();
    copy_folder(&backup, &cluster.data_dir("nyc3-0"));
    cluster.start(&NYC[..3]);
    let client = cluster.strict_client("nyc3-0");
    until("a read is refused", async || {
        let reply = client.object("register", ID).read::<Value>("get", &()).await;
        reply.expect_err("the three have only old logs").problem().map(drop)
    })
    .await;

    cluster.start(&london);
    assert_eq!(get(&cluster.client("nyc3-0"), ID).await, "sold");
}

#[tokio::test]
async fn a_configuration_from_before_a_node_was_added_costs_no_data() {
    let mut cluster = Cluster::dev().await;
    let charter = |cluster: &Cluster, name| cluster.dir().join(name).join("charter.json");
    let old = fs::read(charter(&cluster, "nyc2-0")).unwrap();
    let address = cluster.free_address();
    cluster.roost(&["add", "nyc1", &address]).await.ok();
    start_added_node(&mut cluster, "nyc1-1").await;
    let ids = (0..16).map(|n| format!("{n}@nyc1"));
    for id in ids.clone() {
        put(&cluster.client("nyc1-1"), &id, "sold").await;
    }

    let three = &NYC[1..4];
    cluster.kill(three).await;
    three.iter().for_each(|name| fs::write(charter(&cluster, name), &old).unwrap());
    cluster.start(three);
    cluster.until_healthy(&cluster.names()).await;
    assert!(three.iter().all(|name| !cluster.data_dir(name).join("set-aside").exists()));
    for id in ids {
        assert_eq!(get(&cluster.client("nyc2-0"), &id).await, "sold");
    }
}

#[tokio::test]
async fn a_node_notes_outside_its_data_that_a_member_was_replaced() {
    let mut cluster = Cluster::dev().await;
    cluster.kill(&["nyc1-0"]).await;
    until("a node notes by itself that the voters have changed", async || {
        let config = ClusterConfig::load(&cluster.dir().join("nyc3-0/charter.json")).unwrap();
        (!config.map.landmarks().is_empty()).then_some(())
    })
    .await;
}
