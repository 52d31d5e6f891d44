//! Turns of over 8 s. A request's is abandoned, and work that an object owes keeps its place.

use std::thread::sleep;
use std::time::Duration;

use futures_util::future::join_all;
use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Cell, State, class};

use crate::client::{Client, Reply};
use crate::cluster::{Cluster, SITES, eventually};
use crate::slow_handlers::{FOR_EVER_MS, comes_within, offer, until_applied};
use crate::tokens::{bearing, production};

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

    #[roost(users)]
    pub fn stare(&self, millis: u64) {
        sleep(Duration::from_millis(millis));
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

const STUCK_STARING: &str = r#"roost_stuck_threads{handler="poster.stare"}"#;

/// Each time at another poster.
async fn stare(client: &Client, millis: u64) -> Reply {
    let path = format!("/v1/objects/poster/{}@a/stare", fastrand::u64(..));
    client.send("POST", &path, json!({"millis": millis}).to_string()).await
}

/// Says whether the method has now lost all its threads.
async fn hang_four_more(client: &Client) -> bool {
    join_all([FOR_EVER_MS; 4].map(|millis| stare(client, millis))).await;
    client.metric(STUCK_STARING).await >= 16.0
}

#[tokio::test]
async fn one_users_calls_that_hang_leave_the_method_threads_for_others() {
    let (cluster, signer, _) = production().await;
    let [eve, ann] = ["eve", "ann"]
        .map(|name| bearing(&cluster.client(0), &signer.sign("user", name, "default", 600)));
    // Four threads can be lost every 8 s.
    assert!(!comes_within(Duration::from_secs(50), async || hang_four_more(&eve).await).await);
    assert!(eve.metric(STUCK_STARING).await > 0.0);
    first_result(async || stare(&ann, 0).await).await;
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_method_runs_though_sixteen_of_its_turns_never_return() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let is_shut = async || hang_four_more(&client).await && stare(&client, 0).await.status == 503;
    assert!(!comes_within(Duration::from_mins(4), is_shut).await, "KNOWN BUG: it has no thread");
}
