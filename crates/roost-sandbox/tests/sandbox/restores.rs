//! A restored app serves nobody until all of it is in, and opens with all that it rested on.

use std::cell::Cell;
use std::process::Stdio;
use std::time::{Duration, Instant};

use roost_client::{Client, Method};
use roost_config::ClusterConfig;
use serde_json::{Value, json};

use crate::deployment::{Cluster, DEADLINE, roost, until};

const YEARLY: &str = "0 3 1 1 *";
const EACH_SECOND: &str = "* * * * * *";
const ORDERS: usize = 10;

fn shop(cron: &str) -> String {
    format!(
        r#"
        import {{ app, cell, read, t, write }} from "roost-sdk";
        class Order {{
          isPaid = cell(t.boolean(), false);
          lapse = write({{ allow: "internal" }}, () => {{}});
          pay = write({{ returns: t.string() }}, (_, turn) => {{
            if (this.isPaid.get()) return "paid before";
            this.isPaid.set(true);
            turn.setTimer("lapse", Date.now() + 3_600_000, this.lapse, {{}});
            return "paid now";
          }});
        }}
        class Office {{
          rung = cell(t.int(), 0);
          ring = write({{ schedule: {{ cron: "{cron}", timeZone: "UTC", id: "main" }} }}, () => {{
            this.rung.update((it) => it + 1);
          }});
          count = read({{}}, () => this.rung.get());
        }}
        class Audit {{
          steps = cell(t.int(), 0);
          afterRestore = write({{ returns: t.boolean(), allow: "internal" }}, () => this.steps.update((it) => it + 1) > 1);
        }}
        export default app({{ classes: {{ order: Order, office: Office, audit: Audit }} }});
        "#
    )
}

async fn pay(client: &Client, order: usize) -> Option<String> {
    let reply = client.object("order", &format!("o{order}")).call("pay", &()).await;
    reply.ok().map(|it| it.result)
}

async fn rung(cluster: &Cluster) -> u64 {
    cluster.client.object("office", "main").read("count", &()).await.unwrap().result
}

async fn export(cluster: &Cluster, name: &str, options: &[&str]) -> String {
    let file = cluster.path(name).display().to_string();
    cluster.run(&[&["export", &file], options].concat()).await.unwrap();
    file
}

async fn until_listed(cluster: &Cluster, class: &str) {
    until("it exists", async || cluster.run(&["list", "--json"]).await.unwrap().contains(class))
        .await;
}

async fn config(cluster: &Cluster) -> ClusterConfig {
    cluster.client.request(Method::GET, "/v1/admin/charter/agreed", &()).await.unwrap()
}

/// Kills the command as soon as it has recorded anything, or else a little later each time, until a run
/// succeeds. `check` runs after each kill. Returns how many there were.
async fn kill_at_every_step(cluster: &Cluster, line: &[&str], check: impl AsyncFn()) -> usize {
    let (mut patience, mut kills) = (Duration::from_millis(5), 0);
    loop {
        let (before, began) = (config(cluster).await.change_count(), Instant::now());
        let mut command = roost();
        command.args(line).arg("--dir").arg(cluster.path("")).stdout(Stdio::null());
        let mut run = command.kill_on_drop(true).spawn().unwrap();
        while began.elapsed() < patience && config(cluster).await.change_count() == before {
            if let Some(status) = run.try_wait().unwrap() {
                assert!(status.success(), "{line:?} failed after {kills} kills");
                return kills;
            }
        }
        run.kill().await.unwrap();
        check().await;
        if began.elapsed() >= patience {
            patience = patience.mul_f64(1.2).min(DEADLINE);
        }
        kills += 1;
    }
}

