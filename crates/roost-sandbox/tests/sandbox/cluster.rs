//! A TypeScript app on real nodes, called by the real client.

use std::process::Stdio;
use std::time::{Duration, Instant};

use roost_client::Target;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::support::bundle;

const FIVE_SITES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../topologies/one-room.json");

/// Far beyond what anything takes, though each node compiles the engine as it starts.
const DEADLINE: Duration = Duration::from_secs(300);

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn a_seat_that_typescript_sold_survives_runaway_code_and_the_loss_of_its_node() {
    let (app, folder) = (bundle("shop"), TempDir::new().unwrap());
    let binary = std::env::current_exe().unwrap().with_file_name("../examples/typescript_node");
    let mut dev = Command::new(binary);
    dev.args(["dev", "--topology", FIVE_SITES, "--port", "0", "--dir"])
        .arg(folder.path())
        .env("ROOST_APP", app.path());
    let mut dev =
        dev.stdout(Stdio::null()).kill_on_drop(true).spawn().expect("the example is built");
    until("the cluster serves", async || {
        assert_eq!(dev.try_wait().unwrap(), None, "`dev` has ended");
        folder.path().join("cluster.json").exists()
    })
    .await;
    let cluster = Target::dev(folder.path()).discover().await.unwrap();
    let client = cluster.client().build().unwrap();
    let (hall, wallet) = (client.object("hall", "gala"), client.object("wallet", "ann~main"));

    let order = json!({"buyer": "ann", "seat": 7});
    let mut holder = hall.watch::<Value>("holder", &json!({"seat": 7})).unwrap();
    assert_eq!(holder.next().await.unwrap().result, Value::Null);
    hall.call::<()>("hold", &order).await.unwrap();
    assert_eq!(holder.next().await.unwrap().result, "ann");
    let refused = hall.call::<()>("hold", &json!({"buyer": "bob", "seat": 7})).await.unwrap_err();
    assert_eq!(refused.refusal(), Some("taken"));

    // The purchase runs an effect, whose callback asks the wallet.
    for _ in 0..2 {
        hall.call_once::<()>("order-1", "buy", &order).await.unwrap();
    }
    let news = async || hall.read::<Value>("news", &()).await.unwrap();
    until("the wallet has answered", async || news().await.result == json!(["ticket 0"])).await;

    let before = news().await;
    for method in ["spin", "overflow"] {
        let error = hall.call::<()>(method, &()).await.unwrap_err();
        assert_eq!(error.problem().map(|it| it.code.as_str()), Some("handler_failed"), "{error}");
    }
    assert_eq!(news().await.version, before.version);

    let owner =
        cluster.nodes.iter().find(|node| Some(&node.site) == before.owner.as_ref()).unwrap();
    let log = folder.path().join(&owner.name).join("node.log");
    let names_the_loop = |line: &str| line.contains("35 ms") && line.contains("test/apps/shop.ts:");
    until("the owner has logged the loop's stack", async || {
        std::fs::read_to_string(&log).unwrap().lines().any(names_the_loop)
    })
    .await;

    signal(owner.process.as_ref().unwrap().pid, Signal::KILL);
    assert_eq!(hall.read::<Value>("holder", &json!({"seat": 7})).await.unwrap().result, "ann");
    assert_eq!(wallet.read::<Value>("all", &()).await.unwrap().result, json!([7]));

    signal(dev.id().unwrap(), Signal::TERM);
    dev.wait().await.unwrap();
}
