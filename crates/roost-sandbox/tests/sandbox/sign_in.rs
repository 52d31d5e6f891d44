//! A TypeScript app admits visitors, and sees and requires its users' claims.

use std::time::{Duration, SystemTime};

use roost_client::{Client, Protocol};
use serde_json::{Value, json};

use crate::deployment::{AppFolder, Cluster, outcome, until};
use crate::tenants::{get, status};

const APP: &str = r#"
    import { app, read, route, write } from "roost-sdk";
    class Door {
      sign = read({ allow: "anyone" }, () => "open");
      list = read({ allow: "users", claims: { roles: "gate" } }, () => "guests");
      knock = write({ allow: "users" }, (_, turn) => turn.caller.kind);
      enter = write({ allow: "users" }, (_, turn) => turn.claims);
    }
    const staff = route({ method: "GET", path: "/staff", allow: "users", claims: { roles: "gate" } },
      (_, edge) => Response.json(edge.claims));
    export default app({ classes: { door: Door }, routes: [staff] });
"#;
const GATE: [&str; 4] =
    ["user", "ann", "--claims", r#"{"roles": ["gate"], "id": 9007199254740993}"#];

async fn call(client: &Client, method: &str) -> Result<Value, roost_client::Error> {
    Ok(client.object("door", "a").call(method, &()).await?.result)
}

#[tokio::test]
async fn visitors_and_claims_work_in_typescript_and_what_cannot_is_not_deployed() {
    let cluster = Cluster::start_production("").await;
    for (good, bad, cause) in [
        (r#"write({ allow: "users" }"#, r#"write({ allow: "anyone" }"#, "only `read`"),
        (r#"read({ allow: "users", "#, r#"read({ allow: "anyone", "#, "`claims` needs"),
        (r#""/staff", allow: "users""#, r#""/staff", allow: "anyone""#, "must be for users"),
        (r#"roles: "gate""#, "roles: []", "no empty list"),
    ] {
        let refusal = cluster.deploy(&APP.replace(good, bad), &[]).await.unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    cluster.deploy(APP, &[]).await.unwrap();

    let [gate, bob] = [&GATE[..], &["user", "bob"]].map(|it| cluster.client_of(it, Protocol::Auto));
    let (gate, bob, claims) =
        (gate.await, bob.await, json!({"roles": ["gate"], "id": "9007199254740993"}));
    assert_eq!(call(&gate, "enter").await.unwrap(), claims);
    assert_eq!(call(&bob, "enter").await.unwrap(), json!({}));
    assert_eq!(call(&gate, "list").await.unwrap(), "guests");
    assert_eq!(get(&gate, "/staff").await.unwrap(), claims);
    assert_eq!([status(call(&bob, "list").await), status(get(&bob, "/staff").await)], [403; 2]);

    let target = roost_client::Target { token: None, ..cluster.target_of(&GATE).await };
    let visitor = target.client([&cluster.nodes[1].url]).build().unwrap();
    let mut watch = visitor.object("door", "a").watch::<String>("sign", &()).unwrap();
    assert_eq!(watch.next().await.unwrap().result, "open");
    assert_eq!(status(call(&visitor, "knock").await), 401);

    assert_eq!(status(get(&visitor, "/shop/terms").await), 404, "nobody has asked for the demo");
    cluster.run(&["tenant", "set", "default", "--compiled-in", "yes"]).await.unwrap();
    get(&visitor, "/shop/terms").await.unwrap();
}

#[tokio::test]
async fn each_release_is_listed_with_who_deployed_it_and_when() {
    let (cluster, began) = (Cluster::start_production("").await, SystemTime::now());
    cluster.deploy(APP, &[]).await.unwrap();
    let next = AppFolder::with(&APP.replace("open", "shut"));
    let deployer = cluster.target_of(&["deployer", "ci"]).await;
    outcome(&mut cluster.command_of(&deployer, &["deploy", next.path()])).await.unwrap();

    let listing = cluster.run(&["releases", "--json"]).await.unwrap();
    let releases = serde_json::from_str::<Value>(&listing).unwrap()["releases"].take();
    assert_eq!([&releases[0]["deployed_by"], &releases[1]["deployed_by"]], ["ci", "operator"]);
    let at: jiff::Timestamp = releases[0]["deployed_at"].as_str().unwrap().parse().unwrap();
    let at = SystemTime::UNIX_EPOCH + Duration::from_secs(at.as_second() as u64);
    let slack = Duration::from_secs(2);
    assert!((began - slack..SystemTime::now() + slack).contains(&at), "{listing}");
}

#[tokio::test]
async fn a_gateway_that_lacks_a_deploy_gets_no_answer_past_its_claims() {
    let cluster = Cluster::start(&[]).await;
    let for_all =
        APP.replace(r#", claims: { roles: "gate" } }, () => "guests""#, r#" }, () => "none""#);
    cluster.deploy(&for_all, &[]).await.unwrap();
    // To read a pipe that nobody writes takes for ever, so the node loads no other release.
    let (late, id) = (&cluster.nodes[4], format!("d@{}", cluster.nodes[0].site));
    let files = std::fs::read_dir(cluster.path(&late.name).join("releases")).unwrap();
    for file in Vec::from_iter(files.map(|it| it.unwrap().path())) {
        std::fs::remove_file(&file).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(file).status().unwrap().success());
    }
    cluster.deploy(APP, &[]).await.unwrap();
    let list = async |user: &[&str]| {
        let client = cluster.target_of(user).await.client([&late.url]).without_retries();
        let answer = client.build().unwrap().object("door", &id).read::<String>("list", &()).await;
        answer.map(|it| it.result).ok()
    };
    until("the new release answers", async || list(&GATE).await.is_some_and(|it| it == "guests"))
        .await;
    assert_eq!(list(&["user", "bob"]).await, None);
    cluster.kill(4);
    cluster.stop().await;
}
