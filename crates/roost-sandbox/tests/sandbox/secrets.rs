//! Where a secret is kept, and where it is not.

use std::process::Command;

use roost_client::{Method, Target};
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};

const VALUE: &str = "sk-7Qx2Lm9Vt4Zr8Bn";

#[tokio::test]
async fn a_secret_is_hidden_though_it_is_encoded_or_has_been_replaced() {
    const LOGGER: &str = r#"
        import { app, route, secret, t, write } from "roost-sdk";
        class Till {
          show = write({ args: { key: t.string() } }, ({ key }) => {
            console.log("shown", key, "Basic " + btoa(`user:${key}`), "?key=" + encodeURIComponent(key));
          });
        }
        const load = route({ method: "GET", path: "/load" }, () => Response.json(secret("KEY")));
        export default app({ classes: { till: Till }, routes: [load] });
    "#;
    let (cluster, first) = (Cluster::start(&[]).await, "7Qx2Lm9Vt/4Zr8Bn+");
    cluster.deploy(LOGGER, &[]).await.unwrap();
    for value in [first, VALUE] {
        cluster.set_secret("default", "KEY", value).await;
        for node in &cluster.nodes {
            let client = Target::default().client([&node.url]).build().unwrap();
            let load = async || client.request::<Value>(Method::GET, "/load", &()).await.unwrap();
            until("the node has it", async || load().await == value).await;
        }
    }
    let till = cluster.client.object("till", "a");
    till.call::<Value>("show", &json!({"key": first})).await.unwrap();

    let tail = async || cluster.run(&["tail", "--no-follow", "--since", "1h"]).await.unwrap();
    until("the line is logged", async || tail().await.contains("shown")).await;
    let printed = tail().await;
    assert!(!printed.contains("7Qx2") && printed.matches("[KEY]").count() == 3, "{printed}");
    cluster.stop().await;
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_restore_brings_secrets_back() {
    let (cluster, restored) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let file = cluster.path("export").display().to_string();
    cluster.set_secret("default", "CARD_KEY", VALUE).await;
    assert!(cluster.run(&["secret", "list"]).await.unwrap().contains("CARD_KEY"));
    cluster.run(&["export", &file]).await.unwrap();
    restored.run(&["import", &file]).await.unwrap();
    let listed = restored.run(&["secret", "list"]).await.unwrap();
    tokio::join!(cluster.stop(), restored.stop());
    assert!(listed.contains("CARD_KEY"), "KNOWN BUG: it must be set again");
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_no_disk_has_a_secret_in_plain_text() {
    let cluster = Cluster::start(&[]).await;
    cluster.set_secret("default", "CARD_KEY", VALUE).await;
    let folders = cluster.nodes.iter().map(|node| cluster.path(&node.name));
    let found = Command::new("grep").args(["-rqF", VALUE]).args(folders).status().unwrap();
    cluster.stop().await;
    assert!(!found.success(), "KNOWN BUG: a node's folder has it");
}
