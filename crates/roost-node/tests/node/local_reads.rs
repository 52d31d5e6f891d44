//! Snapshot reads that a client thread answers itself.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::slow_handlers::FOR_EVER_MS;

const ON_CLIENT_THREADS: &str = "roost_snapshot_reads_on_client_threads_total";
/// It follows `c@a`, and has one client thread.
const FOLLOWER: usize = 2;

/// Returns once the node's client threads answer this read.
async fn until_read_locally(reader: &Client, call: &str) {
    let before = reader.metric(ON_CLIENT_THREADS).await;
    eventually("a client thread answers", async || {
        reader.read(call).await.result();
        reader.metric(ON_CLIENT_THREADS).await > before
    })
    .await;
}

#[tokio::test]
async fn a_session_reads_its_own_writes_at_the_owner_and_at_a_follower() {
    let cluster = Cluster::start().await;
    let writer = cluster.client(0);
    writer.add("c@a", 0).await;
    for node in [0, FOLLOWER] {
        let reader = cluster.client(node).with("roost-read", "snapshot");
        until_read_locally(&reader, "c@a/total").await;
        for _ in 0..50 {
            let written = writer.call("c@a/add", r#"{"amount":1}"#).await;
            let session = reader.with("roost-min-version", &written.json["version"]);
            let read = session.read("c@a/total").await;
            assert_eq!(read.json, written.json);
            assert!(read.header("roost-owner").starts_with('a'));
        }
    }
}

/// Only those reads tell the core that the proofs are still wanted.
#[tokio::test]
async fn reads_on_a_client_thread_keep_their_shard_proved() {
    let cluster = Cluster::start().await;
    cluster.client(0).add("c@a", 1).await;
    let reader = cluster.client(FOLLOWER).with("roost-read", "snapshot");
    until_read_locally(&reader, "c@a/total").await;
    let (before, began, mut reads) = (reader.metric(ON_CLIENT_THREADS).await, Instant::now(), 0.0);
    while began.elapsed() < Duration::from_secs(9) {
        assert_eq!(reader.read("c@a/total").await.result(), 1);
        reads += 1.0;
        sleep(Duration::from_millis(50)).await;
    }
    assert!(reader.metric(ON_CLIENT_THREADS).await - before > reads / 2.0);
}

#[tokio::test]
async fn reads_that_never_return_hold_up_no_other_client_of_their_thread() {
    let cluster = Cluster::start().await;
    let client = cluster.client(FOLLOWER);
    let reader = client.with("roost-read", "snapshot");
    let ids = Vec::from_iter((0..40).map(|number| format!("c{number}@a")));
    for id in &ids {
        client.add(id, 0).await;
        until_read_locally(&reader, &format!("{id}/ponder?millis=0")).await;
    }
    let threads = client.metric("process_threads").await;

    let hang = async |id| reader.read(&format!("{id}/ponder?millis={FOR_EVER_MS}")).await.status;
    let bystander = async {
        let stuck = r#"roost_slow_threads{class="counter",method="ponder"}"#;
        eventually("the core has the reads", async || client.metric(stuck).await > 0.0).await;
        assert_eq!(client.add("other@a", 1).await, 1);
        until_read_locally(&reader, "other@a/total").await;
        assert!(client.metric("process_threads").await < threads + 20.0, "each read took a thread");
    };
    let (statuses, ()) = tokio::join!(join_all(ids.iter().map(hang)), bystander);
    assert!(statuses.iter().all(|status| [429, 503].contains(status)), "{statuses:?}");
}

#[tokio::test]
async fn a_slow_read_is_answered_and_its_method_returns_to_the_client_thread() {
    let cluster = Cluster::start().await;
    let reader = cluster.client(FOLLOWER).with("roost-read", "snapshot");
    reader.add("c@a", 7).await;
    until_read_locally(&reader, "c@a/ponder?millis=0").await;
    assert_eq!(reader.read("c@a/ponder?millis=150").await.result(), 7);
    until_read_locally(&reader, "c@a/ponder?millis=0").await;
}
