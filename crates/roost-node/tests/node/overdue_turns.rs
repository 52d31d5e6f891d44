//! Turns of over 8 s. A request's is abandoned, and work that an object owes keeps its place.

use std::thread::sleep;
use std::time::Duration;

use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Cell, State, class};

use crate::client::Reply;
use crate::cluster::{Cluster, SITES, eventually};
use crate::slow_handlers::{FOR_EVER_MS, offer, until_applied};

const OVERDUE_MS: u64 = 11_000;

pub fn add_to(app: App) -> App {
    app.with_class::<Poster>()
}

#[derive(State)]
pub struct Poster {
    millis: Cell<u64>,
}

#[class]
impl Poster {
    pub fn set_delay(&mut self, millis: u64) {
        self.millis.set(&millis);
    }

    pub fn view(&self) {
        sleep(Duration::from_millis(self.millis.get()));
    }
}

async fn first_result(mut call: impl AsyncFnMut() -> Reply) -> Value {
    let mut result = None;
    eventually("the call is answered", async || {
        let reply = call().await;
        result = (reply.status == 200).then(|| reply.json["result"].clone());
        result.is_some()
    })
    .await;
    result.unwrap()
}

#[tokio::test]
async fn no_call_passes_a_slow_timer() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let (keyed, slow) = (client.with("idempotency-key", "k"), json!({"millis": OVERDUE_MS}));
    first_result(async || offer(&keyed, "o@a", "close_now", slow.clone()).await).await;
    assert_eq!(
        first_result(async || offer(&client, "o@a", "is_closed", json!({})).await).await,
        true
    );
}

#[tokio::test]
async fn no_call_passes_a_slow_message() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    until_applied(&client, "told@a/add", json!({"amount": 1})).await;
    let slow = json!({"id": "told@a", "millis": OVERDUE_MS});
    until_applied(&client, "sender@a/tell_to_stall", slow).await;
    let has_begun = |node| cluster.log(node).contains(r#"method="stall""#);
    eventually("its turn begins", async || (0..SITES.len()).any(has_begun)).await;
    assert_eq!(first_result(async || client.read("told@a/total").await).await, OVERDUE_MS);
    assert_eq!(cluster.metric(r#"roost_stuck_threads{handler="counter.stall"}"#).await, 0.0);
}

#[tokio::test]
async fn a_timer_that_never_returns_is_reported() {
    let cluster = Cluster::start().await;
    let keyed = cluster.client(0).with("idempotency-key", "k");
    eventually("its thread counts as stuck", async || {
        offer(&keyed, "o@a", "close_now", json!({"millis": FOR_EVER_MS})).await;
        cluster.metric(r#"roost_stuck_threads{handler="offer.close"}"#).await > 0.0
    })
    .await;
}

#[tokio::test]
async fn a_write_that_outlasts_its_turn_is_given_longer_when_it_is_repeated() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    until_applied(&client, "c@a/stall", json!({"millis": 9000})).await;
    assert_eq!(first_result(async || client.read("c@a/total").await).await, 9000);
}

#[tokio::test]
async fn a_read_that_hangs_runs_again_once_its_object_is_repaired() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let set_delay = async |millis: u64| {
        let (path, args) = ("/v1/objects/poster/p@a/set_delay", json!({"millis": millis}));
        first_result(async || client.send("POST", path, args.to_string()).await).await;
    };
    let view = async || client.send("POST", "/v1/objects/poster/p@a/view", "{}").await;
    set_delay(FOR_EVER_MS).await;
    eventually("the read is abandoned", async || {
        assert_ne!(view().await.status, 200);
        cluster.metric(r#"roost_stuck_threads{handler="poster.view"}"#).await > 0.0
    })
    .await;
    set_delay(0).await;
    first_result(view).await;
}
