//! A card is kept no longer than it takes to charge it.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use larkspur::checkout::Stage;
use serde_json::{Value, json};

use super::SALE;
use super::payment_server::{DECLINED_CARD, JINXED_CARD, PaymentServer};
use crate::harness::{Cluster, call, read, until};

#[tokio::test]
async fn an_export_shows_no_card_of_an_order_that_has_ended() {
    let payments = PaymentServer::start(1).await;
    let mut cluster = Cluster::empty();
    cluster.environment.push((larkspur::payments::URL_SETTING, payments.url.clone()));
    cluster.run_dev().await;
    let client = cluster.client("nyc1-0");
    call(&client, "seatmap", SALE, "create", json!({"seats": 4})).await;
    // The third charge fails for good, and the last buyer is not admitted.
    let cards = ["a good card", DECLINED_CARD, JINXED_CARD, "an unused card"];
    for (seat, card) in cards.into_iter().enumerate() {
        let buyer = format!("buyer{seat}");
        call(&client, "queue", SALE, "join", json!({"buyer": buyer})).await;
        call(&client, "queue", SALE, "admit", json!({"count": u8::from(seat < 3)})).await;
        let hold = json!({"buyer": buyer, "seats": [seat], "ttl_ms": 600_000});
        call(&client, "seatmap", SALE, "hold", hold).await;
        let order = json!({"sale": SALE, "seats": [seat], "card": card});
        call(&client, "checkout", &format!("{buyer}~1"), "start", order).await;
    }
    for seat in 0..cards.len() {
        until("the order needs no card", async || {
            let stage = read(&client, "checkout", &format!("buyer{seat}~1"), "status").await;
            (!matches!(stage, Stage::Reserving | Stage::Paying)).then_some(())
        })
        .await;
    }

    let stored = stored_text(&cluster.roost(&["export", "-"]).await.ok());
    assert!(stored.contains(r#""buyer":"buyer3""#), "the orders' rows are among them");
    for card in cards {
        assert!(!stored.contains(&format!(r#""card":"{card}""#)), "{card} is in {stored:?}");
    }
}

/// The values of all rows, the runtime's own too.
fn stored_text(export: &str) -> String {
    let records = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let rows = records.flat_map(|record| record["rows"].as_array().cloned().unwrap_or_default());
    let values = rows.flat_map(|row| BASE64_STANDARD.decode(row[1].as_str().unwrap()).unwrap());
    String::from_utf8_lossy(&Vec::from_iter(values)).into_owned()
}
