//! A node whose clients and links change threads while it serves.

use std::cell::Cell;
use std::thread::available_parallelism;

use futures_util::future::join_all;
use roost_node::config::Mode;
use serde_json::{Value, json};

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::streams::{Events, Socket};

/// So many watchers get a worker on any machine, however little they do.
const CROWD: u64 = 300;
const IN_FLIGHT: u64 = 20;

async fn until_threads(node: &Client, is_crowded: bool) {
    let cores = available_parallelism().unwrap().get();
    let expected = [cores >= 2, cores >= 4].map(|has_core| is_crowded && has_core);
    eventually("the threads fit the crowd", async || {
        let counts = [node.metric("roost_workers").await, node.metric("roost_link_threads").await];
        counts.map(|count| count > 0.0) == expected
    })
    .await;
}

#[tokio::test]
async fn calls_watches_and_links_carry_on_while_threads_come_and_go() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    let (owner, gateway) = (cluster.client(0), cluster.client(1));
    owner.add("c@a", 0).await;
    let mut writer = Socket::open(&gateway, "").await;
    let mut watcher = Events::open(&gateway.over_http2(), "c@a/total").await;
    let links_down = || (0..2).map(|node| cluster.log(node).matches("a link is down").count());
    let down_before: usize = links_down().sum();

    let is_done = Cell::new(false);
    let write = async {
        let mut totals = Vec::new();
        while !is_done.get() {
            for id in 0..IN_FLIGHT {
                writer.send(id, "call", "add", json!({ "amount": 1 })).await;
            }
            for _ in 0..IN_FLIGHT {
                totals.push(writer.next().await["result"].as_u64().unwrap());
            }
        }
        totals
    };
    let come_and_go = async {
        for node in [&owner, &gateway, &owner, &gateway] {
            let mut crowd = Socket::open(node, "").await;
            for id in 0..CROWD {
                crowd.send(id, "watch", "note", Value::Null).await;
            }
            until_threads(node, true).await;
            node.add("other@a", 1).await;
            drop(crowd);
            until_threads(node, false).await;
        }
        is_done.set(true);
    };
    let (mut totals, ()) = tokio::join!(write, come_and_go);

    totals.sort_unstable();
    assert!(totals.iter().copied().eq(1..=totals.len() as u64), "a write was lost or repeated");
    while watcher.next().await.unwrap()["result"] != totals.len() {}
    assert_eq!(owner.add("other@a", 0).await, 4);
    assert_eq!(links_down().sum::<usize>(), down_before);
}

/// With under four cores there is no helper, and the same must hold.
#[tokio::test]
async fn a_handler_that_hangs_on_the_helper_holds_up_no_other_cold_object() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    let owner = cluster.client(0);
    owner.add("c@a", 0).await;
    let mut crowd = Socket::open(&owner, "").await;
    for id in 0..CROWD {
        crowd.send(id, "watch", "note", Value::Null).await;
    }
    until_threads(&owner, true).await;

    let hang = async { owner.call("hung@a/stall", r#"{"millis":3600000}"#).await.status };
    let bystanders = async {
        let stuck = r#"roost_slow_threads{class="counter",method="stall"}"#;
        eventually("the turn hangs", async || cluster.metric(stuck).await > 0.0).await;
        for number in 0..20 {
            assert_eq!(owner.add(&format!("cold{number}@a"), 1).await, 1);
        }
    };
    assert_eq!(tokio::join!(hang, bystanders).0, 503);
}

/// An object's first write goes to the helper if it comes alone, and the others arrive meanwhile.
#[tokio::test]
async fn writes_that_race_a_turn_on_the_helper_each_apply_once() {
    let cluster = Cluster::plan(Mode::Dev, 2.0).launch().await;
    let owner = cluster.client(0);
    owner.add("c@a", 0).await;
    let mut crowd = Socket::open(&owner, "").await;
    for id in 0..CROWD {
        crowd.send(id, "watch", "note", Value::Null).await;
    }
    until_threads(&owner, true).await;

    for number in 0..100 {
        let id = format!("cold{number}@a");
        let mut totals = join_all([1; 4].map(|amount| owner.add(&id, amount))).await;
        totals.sort_unstable();
        assert_eq!(totals, [1, 2, 3, 4], "{id}");
    }
}
