//! What an operator allows each tenant, and what one tenant's app can cost the others.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use roost_client::{Client, Method, Protocol};
use serde_json::{Value, json};

use crate::deployment::{AppFolder, Cluster, outcome, until};
use crate::tenants::{get, status};

/// A counter under the given class name, whose answers name the edition.
pub fn tally(class: &str, edition: u64) -> String {
    format!(
        r#"
        import {{ app, cell, read, t, write }} from "roost-sdk";
        class Tally {{
          count = cell(t.int(), 0);
          add = write({{}}, () => [{edition}, this.count.update((it) => it + 1)]);
          get = read({{}}, () => this.count.get());
          spin = write({{}}, () => {{ for (;;); }});
          churn = write({{}}, (_, turn) => {{
            for (let step = 0; step < 20_000; step++);
            this.count.update((it) => it + 1);
            turn.setTimer("again", Date.now() + 1, this.churn);
          }});
        }}
        export default app({{ classes: {{ {class}: Tally }} }});
        "#
    )
}

pub async fn add(client: &Client, class: &str, id: &str) -> (u64, u64) {
    client.object(class, id).call("add", &()).await.unwrap().result
}

async fn new_tenant(cluster: &Cluster, name: &str, options: &[&str]) -> Client {
    cluster.run(&[&["tenant", "set", name], options].concat()).await.unwrap();
    cluster.client_of(&["server", "shop", "--tenant", name], Protocol::Auto).await
}

#[tokio::test]
async fn only_tenants_that_the_operator_has_chosen_reach_what_is_compiled_in() {
    let cluster = Cluster::start_production("").await;
    let acme = new_tenant(&cluster, "acme", &[]).await;
    let is_closed = async || {
        for class in ["cart", "checkout"] {
            assert_eq!(status(acme.object(class, "a").call::<Value>("add", &()).await), 403);
        }
        assert_eq!(status(get(&acme, "/").await), 404);
        assert!(!get(&acme, "/v1/openapi.json").await.unwrap().to_string().contains("seatmap"));
    };
    is_closed().await;

    cluster.run(&["tenant", "set", "acme", "--compiled-in", "yes"]).await.unwrap();
    cluster.run(&["tenant", "set", "acme", "--requests-per-second", "1000"]).await.unwrap();
    cluster.run(&["tenant", "set", "acme", "--cpu-percent", "77"]).await.unwrap();
    acme.object("cart", "a").call::<()>("add", &json!({"item": "hat", "qty": 1})).await.unwrap();
    let listed = cluster.run(&["tenant", "set", "acme", "--compiled-in", "no"]).await.unwrap();
    assert!(listed.contains("1000") && listed.contains("77"), "{listed}");
    is_closed().await;
    get(&cluster.client, "/v1/objects/cart/a/items").await.unwrap();

    let refusal = cluster.deploy(&tally("cart", 1), &["--tenant", "acme"]).await.unwrap_err();
    assert!(refusal.contains("acme/cart/a exists"), "{refusal}");
    cluster.stop().await;
}

#[tokio::test]
async fn an_app_takes_the_name_of_a_compiled_in_class_only_if_no_object_has_it() {
    let cluster = Cluster::start(&[]).await;
    let (client, file) = (&cluster.client, cluster.path("export").display().to_string());
    let cart = client.object("cart", "ann");
    cart.call::<()>("add", &json!({"item": "hat", "qty": 1})).await.unwrap();
    cluster.run(&["export", &file]).await.unwrap();
    let refusal = cluster.deploy(&tally("cart", 1), &[]).await.unwrap_err();
    assert!(refusal.contains("default/cart/ann exists"), "{refusal}");
    assert_eq!(cart.read::<Value>("items", &()).await.unwrap().result, json!({"hat": 1}));

    cart.delete().await.unwrap();
    cluster.deploy(&tally("cart", 1), &[]).await.unwrap();
    let mut watch = cart.watch::<u64>("get", &()).unwrap();
    assert_eq!(add(client, "cart", "ann").await, (1, 1));
    cluster
        .deploy(&tally("cart", 2).replace("count.get()", "count.get() * 10"), &[])
        .await
        .unwrap();
    while watch.next().await.unwrap().result != 10 {}
    assert_eq!(status(cart.read::<Value>("items", &()).await), 404);
    client.object("register", "r").call::<()>("put", &json!({"value": 1})).await.unwrap();

    let refusal = cluster.run(&["import", &file, "--only", "cart/ann", "--replace"]).await;
    assert!(refusal.unwrap_err().contains("is the compiled-in class"));
    cluster.run(&["retire", "cart"]).await.unwrap();
    cluster.deploy(&tally("basket", 3), &[]).await.unwrap();
    assert_eq!(status(cart.read::<Value>("items", &()).await), 404);
    cluster.stop().await;
}

