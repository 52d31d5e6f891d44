//! `roost recover`, as the runbook has an operator use it.

use crate::harness::{Cluster, NYC, Writers, copy_folder, get, put, until};

/// Its shard's members are [`NYC`].
const ID: &str = "r@nyc1";

async fn until_status_says(cluster: &Cluster, text: &str) {
    until(text, async || cluster.roost(&["status"]).await.ok().find(text)).await;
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
