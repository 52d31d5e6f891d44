//! A sale whose owner's wall clock is wrong, and is then put right.

use larkspur::checkout::{Reason, Stage};
use roost_client::{Client, Method};
use serde_json::{Value, json};

use super::payment_server::JINXED_CARD;
use super::{SALE, cluster_with_payments};
use crate::harness::{Cluster, call, read, until};

pub const HOUR_MS: i64 = 3_600_000;
const OWNER: &str = "nyc1-0";

pub async fn shift_clock(cluster: &Cluster, node: &str, offset_ms: i64) {
    cluster.roost(&["fault", "clock", node, "--offset-ms", &offset_ms.to_string()]).await.ok();
}

/// Waits until the node's metric says that its wall clock is that far out, to the second.
pub async fn until_skew_is(cluster: &Cluster, node: &str, offset_ms: i64) {
    until(&format!("{node} reports its skew"), async || {
        let page = cluster.client(node).request_bytes(Method::GET, "/metrics", &()).await.ok()?;
        let page = String::from_utf8_lossy(&page);
        let line = page.lines().find_map(|line| line.strip_prefix("roost_clock_skew_seconds "));
        let skew: f64 = line?.parse().ok()?;
        ((skew - offset_ms as f64 / 1e3).abs() < 1.0).then_some(())
    })
    .await;
}

pub async fn hold(client: &Client, buyer: &str, seat: u64, ttl_ms: u64) {
    let hold = json!({"buyer": buyer, "seats": [seat], "ttl_ms": ttl_ms});
    call(client, "seatmap", SALE, "hold", hold).await;
}

pub async fn until_chart_is(client: &Client, expected: &str) {
    let chart = async || read::<String>(client, "seatmap", SALE, "chart").await;
    until(&format!("the chart is {expected}"), async || (chart().await == expected).then_some(()))
        .await;
}

#[tokio::test]
async fn a_sale_goes_on_as_if_its_owners_clock_had_never_been_wrong() {
    let (mut cluster, payments) = cluster_with_payments(1).await;
    let client = cluster.client(OWNER);
    call(&client, "seatmap", SALE, "create", json!({"seats": 3})).await;
    call(&client, "cart", "ann@nyc1", "add", json!({"item": "scarf", "qty": 1})).await;
    hold(&client, "ann", 0, 600_000).await;
    hold(&client, "bob", 1, 600_000).await;

    // Every answer about this card is an error, so the order ends only if its retries run.
    shift_clock(&cluster, OWNER, 31 * 24 * HOUR_MS).await;
    call(&client, "queue", SALE, "join", json!({"buyer": "ann"})).await;
    call(&client, "queue", SALE, "admit", json!({"count": 1})).await;
    let (id, order) = ("ann~1@nyc1", json!({"sale": SALE, "seats": [0], "card": JINXED_CARD}));
    call(&client, "checkout", id, "start", order).await;
    until_skew_is(&cluster, OWNER, 31 * 24 * HOUR_MS).await;
    shift_clock(&cluster, OWNER, 0).await;
    let refunded = Stage::Refunded { reason: Reason::PaymentUnanswered };
    let stage = async || read::<Stage>(&client, "checkout", id, "status").await;
    until("the order is refunded", async || (stage().await == refunded).then_some(())).await;
    assert_eq!(payments.books.lock().unwrap().refunds.len(), 1);
    until_skew_is(&cluster, OWNER, 0).await;

    // Two wrong clocks, and a restart with one of them.
    shift_clock(&cluster, "nyc2-0", HOUR_MS).await;
    shift_clock(&cluster, OWNER, HOUR_MS).await;
    cluster.kill(&[OWNER]).await;
    cluster.start(&[OWNER]);
    cluster.until_healthy(&[OWNER]).await;
    until_skew_is(&cluster, OWNER, HOUR_MS).await;
    hold(&client, "cy", 2, 500).await;
    shift_clock(&cluster, OWNER, -HOUR_MS).await;
    until_chart_is(&client, ".h.").await;
    assert_eq!(read::<Value>(&client, "cart", "ann@nyc1", "items").await, json!({"scarf": 1}));
}