#[tokio::test]
async fn a_deployer_ships_its_own_tenants_app_and_can_do_nothing_else() {
    let cluster = Cluster::start_production("").await;
    let acme = new_tenant(&cluster, "acme", &[]).await;
    new_tenant(&cluster, "bolt", &[]).await;
    let claims = ["deployer", "ci", "--tenant", "acme"];
    let deployer = cluster.target_of(&claims).await;
    let run = async |line: &[&str]| outcome(&mut cluster.command_of(&deployer, line)).await;
    for edition in [1, 2] {
        let told = run(&["deploy", AppFolder::with(&tally("cart", edition)).path()]).await;
        assert!(told.unwrap().contains("is live on 5 nodes"));
        assert_eq!(add(&acme, "cart", "a").await, (edition, edition));
    }
    for line in
        ["rollback", "releases", "secret remove KEY", "tail --no-follow", "retire cart.spin()"]
    {
        let line = Vec::from_iter(line.split(' '));
        run(&line).await.unwrap();
        run(&[&line[..], &["--tenant", "bolt"]].concat()).await.unwrap_err();
    }
    assert_eq!(add(&acme, "cart", "a").await, (1, 3));
    for line in ["tenant set acme --compiled-in yes", "status", "list", "backup status"] {
        let refusal = run(&Vec::from_iter(line.split(' '))).await.unwrap_err();
        assert!(refusal.contains("admin token"), "{refusal}");
    }

    let client = cluster.client_of(&claims, Protocol::Auto).await;
    let claim = json!({"claim": {"after": 0, "classes": ["cart"], "claim": "granted"}});
    for (path, body) in [
        ("apps/bolt/secret-names", Value::Null),
        ("apps/bolt/change", json!({"new_secrets": {"nonce": 1}})),
        ("apps/default/log", Value::Null),
        ("apps/acme/change", claim),
        ("releases/download", json!("0".repeat(64))),
        ("news", Value::Null),
    ] {
        let path = format!("/v1/admin/{path}");
        assert_eq!(status(client.request::<Value>(Method::PUT, &path, &body).await), 403, "{path}");
    }
    let seen = get(&client, "/v1/admin/charter").await.unwrap().to_string();
    assert!(seen.contains("acme") && !seen.contains("bolt") && !seen.contains("jwk"));
    cluster.stop().await;
}

#[tokio::test]
async fn an_app_is_held_to_its_cpu_quota_and_its_timers_are_only_slowed() {
    let cluster = Cluster::start_production("").await;
    let acme = new_tenant(&cluster, "acme", &["--cpu-percent", "2"]).await;
    let bolt = new_tenant(&cluster, "bolt", &[]).await;
    for tenant in ["acme", "bolt"] {
        cluster.deploy(&tally("tally", 1), &["--tenant", tenant]).await.unwrap();
    }
    let (began, churning) = (Instant::now(), acme.object("tally", "a"));
    churning.call::<()>("churn", &()).await.unwrap();
    let mut used = Duration::ZERO;
    until("the timer has used five seconds' share", async || {
        let listed = cluster.run(&["releases", "--json", "--tenant", "acme"]).await.unwrap();
        let live = &serde_json::from_str::<Value>(&listed).unwrap()["releases"][0];
        let [turns, micros] = ["turns", "cpu_micros_per_turn"].map(|it| live[it].as_f64().unwrap());
        assert_eq!(live["errors"], 0);
        used = Duration::from_secs_f64(turns * micros / 1e6);
        used > Duration::from_millis(100)
    })
    .await;
    // A second's share may come at once, and one turn may pass the limit.
    let allowed = (began.elapsed() + Duration::from_secs(1)) / 50 + Duration::from_millis(35);
    assert!(used < allowed, "{used:?} of {allowed:?}");

    let target = cluster.target_of(&["server", "shop", "--tenant", "acme"]).await;
    let hasty = target.client([&cluster.nodes[0].url]).without_retries().build().unwrap();
    until("a call is refused", async || {
        status(hasty.object("tally", "b").call::<()>("spin", &()).await) == 429
    })
    .await;
    assert_eq!(add(&bolt, "tally", "b").await, (1, 1));
    cluster.run(&["tenant", "set", "acme", "--cpu-percent", "none"]).await.unwrap();
    assert_eq!(add(&acme, "tally", "b").await, (1, 1));
    cluster.stop().await;
}

