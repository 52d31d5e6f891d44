//! `/metrics` counts each method, task, effect and route, and no caller can add a label.

use crate::cluster::{Cluster, eventually};

/// How often it ran, was refused and failed.
async fn counts(cluster: &Cluster, kind: &str, class: &str, method: &str) -> [f64; 3] {
    let labels = format!(r#"kind="{kind}",class="{class}",method="{method}""#);
    let failures = |cause| format!(r#"roost_method_failures_total{{{labels},cause="{cause}"}}"#);
    let runs = cluster.metric(&format!("roost_method_seconds_count{{{labels}}}")).await;
    [runs, cluster.metric(&failures("refusal")).await, cluster.metric(&failures("error")).await]
}

#[tokio::test]
async fn calls_are_counted_once_by_their_method_and_their_outcome() {
    let cluster = Cluster::start().await;
    for node in 0..3 {
        cluster.client(node).call("c@a/stall", r#"{"millis":30}"#).await.result();
    }
    let client = cluster.client(1);
    assert_eq!(client.call("c@a/panic", "").await.status, 500);
    assert_eq!(client.call("c@a/add", r#"{"amount":"many"}"#).await.status, 422);
    client.call("c@a/total", "").await.result();

    assert_eq!(counts(&cluster, "write", "counter", "stall").await, [3.0, 0.0, 0.0]);
    assert_eq!(counts(&cluster, "write", "counter", "panic").await, [1.0, 0.0, 1.0]);
    assert_eq!(counts(&cluster, "write", "counter", "add").await, [1.0, 1.0, 0.0]);
    assert_eq!(counts(&cluster, "read", "counter", "total").await, [1.0, 0.0, 0.0]);
    assert_eq!(cluster.metric(r#"roost_call_seconds_count{kind="write"}"#).await, 5.0);
    // With no such bucket, Prometheus finds no quantile.
    assert_eq!(cluster.metric(r#"roost_call_seconds_bucket{le="+Inf",kind="write"}"#).await, 5.0);
    let stalled = r#"roost_method_seconds_sum{kind="write",class="counter",method="stall"}"#;
    assert!(cluster.metric(stalled).await >= 0.09);
}

#[tokio::test]
async fn a_route_and_the_messages_effect_and_callback_that_follow_are_counted() {
    let cluster = Cluster::start().await;
    assert_eq!(cluster.client(1).send("POST", "/relay/c@a", "").await.status, 200);
    let callback = async || counts(&cluster, "task", "counter", "on_failed").await;
    eventually("the callback has failed", async || callback().await[2] > 0.0).await;

    assert_eq!(counts(&cluster, "route", "", "POST /relay/{id}").await, [1.0, 0.0, 0.0]);
    assert_eq!(counts(&cluster, "write", "counter", "relay").await, [1.0, 0.0, 0.0]);
    assert!(counts(&cluster, "task", "counter", "relay").await[0] >= 2.0);
    let [attempts, _, errors] = counts(&cluster, "effect", "", "fail").await;
    assert!(attempts >= 2.0 && errors == attempts, "{errors} of {attempts}");
}

#[tokio::test]
async fn names_that_a_caller_makes_up_become_no_labels() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1);
    for client in [client.with("idempotency-key", "k"), cluster.client(1)] {
        assert_eq!(client.call("c@a/made_up", "").await.status, 404);
        assert_eq!(client.send("POST", "/made_up", "").await.status, 404);
    }
    let page = client.get("/metrics").await.text;
    assert!(page.contains(r#"method="(other)""#) && !page.contains("made_up"), "{page}");
}
