//! Larkspur's money and seats, through faults of both the cluster and the payment server.
//!
//! Set `ROOST_SEED` to draw other orders and payment faults.

mod buyers;
mod cards;
mod clock_jumps;
mod payment_server;
mod restore;
mod wrong_clocks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur::checkout::{Reason, SEAT_PRICE_CENTS, Stage};
use larkspur::seatmap::SoldSeat;
use roost_client::Client;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;

use self::buyers::{Buyers, Order};
use self::payment_server::{Books, Fault, PaymentServer};
use crate::harness::{Cluster, call, read, until};

const SALE: &str = "gig@nyc1";

#[tokio::test]
async fn each_charge_ends_in_one_sale_or_one_refund() {
    let seed = std::env::var("ROOST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut cluster, payments) = cluster_with_payments(seed).await;
    let client = cluster.roaming_client("nyc4-0");
    call(&cluster.client("nyc1-0"), "seatmap", SALE, "create", json!({"seats": 1_000_000})).await;

    let buyers = Buyers::start(&cluster, seed);
    trouble(&mut cluster, &buyers).await;
    let mut ended = Vec::new();
    for order in buyers.stop().await {
        ended.push((final_stage(&client, &order).await, order));
    }
    payments.until_none_is_stalled().await;

    assert_seats_match(&client, &ended).await;
    let books = payments.books.lock().unwrap();
    assert_books_match(&books, &ended);
    assert_everything_was_tried(&books, &ended);
}

async fn cluster_with_payments(seed: u64) -> (Cluster, Arc<PaymentServer>) {
    let payments = PaymentServer::start(seed).await;
    let mut cluster = Cluster::empty();
    cluster.environment.push((larkspur::payments::URL_SETTING, payments.url.clone()));
    cluster.run_dev().await;
    (cluster, payments)
}

async fn trouble(cluster: &mut Cluster, buyers: &Buyers) {
    buyers.place_orders(30).await;
    let lost = ["nyc1-0", "nyc2-0"];
    cluster.kill(&lost).await;
    std::fs::remove_dir_all(cluster.data_dir("nyc1-0")).unwrap();
    buyers.place_orders(30).await;
    cluster.start(&lost);
    cluster.until_healthy(&lost).await;

    cluster.roost(&["move", "seatmap", SALE, "lon1", "--pin"]).await.ok();
    buyers.place_orders(30).await;
    // Thawed, it hears answers to charges that its successor has repeated.
    cluster.signal("lon1-0", Signal::STOP);
    buyers.place_orders(30).await;
    cluster.signal("lon1-0", Signal::CONT);

    let (nyc, lon) = ("nyc1,nyc2,nyc3,nyc4,nyc5", "lon1,lon2,lon3,lon4,lon5");
    cluster.roost(&["fault", "partition", nyc, lon]).await.ok();
    sleep(Duration::from_secs(2)).await;
    cluster.roost(&["fault", "heal"]).await.ok();
    buyers.place_orders(30).await;
}

async fn final_stage(client: &Client, order: &Order) -> Stage {
    until(&format!("{} ends", order.id), async || {
        match read(client, "checkout", &order.id, "status").await {
            Stage::Reserving | Stage::Paying | Stage::Refunding { .. } => None,
            stage => Some(stage),
        }
    })
    .await
}

async fn assert_seats_match(client: &Client, ended: &[(Stage, Order)]) {
    let mut expected = Vec::new();
    for (_, Order { buyer, cart, seats, .. }) in
        ended.iter().filter(|(stage, _)| *stage == Stage::Sold)
    {
        expected.extend(seats.map(|seat| SoldSeat { seat, buyer: buyer.clone() }));
        let told = async || {
            let tickets: Vec<Value> = read(client, "cart", cart, "tickets").await;
            (!tickets.is_empty()).then_some(tickets)
        };
        assert_eq!(until("the cart is told", told).await, [json!({"sale": SALE, "seats": seats})]);
    }
    expected.sort_by_key(|sold| sold.seat);
    assert_eq!(read::<Vec<SoldSeat>>(client, "seatmap", SALE, "sold").await, expected);
    let held = async || read::<Value>(client, "seatmap", SALE, "counts").await["held"].take();
    until("no seat is left held", async || (held().await == 0).then_some(())).await;
}

fn assert_books_match(books: &Books, ended: &[(Stage, Order)]) {
    let mut matched = 0;
    for (stage, order) in ended {
        let (charges, refunded) = books.of(&order.id);
        let paid_once = charges == [2 * SEAT_PRICE_CENTS];
        let agrees = match stage {
            Stage::Sold => paid_once && !refunded,
            Stage::Refunded { .. } => refunded && (paid_once || charges.is_empty()),
            _ => charges.is_empty() && !refunded,
        };
        assert!(
            agrees,
            "{order:?} is {stage:?}, with charges {charges:?} and refunded: {refunded}"
        );
        matched += charges.len();
    }
    assert_eq!(matched, books.charges.len(), "a charge belongs to no order");
}

fn assert_everything_was_tried(books: &Books, ended: &[(Stage, Order)]) {
    let mut endings = BTreeMap::<_, usize>::new();
    for (stage, _) in ended {
        *endings.entry(format!("{stage:?}")).or_default() += 1;
    }
    println!("{} charges; {endings:?}; {:?}", books.charges.len(), books.faults);
    assert_eq!(books.faults.len(), Fault::ALL.len());
    for ending in [
        Stage::Sold,
        Stage::Failed { reason: Reason::Declined },
        Stage::Refunded { reason: Reason::PaidTooLate },
        Stage::Refunded { reason: Reason::PaymentUnanswered },
    ] {
        assert!(ended.iter().any(|(stage, _)| *stage == ending), "no order ended as {ending:?}");
    }
}
