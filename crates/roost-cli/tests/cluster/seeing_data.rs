//! Listing ids by their start, and exporting data that people can read.

use futures_util::{StreamExt, stream};
use roost_client::{Client, ListOptions, Placement};
use serde_json::{Value, json};

use crate::harness::{Cluster, call, put};

async fn all_ids(client: &Client, prefix: &str, limit: u32) -> Vec<String> {
    let (mut ids, mut next) = (Vec::new(), None::<String>);
    loop {
        let options = ListOptions { prefix, after: next.as_deref(), limit: Some(limit) };
        let page = client.list("register", options).await.unwrap();
        assert!(page.ids.len() <= limit as usize);
        ids.extend(page.ids);
        next = page.next;
        if next.is_none() {
            return ids;
        }
    }
}

#[tokio::test]
async fn ids_are_listed_once_and_in_order_while_they_move_and_a_node_dies() {
    let mut cluster = Cluster::dev().await;
    let clients = &["nyc1-0", "lon2-0"].map(|node| cluster.client(node));
    let ids = Vec::from_iter((0..200).map(|number| format!("zoë~{number:03}")));
    let births = stream::iter(ids.iter().enumerate());
    births.for_each_concurrent(20, |(at, id)| put(&clients[at % 2], id, 1)).await;
    for id in ["zoë", "zoë~gone", "zoëy"] {
        put(&clients[0], id, 1).await;
    }
    call(&clients[0], "log", "zoë~log", "append", json!({"value": 1})).await;
    clients[0].object("register", "zoë~gone").delete().await.unwrap();

    let moves = stream::iter(ids.iter().cycle().zip(["lon1", "nyc2", "lon3"].iter().cycle()));
    let moving = moves.for_each_concurrent(10, async |(id, site)| {
        let placement = Placement { site: Some(site.to_string()), ..Placement::default() };
        _ = clients[0].object("register", id).place(&placement).await;
    });
    let listing = async {
        for limit in [7, 199, 200, 10_000, 10_000, 10_000] {
            assert_eq!(all_ids(&clients[1], "zoë~", limit).await, ids);
        }
    };
    tokio::select! {
        () = moving => unreachable!("it has no end"),
        () = listing => {}
    }
    cluster.kill(&["lon1-0"]).await;
    assert_eq!(all_ids(&clients[0], "zoë~", 50).await, ids);

    let listed = async |args: &[&str]| {
        let all = cluster.roost(&[&["list", "--json"], args].concat()).await.json();
        Vec::from_iter(
            all.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().to_owned()),
        )
    };
    assert_eq!(listed(&["register", "--prefix", "zoë~1"]).await, ids[100..]);
    assert_eq!(listed(&["--prefix", "zoë~l"]).await, ["zoë~log"]);
}

#[tokio::test]
async fn an_object_is_listed_as_soon_as_its_first_write_is_answered() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    put(&client, "first@lon1", 1).await;
    for number in 0..10 {
        let id = format!("{number}@nyc1");
        let newborn = client.object("register", &id).born_in("lon1");
        newborn.call::<()>("put", &json!({"value": 1})).await.unwrap();
        assert_eq!(all_ids(&client, &id, 10).await, [id]);
    }
}

#[tokio::test]
async fn only_a_server_lists_and_only_its_own_tenants_ids() {
    let cluster = Cluster::production().await;
    cluster.roost(&["tenant", "set", "other", "--compiled-in", "yes"]).await.ok();
    let client_with = async |args: &[&str]| {
        cluster.builder("nyc1-0").token(cluster.token(args).await).build().unwrap()
    };
    let ours = client_with(&["server", "shop"]).await;
    let theirs = client_with(&["server", "shop", "--tenant", "other"]).await;
    put(&ours, "ours", 1).await;
    put(&theirs, "theirs", 1).await;
    assert_eq!(all_ids(&ours, "", 10).await, ["ours"]);
    assert_eq!(all_ids(&theirs, "", 10).await, ["theirs"]);
    let status = async |client: &Client, class| {
        client.list(class, ListOptions::default()).await.unwrap_err().problem().unwrap().status
    };
    assert_eq!(status(&client_with(&["user", "zoe"]).await, "register").await, 403);
    assert_eq!(status(&ours, "regster").await, 404);
}

#[tokio::test]
async fn a_plain_export_has_a_readable_line_for_each_value() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    let spread = serde_json::value::RawValue::from_string("[1,\n2]".into()).unwrap();
    let args = std::collections::BTreeMap::from([("value", spread)]);
    client.object("register", "r").call::<()>("put", &args).await.unwrap();
    call(&client, "cart", "c", "add", json!({"item": "hat", "qty": 2})).await;
    // Together they take more than one page.
    let long = "x".repeat(60_000);
    for _ in 0..10 {
        call(&client, "log", "l", "append", json!({"value": long})).await;
    }
    put(&client, "gone", 1).await;
    client.object("register", "gone").delete().await.unwrap();

    let text = cluster.roost(&["export", "--plain", "-"]).await.ok();
    let lines =
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let rows_of = |id| {
        Vec::from_iter(
            lines.iter().filter(|it| it["id"] == id).map(|it| json!([it["key"], it["value"]])),
        )
    };
    assert_eq!(rows_of("r"), [json!([null, [1, 2]])]);
    assert!(rows_of("c").contains(&json!(["hat", 2])) && rows_of("gone").is_empty());
    assert_eq!(rows_of("l"), Vec::from_iter((0..10).map(|at| json!([at.to_string(), long]))));
}

#[tokio::test]
async fn a_listing_goes_round_a_cut_link() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    cluster.roost(&["fault", "partition", "nyc1", "lon1,lon2,lon3,lon4,lon5"]).await.ok();
    put(&cluster.client("lon1-0"), "far@lon1", 1).await;
    assert_eq!(all_ids(&client, "", 10).await, ["far@lon1"]);
}

#[tokio::test]
async fn get_shows_one_version_of_a_large_object_that_is_being_written() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    let fill = async |item: &str| {
        call(&client, "log", "l", "append", json!({"value": item})).await;
    };
    let long = "x".repeat(500_000);
    for _ in 0..40 {
        fill(&long).await;
    }
    let last = client.object("log", "l").call::<Value>("append", &json!({"value": 0})).await;
    let version_when_empty = last.unwrap().version - 41;
    let got = tokio::select! {
        () = stream::repeat("short").for_each(fill) => unreachable!("it has no end"),
        got = cluster.roost(&["get", "log", "l"]) => got,
    };
    let fields: Value = serde_json::from_str(&got.printed()).unwrap();
    let entries = fields.as_object().unwrap().values().next().unwrap().as_array().unwrap();
    assert!(entries[..40].iter().all(|it| *it == long));
    let version = version_when_empty + entries.len() as u64;
    assert!(got.remarks().contains(&format!("at version {version}.")));
}
