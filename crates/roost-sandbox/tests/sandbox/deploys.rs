//! `roost deploy`, `rollback` and `releases` on real nodes, and a new user's first five minutes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;

use futures_util::future::join_all;
use roost_client::{Client, Method};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::deployment::{Cluster, outcome, roost, until};

/// Each answer says which edition gave it.
fn meter(edition: u64) -> String {
    format!(
        r#"
        import {{ app, cell, migration, read, t, write }} from "roost-sdk";
        class Meter {{
          count = cell(t.int(), 0);
          add = write({{}}, () => [{edition}, this.count.update((it) => it + 1)]);
          get = read({{}}, () => [{edition}, this.count.get()]);
          later = write({{}}, (_, turn) => turn.setTimer("add", Date.now(), this.add));
        }}
        export default app({{ classes: {{ meter: Meter }} }});
        "#
    )
}

async fn add(client: &Client, id: &str) -> (u64, u64) {
    client.object("meter", id).call("add", &()).await.unwrap().result
}

async fn get(client: &Client, id: &str) -> (u64, u64) {
    client.object("meter", id).read("get", &()).await.unwrap().result
}

#[tokio::test]
async fn no_call_fails_and_no_object_goes_back_while_deploys_and_crashes_go_on() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.deploy(&meter(1), &[]).await.unwrap();
    let (client, live, is_over) = (cluster.client.clone(), Cell::new(1), Cell::new(false));
    let mut watch = client.object("meter", "idle").watch::<(u64, u64)>("get", &()).unwrap();
    add(&client, "idle").await;

    let call = async |id: usize| {
        let mut last = (0, 0);
        while !is_over.get() {
            let least = live.get();
            let (edition, count) = add(&client, &id.to_string()).await;
            assert!(edition >= last.0.max(least), "{id} went back to {edition} after {last:?}");
            assert_eq!(count, last.1 + 1);
            last = (edition, count);
        }
        last.1
    };
    let deploy = async {
        for (node, edition) in (0..3).zip((2..).step_by(2)) {
            cluster.deploy(&meter(edition), &[]).await.unwrap();
            live.set(edition);
            cluster.kill(node);
            let told = cluster.deploy(&meter(edition + 1), &[]).await.unwrap();
            assert!(
                told.contains("on 4 nodes") && told.contains(&cluster.nodes[node].name),
                "{told}"
            );
            live.set(edition + 1);
            cluster.restart(node);
            until("the node has caught up", async || {
                cluster.releases().await["nodes_behind"] == json!([])
            })
            .await;
        }
        is_over.set(true);
    };
    let (counts, ()) = tokio::join!(join_all((0..8).map(call)), deploy);
    assert!(counts.iter().all(|&it| it > 10), "{counts:?}");
    while watch.next().await.unwrap().result != (7, 1) {}

    for edition in [6, 5] {
        cluster.run(&["rollback"]).await.unwrap();
        assert_eq!(get(&client, "0").await, (edition, counts[0]));
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_release_that_cannot_run_or_would_misread_the_data_changes_nothing() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&meter(1), &[]).await.unwrap();
    add(&cluster.client, "gas").await;
    let before = fs::read(cluster.path(&cluster.nodes[0].name).join("charter.json")).unwrap();
    let raised = meter(2).replace("count = ", "up = migration({ schema: 2 }, () => {}); count = ");
    let huge = format!("{}\nglobalThis.padding = '{}';", meter(2), "x".repeat(13 << 20));
    for (source, options, cause) in [
        ("export default {".into(), &[][..], "src/app.ts:1:"),
        (format!("throw new Error('not today');{}", meter(2)), &[], "not today"),
        (format!("for (;;);{}", meter(2)), &[], "CPU time"),
        (huge, &[], "the limit is 12 MiB"),
        (meter(2).replace("t.int(), 0", "t.string(), ''"), &[], "`meter.count` is stored as int64"),
        (meter(2).replace("meter: Meter", "gauge: Meter"), &[], "roost retire meter"),
        (raised.clone(), &["--share", "5%"], "without --share"),
        (meter(2), &["--tenant", "nobody"], "no tenant named"),
    ] {
        let refusal = cluster.deploy(&source, options).await.unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(
        fs::read(cluster.path(&cluster.nodes[0].name).join("charter.json")).unwrap(),
        before
    );
    assert_eq!(get(&cluster.client, "gas").await, (1, 1));

    cluster.deploy(&raised, &[]).await.unwrap();
    assert_eq!(add(&cluster.client, "gas").await, (2, 2));
    assert!(cluster.run(&["rollback"]).await.unwrap_err().contains("A schema never goes back"));
    cluster.run(&["retire", "meter"]).await.unwrap();
    cluster.deploy(&meter(3).replace("meter: Meter", "gauge: Meter"), &[]).await.unwrap();
    cluster.stop().await;
}

