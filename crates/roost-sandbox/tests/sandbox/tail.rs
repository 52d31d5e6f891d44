//! `roost tail` on real nodes.

use std::fs::{self, File};

use roost_client::{Method, Target};
use serde_json::{Value, json};

use crate::deployment::{Cluster, roost, until};

const TALKER: &str = r#"
    import { app, effect, route, secret, t, write } from "roost-sdk";
    const pay = effect({ name: "pay" }, async () => console.warn("paying with", secret("KEY")));
    class Till {
      say = write({ args: { text: t.string(), times: t.int() } }, ({ text, times }) => {
        for (let nth = 0; nth < times; nth++) console.log(text);
      });
      pay = write({}, (_, turn) => turn.run(pay, {}));
      fail = write({}, () => { throw new Error("a bug"); });
    }
    const hello = route({ method: "GET", path: "/hello" }, () => (console.log("hello"), Response.json(1)));
    export default app({ classes: { till: Till }, effects: [pay], routes: [hello] });
"#;

#[tokio::test]
async fn tail_shows_one_tenants_lines_from_every_node_and_says_what_a_flood_has_cost() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.run(&["tenant", "set", "acme"]).await.unwrap();
    for tenant in ["default", "acme"] {
        cluster.deploy(TALKER, &["--tenant", tenant]).await.unwrap();
    }
    cluster.set_secret("default", "KEY", "sk_live").await;
    let (path, mut tail) = (cluster.path("tail"), roost());
    let file = File::create(&path).unwrap();
    tail.args(["tail", "--dir"]).arg(cluster.path("")).stderr(file.try_clone().unwrap());
    let _tail = tail.stdout(file).kill_on_drop(true).spawn().unwrap();
    let shown = || fs::read_to_string(&path).unwrap();
    let until_shown = async |text: &str| until(text, async || shown().contains(text)).await;
    until_shown("Following").await;

    cluster.kill(0);
    until_shown("does not answer").await;
    cluster.restart(0);
    for node in &cluster.nodes {
        let client = Target::default().client([&node.url]).build().unwrap();
        until("it answers", async || {
            client.request::<u64>(Method::GET, "/hello", &()).await.is_ok()
        })
        .await;
        until_shown(&format!("INFO  {} GET /hello: hello", node.name)).await;
    }
    let till = cluster.client.object("till", "a");
    till.call::<()>("pay", &()).await.unwrap();
    till.call::<()>("fail", &()).await.unwrap_err();
    till.call::<()>("say", &json!({"text": "one\n\u{1b}[2Jtwo", "times": 1})).await.unwrap();
    for text in [
        "till/a effect(pay): paying with [KEY]",
        "till/a.fail: Error: a bug",
        "app.ts:9:",
        "one\n    ",
    ] {
        until_shown(text).await;
    }
    assert!(!shown().contains('\u{1b}'));

    till.call::<()>("say", &json!({"text": "flood", "times": 400})).await.unwrap();
    until_shown("lines are left out").await;
    let lines = cluster.run(&["tail", "--no-follow", "--json", "--since", "1h"]).await.unwrap();
    let lines = lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    assert!((100..=200).contains(&lines.filter(|it| it["text"] == "flood").count()));
    assert_eq!(cluster.run(&["tail", "--no-follow", "--tenant", "acme"]).await.unwrap(), "");
    cluster.stop().await;
}

#[tokio::test]
async fn a_secret_that_a_route_passes_to_a_method_is_hidden_in_its_lines_and_its_failure() {
    const PASSER: &str = r#"
        import { app, read, route, secret, t, write } from "roost-sdk";
        const args = { key: t.string() };
        class Till {
          look = read({ args }, ({ key }) => console.log("looking with", key));
          pay = write({ args }, ({ key }) => { throw new Error(`${key} was refused`); });
          peek = read({}, () => secret("KEY"));
        }
        const pass = route({ method: "GET", path: "/pass" }, async (_, edge) => {
          await edge.object(Till, "a").look({ key: secret("KEY") });
          return Response.json(await edge.object(Till, "a").pay({ key: secret("KEY") }));
        });
        export default app({ classes: { till: Till }, routes: [pass] });
    "#;
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(PASSER, &[]).await.unwrap();
    cluster.set_secret("default", "KEY", "sk_live").await;
    // The owner is one of them, and has read the secret by the time that it has run the route.
    for node in &cluster.nodes {
        let client = Target::default().client([&node.url]).build().unwrap();
        client.request::<Value>(Method::GET, "/pass", &()).await.unwrap_err();
    }
    let of_nodes = || {
        let log = |name| fs::read_to_string(cluster.path(name).join("node.log")).unwrap();
        String::from_iter(cluster.nodes.iter().map(|it| log(&it.name)))
    };
    until("the failure is logged", async || of_nodes().contains("was refused")).await;
    let tail = cluster.run(&["tail", "--no-follow", "--since", "1h"]).await.unwrap();
    for log in [tail, of_nodes()] {
        assert!(!log.contains("sk_live"), "{log}");
        assert!(log.contains("looking with [KEY]") && log.contains("[KEY] was refused"), "{log}");
    }
    cluster.client.object("till", "a").read::<Value>("peek", &()).await.unwrap_err();
    cluster.stop().await;
}

#[tokio::test]
async fn a_secret_is_hidden_in_a_kept_refusal_and_an_unfit_result_but_not_in_an_answer() {
    const REFUSER: &str = r#"
        import { app, Refusal, route, secret, t, write } from "roost-sdk";
        const args = { key: t.string() };
        class Till {
          refuse = write({ args, refusals: ["no"] }, ({ key }) => { throw new Refusal("no", `refused ${key}`); });
          unfit = write({ args, returns: t.record(t.int()) }, ({ key }) => ({ [key]: "x" }));
          later = write({ args }, ({ key }, turn) => {
            turn.setTimer("refuse", Date.now(), this.refuse, { key });
          });
        }
        const load = route({ method: "GET", path: "/load" }, () => Response.json(secret("KEY").length));
        export default app({ classes: { till: Till }, routes: [load] });
    "#;
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(REFUSER, &[]).await.unwrap();
    cluster.set_secret("default", "KEY", "sk_live").await;
    for node in &cluster.nodes {
        let client = Target::default().client([&node.url]).build().unwrap();
        client.request::<Value>(Method::GET, "/load", &()).await.unwrap();
    }
    let (till, args) = (cluster.client.object("till", "a"), json!({"key": "sk_live"}));
    let answer = till.call::<Value>("refuse", &args).await.unwrap_err();
    assert!(answer.to_string().contains("refused sk_live"), "{answer}");
    till.call::<Value>("unfit", &args).await.unwrap_err();
    till.call::<Value>("later", &args).await.unwrap();

    let kept = async || cluster.run(&["failed", "list", "--json"]).await.unwrap();
    let tail = async || cluster.run(&["tail", "--no-follow", "--since", "1h"]).await.unwrap();
    until("the refusal is kept", async || kept().await.contains("refused ")).await;
    until("the result is logged", async || tail().await.contains("does not fit")).await;
    let printed = kept().await + &tail().await;
    assert!(!printed.contains("sk_live") && printed.contains("refused [KEY]"), "{printed}");
    cluster.stop().await;
}
