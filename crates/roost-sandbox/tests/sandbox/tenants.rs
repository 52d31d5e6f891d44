//! Tenants with apps of their own, on nodes that ask for tokens.

use std::fs;

use roost_client::{Client, Error, Method, Protocol};
use serde_json::{Value, json};

use crate::deployment::{AppFolder, Cluster, outcome, until};

/// Both tenants have the class `till`, the effect `post` and the route `/key`. Each answer says whose code gave it.
fn shop(tenant: &str) -> String {
    r#"
    import { app, callback, effect, list, read, route, secret, t, write } from "roost-sdk";
    const [text, url] = [{ text: t.string() }, { url: t.string() }];
    const post = effect({ name: "post", args: url, returns: t.string(), maxAttempts: 1 }, async ({ url }) =>
      (await fetch(url, { method: "POST", body: `TENANT ${secret("KEY")}` })).text());
    class Till {
      notes = list(t.string());
      note = write({ args: text }, ({ text }) => this.notes.push(text));
      tell = write({ args: text }, (given, turn) => turn.send(Till, "told").note(given));
      pay = write({ args: url }, (given, turn) => turn.run(post, given, this.paid));
      paid = callback({ outcome: t.string() }, ({ outcome }) => {
        this.notes.push(outcome.ok ? outcome.value : outcome.detail);
      });
      all = read({}, () => ["TENANT", ...this.notes]);
    }
    class Own { name = read({}, () => "TENANT"); }
    const routes = [
      route({ method: "GET", path: "/key/{name}" }, (_, edge) => Response.json(secret(edge.params.name))),
      route({ method: "GET", path: "/TENANT", allow: "anyone" }, async (_, edge) =>
        Response.json(await edge.object(Till, "a", { trusted: true }).all())),
    ];
    const hosts = ["127.0.0.1", "localhost"];
    export default app({ classes: { till: Till, TENANT_only: Own }, effects: [post], routes, hosts });
    "#
    .replace("TENANT", tenant)
}

async fn notes(client: &Client, id: &str) -> Vec<String> {
    client.object("till", id).read("all", &()).await.unwrap().result
}

pub async fn get(client: &Client, path: &str) -> Result<Value, Error> {
    client.request(Method::GET, path, &()).await
}

pub fn status<T: std::fmt::Debug>(answer: Result<T, Error>) -> u16 {
    answer.unwrap_err().problem().expect("a node has answered").status
}

