//! What an operator can see of a running cluster.

use std::collections::BTreeSet;

use roost_client::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, Writers, put, until};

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
async fn status_tells_of_metros_that_are_cut_apart_though_every_shard_serves() {
    let cluster = Cluster::dev().await;
    let is_healthy = async || (cluster.status().await["healthy"] == true).then_some(());
    until("it is healthy", is_healthy).await;
    let sides = ["nyc1,nyc2,nyc3,nyc4,nyc5", "lon1,lon2,lon3,lon4,lon5"];
    cluster.roost(&[&["fault", "partition"], &sides[..]].concat()).await.ok();

    let status = cluster.status().await;
    assert_eq!(status["healthy"], false);
    let is_named = |it: &Value| {
        let metro = |side: &str| it[side][0].as_str().unwrap()[..3].to_owned();
        (metro("from"), metro("cannot_reach")) == ("nyc".into(), "lon".into())
    };
    assert!(status["partitions"].as_array().unwrap().iter().any(is_named), "{status}");
    assert!(cluster.roost(&["status"]).await.ok().contains("is PARTITIONED"));
    cluster.roost(&["fault", "heal"]).await.ok();
    until("it is healthy again", is_healthy).await;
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
    put(&client, "r", 1).await;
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
    let rival = cluster.roost(&["inspect", "cart", "a", "--tenant", "rival"]).await.error();
    assert!(rival.contains("tenant does not exist"), "{rival}");
    cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
    let rivals = cluster.roost(&["inspect", "cart", "a", "--tenant", "rival"]).await.ok();
    assert!(rivals.contains("does not exist"), "{rivals}");
}

#[tokio::test]
async fn an_object_is_born_where_its_hint_says_and_stays_within_its_confinement() {
    let cluster = Cluster::dev().await;
    let office = cluster.client("nyc1-0");
    let hall = office.object("seatmap", "hall").born_in("lon2");
    hall.call::<()>("create", &json!({"seats": 10})).await.unwrap();
    let site = async || hall.inspect::<Value>().await.unwrap()["site"].clone();
    assert_eq!(site().await, "lon2");

    let order =
        async |args: &[&str]| cluster.roost(&[&["move", "seatmap", "hall"], args].concat()).await;
    order(&["--accept", "old-bytes", "--confine", "lon1,lon2,lon3,lon4,lon5"]).await.ok();
    assert!(order(&["nyc1"]).await.error().contains("no_place"));
    assert_eq!(site().await, "lon2");
    order(&["nyc1", "--unconfine"]).await.ok();
    assert_eq!(site().await, "nyc1");
}

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    words.filter(|word| word.starts_with("roost_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn the_manual_and_the_alerts_name_the_metrics_that_a_node_serves() {
    let cluster = Cluster::production().await;
    let page = cluster.client("nyc1-0").request_bytes(Method::GET, "/metrics", &()).await.unwrap();
    let lines = str::from_utf8(&page).unwrap().lines();
    let served: BTreeSet<_> = lines
        .clone()
        .filter(|line| line.starts_with("# TYPE"))
        .flat_map(metrics_named_in)
        .collect();
    assert_eq!(metrics_named_in(include_str!("../../../../docs/operations/metrics.md")), served);
    // An alert names series, and those of a histogram have suffixes.
    let sampled = lines.filter(|line| !line.starts_with('#')).flat_map(metrics_named_in);
    let series = sampled.chain(served).collect();
    assert!(metrics_named_in(include_str!("../../../../deploy/alerts.yml")).is_subset(&series));
}

#[tokio::test]
async fn a_json_log_has_one_object_on_each_line_and_no_token() {
    let mut cluster = Cluster::empty();
    cluster.environment = vec![("ROOST_LOG_FORMAT", "json".into()), ("ROOST_LOG", "debug".into())];
    cluster.run_production().await;
    let client = cluster.client("nyc1-0");
    put(&client, "r", 1).await;
    cluster.end(&["nyc1-0"], Signal::TERM).await;

    let log = cluster.log("nyc1-0");
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["message"] == "started" && line["node"] == "nyc1-0"));
    assert!(!log.contains(cluster.target.token.as_ref().unwrap()));
}
