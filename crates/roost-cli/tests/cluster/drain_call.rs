//! The admin call that drains a node, made without `roost drain` and its checks.

use std::time::Duration;

use roost_client::{Client, Method};
use roost_node::control::NodeReport;

use crate::harness::{Cluster, NYC, until};

async fn admin_of(cluster: &Cluster, name: &str) -> Client {
    let token = cluster.token(&["admin", "on-call"]).await;
    cluster.builder(name).token(token).without_retries().build().unwrap()
}

async fn drain(admin: &Client) -> Option<NodeReport> {
    admin.request(Method::PUT, "/v1/admin/drain", &1).await.ok()
}

async fn until_drained(admin: &Client) {
    until("it is drained", async || drain(admin).await.filter(|it| it.drained)).await;
}

/// It must go on refusing for some rounds of pings after it has handed over.
async fn assert_is_not_drained(admin: &Client) {
    let mut refusals = 0;
    until("it has handed over", async || {
        let report = drain(admin).await?;
        assert!(!report.drained, "stopping it would stop every shard");
        refusals += u32::from(report.has_handed_over);
        tokio::time::sleep(Duration::from_millis(100)).await;
        (refusals == 20).then_some(())
    })
    .await;
}

#[tokio::test]
async fn no_node_says_that_it_is_drained_while_its_shards_need_it() {
    let mut cluster = Cluster::production().await;
    let admin = admin_of(&cluster, "nyc3-0").await;
    cluster.kill(&NYC[..2]).await;
    cluster.until_healthy(&NYC[2..]).await;
    cluster.roost(&["drain", "nyc3-0"]).await.error();
    assert_is_not_drained(&admin).await;

    cluster.start(&NYC[..1]);
    until_drained(&admin).await;
}

#[tokio::test]
async fn nodes_that_are_drained_count_as_stopped() {
    let cluster = Cluster::production().await;
    for name in &NYC[..2] {
        until_drained(&admin_of(&cluster, name).await).await;
    }
    assert_is_not_drained(&admin_of(&cluster, "nyc3-0").await).await;
}
