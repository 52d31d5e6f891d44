//! Tenant code that hangs or panics harms only its own object.

use std::time::Duration;

use futures_util::future::join_all;

use crate::cluster::{Cluster, eventually};

const STUCK_THREADS: &str = r#"roost_slow_threads{class="counter",method="stall"}"#;
const ABANDONED: &str = r#"roost_stuck_threads{handler="counter.stall"}"#;

#[tokio::test]
async fn handlers_that_hang_are_named_and_take_few_threads_and_nothing_else() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let ids: Vec<_> = (0..30).map(|n| format!("hung{n}@a")).collect();
    join_all(ids.iter().map(|id| client.add(id, 1))).await;

    let hang = async |id| client.call(&format!("{id}/stall"), r#"{"millis":3600000}"#).await.status;
    let bystander = async {
        eventually("a turn hangs", async || cluster.metric(STUCK_THREADS).await > 0.0).await;
        for total in 1..=20 {
            assert_eq!(client.add("bystander@a", 1).await, total);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (statuses, ()) = tokio::join!(join_all(ids.iter().map(hang)), bystander);
    assert!(statuses.iter().all(|status| *status == 503), "{statuses:?}");

    for node in 0..5 {
        assert!(cluster.client(node).metric(STUCK_THREADS).await <= 4.0);
        if cluster.client(node).get("/healthz").await.status != 200 {
            // A stall can cause an election. That must end while the turns still hang.
            cluster.until_healthy(node).await;
            assert_eq!(cluster.metric(ABANDONED).await, 0.0, "the turns made a node unhealthy");
        }
    }
    let named =
        |node| cluster.log(node).contains(r#"a handler is slow class="counter" method="stall""#);
    assert!((0..5).any(named));
}

#[tokio::test]
async fn a_method_that_hangs_on_other_objects_loses_no_message_and_spends_no_key() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let hung: Vec<_> = (0..4).map(|n| format!("hung{n}@a")).collect();
    let ids = hung.iter().map(String::as_str).chain(["keyed@a", "told@a"]);
    join_all(ids.map(|id| client.add(id, 1))).await;
    for id in &hung {
        let order = format!(r#"{{"id":"{id}","millis":4000}}"#);
        client.call("sender@a/tell_to_stall", order).await.result();
    }
    eventually("all four hang", async || cluster.metric(STUCK_THREADS).await == 4.0).await;

    client.call("sender@a/tell_to_stall", r#"{"id":"told@a","millis":2}"#).await.result();
    let keyed = client.with("idempotency-key", "once");
    let write = async || keyed.call("keyed@a/stall", r#"{"millis":3}"#).await.status == 200;
    eventually("the keyed write applies", write).await;
    let is_told = async || client.read("told@a/total").await.json["result"] == 2;
    eventually("the message arrives", is_told).await;
}

#[tokio::test]
async fn a_slow_turn_still_takes_effect_and_a_panic_takes_none() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    for millis in [300, 200, 0] {
        client.call("c@a/stall", format!(r#"{{"millis":{millis}}}"#)).await.result();
        assert_eq!(client.read("c@a/total").await.result(), millis);
    }
    let panicked = client.call("c@a/panic", "").await;
    assert_eq!(panicked.refusal(), (500, "handler_failed"));
    assert!(!panicked.text.contains("secret"));
    assert_eq!(client.add("c@a", 1).await, 1);
}

#[tokio::test]
async fn effects_and_edge_handlers_run_and_one_that_blocks_spares_the_objects() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    assert_eq!(client.send("POST", "/bump/c@a", "").await.json, 1);
    assert_eq!(client.get("/nowhere").await.status, 404);
    client.call("c@a/double", "").await.result();
    eventually("the effect returns", async || client.read("c@a/total").await.result() == 2).await;
    assert!(client.get("/v1/openapi.json").await.text.contains("write_note"));

    let blocked = tokio::time::timeout(Duration::from_millis(300), client.get("/block")).await;
    assert!(blocked.is_err());
    assert_eq!(client.add("c@a", 1).await, 3);
}
