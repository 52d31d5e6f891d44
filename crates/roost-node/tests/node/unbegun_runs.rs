//! An effect or a route whose threads are all blocked does not begin, and nothing false is said of it.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use roost_sdk::edge::{self, Route};
use roost_sdk::serde_json::json;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

use crate::cluster::{Cluster, SITES, eventually};
use crate::slow_handlers::FOR_EVER_MS;

const THREADS: usize = 16;
const EMBOSSING: &str = "the embosser begins";
const ORDERING: &str = "the order blocks";

pub fn add_to(app: App) -> App {
    let app = app.with_effect(|_key, Emboss { until }| async move {
        tracing::info!("{EMBOSSING}");
        while !Path::new(&until).exists() {
            sleep(Duration::from_millis(50));
        }
        // A folder lists the runs that ended, and fails each.
        if Path::new(&until).is_dir() {
            tempfile::NamedTempFile::new_in(&until)?.keep()?;
            return Err("the server did not answer".into());
        }
        Ok(())
    });
    app.with_class::<Embosser>().with_route(Route::post("/order-and-block").public(), |_| async {
        tracing::info!("{ORDERING}");
        sleep(Duration::from_millis(FOR_EVER_MS));
        Ok(edge::json(&()))
    })
}

/// Blocks its thread until that file exists.
#[data]
pub struct Emboss {
    until: String,
}

impl Effect for Emboss {
    const NAME: &'static str = "emboss";
    const MAX_ATTEMPTS: u32 = 1;
    type Output = ();
}

#[derive(State)]
pub struct Embosser {
    succeeded: Cell<Vec<bool>>,
}

#[class]
impl Embosser {
    pub fn emboss(&mut self, turn: &mut Turn<Self>, copies: u32, until: String) {
        for _ in 0..copies {
            turn.run_then(Emboss { until: until.clone() }, Self::CALL.on_embossed());
        }
    }

    pub fn succeeded(&self) -> Vec<bool> {
        self.succeeded.get()
    }

    #[roost(internal)]
    fn on_embossed(&mut self, outcome: Outcome<()>) {
        self.succeeded.update(|all| all.push(outcome.is_ok()));
    }
}

#[tokio::test]
async fn an_effect_that_never_began_spends_no_attempt() {
    const COPIES: usize = THREADS + 1;
    let cluster = Cluster::start().await;
    let (client, release) = (cluster.client(0), cluster.folder(0).join("release"));
    let keyed = client.with("idempotency-key", "k");
    let args = json!({"copies": COPIES, "until": release}).to_string();
    let emboss = async || keyed.send("POST", "/v1/objects/embosser/p@a/emboss", args.clone()).await;
    eventually("they are ordered", async || emboss().await.status == 200).await;
    let succeeded = async || {
        let reply = client.send("POST", "/v1/objects/embosser/p@a/succeeded", "{}").await;
        let all = reply.json["result"].as_array().cloned().unwrap_or_default();
        assert!(all.iter().all(|it| it == true), "one has used up its only attempt");
        all.len()
    };
    // By a third run, the first of the one with no thread is long over.
    eventually("each has been started three times", async || {
        assert_eq!(succeeded().await, 0);
        let report = client.get("/v1/admin/objects/embosser/p@a").await.json;
        let effects = report["result"]["effects"].as_array().filter(|all| !all.is_empty());
        effects.is_some_and(|all| all.iter().all(|it| it["runs"].as_u64() >= Some(3)))
    })
    .await;
    std::fs::write(&release, "").unwrap();
    eventually("all succeed", async || succeeded().await == COPIES).await;
}

#[tokio::test]
async fn an_effect_that_blocks_past_its_next_run_and_then_fails_spends_an_attempt() {
    let cluster = Cluster::start().await;
    let (client, release) = (cluster.client(0), cluster.folder(0).join("release"));
    let keyed = client.with("idempotency-key", "k");
    let args = json!({"copies": 1, "until": release}).to_string();
    let emboss = async || keyed.send("POST", "/v1/objects/embosser/p@a/emboss", args.clone()).await;
    eventually("it is ordered", async || emboss().await.status == 200).await;
    eventually("it has been started twice", async || {
        let report = client.get("/v1/admin/objects/embosser/p@a").await.json;
        report["result"]["effects"][0]["runs"].as_u64() >= Some(2)
    })
    .await;
    std::fs::create_dir(&release).unwrap();
    eventually("its callback hears of the failure", async || {
        let reply = client.send("POST", "/v1/objects/embosser/p@a/succeeded", "{}").await;
        reply.json["result"] == json!([false])
    })
    .await;
    assert_eq!(release.read_dir().unwrap().count(), 1, "it has one attempt");
}

#[tokio::test]
async fn a_keyed_order_that_gets_no_thread_may_have_applied_before() {
    let cluster = Cluster::start().await;
    for blocked in 1..=THREADS {
        let keyed = cluster.client(0).with("idempotency-key", blocked);
        tokio::spawn(async move { keyed.send("POST", "/order-and-block", "").await });
        eventually(ORDERING, async || cluster.log(0).matches(ORDERING).count() == blocked).await;
    }
    let (plain, keyed) = (cluster.client(0), cluster.client(0).with("idempotency-key", 1));
    let (plain, repeat) = tokio::join!(
        plain.send("POST", "/order-and-block", ""),
        keyed.send("POST", "/order-and-block", "")
    );
    assert_eq!([plain.refusal(), repeat.refusal()], [(503, "unavailable"); 2]);
    assert_eq!([&plain.json["outcome"], &repeat.json["outcome"]], ["not_applied", "unknown"]);
}

#[tokio::test]
async fn an_effect_that_blocks_past_its_timeout_is_not_run_again_where_its_object_has_gone() {
    // A new leader rightly begins effects again, so a trial in which a stall causes one shows nothing.
    for _ in 0..5 {
        let cluster = Cluster::start().await;
        let client = cluster.client(0);
        let changes_of_leader =
            || (0..SITES.len()).map(|it| cluster.log(it).matches("stepping down").count()).sum();
        let (changes_before, release): (usize, _) =
            (changes_of_leader(), cluster.folder(0).join("release"));
        let emboss = async |id, until: &Path| {
            let path = format!("/v1/objects/embosser/{id}/emboss?roost-key=k");
            let send =
                || client.send("POST", &path, json!({"copies": 1, "until": until}).to_string());
            eventually("it is ordered", async || send().await.status == 200).await;
        };
        emboss("p@a", &release).await;
        eventually("it begins", async || {
            (0..SITES.len()).any(|it| cluster.log(it).contains(EMBOSSING))
        })
        .await;
        let order =
            || client.send("PUT", "/v1/placement/embosser/p@a", r#"{"site":"c","pin":true}"#);
        eventually("it has moved", async || order().await.status == 200).await;
        emboss("q@a", &cluster.folder(0).join("never")).await;
        eventually("a later one has outlasted its timeout twice", async || {
            let report = client.get("/v1/admin/objects/embosser/q@a").await.json;
            report["result"]["effects"][0]["runs"].as_u64() >= Some(3)
        })
        .await;
        let has_run_again = cluster.log(2).contains(EMBOSSING);
        if changes_of_leader() == changes_before {
            assert!(!has_run_again);
            std::fs::create_dir(&release).unwrap();
            let heard = || client.get("/v1/objects/embosser/p@a/succeeded");
            return eventually("it fails", async || heard().await.json["result"] == json!([false]))
                .await;
        } else if !has_run_again {
            return;
        }
    }
    panic!("no trial had one leader throughout");
}