#[tokio::test]
async fn no_client_is_served_before_the_end_wherever_an_import_or_a_resume_is_killed() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&shop(EACH_SECOND), &[]).await.unwrap();
    for order in 0..ORDERS {
        assert_eq!(pay(&old.client, order).await.unwrap(), "paid now");
    }
    until("the schedule has rung", async || rung(&old).await > 0).await;
    let file = export(&old, "all", &[]).await;

    let (may_be_open, was_served) = (Cell::new(false), Cell::new(false));
    let keep_paying = async |order: usize| {
        let node = &new.nodes[order % new.nodes.len()];
        let client = Client::builder([&node.url]).without_retries().build().unwrap();
        loop {
            if let Some(answer) = pay(&client, order).await {
                assert!(may_be_open.get(), "it answered {answer:?} before any `resume`");
                if !was_served.replace(true) {
                    let audits =
                        new.run(&["export", "-", "--plain", "--class", "audit"]).await.unwrap();
                    assert!(audits.contains(r#""value":2"#), "it answered with no audit");
                }
                return answer;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let restore = async {
        let stays_shut = async || {
            let config = config(&new).await;
            match config.restore_of("default") {
                None => assert!(config.apps.is_empty(), "the app is deployed in an open tenant"),
                // The last request of the killed run may still end the import.
                Some(_) => assert!(config.map.is_shut("default")),
            }
            if matches!(config.restore_of("default"), None | Some(roost_config::Restore::Empty)) {
                new.run(&["resume"]).await.unwrap_err();
            }
        };
        assert!(kill_at_every_step(&new, &["import", &file], stays_shut).await >= 4);
        may_be_open.set(true);
        assert!(kill_at_every_step(&new, &["resume"], async || {}).await >= 2);
    };
    let clients = futures_util::future::join_all((0..ORDERS).map(keep_paying));
    let (answers, ()) = tokio::join!(clients, restore);
    assert_eq!(answers, ["paid before"; ORDERS]);
    let restored = rung(&new).await;
    assert!(restored > 0);
    until("the schedule goes on", async || rung(&new).await > restored).await;
}

#[tokio::test]
async fn files_of_one_class_shut_a_tenant_whose_only_object_is_a_schedules() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    for cluster in [&old, &new] {
        cluster.deploy(&shop(YEARLY), &[]).await.unwrap();
        until_listed(cluster, "office").await;
    }
    pay(&old.client, 0).await.unwrap();
    old.client.object("office", "main").call::<()>("ring", &()).await.unwrap();
    for class in ["order", "office"] {
        let file = export(&old, class, &["--class", class]).await;
        new.run(&["import", &file, "--timers", "then"]).await.unwrap();
        assert!(config(&new).await.map.is_shut("default"));
    }
    new.run(&["resume"]).await.unwrap();
    until_listed(&new, "audit").await;
    assert_eq!((pay(&new.client, 0).await.unwrap(), rung(&new).await), ("paid before".into(), 1));
}

#[tokio::test]
async fn a_whole_file_replaces_what_a_schedule_has_written_once_the_operator_accepts_that() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&shop(YEARLY), &[]).await.unwrap();
    pay(&old.client, 0).await.unwrap();
    until_listed(&old, "office").await;
    let file = export(&old, "all", &[]).await;
    new.deploy(&shop(YEARLY), &[]).await.unwrap();
    until_listed(&new, "office").await;
    new.run(&["import", &file, "--dry-run"]).await.unwrap();

    new.deploy(&shop(EACH_SECOND), &[]).await.unwrap();
    until("the schedule has rung", async || rung(&new).await > 0).await;
    for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
        let refusal = new.run(line).await.unwrap_err();
        assert!(
            refusal.contains("office/main") && refusal.contains("scheduled-objects"),
            "{refusal}"
        );
        assert_eq!(config(&new).await.restore_of("default"), None);
        new.run(&[line, &["--accept", "scheduled-objects"]].concat()).await.unwrap();
    }
    let office: Value =
        serde_json::from_str(&new.run(&["get", "office", "main"]).await.unwrap()).unwrap();
    assert_eq!(office, json!({}));
    new.run(&["resume"]).await.unwrap();
    assert_eq!(pay(&new.client, 0).await.unwrap(), "paid before");
    until("the schedule goes on", async || rung(&new).await > 0).await;
}

#[tokio::test]
async fn a_tenant_whose_data_is_all_beside_schedules_is_not_shut_unasked() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let empty = export(&old, "empty", &[]).await;
    for cluster in [&old, &new] {
        cluster.deploy(&shop(YEARLY), &[]).await.unwrap();
        until_listed(cluster, "office").await;
    }
    new.client.object("office", "main").call::<()>("ring", &()).await.unwrap();
    new.run(&["import", &empty]).await.unwrap();
    pay(&old.client, 0).await.unwrap();
    let orders = export(&old, "orders", &["--class", "order"]).await;
    let refusal = new.run(&["import", &orders, "--timers", "then"]).await.unwrap_err();
    assert!(refusal.contains("scheduled-objects"), "{refusal}");
    assert_eq!((config(&new).await.restore_of("default"), rung(&new).await), (None, 1));
}

#[tokio::test]
async fn an_app_that_comes_into_a_tenant_in_use_runs_its_schedule() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&shop(EACH_SECOND), &[]).await.unwrap();
    // As if the schedule's object had just been deleted.
    let file = export(&old, "all", &[]).await;
    let header = std::fs::read_to_string(&file).unwrap().lines().next().unwrap().to_owned() + "\n";
    let digest = ring::digest::digest(&ring::digest::SHA256, header.as_bytes());
    let sha256 = String::from_iter(digest.as_ref().iter().map(|it| format!("{it:02x}")));
    std::fs::write(&file, format!("{header}{}\n", json!({"objects": 0, "sha256": sha256})))
        .unwrap();

    new.client.object("register", "r").call::<()>("put", &json!({"value": 1})).await.unwrap();
    new.run(&["import", &file]).await.unwrap();
    assert_eq!(config(&new).await.restore_of("default"), None);
    until("the schedule has rung", async || rung(&new).await > 0).await;
}

