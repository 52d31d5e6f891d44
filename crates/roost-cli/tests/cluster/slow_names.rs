//! Nodes and a payment server that are known by names, while DNS is slow.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, DEADLINE, NYC, ROOST, put};
use crate::known_bugs::{holds_within, preload};
use crate::payment_links::{check_out, hold_seats, shop};

/// Lookups are slow while the returned file exists.
fn slow_lookups(cluster: &mut Cluster, lookup_seconds: u32) -> PathBuf {
    let switch = cluster.dir().join("switch");
    preload(cluster, "resolver.c");
    cluster.environment.push(("SLOW_WHILE", switch.display().to_string()));
    cluster.environment.push(("LOOKUP_SECONDS", lookup_seconds.to_string()));
    switch
}

/// The first few nodes are known as `localhost`.
async fn cluster_with_names(named: usize, lookup_seconds: u32) -> (Cluster, PathBuf) {
    let (mut lists, mut cluster) = (Cluster::empty(), Cluster::empty());
    lists.init().await;
    let line = |n| {
        let host = if n <= named { "localhost" } else { "127.0.0.1" };
        format!("nyc{n} {}\n", cluster.free_address().replace("127.0.0.1", host))
    };
    fs::write(lists.dir().join("nodes.txt"), (1..=5).map(line).collect::<String>()).unwrap();
    cluster.init_from(lists.dir()).await;

    let switch = slow_lookups(&mut cluster, lookup_seconds);
    cluster.start(&NYC);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    (cluster, switch)
}

/// One node is dead, and a lookup of its name takes 30 s, as with three silent name servers.
#[tokio::test]
async fn a_removed_key_is_refused_though_a_dead_nodes_name_gets_no_answer() {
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
    assert!(is_refused, "running nodes still take its tokens");
}

/// Every lookup takes 5 s, as while the first of two name servers is down, and a node restarts.
#[tokio::test]
async fn links_open_though_lookups_take_five_seconds() {
    let (mut cluster, switch) = cluster_with_names(5, 5).await;
    fs::write(switch, "").unwrap();
    cluster.kill(&["nyc3-0"]).await;
    cluster.start(&["nyc3-0"]);
    let healthy = timeout(Duration::from_secs(20), cluster.until_healthy(&["nyc3-0"])).await;
    assert!(healthy.is_ok(), "no dial outlasts its lookup");
}

/// No name is answered any more. A node comes back that can dial nobody, so its peers must dial it.
#[tokio::test]
async fn a_peer_is_dialled_at_its_last_address() {
    let (mut cluster, switch) = cluster_with_names(5, 3600).await;
    cluster.kill(&["nyc3-0"]).await;
    // A peer that had only ever been dialled by it looks its name up now.
    for name in NYC.iter().filter(|&&name| name != "nyc3-0") {
        put(&cluster.client(name), &format!("r@{}", &name[..4]), 1).await;
    }
    fs::write(switch, "").unwrap();
    cluster.start(&["nyc3-0"]);
    cluster.until_healthy(&["nyc3-0"]).await;
}

#[tokio::test]
async fn a_command_works_though_lookups_take_five_seconds() {
    let (cluster, switch) = cluster_with_names(5, 5).await;
    fs::write(switch, "").unwrap();
    let mut command = tokio::process::Command::new(ROOST);
    command.args(["key", "rotate", "--dir"]).arg(cluster.dir()).envs(cluster.environment.clone());
    let ran = command.kill_on_drop(true).output().await.unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
}

#[tokio::test]
async fn a_payment_is_sent_though_lookups_take_five_seconds() {
    let (mut cluster, server) = shop("http://pay.test").await;
    fs::write(slow_lookups(&mut cluster, 5), "").unwrap();
    cluster.run_production().await;
    let client = cluster.client("nyc1-0");
    hold_seats(&client, 1).await;
    assert!(check_out(&client, 0).await);
    assert!(timeout(DEADLINE, server.accept()).await.is_ok(), "no attempt outlasts its lookup");
}
