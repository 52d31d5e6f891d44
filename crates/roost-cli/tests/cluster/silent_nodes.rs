//! An order that three nodes have not heard may not be in force, since those can serve by themselves.

use crate::harness::Cluster;

#[tokio::test]
async fn a_block_or_a_fence_that_a_metro_has_not_heard_is_in_doubt() {
    let mut cluster = Cluster::dev().await;
    cluster.kill(&["nyc5-0", "lon1-0", "lon2-0", "lon3-0", "lon4-0", "lon5-0"]).await;
    for line in
        [&["block", "register.put"][..], &["unblock"], &["declare-lost", "--force", "nyc5-0"]]
    {
        let error = cluster.roost(line).await.error();
        assert!(error.contains("--accept silent-nodes") && error.contains("lon1-0"), "{error}");
    }
}
