//! Tenant code that is slow, or never returns, harms only itself.

use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use roost_sdk::edge::{self, Route};
use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

use crate::client::{Client, Reply};
use crate::cluster::{Cluster, SITES, eventually};

pub const FOR_EVER_MS: u64 = 3_600_000;
const BLOCKING: &str = "the edge handler blocks";
const PRINTING: &str = "the effect begins";

pub fn add_to(app: App) -> App {
    let app = app.with_effect(|_key, Print { millis }| async move {
        tracing::info!(millis, "{PRINTING}");
        sleep(Duration::from_millis(millis));
        Ok(())
    });
    app.with_class::<Offer>().with_route(Route::get("/announce-and-block").public(), |_| async {
        tracing::info!("{BLOCKING}");
        sleep(Duration::from_millis(FOR_EVER_MS));
        Ok(edge::json(&()))
    })
}

/// Blocks its thread for that long.
#[data]
pub struct Print {
    millis: u64,
}

impl Effect for Print {
    const NAME: &'static str = "print";
    type Output = ();
}

#[derive(State)]
pub struct Offer {
    is_closed: Cell<bool>,
    bids: Cell<u64>,
}

#[class]
impl Offer {
    /// Its timer is due at once, and its turn takes `millis`.
    pub fn close_now(&mut self, turn: &mut Turn<Self>, millis: u64) {
        self.is_closed.set(&false);
        turn.set_timer("close", turn.now(), Self::CALL.close(millis));
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    /// Returns its number, after `millis`.
    pub fn bid(&mut self, millis: u64) -> u64 {
        sleep(Duration::from_millis(millis));
        self.bids.update(|bids| std::mem::replace(bids, *bids + 1))
    }

    pub fn ponder(&self, millis: u64) -> u64 {
        sleep(Duration::from_millis(millis));
        self.bids.get()
    }

    pub fn print_and_close(&mut self, turn: &mut Turn<Self>, millis: u64) {
        self.is_closed.set(&false);
        turn.run_then(Print { millis }, Self::CALL.on_printed());
    }

    #[roost(internal)]
    fn on_printed(&mut self, outcome: Outcome<()>) {
        self.is_closed.set(&outcome.is_ok());
    }

    #[roost(internal)]
    fn close(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis));
        self.is_closed.set(&true);
    }
}

pub async fn offer(client: &Client, id: &str, method: &str, args: Value) -> Reply {
    client.send("POST", &format!("/v1/objects/offer/{id}/{method}"), args.to_string()).await
}

/// Whether `holds` does when it is asked within `limit`.
pub async fn comes_within(limit: Duration, mut holds: impl AsyncFnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while Instant::now() < deadline {
        if holds().await {
            return true;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    false
}

// The calls wait together behind a slow timer, so they share a turn.
#[tokio::test]
async fn a_call_that_hangs_or_is_slow_holds_up_no_other_of_its_run_and_each_applies_once() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let until_answered = async |key: String, method: &str, args: Value| {
        let (keyed, mut result) = (client.with("idempotency-key", &key), Value::Null);
        let is_answered = async || {
            let reply = offer(&keyed, "lot@a", method, args.clone()).await;
            result = reply.json["result"].clone();
            reply.status == 200
        };
        eventually("it is answered", is_answered).await;
        result
    };
    until_answered("close".into(), "close_now", json!({"millis": 80})).await;
    let hanging = cluster.client(0);
    tokio::spawn(async move {
        offer(&hanging, "lot@a", "ponder", json!({"millis": FOR_EVER_MS})).await;
    });
    let bid = |nth: u64| {
        until_answered(nth.to_string(), "bid", json!({"millis": if nth == 10 { 300 } else { 0 }}))
    };
    let mut numbers = join_all((0..20).map(bid)).await;
    numbers.sort_by_key(Value::as_u64);
    assert_eq!(numbers, Vec::from_iter((0..20).map(Value::from)));
    let was_abandoned = (0..SITES.len()).any(|node| cluster.log(node).contains("a handler hangs"));
    assert!(!was_abandoned, "the bids waited until the read was given up");
}

// An edge handler blocks its thread, on whichever node owns the object.
#[tokio::test]
async fn a_handler_that_blocks_holds_up_no_effect() {
    let cluster = Cluster::start().await;
    for node in 0..SITES.len() {
        let client = cluster.client(node);
        tokio::spawn(async move { client.get("/announce-and-block").await });
        eventually(BLOCKING, async || cluster.log(node).contains(BLOCKING)).await;
    }
    let client = cluster.client(0);
    until_applied(&client, "c@a/add", json!({"amount": 1})).await;
    until_applied(&client, "c@a/double", json!({})).await;
    let is_doubled = async || client.read("c@a/total").await.json["result"] == 2;
    let has_run = comes_within(Duration::from_secs(10), is_doubled).await;
    assert!(has_run, "an effect that takes no time has not run after 10 s");
}

#[tokio::test]
async fn an_effect_that_blocks_holds_up_no_other_of_its_kind_and_is_reported() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let print = async |id: &str, millis: u64| {
        let (keyed, args) = (client.with("idempotency-key", id), json!({"millis": millis}));
        let call = async || offer(&keyed, id, "print_and_close", args.clone()).await.status == 200;
        eventually("it is ordered", call).await;
    };
    print("stuck@a", FOR_EVER_MS).await;
    let has_begun = async || (0..SITES.len()).any(|node| cluster.log(node).contains(PRINTING));
    eventually("the first blocks", has_begun).await;
    print("quick@a", 0).await;
    let is_closed =
        async || offer(&client, "quick@a", "is_closed", json!({})).await.json["result"] == true;
    eventually("the second ends", is_closed).await;
    let stuck = r#"roost_stuck_threads{handler="print"}"#;
    eventually("the first is reported", async || cluster.metric(stuck).await > 0.0).await;
}