#[tokio::test]
async fn a_trial_runs_some_objects_shows_their_errors_and_ends_with_a_rollback() {
    let cluster = Cluster::start(&[]).await;
    let client = &cluster.client;
    cluster.deploy(&meter(1), &[]).await.unwrap();
    let broken = meter(2).replace("this.count.update((it) => it + 1)", "undefinedName");
    let mut tried = BTreeSet::new();
    for share in ["20%", "60%"] {
        cluster.deploy(&broken, &["--share", share]).await.unwrap();
        let earlier = std::mem::take(&mut tried);
        for id in (0..100).map(|id| id.to_string()) {
            tried.extend((get(client, &id).await.0 == 2).then_some(id));
        }
        assert!(earlier.is_subset(&tried) && tried.len() > earlier.len() && tried.len() < 90);
    }

    let id = tried.first().unwrap();
    client.object("meter", id).call::<Value>("later", &()).await.unwrap();
    until("the timer has failed", async || {
        cluster.releases().await["releases"][0]["errors"].as_u64() > Some(0)
    })
    .await;
    let releases = &cluster.releases().await["releases"];
    let facts = |nth: usize| ["state", "percent"].map(|it| releases[nth][it].clone());
    assert_eq!(json!([facts(0), facts(1)]), json!([["trial", 60], ["live", 40]]));
    assert_eq!(releases[1]["errors"], 0);

    cluster.run(&["rollback"]).await.unwrap();
    until("the timer has run", async || get(client, id).await == (1, 1)).await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_rollback_names_the_members_for_which_writes_now_wait() {
    let with = |members: &str| {
        meter(1)
            .replace("count = ", &format!("tag = cell(t.object({{ {members} }}), {{}}); count = "))
    };
    let cluster = Cluster::start(&[]).await;
    for members in ["", "colour: t.optional(t.string())"] {
        let told = cluster.deploy(&with(members), &[]).await.unwrap();
        assert!(!told.contains("lacks"), "{told}");
    }
    let told = cluster.run(&["rollback"]).await.unwrap();
    assert!(told.contains("property meter.tag.colour"), "{told}");
    let status = cluster.run(&["status"]).await.unwrap();
    assert!(status.contains("lacks meter.tag.colour") && !status.contains("healthy"), "{status}");
    cluster.run(&["retire", "meter.tag.colour"]).await.unwrap();
    assert!(!cluster.run(&["status"]).await.unwrap().contains("lacks"));
    cluster.stop().await;
}

#[tokio::test]
async fn a_trial_and_its_rollback_name_the_arguments_effects_and_hooks_that_work_may_wait_for() {
    let with = |arguments: &str, parts: &str| {
        let lapse = format!(
            r#"lapse = write({{ allow: "internal", args: {{ {arguments} }} }}, () => {{}});"#
        );
        meter(1).replace("count = ", &format!("{lapse} {parts} count = "))
    };
    let presence = r#"left = write({ allow: "internal" }, () => {}); join = write({ onLeave: this.left }, () => {});"#;
    let newer = with("note: t.optional(t.string())", presence)
        .replace("{ app,", "{ app, effect,")
        .replace("{ classes", r#"{ effects: [effect({ name: "mail" }, async () => {})], classes"#);
    let paths = ["meter.lapse().note", "meter.left()", "meter.~presence()", "effect(mail)"];
    let names_all = |told: String| assert!(paths.iter().all(|it| told.contains(it)), "{told}");

    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&with("", ""), &[]).await.unwrap();
    names_all(cluster.deploy(&newer, &["--share", "50%"]).await.unwrap());
    names_all(cluster.run(&["status"]).await.unwrap());
    names_all(cluster.run(&["rollback"]).await.unwrap());
    names_all(cluster.run(&["status"]).await.unwrap());
    for path in paths.into_iter().chain(["meter.join()"]) {
        cluster.run(&["retire", path]).await.unwrap();
    }
    assert!(!cluster.run(&["status"]).await.unwrap().contains("lacks"));
    cluster.stop().await;
}

#[tokio::test]
async fn files_that_no_rollback_can_reach_are_removed_after_an_hour() {
    let cluster = Cluster::start(&[]).await;
    let (client, mut hashes) = (&cluster.client, Vec::new());
    for (edition, share, bundle) in
        [(1, "100%", "live"), (2, "100%", "live"), (3, "5%", "trial/bundle")]
    {
        cluster.deploy(&meter(edition), &["--share", share]).await.unwrap();
        let charter: Value = client.request(Method::GET, "/v1/admin/charter", &()).await.unwrap();
        hashes.push(charter.pointer(&format!("/apps/default/{bundle}/app.js")).unwrap().clone());
    }
    let once = roost_client::Target::default().client([&cluster.nodes[0].url]);
    let once = once.without_retries().build().unwrap();
    let download = "/v1/admin/releases/download";
    cluster.run(&["rollback"]).await.unwrap();
    client.request::<String>(Method::PUT, download, &hashes[2]).await.unwrap();

    cluster.skip_two_hours().await;
    until("a change of the app has removed the third release", async || {
        cluster.run(&["secret", "remove", "KEY"]).await.unwrap();
        let file = once.request::<String>(Method::PUT, download, &hashes[2]).await;
        file.is_err_and(|why| why.to_string().contains("does not have the file"))
    })
    .await;
    for hash in &hashes[..2] {
        client.request::<String>(Method::PUT, download, hash).await.unwrap();
    }
    cluster.deploy(&meter(3), &[]).await.unwrap();
    client.request::<String>(Method::PUT, download, &hashes[2]).await.unwrap();
    cluster.stop().await;
}

#[tokio::test]
async fn an_export_brings_its_release_to_a_fresh_cluster() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&meter(7), &[]).await.unwrap();
    add(&old.client, "gas").await;
    let file = new.path("export").display().to_string();
    old.run(&["export", &file]).await.unwrap();
    old.stop().await;

    new.run(&["import", &file]).await.unwrap();
    new.resume().await;
    assert_eq!(add(&new.client, "gas").await, (7, 2));
    new.run(&["import", &file, "--only", "meter/gas", "--replace"]).await.unwrap();
    assert_eq!(get(&new.client, "gas").await, (7, 1));
    new.stop().await;
}

