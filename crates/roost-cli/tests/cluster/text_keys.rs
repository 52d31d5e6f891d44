//! An idempotency key may be any text.

use serde_json::json;

use crate::harness::Cluster;

#[tokio::test]
async fn the_rust_client_takes_keys_beyond_ascii() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    let (log, entry) = (client.object("log", "l"), json!({"value": 1}));
    for (key, position) in [("é", 0), ("注文", 1), ("é", 0), ("注文", 1)] {
        assert_eq!(log.call_once::<u64>(key, "append", &entry).await.unwrap().result, position);
    }
}