#[tokio::test]
async fn a_route_whose_threads_are_all_blocked_refuses_and_other_routes_answer() {
    const THREADS: usize = 16;
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    for blocked in 1..=THREADS {
        let client = cluster.client(0);
        tokio::spawn(async move { client.get("/announce-and-block").await });
        eventually(BLOCKING, async || cluster.log(0).matches(BLOCKING).count() == blocked).await;
    }
    let refused = client.get("/announce-and-block").await;
    assert_eq!(refused.refusal(), (503, "unavailable"));
    assert_eq!(refused.json["outcome"], "not_applied");
    assert_eq!(client.get("/logo").await.status, 200);
    assert_eq!(cluster.log(0).matches(BLOCKING).count(), THREADS);
}

/// Calls a counter once, however many tries that takes.
pub async fn until_applied(client: &Client, call: &str, args: Value) {
    let keyed = client.with("idempotency-key", call);
    eventually(call, async || keyed.call(call, args.to_string()).await.status == 200).await;
}

// A timer's turn never returns, so it holds the object under any later owner too.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_an_object_outlives_a_timer_that_never_returns() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let hang = json!({"millis": FOR_EVER_MS});
    let keyed = client.with("idempotency-key", "hang");
    let is_stuck = || (0..SITES.len()).any(|node| cluster.log(node).contains(r#"method="close""#));
    eventually("the timer hangs", async || {
        offer(&keyed, "o@a", "close_now", hang.clone()).await.status == 200 || is_stuck()
    })
    .await;
    let answers = async || offer(&client, "o@a", "is_closed", json!({})).await.status == 200;
    let is_free = comes_within(Duration::from_secs(10), answers).await;
    assert!(is_free, "KNOWN BUG: the object still answers nobody after 10 s");
}

#[tokio::test]
async fn a_write_that_hangs_takes_one_thread_however_often_it_is_repeated_and_spends_no_key() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    until_applied(&client, "c@a/add", json!({"amount": 1})).await;
    let (keyed, hang) = (client.with("idempotency-key", "k"), json!({"millis": FOR_EVER_MS}));
    let stuck = r#"roost_stuck_threads{handler="counter.stall"}"#;
    let elections = async |node| cluster.client(node).metric("roost_elections_total").await;
    let elections_before = join_all((0..SITES.len()).map(elections)).await;
    let repeat = async || assert_ne!(keyed.call("c@a/stall", hang.to_string()).await.status, 200);
    eventually("it is abandoned", async || {
        repeat().await;
        cluster.metric(stuck).await > 0.0
    })
    .await;
    repeat().await;
    let stall = async || keyed.call("c@a/stall", r#"{"millis":2}"#).await.status == 200;
    eventually("the method serves the object again, under the same key", stall).await;
    assert_eq!(client.read("c@a/total").await.result(), 2);
    for (node, before) in elections_before.into_iter().enumerate() {
        // A stall can cause an election, and each new term begins the turn again.
        let threads = cluster.client(node).metric(stuck).await;
        assert!(threads <= 1.0 + elections(node).await - before);
    }
}

// Three hundred objects of one node each get a call whose turn takes 0.4 s.
#[tokio::test]
async fn a_slow_method_serves_again_within_five_seconds_of_its_loads_end() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let stall = async |id: &str, millis: u64| {
        client.call(&format!("{id}/stall"), json!({"millis": millis}).to_string()).await.status
    };
    // A failover would leave the queue behind, so the promise must hold several times.
    for round in 0..3 {
        let ids: Vec<_> = (0..=300).map(|nth| format!("c{round}-{nth}@a")).collect();
        let create =
            async |id| until_applied(&client, &format!("{id}/add"), json!({"amount": 1})).await;
        join_all(ids.iter().map(create)).await;
        let (bystander, loaded) = ids.split_first().unwrap();
        join_all(loaded.iter().map(|id| stall(id, 400))).await;

        let is_served = async || stall(bystander, 0).await == 200;
        let is_back = comes_within(Duration::from_secs(5), is_served).await;
        assert!(is_back, "the method still serves nobody 5 s after its last answer");
    }
}
