//! Nodes that are known by names, while DNS is slow.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::{holds_within, preload};
use crate::harness::{Cluster, NYC};

/// The first few nodes are known as `localhost`. Lookups are slow while the returned file exists.
async fn cluster_with_names(named: usize, lookup_seconds: u32) -> (Cluster, PathBuf) {
    let (mut lists, mut cluster) = (Cluster::empty(), Cluster::empty());
    lists.init().await;
    let line = |n| {
        let host = if n <= named { "localhost" } else { "127.0.0.1" };
        format!("nyc{n} {}\n", cluster.free_address().replace("127.0.0.1", host))
    };
    fs::write(lists.dir().join("nodes.txt"), (1..=5).map(line).collect::<String>()).unwrap();
    cluster.init_from(lists.dir()).await;

    let switch = cluster.dir().join("switch");
    preload(&mut cluster, "resolver.c");
    cluster.environment.push(("SLOW_WHILE", switch.display().to_string()));
    cluster.environment.push(("LOOKUP_SECONDS", lookup_seconds.to_string()));
    cluster.start(&NYC);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    (cluster, switch)
}

/// One node is dead, and a lookup of its name takes 30 s, as with three silent name servers.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_removed_key_is_refused_though_a_dead_nodes_name_gets_no_answer() {
    let (mut cluster, switch) = cluster_with_names(1, 30).await;
    let keys = cluster.roost(&["key", "list"]).await.ok();
    let old_key = keys.lines().nth(1).unwrap().split(' ').next().unwrap();
    cluster.roost(&["key", "rotate"]).await.ok();
    fs::write(switch, "").unwrap();
    cluster.kill(&["nyc1-0"]).await;
    sleep(Duration::from_secs(15)).await;

    let is_refused_by_all = async || {
        for name in &NYC[1..] {
            let client = cluster.strict_client(name);
            let read = client.object("register", "r").read::<Value>("get", &()).await;
            if read.err().and_then(|error| Some(error.problem()?.status)) != Some(401) {
                return false;
            }
        }
        true
    };
    // The command fails in any case, since the dead node has not heard.
    let removal = ["key", "remove", old_key];
    let removal = timeout(Duration::from_secs(10), cluster.roost(&removal));
    let (_, is_refused) = tokio::join!(removal, holds_within(10, is_refused_by_all));
    assert!(is_refused, "KNOWN BUG: running nodes still take its tokens");
}

/// Every lookup takes 5 s, as while the first of two name servers is down, and a node restarts.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_links_open_though_lookups_take_five_seconds() {
    let (mut cluster, switch) = cluster_with_names(5, 5).await;
    fs::write(switch, "").unwrap();
    cluster.kill(&["nyc3-0"]).await;
    cluster.start(&["nyc3-0"]);
    let healthy = timeout(Duration::from_secs(20), cluster.until_healthy(&["nyc3-0"])).await;
    assert!(healthy.is_ok(), "KNOWN BUG: no dial outlasts its lookup");
}
