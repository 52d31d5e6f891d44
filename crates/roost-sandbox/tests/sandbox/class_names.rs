//! Whose class a name is, through retirements, restores and deploys that fail.

use roost_client::{Method, Target};
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};
use crate::tenant_limits::{add, tally};
use crate::tenants::status;

async fn add_hat(cluster: &Cluster) -> Result<(), roost_client::Error> {
    let once = Target::default().client([&cluster.nodes[0].url]).without_retries().build().unwrap();
    let hat = json!({"item": "hat", "qty": 1});
    once.object("cart", "ann").call::<()>("add", &hat).await.map(drop)
}

#[tokio::test]
async fn a_class_that_was_rolled_back_or_retired_is_still_the_apps_after_each_restore() {
    let mut cluster = Cluster::start(&[]).await;
    let with_both = tally("cart: Tally, notes: Tally, meter", 2);
    for source in [&tally("meter", 1), &with_both] {
        cluster.deploy(source, &[]).await.unwrap();
    }
    for class in ["cart", "notes"] {
        add(&cluster.client, class, "ann").await;
    }
    cluster.run(&["rollback"]).await.unwrap();
    cluster.run(&["retire", "cart"]).await.unwrap();

    for _ in 0..2 {
        let next = Cluster::start(&[]).await;
        let file = next.path("export").display().to_string();
        cluster.run(&["export", &file]).await.unwrap();
        std::mem::replace(&mut cluster, next).stop().await;
        cluster.run(&["import", &file]).await.unwrap();
        cluster.resume().await;
        assert_eq!(status(add_hat(&cluster).await), 404);
    }
    cluster.deploy(&with_both, &[]).await.unwrap();
    for class in ["cart", "notes"] {
        assert_eq!(add(&cluster.client, class, "ann").await, (2, 2));
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_compiled_in_class_is_retired_only_on_purpose_and_then_keeps_its_objects() {
    let cluster = Cluster::start(&[]).await;
    until("the cart has a hat", async || add_hat(&cluster).await.is_ok()).await;
    cluster.run(&["tenant", "set", "acme"]).await.unwrap();
    let slip = cluster.run(&["retire", "cart", "--tenant", "acme"]).await;

    cluster.run(&["retire", "cart"]).await.unwrap();
    let refusal = cluster.deploy(&tally("cart", 1), &[]).await.unwrap_err();
    assert!(refusal.contains("default/cart/ann exists"), "{refusal}");
    assert!(slip.unwrap_err().contains("leave out --tenant"));
    cluster.stop().await;
}

#[tokio::test]
async fn a_claim_that_its_command_left_behind_is_reported_and_then_given_up() {
    let cluster = Cluster::start(&[]).await;
    let first = Target::default().client([&cluster.nodes[0].url]).build().unwrap();
    let claim = json!({"claim": {"after": 0, "classes": ["cart"], "claim": "asked"}});
    first.request::<Value>(Method::PUT, "/v1/admin/apps/default/change", &claim).await.unwrap();
    assert_eq!(status(add_hat(&cluster).await), 503);
    let is_reported = async || cluster.run(&["status"]).await.unwrap().contains("the name `cart`");
    until("the status names the claim", is_reported).await;

    until("the class is open again", async || add_hat(&cluster).await.is_ok()).await;
    until("the status no longer names it", async || !is_reported().await).await;
    cluster.stop().await;
}

#[tokio::test]
async fn other_changes_of_the_app_do_not_keep_such_a_claim() {
    let cluster = Cluster::start(&[]).await;
    let change = async |change: Value| {
        cluster.client.request::<Value>(Method::PUT, "/v1/admin/apps/default/change", &change).await
    };
    change(json!({"claim": {"after": 0, "classes": ["cart"], "claim": "asked"}})).await.unwrap();
    let mut nonces = 0..;
    until("the claim is given up", async || {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let app = change(json!({"new_secrets": {"nonce": nonces.next()}})).await;
        app.is_ok_and(|app| app["names"]["claims"] == json!({}))
    })
    .await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_deploy_closes_no_class_while_a_node_is_down() {
    let cluster = Cluster::start(&[]).await;
    cluster.kill(4);
    let refusal = cluster.deploy(&tally("cart", 1), &[]).await.unwrap_err();
    assert!(refusal.contains("down or behind"), "{refusal}");
    let charter = cluster.client.request::<Value>(Method::GET, "/v1/admin/charter/agreed", &());
    assert_eq!(charter.await.unwrap()["apps"], Value::Null);
    cluster.stop().await;
}
