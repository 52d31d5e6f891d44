//! Bugs that are still open, on real processes. Each test fails once its bug is gone.

mod http;
mod repair;

use std::time::Duration;

use crate::harness::Cluster;

/// Has the nodes that start from now on load a C file of this folder.
pub fn preload(cluster: &mut Cluster, source: &str) {
    cluster.preload(&[&format!("known_bugs/{source}")]);
}

pub async fn holds_within(seconds: u64, mut holds: impl AsyncFnMut() -> bool) -> bool {
    let polling = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(seconds), polling).await.is_ok()
}
