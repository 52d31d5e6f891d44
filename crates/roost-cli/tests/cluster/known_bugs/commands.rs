//! Commands that hang, race or check too little.

use roost_client::Method;
use roost_node::admin::NodeReport;

use super::holds_within;
use crate::harness::{Cluster, NYC};

/// Two of five nodes are down, and a third is drained by the admin call and not by the command.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_no_node_says_that_it_is_drained_while_its_shards_need_it() {
    let mut cluster = Cluster::production().await;
    let token = cluster.token(&["admin", "on-call"]).await;
    let admin = cluster.builder("nyc3-0").token(token).without_retries().build().unwrap();
    cluster.kill(&NYC[..2]).await;
    cluster.until_healthy(&NYC[2..]).await;
    cluster.roost(&["drain", "nyc3-0"]).await.error();

    let is_drained = holds_within(60, async || {
        let report = admin.request::<NodeReport>(Method::PUT, "/v1/admin/drain", &1).await;
        report.is_ok_and(|report| report.drained)
    });
    assert!(!is_drained.await, "KNOWN BUG: stopping it would stop every shard");
}

/// Two objects of one shard are confined to London and a sixth site each, and a London site dies.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_objects_with_different_spare_sites_get_their_fifth_copies_back() {
    let mut cluster = Cluster::dev().await;
    crate::confinements::confine_to_different_spares(&cluster).await;
    cluster.kill(&["lon4-0"]).await;

    let is_repaired = holds_within(25, async || {
        let shards = cluster.status().await;
        shards["shards_short"] == 0 && shards["shards"] == shards["shards_serving"]
    });
    assert!(is_repaired.await, "KNOWN BUG: their shard stays on four copies");
}
