//! Bugs that are still open, on real processes. Each test fails once its bug is gone.

mod http;
mod repair;

use std::process::Command;
use std::time::Duration;

use crate::harness::Cluster;

/// Has the nodes that start from now on load a C file of this folder.
pub fn preload(cluster: &mut Cluster, source: &str) {
    let library = cluster.dir().join(source).with_extension("so");
    let source = format!("{}/tests/cluster/known_bugs/{source}", env!("CARGO_MANIFEST_DIR"));
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    cluster.environment.push(("LD_PRELOAD", library.display().to_string()));
}

pub async fn holds_within(seconds: u64, mut holds: impl AsyncFnMut() -> bool) -> bool {
    let polling = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(seconds), polling).await.is_ok()
}
