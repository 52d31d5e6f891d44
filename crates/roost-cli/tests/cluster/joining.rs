//! A node that has yet to join can always be removed, and joins though its founders are dead.

use roost_config::ClusterConfig;

use crate::fences::until_status_says;
use crate::harness::{Cluster, NYC, copy_folder, get, put, roost};
use crate::membership::start_added_node;

const ID: &str = "r@nyc1";

/// Its folder is ready, but it is not started.
async fn add(cluster: &mut Cluster, site: &str) {
    let address = cluster.free_address();
    let token = cluster.roost(&["add", site, &address]).await.ok();
    let folder = cluster.dir().join(format!("{site}-1"));
    roost(&["join", "--dir", folder.to_str().unwrap(), &token]).await.ok();
}

/// Two of the founders of `nyc1-1`'s shards have had new disks, and it has never started.
async fn cluster_with_no_show() -> Cluster {
    let mut cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    add(&mut cluster, "nyc1").await;
    for name in &NYC[1..3] {
        cluster.kill(&[name]).await;
        std::fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        cluster.start(&[name]);
        cluster.until_healthy(&NYC).await;
    }
    cluster
}

async fn assert_removal_leaves_it_whole(cluster: &Cluster) {
    cluster.roost(&["remove", "nyc1-1"]).await.ok();
    cluster.until_healthy(&NYC).await;
    until_status_says(cluster, "is healthy").await;
    assert!(cluster.roost(&["export", "-"]).await.ok().contains("sold"));
    cluster.roost(&["drain", "nyc2-0"]).await.ok();
}

#[tokio::test]
async fn a_node_that_never_started_is_removed_though_two_of_its_founders_were_emptied() {
    let cluster = cluster_with_no_show().await;
    until_status_says(&cluster, "Start it, or `roost remove nyc1-1`").await;
    let refusal = cluster.roost(&["declare-lost", "nyc1-1"]).await.error();
    assert!(refusal.contains("nothing was fenced"), "{refusal}");
    assert_removal_leaves_it_whole(&cluster).await;
}

#[tokio::test]
async fn shards_that_a_fence_has_stranded_are_ended_by_removing_their_node() {
    let cluster = cluster_with_no_show().await;
    cluster.roost(&["declare-lost", "--force", "nyc1-1"]).await.ok();
    until_status_says(&cluster, "`roost remove nyc1-1` ends its empty shards").await;
    assert_removal_leaves_it_whole(&cluster).await;
}

#[tokio::test]
async fn two_dead_nodes_of_five_are_replaced_and_removed() {
    let mut cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), ID, "sold").await;
    cluster.kill(&NYC[3..]).await;
    add(&mut cluster, "nyc4").await;
    cluster.relist().await;
    cluster.start(&["nyc4-1"]);
    let status = until_status_says(&cluster, "nyc4-1 cannot join while it waits for nyc5-0").await;
    assert!(!status.contains("roost remove nyc5-0"), "that would leave four sites: {status}");
    add(&mut cluster, "nyc5").await;
    start_added_node(&mut cluster, "nyc5-1").await;
    cluster.until_healthy(&["nyc4-1"]).await;
    cluster.roost(&["remove", "nyc4-0", "nyc5-0"]).await.ok();
    until_status_says(&cluster, "is healthy").await;
    assert_eq!(get(&cluster.client("nyc4-1"), ID).await, "sold");
}

#[tokio::test]
async fn a_removal_waits_for_a_replacement_that_has_only_just_started() {
    let mut cluster = Cluster::production().await;
    add(&mut cluster, "nyc5").await;
    cluster.relist().await;
    cluster.start(&["nyc5-1"]);
    cluster.roost(&["remove", "nyc5-0"]).await.ok();
    until_status_says(&cluster, "is healthy").await;
}

#[tokio::test]
async fn the_cluster_can_be_changed_after_all_its_data_is_put_back_from_before_a_change() {
    let mut cluster = Cluster::production().await;
    let copy = |cluster: &Cluster, name: &str| cluster.dir().join(format!("copy-{name}"));
    cluster.kill(&NYC).await;
    NYC.iter().for_each(|name| copy_folder(&cluster.data_dir(name), &copy(&cluster, name)));
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["tenant", "set", "first"]).await.ok();
    cluster.kill(&NYC).await;
    for name in NYC {
        std::fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        copy_folder(&copy(&cluster, name), &cluster.data_dir(name));
    }
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["tenant", "remove", "first"]).await.ok();
}

#[tokio::test]
async fn a_node_that_starts_only_after_three_of_its_founders_were_removed_joins() {
    let mut cluster = Cluster::dev().await;
    let address = cluster.free_address();
    cluster.roost(&["add", "nyc1", &address]).await.ok();
    cluster.roost(&["remove", "nyc2-0", "nyc3-0", "nyc4-0"]).await.ok();
    start_added_node(&mut cluster, "nyc1-1").await;
    put(&cluster.client("nyc1-1"), ID, "sold").await;
    until_status_says(&cluster, "is healthy").await;
}

/// An export cuts those that are in use, and would fail if one were voided meanwhile.
#[tokio::test]
async fn only_shards_that_cannot_be_voided_are_in_use() {
    let mut cluster = Cluster::production().await;
    add(&mut cluster, "nyc1").await;
    cluster.roost(&["declare-lost", "nyc1-1"]).await.ok();
    let config = ClusterConfig::load(&cluster.dir().join("nyc1-0/charter.json")).unwrap();
    let (used, unused): (Vec<_>, _) = config.map.shard_ids().partition(|&it| config.is_in_use(it));
    assert_eq!((used.len(), unused.len()), (20, 4));
    cluster.roost(&["export", "-"]).await.ok();
}