#[tokio::test]
async fn a_continuous_backup_restores_a_deployed_object_and_brings_its_release() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let [store, file] = ["store", "export"].map(|name| new.path(name).display().to_string());
    old.run(&["backup", "start", &store]).await.unwrap();
    old.deploy(&meter(7), &[]).await.unwrap();
    add(&old.client, "gas").await;
    old.run(&["restore", "meter", "gas", "--at", "0s-ago", "--as", "oil"]).await.unwrap();
    assert_eq!(add(&old.client, "oil").await, (7, 2));
    assert!(old.run(&["get", "meter", "oil"]).await.unwrap().contains(": 2"));
    old.run(&["backup", "stop"]).await.unwrap();
    old.run(&["export", "--from", &store, "--at", "latest", &file]).await.unwrap();
    old.stop().await;

    new.run(&["import", &file]).await.unwrap();
    new.resume().await;
    assert_eq!(add(&new.client, "oil").await, (7, 3));
    new.stop().await;
}

#[tokio::test]
async fn a_new_app_passes_its_test_and_each_save_goes_live() {
    let parent = TempDir::new().unwrap();
    let app = parent.path().join("shop");
    outcome(roost().arg("new").arg(&app).arg("--typescript")).await.unwrap();
    for step in ["install", "test"] {
        outcome(Command::new("npm").arg(step).current_dir(&app).env_remove("ROOST")).await.unwrap();
    }
    let cluster = Cluster::start(&["--app", app.to_str().unwrap()]).await;
    let counter = cluster.client.object("counter", "a");
    assert_eq!(counter.call::<u64>("increment", &()).await.unwrap().result, 1);

    let path = app.join("src/counter.ts");
    let source = fs::read_to_string(&path).unwrap();
    let has_said = |text| fs::read_to_string(cluster.path("dev.log")).unwrap().contains(text);
    fs::write(&path, source.replace("count + 1", "count +")).unwrap();
    until("the mistake is reported", async || has_said("src/counter.ts:8:")).await;
    assert_eq!(counter.call::<u64>("increment", &()).await.unwrap().result, 2);

    fs::write(&path, source.replace("this.count.get()", "this.count.get() * 10")).unwrap();
    until("the save is live", async || counter.read::<u64>("get", &()).await.unwrap().result == 20)
        .await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_deployed_route_comes_before_one_that_is_compiled_in() {
    const HOME: &str = r#"
        import { app, route } from "roost-sdk";
        const home = route({ method: "GET", path: "/", allow: "anyone" }, () => Response.json("ours"));
        export default app({ classes: {}, routes: [home] });
    "#;
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(HOME, &[]).await.unwrap();
    let home = cluster.client.request::<Value>(Method::GET, "/", &()).await;
    assert_eq!(home.unwrap(), "ours");
    cluster.stop().await;
}

#[tokio::test]
async fn an_effect_calls_the_hosts_that_its_app_lists_and_no_other() {
    const TILL: &str = r#"
        import { app, callback, effect, list, read, t, write } from "roost-sdk";
        const args = { url: t.string() };
        const post = effect({ name: "post", args, returns: t.string(), maxAttempts: 1 }, async ({ url }) =>
          (await fetch(url, { method: "POST", body: "né", headers: { host: "other.test" } })).text());
        class Till {
          heard = list(t.string());
          pay = write({ args }, (given, turn) => turn.run(post, given, this.paid));
          paid = callback({ outcome: t.string() }, ({ outcome }) => {
            this.heard.push(outcome.ok ? outcome.value : outcome.detail);
          });
          all = read({}, () => [...this.heard]);
        }
        export default app({ classes: { till: Till }, effects: [post], hosts: ["127.0.0.1"] });
    "#;
    let (cluster, (mock, received)) = tokio::join!(Cluster::start(&[]), crate::effects::mock(200));
    cluster.deploy(TILL, &[]).await.unwrap();
    for (host, expected) in [("localhost", "do not list `localhost`"), ("127.0.0.1", "pi_1")] {
        let (till, url) = (
            cluster.client.object("till", host),
            format!("http://{host}:{}/pay?a=b", mock["port"]),
        );
        till.call::<()>("pay", &json!({"url": url})).await.unwrap();
        let heard = async || till.read::<Vec<String>>("all", &()).await.unwrap().result;
        until("the callback has run", async || !heard().await.is_empty()).await;
        assert!(heard().await[0].contains(expected), "{:?}", heard().await);
    }
    let requests = std::mem::take(&mut *received.lock().unwrap());
    let [request] = &requests[..] else { panic!("{requests:?}") };
    assert_eq!((request.uri().to_string(), request.body()), ("/pay?a=b".into(), &"né".into()));
    assert_eq!(request.headers()["host"], format!("127.0.0.1:{}", mock["port"]));
    cluster.stop().await;
}

#[tokio::test]
async fn a_secret_changes_with_no_deploy_and_is_in_no_log_export_or_configuration() {
    const LEAKY: &str = r#"
        import { app, callback, cell, effect, read, route, secret, t, write } from "roost-sdk";
        const leak = effect({ name: "leak", maxAttempts: 1 }, async () => {
          console.log("using", secret("KEY"));
          throw new Error(`${secret("KEY")} was refused`);
        });
        class Till {
          heard = cell(t.string(), "");
          pay = write({}, (_, turn) => turn.run(leak, {}, this.paid));
          paid = callback({ outcome: t.json() }, ({ outcome }) => this.heard.set(JSON.stringify(outcome)));
          last = read({}, () => this.heard.get());
        }
        const length = route({ method: "GET", path: "/length" }, () => Response.json(secret("KEY").length));
        export default app({ classes: { till: Till }, effects: [leak], routes: [length] });
    "#;
    let mut cluster = Cluster::start(&[]).await;
    cluster.deploy(LEAKY, &[]).await.unwrap();
    let till = cluster.client.object("till", "a");
    till.call::<()>("pay", &()).await.unwrap();
    until("the effect waits for its secret", async || {
        cluster.run(&["failed", "list"]).await.unwrap().contains("leak")
    })
    .await;
    cluster.set_secret("default", "KEY", "sk_first").await;
    let heard = async || till.read::<String>("last", &()).await.unwrap().result;
    until("the effect has run", async || heard().await.contains("[KEY] was refused")).await;

    let length_at = async |url: &String| {
        let client = roost_client::Target::default().client([url]).build().unwrap();
        client.request::<u64>(Method::GET, "/length", &()).await.ok()
    };
    cluster.kill(0);
    cluster.set_secret("default", "KEY", "sk_second").await;
    for node in &cluster.nodes[1..] {
        assert_eq!(length_at(&node.url).await, Some(9));
    }
    cluster.restart(0);
    until("the node has the new value", async || length_at(&cluster.nodes[0].url).await == Some(9))
        .await;

    let export = cluster.path("export");
    cluster.run(&["export", export.to_str().unwrap()]).await.unwrap();
    let read = |path| fs::read_to_string(path).unwrap();
    let of_nodes = |file| {
        String::from_iter(cluster.nodes.iter().map(|it| read(cluster.path(&it.name).join(file))))
    };
    assert!(of_nodes("node.log").contains("using [KEY]"));
    let (log, stored) = (of_nodes("node.log"), of_nodes("charter.json") + &read(export));
    for line in log.lines().chain(stored.lines()) {
        assert!(!line.contains("sk_first") && !line.contains("sk_second"), "{line}");
    }
    // A log may name the class, as it does any whose turn was slow.
    assert!(!stored.contains("roost_secrets"));
    assert_eq!(cluster.run(&["secret", "list"]).await.unwrap(), "KEY\n");
    cluster.run(&["secret", "remove", "KEY"]).await.unwrap();
    assert_eq!(length_at(&cluster.nodes[1].url).await, None);
    cluster.stop().await;
}
