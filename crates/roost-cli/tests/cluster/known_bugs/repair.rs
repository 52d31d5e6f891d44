//! Repair that confinements hold up.

use super::holds_within;
use crate::harness::Cluster;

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
