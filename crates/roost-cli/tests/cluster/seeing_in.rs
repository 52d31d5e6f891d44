//! What an operator can see of a running cluster.

use serde_json::{Value, json};

use crate::harness::{Cluster, Writers, until};

#[tokio::test]
async fn top_shows_a_hot_object_a_slow_link_and_a_site_that_is_down() {
    let mut cluster = Cluster::dev().await;
    cluster.roost(&["move", "log", "shared", "nyc1", "--pin"]).await.ok();
    cluster.roost(&["fault", "slow", "nyc1:nyc3"]).await.ok();
    cluster.kill(&["lon5-0"]).await;
    let writers = Writers::start(&cluster, &["nyc3-0"]);

    until("top shows all three", async || {
        let top = cluster.roost(&["top", "--json"]).await.json();
        let has = |list: &str, key: &str, value: &str| {
            top[list]
                .as_array()
                .unwrap()
                .iter()
                .any(|row| row[key] == value && row["site"] == "nyc1")
        };
        let is_down = top["sites"][0]["site"] == "lon5" && top["sites"][0]["nodes_down"] == 1;
        (has("objects", "id", "shared") && has("slow_links", "to", "nyc3") && is_down).then_some(())
    })
    .await;
    assert!(cluster.roost(&["top"]).await.ok().contains("9/10 nodes up"));
    writers.verify(&cluster.client("nyc1-0")).await;
}

#[tokio::test]
async fn list_and_inspect_find_objects_wherever_they_have_moved_and_say_why() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc2-0");
    for id in ["a", "b@lon1", "gone"] {
        client
            .object("cart", id)
            .call::<()>("add", &json!({"item": "hat", "qty": 1}))
            .await
            .unwrap();
    }
    client.object("register", "r").call::<()>("put", &json!({"value": 1})).await.unwrap();
    client.object("cart", "gone").delete().await.unwrap();
    cluster.roost(&["move", "cart", "a", "lon3", "--pin"]).await.ok();

    let carts = cluster.roost(&["list", "cart", "--json"]).await.json();
    let place = |cart: &Value| format!("{} in {}", cart["id"], cart["site"]).replace('"', "");
    let mut places: Vec<_> = carts.as_array().unwrap().iter().map(place).collect();
    places.sort();
    assert_eq!(places, ["a in lon3", "b@lon1 in lon1"]);
    assert_eq!(cluster.roost(&["list"]).await.ok().lines().count(), 1 + 3);

    let report = cluster.roost(&["inspect", "cart", "a"]).await.ok();
    assert!(["lon3-0", "pinned", "requested"].iter().all(|fact| report.contains(fact)), "{report}");
    cluster.roost(&["move", "cart", "a", "--unpin"]).await.ok();
    assert_eq!(cluster.roost(&["inspect", "cart", "a", "--json"]).await.json()["pinned"], false);
    assert!(cluster.roost(&["inspect", "cart", "gone"]).await.ok().contains("does not exist"));
}
