//! A node that cannot find the time is still a gateway to healthy objects elsewhere.

use crate::harness::{Cluster, get, put};

#[tokio::test]
async fn a_new_client_writes_through_a_node_whose_metro_is_mostly_down() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "price@nyc1", 1).await;
    let london: Vec<_> = cluster.names().into_iter().filter(|it| it.starts_with("lon")).collect();
    cluster.kill(&london).await;
    cluster.start(&london[..2]);

    let client = cluster.client(&london[0]);
    put(&client, "price@nyc1", 2).await;
    assert_eq!(get(&client, "price@nyc1").await, 2);
}
