//! A timer waits for a thread of its method, and its object's calls wait for the timer.

use std::time::Duration;

use roost_sdk::serde_json::json;

use crate::cluster::{Cluster, eventually};
use crate::slow_handlers::{FOR_EVER_MS, comes_within, offer};

// The timer's method is stuck on four other objects of the node.
#[tokio::test]
async fn no_call_passes_a_due_timer_whose_method_is_slow_elsewhere() {
    const STUCK_THREADS: &str = r#"roost_slow_threads{class="offer",method="close"}"#;
    let cluster = Cluster::start().await;
    let (client, mut stuck) = (cluster.client(0), 0);
    eventually("all of the method's threads are taken", async || {
        stuck += 1;
        offer(&client, &format!("stuck{stuck}@a"), "close_now", json!({"millis": FOR_EVER_MS}))
            .await;
        client.metric(STUCK_THREADS).await == 4.0
    })
    .await;

    // A call may wait or be refused, and on a starved machine another node may serve for a while.
    let mut nth = 0;
    let is_passed = comes_within(Duration::from_secs(30), async || {
        nth += 1;
        let id = format!("offer{nth}@a");
        offer(&client, &id, "close_now", json!({"millis": 0})).await.status == 200
            && offer(&client, &id, "is_closed", json!({})).await.json["result"] == false
    });
    assert!(!is_passed.await, "a call ran ahead of a timer that was due");
}
