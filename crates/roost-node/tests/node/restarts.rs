//! A node that is stopped finishes what it began, and shows that it has started again.

use crate::cluster::{Cluster, eventually};

#[tokio::test]
async fn a_stopping_node_answers_the_requests_that_it_has_accepted() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client(0);
    let caller = client.clone();
    let call = tokio::spawn(async move { caller.call("c@a/stall", r#"{"millis":1000}"#).await });
    let slow_turns = r#"roost_slow_turns_total{class="counter",method="stall"}"#;
    eventually("the turn runs", async || cluster.metric(slow_turns).await > 0.0).await;
    assert!(cluster.stop(0).await);
    assert_eq!(call.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_stopping_node_logs_who_asked_it_to() {
    let mut cluster = Cluster::start().await;
    assert!(cluster.stop(0).await);
    let why = format!("SIGTERM from process {}", std::process::id());
    assert!(cluster.log(0).lines().any(|it| it.contains("stopping") && it.contains(&why)));
}

#[tokio::test]
async fn the_metrics_show_that_a_node_has_restarted() {
    const STARTED: &str = "process_start_time_seconds";
    let mut cluster = Cluster::start().await;
    let first = cluster.client(0).metric(STARTED).await;
    assert_eq!(cluster.client(0).metric(STARTED).await, first);

    assert!(cluster.stop(0).await);
    cluster.spawn(0);
    cluster.until_healthy(0).await;
    assert!(cluster.client(0).metric(STARTED).await > first);
}
