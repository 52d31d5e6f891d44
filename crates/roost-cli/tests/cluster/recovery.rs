//! Pauses, cuts, kills and bad disks: each may cost time, and none a right answer.

use std::time::Duration;

use roost_client::Client;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, NYC, Writers, copy_folder, put, until};

/// Its shard's members are [`NYC`], led by `nyc1-0`.
const ID: &str = "r@nyc1";

async fn get(client: &Client) -> Result<Value, roost_client::Error> {
    Ok(client.object("register", ID).read("get", &()).await?.result)
}

async fn pin_register(cluster: &Cluster) {
    put(&cluster.client("nyc1-0"), ID, 1).await;
    cluster.roost(&["move", "register", ID, "nyc1", "--pin"]).await.ok();
}

async fn assert_waits(cluster: &Cluster, gateway: &str) {
    let error = get(&cluster.strict_client(gateway)).await.unwrap_err();
    assert!(error.problem().is_some_and(|problem| problem.retryable), "{error}");
}

#[tokio::test]
async fn a_paused_owner_is_replaced_and_gives_no_old_value_once_thawed() {
    let cluster = Cluster::dev().await;
    pin_register(&cluster).await;
    let at_old_owner = cluster.client("nyc1-0");
    assert_eq!(get(&at_old_owner).await.unwrap(), 1);

    cluster.signal("nyc1-0", Signal::STOP);
    put(&cluster.client("nyc2-0"), ID, 2).await;
    let thaw = async {
        // The read is then waiting in the owner's socket when it wakes.
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.signal("nyc1-0", Signal::CONT);
    };
    assert_eq!(tokio::join!(get(&at_old_owner), thaw).0.unwrap(), 2);
}

#[tokio::test]
async fn an_owner_that_hears_nobody_gives_no_old_value_even_after_a_restart() {
    let mut cluster = Cluster::dev().await;
    pin_register(&cluster).await;
    let others = "nyc2,nyc3,nyc4,nyc5,lon1,lon2,lon3,lon4,lon5";
    cluster.roost(&["fault", "partition", others, "nyc1", "--one-way"]).await.ok();
    put(&cluster.client("nyc2-0"), ID, 2).await;
    assert_waits(&cluster, "nyc1-0").await;

    cluster.kill(&["nyc1-0"]).await;
    cluster.roost(&["fault", "heal"]).await.ok();
    cluster.start(&["nyc1-0"]);
    assert_eq!(get(&cluster.client("nyc1-0")).await.unwrap(), 2);
}

#[tokio::test]
async fn a_node_that_was_frozen_while_a_partition_healed_is_not_left_cut_off() {
    let cluster = Cluster::dev().await;
    cluster.roost(&["fault", "partition", "nyc1", "nyc2,nyc3,nyc4,nyc5"]).await.ok();
    cluster.signal("nyc1-0", Signal::STOP);
    assert!(cluster.roost(&["fault", "heal"]).await.ok().contains("nyc1-0"));
    cluster.signal("nyc1-0", Signal::CONT);

    put(&cluster.client("nyc1-0"), ID, 1).await;
    until("it leads its shards again", async || {
        let object = cluster.roost(&["inspect", "register", ID, "--json"]).await.json();
        (object["owner"] == "nyc1-0").then_some(())
    })
    .await;
}

#[tokio::test]
async fn with_the_owner_down_an_old_and_an_empty_disk_give_no_old_answer() {
    let mut cluster = Cluster::dev().await;
    pin_register(&cluster).await;
    let backup = cluster.dir().join("backup");
    cluster.kill(&["nyc2-0"]).await;
    copy_folder(&cluster.data_dir("nyc2-0"), &backup);
    cluster.start(&["nyc2-0"]);
    cluster.until_healthy(&NYC).await;

    // Only the owner and the two followers that are about to lose their disks get the write.
    cluster.kill(&["nyc4-0", "nyc5-0"]).await;
    put(&cluster.client("nyc1-0"), ID, 2).await;
    cluster.kill(&NYC[..3]).await;
    std::fs::remove_dir_all(cluster.data_dir("nyc2-0")).unwrap();
    copy_folder(&backup, &cluster.data_dir("nyc2-0"));
    std::fs::remove_dir_all(cluster.data_dir("nyc3-0")).unwrap();
    cluster.start(&NYC[1..]);

    assert_waits(&cluster, "lon1-0").await;
    let status = cluster.roost(&["status"]).await.ok();
    assert!(status.contains("Waiting") && status.contains("waits for nyc1-0"), "{status}");

    cluster.start(&["nyc1-0"]);
    assert_eq!(get(&cluster.client("nyc3-0")).await.unwrap(), 2);
    cluster.until_healthy(&NYC).await;
}

#[tokio::test]
async fn a_dead_site_and_two_clean_restarts_need_no_operator() {
    let mut cluster = Cluster::dev().await;
    pin_register(&cluster).await;
    cluster.kill(&NYC[4..]).await;
    put(&cluster.client("nyc1-0"), ID, 2).await;
    cluster.end(&NYC[..2], Signal::TERM).await;
    cluster.start(&NYC[..2]);
    assert_eq!(get(&cluster.client("nyc3-0")).await.unwrap(), 2);
    cluster.until_healthy(&NYC[..4]).await;
}

#[tokio::test]
async fn status_names_the_command_that_ends_the_wait_for_nodes_that_never_return() {
    let mut cluster = Cluster::dev().await;
    pin_register(&cluster).await;
    put(&cluster.client("nyc1-0"), ID, 2).await;
    cluster.kill(&NYC).await;
    cluster.start(&NYC[2..]);
    until("status gives the command", async || {
        cluster.roost(&["status"]).await.ok().find("roost declare-lost nyc1-0 nyc2-0")
    })
    .await;

    let too_many = cluster.roost(&["declare-lost", "nyc1-0", "nyc2-0", "nyc3-0"]).await.error();
    assert!(too_many.contains("could never recover"), "{too_many}");
    cluster.roost(&["declare-lost", "nyc1-0", "nyc2-0"]).await.ok();
    assert_eq!(get(&cluster.client("lon1-0")).await.unwrap(), 2);

    // A fenced node that returns after all is told nothing, and so can answer nothing.
    put(&cluster.client("nyc3-0"), ID, 3).await;
    cluster.start(&["nyc1-0"]);
    let ghost = cluster.builder("nyc1-0").patience(Duration::from_secs(3)).build().unwrap();
    assert!(get(&ghost).await.is_err());
}

#[tokio::test]
async fn every_node_is_killed_under_load_twice_and_each_write_is_there_once_in_order() {
    let mut cluster = Cluster::dev().await;
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc4-0", "lon2-0", "lon5-0"]);
    for _ in 0..2 {
        writers.make_progress(10).await;
        cluster.kill(&cluster.names()).await;
        cluster.start(&cluster.names());
    }
    writers.make_progress(10).await;
    writers.verify(&cluster.client("lon1-0")).await;
}