#[tokio::test]
async fn no_tenant_reaches_the_classes_secrets_or_data_of_another() {
    let cluster = Cluster::start_production(r#"private_hosts = ["127.0.0.1"]"#).await;
    let mut sides = Vec::new();
    for (own, other) in [("acme", "bolt"), ("bolt", "acme")] {
        cluster.run(&["tenant", "set", own]).await.unwrap();
        cluster.deploy(&shop(own), &["--tenant", own]).await.unwrap();
        cluster.set_secret(own, "KEY", &format!("sk_{own}")).await;
        cluster.set_secret(own, own, "for its eyes").await;
        let client = cluster.client_of(&["server", "shop", "--tenant", own], Protocol::Auto).await;
        let watch = client.object("till", "a").watch::<Vec<String>>("all", &()).unwrap();
        sides.push((own, other, client, watch));
    }

    // The same caller's name, class, id and key name other things in each tenant.
    for (own, _, _, watch) in &mut sides {
        assert_eq!(watch.next().await.unwrap().result, [*own]);
    }
    for (own, _, client, _) in &sides {
        let (till, text) = (client.object("till", "a"), json!({"text": format!("of {own}")}));
        assert_eq!(till.call_once::<u64>("one-key", "note", &text).await.unwrap().result, 0);
        till.call::<()>("tell", &text).await.unwrap();
    }
    for (own, other, client, watch) in &mut sides {
        let expected = [own.to_string(), format!("of {own}")];
        assert_eq!(watch.next().await.unwrap().result, expected);
        assert_eq!(notes(client, "a").await, expected);
        let nearby = client.object("till", "a").snapshot::<Vec<String>>("all", &()).await;
        assert_eq!(nearby.unwrap().result, expected);
        until("the message has arrived", async || notes(client, "told").await.len() > 1).await;
        assert_eq!(notes(client, "told").await, expected);
        assert_eq!(get(client, &format!("/{own}")).await.unwrap(), json!(expected));
        assert_eq!(get(client, "/key/KEY").await.unwrap(), format!("sk_{own}"));
        assert_eq!(
            get(client, &format!("/v1/objects/{own}_only/a/name")).await.unwrap()["result"],
            *own
        );

        assert_eq!(status(get(client, &format!("/v1/objects/{other}_only/a/name")).await), 404);
        assert_eq!(status(get(client, &format!("/{other}")).await), 404);
        assert_eq!(status(get(client, &format!("/key/{other}")).await), 500);
        for vault in [*own, *other].map(|it| client.object("roost_secrets", it)) {
            assert!(matches!(status(vault.read::<Value>("all", &()).await), 403 | 404));
        }
        let described = get(client, "/v1/openapi.json").await.unwrap().to_string();
        assert!(described.contains(&format!("{own}_only")) && !described.contains(*other));
    }
    assert_eq!(status(get(&cluster.client, "/v1/objects/till/a/all").await), 404);
    assert_eq!(status(get(&cluster.client, "/acme").await), 404);

    // An effect has its own tenant's code and key, and reaches only its own tenant's private host.
    let hosts = ["127.0.0.1", "localhost"];
    for ((own, ..), host) in sides.iter().zip(hosts) {
        cluster.run(&["set", "private_hosts", host, "--tenant", own]).await.unwrap();
    }
    for ((own, _, client, _), open) in sides.iter().zip(hosts) {
        let (mock, received) = crate::effects::mock(200).await;
        for host in hosts {
            let expected = if host == open { "pi_1" } else { "`private_hosts`" };
            let order = json!({"url": format!("http://{host}:{}/", mock["port"])});
            client.object("till", host).call::<()>("pay", &order).await.unwrap();
            until("the callback has run", async || notes(client, host).await.len() > 1).await;
            let heard = notes(client, host).await;
            assert!(heard[1].contains(expected), "{heard:?}");
        }
        let bodies = Vec::from_iter(received.lock().unwrap().iter().map(|it| it.body().clone()));
        assert_eq!(bodies, [format!("{own} sk_{own}")]);
    }

    // A tenant's server can change no app, and an admin's change touches one tenant.
    let [(_, _, acme, _), (_, _, bolt, _)] = &sides[..] else { unreachable!() };
    let (server, app) = (
        cluster.target_of(&["server", "shop", "--tenant", "acme"]).await,
        AppFolder::with(&shop("bolt").replace(r#"["bolt","#, r#"["later","#)),
    );
    for line in [&["deploy", app.path()][..], &["secret", "list"], &["secret", "remove", "KEY"]] {
        let mut command = cluster.command_of(&server, line);
        let refusal = outcome(command.args(["--tenant", "bolt"])).await.unwrap_err();
        assert!(refusal.contains("admin"), "{refusal}");
    }
    cluster.run(&["deploy", app.path(), "--tenant", "bolt"]).await.unwrap();
    assert_eq!(notes(bolt, "a").await, ["later", "of bolt"]);
    assert_eq!(notes(acme, "a").await, ["acme", "of acme"]);

    let export = cluster.path("export");
    cluster.run(&["export", export.to_str().unwrap(), "--tenant", "acme"]).await.unwrap();
    let exported = fs::read_to_string(export).unwrap();
    assert!(exported.contains("acme_only") && !exported.contains("bolt_only"));
    assert!(!exported.contains("of bolt") && !exported.contains("sk_acme"));
    cluster.stop().await;
}

#[tokio::test]
async fn a_deploy_that_closes_a_method_to_a_user_ends_that_users_watch_and_no_other() {
    let diary = |allow: &str| {
        r#"
        import { app, cell, read, t, write } from "roost-sdk";
        class Diary {
          text = cell(t.string(), "");
          put = write({ args: { text: t.string() } }, ({ text }) => this.text.set(text));
          get = read({ allow: "ALLOW" }, () => this.text.get());
        }
        export default app({ classes: { diary: Diary } });
        "#
        .replace("ALLOW", allow)
    };
    let cluster = Cluster::start_production("").await;
    cluster.deploy(&diary("users"), &[]).await.unwrap();
    let mut watches = Vec::new();
    for protocol in [Protocol::Http2, Protocol::WebSocket] {
        for user in ["ann", "bob"] {
            let client = cluster.client_of(&["user", user], protocol).await;
            let mut watch = client.object("diary", "ann~1").watch::<String>("get", &()).unwrap();
            assert_eq!(watch.next().await.unwrap().result, "");
            watches.push((user, watch));
        }
    }

    cluster.deploy(&diary("owner"), &[]).await.unwrap();
    let entry = json!({"text": "for Ann alone"});
    cluster.client.object("diary", "ann~1").call::<()>("put", &entry).await.unwrap();
    for (user, mut watch) in watches {
        let next = watch.next().await.map(|it| it.result);
        match user {
            "ann" => assert_eq!(next.unwrap(), "for Ann alone"),
            _ => assert_eq!(status(next), 403),
        }
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_deploy_that_closes_a_join_to_users_makes_those_who_attend_leave() {
    let room = |allow: &str| {
        r#"
        import { app, read, t, table, write } from "roost-sdk";
        const args = { user: t.string({ max: 64 }) };
        class Room {
          present = table(args.user, t.boolean());
          left = write({ args, allow: "internal" }, ({ user }) => this.present.delete(user));
          join = write({ args, allow: "ALLOW", onLeave: this.left }, ({ user }) => this.present.set(user, true));
          count = read({}, () => [...this.present].length);
        }
        export default app({ classes: { room: Room } });
        "#
        .replace("ALLOW", allow)
    };
    let cluster = Cluster::start_production("").await;
    cluster.deploy(&room("users"), &[]).await.unwrap();
    let mut visits = Vec::new();
    for (user, protocol) in [("ann", Protocol::Http2), ("bob", Protocol::WebSocket)] {
        let (client, args) =
            (cluster.client_of(&["user", user], protocol).await, json!({"user": user}));
        visits.push(client.object("room", "lobby").attend("join", &args).await.unwrap());
    }
    let lobby = cluster.client.object("room", "lobby");
    let present = async || lobby.read::<u32>("count", &()).await.unwrap().result;
    assert_eq!(present().await, 2);

    cluster.deploy(&room("servers"), &[]).await.unwrap();
    until("both have left", async || present().await == 0).await;
    drop(visits);
    cluster.stop().await;
}

#[tokio::test]
async fn a_new_tenant_reaches_no_private_host_of_the_nodes_though_it_runs_the_same_release() {
    let cluster = Cluster::start_production(r#"private_hosts = ["127.0.0.1"]"#).await;
    cluster.run(&["tenant", "set", "acme"]).await.unwrap();
    for (tenant, expected) in [("default", "pi_1"), ("acme", "`private_hosts`")] {
        cluster.deploy(&shop("acme"), &["--tenant", tenant]).await.unwrap();
        cluster.set_secret(tenant, "KEY", "sk").await;
        let token = ["server", "shop", "--tenant", tenant];
        let client = cluster.client_of(&token, Protocol::Auto).await;
        let (mock, _received) = crate::effects::mock(200).await;
        let order = json!({"url": format!("http://127.0.0.1:{}/", mock["port"])});
        client.object("till", "a").call::<()>("pay", &order).await.unwrap();
        until("the callback has run", async || notes(&client, "a").await.len() > 1).await;
        let heard = notes(&client, "a").await;
        assert!(heard[1].contains(expected), "{heard:?}");
    }
}
