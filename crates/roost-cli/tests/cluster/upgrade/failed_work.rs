//! An operator finds the work that a bad build has failed, and sees each piece to its end.

use std::fmt;
use std::path::Path;

use roost_client::{Client, Method};
use roost_sdk::{App, Class, Effect, List, Outcome, Refusal, State, Turn, class, data};
use serde_json::{Value, json};

use super::{founded_with, roll_out};
use crate::harness::{Cluster, NYC, call, read, until};

/// While the cluster's folder lacks this file, receipts cannot be printed.
const PAPER: &str = "paper";

#[derive(State)]
struct Till {
    takings: List<u64>,
    /// `ok`, or the code of a refusal.
    heard: List<String>,
}

#[data]
struct Receipt {}

impl Effect for Receipt {
    const NAME: &'static str = "receipt";
    const MAX_ATTEMPTS: u32 = 2;
    type Output = ();
}

#[class]
impl Till {
    pub fn pay(&mut self, turn: &mut Turn<Self>, to: String, amounts: Vec<u64>) {
        for amount in amounts {
            turn.ask(&to, Self::CALL.take(amount), Self::CALL.hear());
        }
    }

    pub fn close(&mut self, turn: &mut Turn<Self>) {
        turn.ask("safe@nyc3", Safe::CALL.lock(), Self::CALL.hear());
        turn.run(Receipt {});
    }

    pub fn books(&self) -> (Vec<u64>, Vec<String>) {
        (self.takings.iter_from(0).collect(), self.heard.iter_from(0).collect())
    }

    #[roost(internal)]
    fn take(&mut self, amount: u64) {
        assert!(amount != 13 || std::env::var("BUILD").unwrap() == "mended", "un\x1blucky");
        self.takings.push(&amount);
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<()>) {
        let failure = outcome.err();
        self.heard.push(&failure.as_ref().map_or("ok", |it| it.refusal().unwrap()).to_owned());
    }
}

#[derive(State)]
struct Safe {
    locks: List<bool>,
}

#[derive(Debug, Refusal)]
enum SafeRefusal {
    Open,
}

impl fmt::Display for SafeRefusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the safe is open")
    }
}

#[class]
impl Safe {
    pub fn seal_other(&mut self, turn: &mut Turn<Self>, other: String) {
        turn.send(&other, Self::CALL.seal());
    }

    pub fn seal(&mut self) -> Result<(), SafeRefusal> {
        if self.locks.is_empty() { Err(SafeRefusal::Open) } else { Ok(()) }
    }

    pub fn lock(&mut self) {
        self.locks.push(&true);
    }
}

/// It has no safe, and a till panics at 13.
pub fn faulty() -> App {
    App::new().with_class::<Till>().with_effect(async |_key, _: Receipt| {
        let paper = Path::new(&std::env::var("FOLDER")?).with_file_name(PAPER);
        if paper.exists() { Ok(()) } else { Err("out of paper".into()) }
    })
}

pub fn mended() -> App {
    faulty().with_class::<Safe>()
}

/// Waits until the list has these, each as its id, work and cause, and returns their numbers.
async fn until_listed<const N: usize>(cluster: &Cluster, expected: [&str; N]) -> [String; N] {
    let describe = |work: &Value| {
        ["id", "kind", "name", "cause"].map(|fact| work[fact].as_str().unwrap()).join(" ")
    };
    until(&format!("{expected:?} are listed"), async || {
        let listed = cluster.roost(&["failed", "list", "--json"]).await.json();
        let mut listed = listed.as_array().unwrap().clone();
        listed.sort_by_key(describe);
        let numbers = || std::array::from_fn(|at| listed[at]["number"].to_string());
        listed.iter().map(describe).eq(expected).then(numbers)
    })
    .await
}

async fn gauge(cluster: &Cluster, cause: &str) -> u64 {
    let (series, mut sum) = (format!("roost_failed_work{{cause=\"{cause}\"}} "), 0);
    for name in NYC {
        let page = cluster.client(name).request_bytes(Method::GET, "/metrics", &()).await.unwrap();
        let value = str::from_utf8(&page).unwrap().lines().find_map(|it| it.strip_prefix(&series));
        sum += value.unwrap().parse::<u64>().unwrap();
    }
    sum
}

