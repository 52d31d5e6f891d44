//! Learning the time costs a client little, and works at a node that has yet to find it.

use std::time::UNIX_EPOCH;

use roost_config::{Mode, Quota};
use tokio_tungstenite::client_async;

use crate::cluster::{Cluster, SITES, eventually};
use crate::tokens::{Signer, bearing};

const ONE: &str = r#"{"amount":1}"#;

/// Its first node has restarted alone, so it cannot find the time.
async fn after_a_power_cut() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.client(0).add("c@a", 1).await;
    for node in 0..SITES.len() {
        cluster.stop(node).await;
        // A reboot voids this file.
        std::fs::remove_file(cluster.folder(node).join("data/clock")).unwrap();
    }
    cluster.spawn(0);
    cluster.until_listening(0).await;
    cluster
}

#[tokio::test]
async fn a_node_without_the_time_says_that_its_sockets_take_stamps() {
    let cluster = after_a_power_cut().await;
    let client = cluster.client(0);
    let url = format!("ws://{}/v1/socket", client.address);
    let (_, handshake) = client_async(url, client.connect().await.unwrap()).await.unwrap();
    assert_eq!(handshake.headers()["roost-time"], "0");
}

#[tokio::test]
async fn a_node_without_the_time_refuses_a_stamp_that_no_owner_will_judge() {
    let cluster = after_a_power_cut().await;
    let by_its_clock = UNIX_EPOCH.elapsed().unwrap().as_millis();
    for stamp in [0, by_its_clock] {
        let client = cluster.client(0).with("roost-stamp", stamp);
        let refused = client.call("c@a/add", ONE).await;
        assert_eq!(refused.refusal(), (503, "unavailable"));
        assert_eq!(refused.json["detail"], "this node has yet to find the time");
        assert_eq!(refused.json["retryable"], true);
        assert_eq!(refused.json["outcome"], "not_applied");
        assert_eq!(client.get("/v1/time").await.status, 200);
    }
}

#[tokio::test]
async fn asking_for_the_time_uses_up_no_rate() {
    let (mut plan, signer) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![signer.public_key(None)];
    plan.config
        .tenants
        .insert("frugal".into(), Quota { requests_per_second: Some(1), cpu_percent: None });
    plan.settings[0].limits.server_requests_per_second = 1;
    let cluster = plan.launch().await;
    let asking = cluster.client(0).with("roost-stamp", 0);
    eventually("it tells the time", async || asking.get("/v1/time").await.status == 412).await;

    let token = signer.sign("server", "shop", "frugal", 600);
    let client = bearing(&asking, &token).with("idempotency-key", "k");
    for _ in 0..20 {
        assert_eq!(client.call("c@a/add", ONE).await.refusal(), (412, "stale_stamp"));
    }
}
