//! More effects than a node can run at once.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use roost_core::owner::{EFFECT_BACKLOG, EFFECTS_AT_ONCE};
use roost_sdk::serde_json::json;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

use crate::cluster::{Cluster, SITES, eventually};

pub fn add_to(app: App) -> App {
    static BEGUN: AtomicU64 = AtomicU64::new(0);

    let app = crate::effect_timeouts::add_to(app);
    app.with_class::<Till>().with_effect(|_key, Wait { millis }| async move {
        let number = BEGUN.fetch_add(1, Relaxed) + 1;
        tokio::time::sleep(Duration::from_millis(millis)).await;
        Ok(number)
    })
}

#[data]
pub struct Wait {
    millis: u64,
}

impl Effect for Wait {
    const NAME: &'static str = "wait";
    /// How many runs its node had begun.
    type Output = u64;
}

#[derive(State)]
pub struct Till {
    ended: Cell<usize>,
    begun: Cell<u64>,
}

#[class]
impl Till {
    pub fn start(&mut self, turn: &mut Turn<Self>, count: usize, millis: u64) {
        self.ended.update(|_| ());
        (0..count).for_each(|_| turn.run_then(Wait { millis }, Self::CALL.on_ended()));
    }

    pub fn ended(&self) -> usize {
        self.ended.get()
    }

    pub fn begun(&self) -> u64 {
        self.begun.get()
    }

    #[roost(internal)]
    fn on_ended(&mut self, outcome: Outcome<u64>) {
        self.ended.update(|ended| *ended += 1);
        self.begun.set(&self.begun.get().max(outcome.unwrap()));
    }
}

#[tokio::test]
async fn an_effect_that_has_waited_for_a_place_is_not_cut_off() {
    // A new leader rightly begins effects again, so a trial in which a stall causes one shows nothing.
    for _ in 0..5 {
        let cluster = Cluster::start().await;
        let (client, count) = (cluster.client(0), EFFECTS_AT_ONCE + 100);
        let changes_of_leader = || {
            (0..SITES.len())
                .map(|node| cluster.log(node).matches("stepping down").count())
                .sum::<usize>()
        };
        let changes_before = changes_of_leader();
        let start = json!({"count": count, "millis": 5500}).to_string();
        client.send("POST", "/v1/objects/till/t@a/start", start).await.result();
        let read = async |method| client.get(&format!("/v1/objects/till/t@a/{method}")).await;
        eventually("all have ended", async || read("ended").await.json["result"] == count).await;
        if read("begun").await.result() == count {
            return;
        }
        assert!(changes_of_leader() > changes_before, "not each was begun once, under one leader");
    }
    panic!("no trial had one leader throughout");
}

#[tokio::test]
async fn a_node_whose_backlog_is_full_says_so_and_refuses_only_requests_that_add_to_it() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let start = async |id, count: usize| {
        let start = json!({"count": count, "millis": 3_600_000}).to_string();
        client.send("POST", &format!("/v1/objects/till/{id}@a/start"), start).await
    };
    assert_eq!(client.metric("roost_effects_overloaded").await, 0.0);
    eventually("a start is refused beside a full backlog", async || {
        let began = Instant::now();
        let is_refused = start("busy", 4096).await.status == 429;
        // A starved node also sheds a start that has waited, whatever its backlog.
        let may_be_shed = began.elapsed() >= Duration::from_millis(100);
        let is_full = client.metric("roost_effects_waiting").await >= EFFECT_BACKLOG as f64;
        assert!(!is_refused || is_full || may_be_shed, "it was refused too soon");
        is_refused && is_full
    })
    .await;

    assert_eq!(start("other", 1).await.refusal(), (429, "overloaded"));
    assert_eq!(client.add("bystander@a", 1).await, 1);
    assert_eq!(client.metric("roost_effects_overloaded").await, 1.0);
    assert!(client.metric("roost_effects_waiting").await >= EFFECT_BACKLOG as f64);
    assert!(client.get("/v1/admin/node").await.json["effect_backlog"].is_u64());
}
