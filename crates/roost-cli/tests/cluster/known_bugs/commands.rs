//! Commands that hang, race or check too little.

use std::time::Duration;

use roost_client::Method;
use roost_node::admin::NodeReport;
use tokio::time::timeout;

use super::{LONDON, holds_within};
use crate::harness::{Cluster, NYC, put};

/// An object is confined to five sites, and one of those is removed.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_removal_ends_or_names_the_confined_object_that_holds_it_up() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("lon1-0"), "private@lon1", 1).await;
    cluster.roost(&["move", "register", "private@lon1", "--confine", LONDON]).await.ok();

    let removal = cluster.roost(&["remove", "--site", "lon4"]);
    let has_ended = timeout(Duration::from_secs(25), removal).await.is_ok();
    let status = cluster.status().await.to_string();
    assert!(has_ended || status.contains("private"), "KNOWN BUG: it waits, and nothing says why");
}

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