async fn until_books(client: &Client, till: &str, expected: Value) {
    let agree =
        async || (read::<Value>(client, "till", till, "books").await == expected).then_some(());
    until(&format!("{till} has {expected}"), agree).await;
}

#[tokio::test]
async fn failed_work_is_listed_counted_retried_discarded_and_run_by_the_fix() {
    let mut cluster = founded_with("faulty").await;
    let client = cluster.roaming_client("nyc1-0");
    call(&client, "till", "ann", "pay", json!({"to": "a@nyc2", "amounts": [13, 1]})).await;
    call(&client, "till", "bob", "pay", json!({"to": "b@nyc4", "amounts": [13, 2]})).await;
    call(&client, "till", "cy", "close", json!({})).await;

    let [a, b] = ["a@nyc2 message take crashed", "b@nyc4 message take crashed"];
    let (receipt, safe) = ("cy effect receipt exhausted", "safe@nyc3 message lock unsupported");
    let [number, ..] = until_listed(&cluster, [a, b, receipt, safe]).await;
    for (cause, count) in [("crashed", 2), ("exhausted", 1), ("unsupported", 1), ("errored", 0)] {
        let is_counted = async || (gauge(&cluster, cause).await == count).then_some(());
        until(&format!("{count} are {cause}"), is_counted).await;
    }
    let table = cluster.roost(&["failed", "list", "safe"]).await.ok();
    assert!(table.lines().count() == 2 && table.contains("no such class or method"), "{table}");
    let shown = cluster.roost(&["failed", "show", "till", "a@nyc2", &number]).await.ok();
    for fact in ["till/ann", r#"{"amount":13}"#, "un\u{fffd}lucky"] {
        assert!(shown.contains(fact), "{shown}");
    }

    assert!(cluster.roost(&["failed", "discard", "till"]).await.error().contains("<NUMBER>"));
    let discard = ["failed", "discard", "till", "a@nyc2", &number];
    cluster.roost(&discard).await.ok();
    assert!(cluster.roost(&discard).await.error().contains("no failed work of that number"));
    until_books(&client, "ann", json!([[], ["discarded", "ok"]])).await;

    std::fs::write(cluster.dir().join(PAPER), "").unwrap();
    assert!(cluster.roost(&["failed", "retry", "--all"]).await.ok().starts_with("Retrying 3"));
    until_listed(&cluster, [b, safe]).await;
    until_books(&client, "bob", json!([[], []])).await;

    roll_out(&mut cluster, "mended").await;
    until_listed(&cluster, []).await;
    until_books(&client, "a@nyc2", json!([[1], []])).await;
    until_books(&client, "b@nyc4", json!([[13, 2], []])).await;
    until_books(&client, "bob", json!([[], ["ok", "ok"]])).await;
    until_books(&client, "cy", json!([[], ["ok"]])).await;
}

#[tokio::test]
async fn a_refused_send_is_retried_only_by_its_number() {
    let cluster = founded_with("mended").await;
    let client = cluster.roaming_client("nyc1-0");
    for other in ["b", "c"] {
        call(&client, "safe", "a", "seal_other", json!({"other": other})).await;
    }
    let [b, c] = ["b message seal errored", "c message seal errored"];
    until_listed(&cluster, [b, c]).await;
    call(&client, "safe", "b", "lock", json!({})).await;

    let said = cluster.roost(&["failed", "retry", "--all"]).await.ok();
    assert!(said.starts_with("Retrying 0"), "{said}");
    let said = cluster.roost(&["failed", "retry", "safe", "b", "--all"]).await.ok();
    assert!(said.starts_with("Retrying 0") && said.contains("Left out 1"), "{said}");
    let [number, _] = until_listed(&cluster, [b, c]).await;

    cluster.roost(&["failed", "retry", "safe", "b", &number]).await.ok();
    until_listed(&cluster, [c]).await;
    cluster.roost(&["failed", "discard", "safe", "c", "--all"]).await.ok();
    until_listed(&cluster, []).await;
}
