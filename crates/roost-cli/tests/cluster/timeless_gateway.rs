//! A node that cannot find the time is still a gateway to healthy objects elsewhere.

use serde_json::{Value, json};

use crate::harness::{Cluster, get, put};

#[tokio::test]
async fn a_new_client_writes_through_a_node_whose_metro_is_mostly_down() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "price@nyc1", 1).await;
    let london: Vec<_> = cluster.names().into_iter().filter(|it| it.starts_with("lon")).collect();
    cluster.kill(&london).await;
    cluster.forget_boots(&london);
    cluster.start(&london[..2]);
    assert_eq!(get(&cluster.client(&london[0]), "price@nyc1").await, 1);

    // Few tries, since one that went on would outlast the node's search for the time.
    let (client, args) = (cluster.builder(&london[0]), json!({"value": 2}));
    let client = client.patience(std::time::Duration::from_secs(10)).build().unwrap();
    client.object("register", "price@nyc1").call::<Value>("put", &args).await.unwrap();
    assert_eq!(get(&client, "price@nyc1").await, 2);
}
