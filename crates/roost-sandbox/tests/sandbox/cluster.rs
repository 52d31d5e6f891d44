//! A TypeScript app on real nodes, called by the real client.

use serde_json::{Value, json};

use crate::deployment::{Cluster, until};
use crate::support::SDK;

#[tokio::test]
async fn a_seat_that_typescript_sold_survives_runaway_code_and_the_loss_of_its_node() {
    let cluster = Cluster::start(&[]).await;
    let shop = std::fs::read_to_string(format!("{SDK}/test/apps/shop.ts")).unwrap();
    cluster
        .client
        .object("cart", "in-rust")
        .call::<()>("add", &json!({"item": "hat", "qty": 1}))
        .await
        .unwrap();
    let refusal = cluster.deploy(&shop, &[]).await.unwrap_err();
    assert!(refusal.contains("default/cart/in-rust exists"), "{refusal}");
    cluster.deploy(&shop.replace("cart: Cart", "basket: Cart"), &[]).await.unwrap();
    let client = &cluster.client;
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

    let owner = cluster.node_in(before.owner.as_ref());
    let log = cluster.path(&cluster.nodes[owner].name).join("node.log");
    let names_the_loop = |line: &str| line.contains("35 ms") && line.contains("src/app.ts:");
    until("the owner has logged the loop's stack", async || {
        std::fs::read_to_string(&log).unwrap().lines().any(names_the_loop)
    })
    .await;

    cluster.kill(owner);
    assert_eq!(hall.read::<Value>("holder", &json!({"seat": 7})).await.unwrap().result, "ann");
    assert_eq!(wallet.read::<Value>("all", &()).await.unwrap().result, json!([7]));

    let heard = client.request::<Value>(roost_client::Method::GET, "/news", &()).await;
    assert_eq!(heard.unwrap(), json!([[], []]));
    cluster.stop().await;
}
