//! A sale with a queue, as its signed-in buyers see it.

use roost_client::Client;
use serde_json::{Value, json};

use crate::harness::{Cluster, call, read, until};

const SALE: &str = "queued";

/// As the shop's route does, which this release's client cannot ask of the last one's nodes.
pub async fn open(cluster: &Cluster) {
    cluster.roost(&["tenant", "set", "default", "--compiled-in", "yes"]).await.ok();
    let client = cluster.roaming_client("nyc1-0");
    call(&client, "seatmap", SALE, "create_guarded", json!({"seats": 10})).await;
    call(&client, "queue", SALE, "pace", json!({"per_second": 1})).await;
}

async fn signed_in(cluster: &Cluster, buyer: &str) -> Client {
    cluster.builder("nyc2-0").token(&cluster.token(&["user", buyer]).await).build().unwrap()
}

/// The code of the refusal, if there is one.
pub async fn hold(cluster: &Cluster, buyer: &str, seat: u64) -> Option<String> {
    try_hold(&signed_in(cluster, buyer).await, buyer, seat).await
}

async fn try_hold(client: &Client, buyer: &str, seat: u64) -> Option<String> {
    let hold = json!({"buyer": buyer, "seats": [seat], "ttl_ms": 600_000});
    let error = client.object("seatmap", SALE).call::<()>("hold", &hold).await.err()?;
    Some(error.problem().expect("the hall answers").code.to_string())
}

/// The buyer at this position holds the seat of that number, as soon as the queue lets them.
pub async fn wait_and_hold(cluster: &Cluster, position: u64) {
    let buyer = format!("buyer-{position}");
    let client = signed_in(cluster, &buyer).await;
    call(&client, "queue", SALE, "join", json!({"buyer": buyer})).await;
    until("the buyer is admitted", async || {
        let progress: Value = read(&client, "queue", SALE, "progress").await;
        (progress["admitted"] == position + 1).then_some(())
    })
    .await;
    assert_eq!(try_hold(&client, &buyer, position).await, None);
}

#[tokio::test]
async fn a_user_holds_seats_as_soon_as_the_queue_admits_them_and_not_before() {
    let cluster = Cluster::production().await;
    open(&cluster).await;
    assert_eq!(hold(&cluster, "eve", 9).await.as_deref(), Some("not_admitted"));
    wait_and_hold(&cluster, 0).await;
    assert_eq!(hold(&cluster, "eve", 9).await.as_deref(), Some("not_admitted"));
}