fn hall(note: &str) -> String {
    format!(
        r#"
        import {{ app, cell, read, route, t, write }} from "roost-sdk";
        class Hall {{
          sold = cell(t.int(), 0);
          held = cell(t.int(), 0);
          sweep = write({{ allow: "internal" }}, () => {{ this.sold.set(0); }});
          lapse = write({{ args: {{ {note} }}, allow: "internal" }}, () => {{ this.held.set(0); }});
          sell = write({{}}, (_, turn) => {{
            this.sold.set(1);
            this.held.set(1);
            turn.setTimer("sweep", Date.now(), this.sweep, {{}});
            turn.setTimer("lapse", Date.now(), this.lapse, {{ note: "web" }} as never);
          }});
          state = read({{}}, () => [this.sold.get(), this.held.get()]);
        }}
        const relay = route({{ method: "GET", path: "/relay" }}, async (request) => {{
          const url = new URL(request.url).searchParams.get("to") ?? "";
          return Response.json(await fetch(url).then(() => "sent", String));
        }});
        export default app({{ classes: {{ hall: Hall }}, routes: [relay], hosts: ["127.0.0.1"] }});
        "#
    )
}

#[tokio::test]
async fn blocks_and_retired_arguments_come_back_and_resume_names_what_does_not() {
    let (old, new, copy) =
        tokio::join!(Cluster::start(&[]), Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&hall("note: t.optional(t.string())"), &[]).await.unwrap();
    old.run(&["block", "hall.sweep"]).await.unwrap();
    old.run(&["block", "hall.lapse"]).await.unwrap();
    old.client.object("hall", "h").call::<()>("sell", &()).await.unwrap();
    old.deploy(&hall(""), &[]).await.unwrap();
    old.run(&["retire", "hall.lapse().note"]).await.unwrap();
    old.run(&["set", "private_hosts", "bank.internal"]).await.unwrap();
    old.set_secret("default", "CARD_KEY", "sk-7Qx2Lm9Vt4Zr8Bn").await;
    let file = export(&old, "all", &[]).await;
    assert!(!std::fs::read_to_string(&file).unwrap().contains("sk-7Qx2"));

    new.run(&["import", &file]).await.unwrap();
    let refusal = new.run(&["resume", "--accept-repeats"]).await.unwrap_err();
    assert!(refusal.contains("CARD_KEY") && refusal.contains("bank.internal"), "{refusal}");
    new.set_secret("default", "CARD_KEY", "another").await;
    new.run(&["set", "private_hosts", "bank.internal"]).await.unwrap();
    new.run(&["resume", "--accept-repeats"]).await.unwrap();
    new.run(&["unblock", "hall.lapse"]).await.unwrap();
    let state = async || {
        new.client.object("hall", "h").read::<[u64; 2]>("state", &()).await.unwrap().result
    };
    until("the hold has lapsed", async || state().await[1] == 0).await;
    assert_eq!(state().await, [1, 0]);

    copy.run(&["import", &file, "--rehearsal"]).await.unwrap();
    let relay = format!("/relay?to={}/healthz", old.nodes[0].url);
    let ask =
        async |it: &Cluster| it.client.request::<String>(Method::GET, &relay, &()).await.unwrap();
    assert_eq!(ask(&new).await, "sent");
    assert!(ask(&copy).await.contains("no outside service"));
}

/// Its first run is refused once it has set a timer that wipes the hall.
const HALL_WITH_SLOW_HOOK: &str = r#"
    import { app, cell, read, Refusal, t, write } from "roost-sdk";
    class Hall {
      isWiped = cell(t.boolean(), false);
      wipe = write({ allow: "internal" }, () => this.isWiped.set(true));
      wiped = read({}, () => this.isWiped.get());
    }
    class Audit {
      hasBegun = cell(t.boolean(), false);
      undo = write({ allow: "internal" }, (_, turn) => void turn.send(Hall, "h").wipe({}));
      afterRestore = write({ args: { slow: t.optional(t.boolean()) }, returns: t.boolean() }, ({ slow }, turn) => {
        if (!slow) return true;
        if (this.hasBegun.get()) throw new Refusal("impatient", "it takes too long");
        this.hasBegun.set(true);
        turn.setTimer("undo", Date.now() + 8000, this.undo, {});
        return false;
      });
    }
    export default app({ classes: { hall: Hall, audit: Audit } });
"#;

#[tokio::test]
async fn a_tenant_opens_only_with_the_release_that_ran_and_once_no_earlier_hook_is_at_work() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&HALL_WITH_SLOW_HOOK.replace("afterRestore", "unused"), &[]).await.unwrap();
    old.deploy(HALL_WITH_SLOW_HOOK, &["--share", "50%"]).await.unwrap();
    new.run(&["import", &export(&old, "all", &[]).await]).await.unwrap();
    assert!(new.run(&["resume"]).await.unwrap_err().contains("on trial"));

    new.deploy(HALL_WITH_SLOW_HOOK, &[]).await.unwrap();
    let refusal = new.run(&["resume", "--args", r#"{"slow": true}"#]).await.unwrap_err();
    assert!(refusal.contains("too long"), "{refusal}");
    new.run(&["resume"]).await.unwrap();
    assert!(new.client.object("hall", "h").read::<bool>("wiped", &()).await.unwrap().result);
}
