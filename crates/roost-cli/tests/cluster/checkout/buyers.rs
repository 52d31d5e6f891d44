//! Buyers in every site who compete for the same few seats, and do not wait for their orders.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use roost_client::Client;
use serde_json::json;
use tokio::task::JoinSet;

use super::SALE;
use super::payment_server::{DECLINED_CARD, JINXED_CARD};
use crate::harness::{Cluster, call, until};

const PAUSE: Duration = Duration::from_millis(150);

#[derive(Debug)]
pub struct Order {
    pub id: String,
    pub buyer: String,
    pub cart: String,
    pub seats: [u64; 2],
}

pub struct Buyers {
    tasks: JoinSet<Vec<Order>>,
    crowd: Arc<Crowd>,
}

#[derive(Default)]
struct Crowd {
    /// How many seats the buyers choose among at any time.
    window: u64,
    orders: AtomicU64,
    stop: AtomicBool,
}

impl Buyers {
    pub fn start(cluster: &Cluster, seed: u64) -> Self {
        Self::crowd(cluster, seed, 1)
    }

    pub fn crowd(cluster: &Cluster, seed: u64, at_each_node: u64) -> Self {
        let (mut tasks, crowd) =
            (JoinSet::new(), Arc::new(Crowd { window: 60 * at_each_node, ..Crowd::default() }));
        let mut dice = fastrand::Rng::with_seed(seed);
        for node in &cluster.nodes {
            let client = cluster.roaming_client(&node.name);
            for number in 0..at_each_node {
                let name = (node.site.clone(), number);
                tasks.spawn(shop(client.clone(), name, dice.fork(), Arc::clone(&crowd)));
            }
        }
        Self { tasks, crowd }
    }

    pub async fn place_orders(&self, count: u64) {
        let placed = || self.crowd.orders.load(Ordering::Relaxed);
        let goal = placed() + count;
        until("more orders are placed", async || (placed() >= goal).then_some(())).await;
    }

    pub async fn stop(self) -> Vec<Order> {
        self.crowd.stop.store(true, Ordering::Relaxed);
        self.tasks.join_all().await.into_iter().flatten().collect()
    }
}

async fn shop(
    client: Client,
    (site, number): (String, u64),
    mut dice: fastrand::Rng,
    crowd: Arc<Crowd>,
) -> Vec<Order> {
    let mut orders = Vec::new();
    while !crowd.stop.load(Ordering::Relaxed) {
        tokio::time::sleep(PAUSE).await;
        let buyer = format!("{site}-{number}-{}", orders.len());
        call(&client, "queue", SALE, "join", json!({"buyer": buyer})).await;
        call(&client, "queue", SALE, "admit", json!({"count": 1})).await;

        // The window slides slowly, so seats that an order loses are soon wanted again.
        let first = 2 * crowd.orders.load(Ordering::Relaxed) + dice.u64(..crowd.window);
        let seats = [first, first + 1];
        let hold = json!({"buyer": buyer, "seats": seats, "ttl_ms": 2_000});
        if let Err(error) = client.object("seatmap", SALE).call::<()>("hold", &hold).await {
            assert_eq!(error.problem().map(|problem| problem.code.as_str()), Some("taken"));
            continue;
        }
        let (id, cart) = (format!("{buyer}~order@{site}"), format!("{buyer}~cart"));
        let card = dice.choice(["visa", "visa", "visa", "visa", DECLINED_CARD, JINXED_CARD]);
        let pay_within_ms = dice.choice([200, 2_000, 60_000]);
        let start = json!({
            "sale": SALE, "seats": seats, "card": card, "cart": cart, "pay_within_ms": pay_within_ms,
        });
        call(&client, "checkout", &id, "start", start).await;
        orders.push(Order { id, buyer, cart, seats });
        crowd.orders.fetch_add(1, Ordering::Relaxed);
    }
    orders
}