#[tokio::test]
async fn a_release_that_one_node_cannot_load_holds_up_no_other_tenant_there() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.run(&["tenant", "set", "acme"]).await.unwrap();
    cluster.deploy(&tally("tally", 1), &[]).await.unwrap();
    cluster.deploy(&tally("of_acme", 1), &["--tenant", "acme"]).await.unwrap();
    let site = cluster.nodes[0].site.clone();
    add(&cluster.client, "tally", "a").await;

    // The node cannot replace a folder by the file.
    cluster.kill(0);
    let files = fs::read_dir(cluster.path(&cluster.nodes[0].name).join("releases")).unwrap();
    let is_acmes = |path: &PathBuf| fs::read_to_string(path).is_ok_and(|it| it.contains("of_acme"));
    let obstacle = files.map(|it| it.unwrap().path()).find(is_acmes).unwrap();
    fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).unwrap();
    cluster.restart(0);
    let is_in_trouble =
        async || cluster.run(&["status"]).await.unwrap().contains("`acme` does not load");
    until("the status names the app", async || is_in_trouble().await).await;

    let told = cluster.deploy(&tally("tally", 2), &[]).await.unwrap();
    assert!(told.contains("is live on 5 nodes"), "{told}");
    cluster.run(&["move", "tally", "a", &site, "--pin"]).await.unwrap();
    until("that node answers with the new release", async || {
        let answer =
            cluster.client.object("tally", "a").call::<(u64, u64)>("add", &()).await.unwrap();
        assert_eq!(answer.result.0, 2);
        answer.owner.as_ref() == Some(&site)
    })
    .await;

    fs::remove_dir(obstacle).unwrap();
    until("the app has loaded", async || !is_in_trouble().await).await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_deployer_past_its_allowance_is_refused_and_no_admin_or_other_tenant_is() {
    let source = tally("sign", 1);
    let (cluster, app) = (Cluster::start_production("").await, AppFolder::with(&source));
    let claims = |tenant| ["deployer", "ci", "--tenant", tenant];
    let deploy = async |tenant| {
        let deployer = cluster.target_of(&claims(tenant)).await;
        outcome(&mut cluster.command_of(&deployer, &["deploy", app.path()])).await
    };
    for tenant in ["acme", "bolt"] {
        cluster.run(&["tenant", "set", tenant]).await.unwrap();
    }

    let client = cluster.client_of(&claims("acme"), Protocol::Auto).await;
    let is_spent = async |bytes: usize| {
        let change = json!({"retire": "x".repeat(bytes)});
        let sent = client.request::<Value>(Method::PUT, "/v1/admin/apps/acme/change", &change);
        sent.await.unwrap_err().refusal() == Some("allowance_spent")
    };
    let mut counted = 0;
    for bytes in [900 << 10, 64 << 10, 1] {
        while !is_spent(bytes).await {
            counted += bytes.max(4 << 10);
            assert!(counted <= 4 << 20, "{counted} bytes of changes were let through");
        }
    }
    let refusal = deploy("acme").await.unwrap_err();
    assert!(refusal.contains("4 MiB of changes in an hour"), "{refusal}");
    let secret = json!({"name": "KEY", "value": "new"});
    let set = client.request::<Value>(Method::PUT, "/v1/admin/apps/acme/secret", &secret).await;
    assert_eq!(set.unwrap_err().refusal(), Some("allowance_spent"));
    // The last secret that was let through must still reach every node.
    let news = json!({"new_secrets": {"nonce": 1}});
    client.request::<Value>(Method::PUT, "/v1/admin/apps/acme/change", &news).await.unwrap();

    deploy("bolt").await.unwrap();
    cluster.deploy(&source, &["--tenant", "acme"]).await.unwrap();
    cluster.stop().await;
}
