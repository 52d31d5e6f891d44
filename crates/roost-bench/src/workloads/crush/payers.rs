//! Buyers who hold seats and check out on a fixed schedule. Each retries as a browser would.
//!
//! The run fails unless each order that got in ends as a sale of its seat to its buyer.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{LocalBoxFuture, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::Client;
use serde_json::{Value, json};

use crate::job::Object;
use crate::run::{Script, Stage};

/// Longer than any `Retry-After`, with its jitter.
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const SET_UP_AT_ONCE: usize = 32;

pub struct Payers {
    pub hall: Object,
    pub per_second: u32,
    pub card: Option<String>,
    pub seconds: Range<usize>,
    pub orders: Arc<Mutex<Vec<Order>>>,
}

/// Both are infinite if it never got in.
pub struct Order {
    /// From when it was due.
    pub got_in_ms: f64,
    /// The second of the run in which its buyer saw that.
    pub sold_at: f64,
}

impl Script for Payers {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, sale) = (stage.world(), stage.id_of(self.hall));
            let sites = Vec::from_iter(world.map.sites());
            let client =
                |&site| world.client_in(site, 0).patience(PATIENCE).without_holding_back().build();
            let clients: Vec<_> = sites.iter().map(client).collect::<Result<_, _>>()?;
            let count = self.per_second as usize * self.seconds.len();
            seat(&clients[0], &sale, count).await.context("cannot seat the payers")?;
            ensure!(
                stage.second() < self.seconds.start as f64,
                "the payers were not seated in time"
            );
            let orders = try_join_all((0..count).map(|nth| {
                let (client, site) = (&clients[nth % sites.len()], sites[nth % sites.len()]);
                let id = format!("p{nth}~{}", stage.id_of(Object { home: site, ..self.hall }));
                self.pay(stage, client, (&sale, id), nth)
            }));
            let orders = orders.await?;
            check_hall(&clients[0], &sale, &orders).await?;
            *self.orders.lock().expect("nothing panics under this lock") = orders;
            Ok(())
        })
    }
}

impl Payers {
    async fn pay(
        &self,
        stage: &Stage<'_>,
        client: &Client,
        (sale, id): (&str, String),
        nth: usize,
    ) -> Result<Order> {
        let due = self.seconds.start as f64 + nth as f64 / f64::from(self.per_second);
        ensure!(stage.reach(due).await, "interrupted");
        let (order, args) = (
            client.object("checkout", &id),
            json!({"sale": sale, "seats": [nth], "card": self.card}),
        );
        match order.call_once::<()>("order", "start", &args).await {
            Err(error) if error.problem().is_some_and(|it| it.retryable) => {
                return Ok(Order { got_in_ms: f64::INFINITY, sold_at: f64::INFINITY });
            }
            started => started.with_context(|| format!("the order {id} did not start"))?,
        };
        let got_in = stage.second();
        while stage.second() < got_in + PATIENCE.as_secs_f64() {
            tokio::time::sleep(LOOK_EVERY).await;
            let status: Value = order.read("status", &()).await?.result;
            match status["stage"].as_str() {
                Some("reserving" | "paying") => {}
                Some("sold") => {
                    return Ok(Order { got_in_ms: (got_in - due) * 1e3, sold_at: stage.second() });
                }
                _ => bail!("the order {id} has started with a held seat, and is now {status}"),
            }
        }
        bail!("the order {id} has not ended after {PATIENCE:?}")
    }
}

/// Has each buyer admitted by the sale's queue, and hold the seat of their number.
async fn seat(client: &Client, sale: &str, count: usize) -> Result<()> {
    let (hall, queue) = (&client.object("seatmap", sale), &client.object("queue", sale));
    hall.call::<()>("create", &json!({"seats": count})).await?;
    let seated = stream::iter(0..count).map(|nth| async move {
        let buyer = format!("p{nth}");
        queue.call::<u64>("join", &json!({"buyer": buyer})).await?;
        hall.call::<()>("hold", &json!({"buyer": buyer, "seats": [nth], "ttl_ms": 86_400_000}))
            .await
    });
    seated.buffer_unordered(SET_UP_AT_ONCE).map_ok(drop).try_collect::<()>().await?;
    let admitted = queue.call::<usize>("admit", &json!({"count": count})).await?.result;
    ensure!(admitted == count, "the queue admitted {admitted} of {count}");
    Ok(())
}

/// An order that never got in may have started unseen.
async fn check_hall(client: &Client, sale: &str, orders: &[Order]) -> Result<()> {
    let hall = &client.object("seatmap", sale);
    let checks = stream::iter(orders.iter().enumerate()).map(|(nth, order)| async move {
        let seat: Value = hall.read("seat", &json!({"seat": nth})).await?.result;
        let is_right = seat["buyer"] == format!("p{nth}")
            && (seat["state"] == "sold" || order.sold_at.is_infinite());
        ensure!(is_right, "seat {nth} of {sale} is {seat}, and not what its buyer was told");
        Ok(())
    });
    checks.buffer_unordered(SET_UP_AT_ONCE).try_collect().await
}
