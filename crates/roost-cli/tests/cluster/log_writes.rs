//! However a frame reaches the log, it counts only once it is durable, and no node waits for it.

use std::fs;

use crate::harness::{Cluster, NYC, Writers, get, put, until};

/// `ring` is a mode of `ring_as_calls.c`.
async fn on_disks_that_tear(ring: &str) -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    cluster.preload(&["ring_as_calls.c", "torn_until_synced.c"]);
    cluster.environment.push(("RING", ring.into()));
    for name in NYC {
        let switch = cluster.dir().join(name).join("switch");
        cluster.environment.push(("HUNG_WHILE", switch.display().to_string()));
        cluster.start(&[name]);
    }
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    cluster
}

async fn survive_power_cuts(ring: &str) -> Cluster {
    let mut cluster = on_disks_that_tear(ring).await;
    for cut in 0..3 {
        let (id, client) = (|n| format!("{cut}-{n}@nyc1"), cluster.client("nyc2-0"));
        for n in 0..20 {
            put(&client, &id(n), n).await;
        }
        cluster.kill(&NYC).await;
        cluster.start(&NYC);
        cluster.until_healthy(&NYC).await;
        assert!(NYC.iter().all(|node| !cluster.data_dir(node).join("set-aside").exists()));
        let client = cluster.client("nyc4-0");
        for n in 0..20 {
            assert_eq!(get(&client, &id(n)).await, n);
        }
    }
    cluster
}

#[tokio::test]
async fn answered_writes_survive_power_cuts_that_tear_every_unsynced_sector() {
    survive_power_cuts("plain").await;
}

#[tokio::test]
async fn they_survive_when_the_kernel_cancels_writes_or_cuts_them_short() {
    survive_power_cuts("unreliable").await;
}

#[tokio::test]
async fn they_survive_where_io_uring_is_forbidden() {
    let cluster = survive_power_cuts("forbidden").await;
    assert!(cluster.log("nyc1-0").contains("cannot use io_uring"));
}

#[tokio::test]
async fn a_node_whose_syncs_hang_says_so_and_passes_its_clients_calls_on() {
    const VICTIM: &str = "nyc1-0";

    let cluster = on_disks_that_tear("plain").await;
    let writers = Writers::start(&cluster, &[VICTIM, "nyc3-0"]);
    writers.make_progress(4).await;
    let switch = cluster.dir().join(VICTIM).join("switch");
    fs::write(&switch, "").unwrap();
    let has_failed =
        async || cluster.status().await.to_string().contains(r#""failed""#).then_some(());
    until("the node counts as failed", has_failed).await;
    put(&cluster.client(VICTIM), "r@nyc3", 1).await;
    writers.make_progress(4).await;
    fs::remove_file(&switch).unwrap();
    cluster.until_healthy(&NYC).await;
    writers.verify(&cluster.client(VICTIM)).await;
}
