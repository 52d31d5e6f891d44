//! Nodes with several client and shard threads, and with none.

use futures_util::future::join_all;
use roost_config::Mode;
use serde_json::json;

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::streams::{Events, Socket};

const CONNECTIONS: usize = 6;
const IN_FLIGHT: u64 = 20;
const ROUNDS: u64 = 10;

/// The first node has three client threads and three shard threads, and the second none.
async fn launch() -> Cluster {
    let mut cluster = Cluster::plan(Mode::Dev, 2.0);
    cluster.settings[0].threads.client = Some(3);
    cluster.settings[1].threads.client = Some(0);
    cluster.settings[0].threads.shard = Some(3);
    cluster.settings[1].threads.shard = Some(0);
    cluster.launch().await
}

#[tokio::test]
async fn calls_on_every_thread_apply_once_and_watchers_on_every_thread_see_them() {
    let cluster = launch().await;
    let nodes = [cluster.client(0), cluster.client(1)];
    nodes[0].add("c@a", 0).await;
    assert_eq!(join_all(nodes.iter().map(|it| it.metric("roost_workers"))).await, [3.0, 0.0]);
    let each_connection = || nodes.iter().cycle().take(CONNECTIONS);
    let watch = async |node: &Client| Events::open(&node.over_http2(), "c@a/total").await;
    let watchers = join_all(each_connection().map(watch)).await;
    let writers = join_all(each_connection().map(|node| Socket::open(node, ""))).await;

    let write = async |mut writer: Socket| {
        let mut totals = Vec::new();
        for _ in 0..ROUNDS {
            for id in 0..IN_FLIGHT {
                writer.send(id, "call", "add", json!({ "amount": 1 })).await;
            }
            for _ in 0..IN_FLIGHT {
                totals.push(writer.next().await["result"].as_u64().unwrap());
            }
        }
        totals
    };
    let mut totals = join_all(writers.into_iter().map(write)).await.concat();

    totals.sort_unstable();
    assert!(totals.iter().copied().eq(1..=totals.len() as u64), "a write was lost or repeated");
    for mut watcher in watchers {
        while watcher.next().await.unwrap()["result"] != totals.len() {}
    }
}

#[tokio::test]
async fn a_handler_that_hangs_holds_up_no_other_cold_object() {
    let cluster = launch().await;
    let owner = cluster.client(0);
    owner.add("c@a", 0).await;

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

#[tokio::test]
async fn a_shard_thread_that_hangs_is_replaced_and_its_other_objects_are_served() {
    let cluster = launch().await;
    let owner = cluster.client(0).over_http2();
    let bystanders = Vec::from_iter((0..20).map(|number| format!("bystander{number}@a")));
    let add_to_all = async || join_all(bystanders.iter().map(|id| owner.add(id, 1))).await;
    assert_eq!(add_to_all().await, [1; 20]);

    let hang =
        async |number| owner.call(&format!("h{number}@a/hang_on_a_shard_thread"), "{}").await;
    let bursts = async {
        loop {
            join_all((0..IN_FLIGHT).map(hang)).await;
        }
    };
    let stuck = r#"roost_slow_threads{class="counter",method="hang_on_a_shard_thread"}"#;
    tokio::select! {
        _ = bursts => {}
        () = eventually("a turn hangs", async || cluster.metric(stuck).await > 0.0) => {}
    }
    assert_eq!(add_to_all().await, [2; 20]);
}

#[tokio::test]
async fn a_snapshot_read_is_answered_though_a_slow_write_of_its_round_has_its_thread_replaced() {
    let mut cluster = Cluster::plan(Mode::Dev, 2.0);
    (cluster.settings[0].threads.client, cluster.settings[0].threads.shard) = (Some(0), Some(1));
    let cluster = cluster.launch().await;
    let owner = cluster.client(0);
    owner.add("c@a", 7).await;
    owner.add("slow@a", 0).await;

    // One write to the socket makes them one round.
    let commands = [
        json!({ "id": 1, "op": "call", "class": "counter", "object": "slow@a", "method": "stall", "args": { "millis": 500 } }),
        json!({ "id": 2, "op": "call", "class": "counter", "object": "c@a", "method": "total", "read": "snapshot" }),
    ];
    let mut socket = Socket::open(&owner, "").await;
    socket.send_together(&commands).await;
    let answers = [socket.next().await, socket.next().await];
    let read = answers.iter().find(|answer| answer["id"] == 2).unwrap();
    assert_eq!(read["result"], 7, "{read}");
}

#[tokio::test]
async fn writes_that_race_an_objects_first_turn_each_apply_once() {
    let cluster = launch().await;
    let owner = cluster.client(0);
    owner.add("c@a", 0).await;

    for number in 0..100 {
        let id = format!("cold{number}@a");
        let mut totals = join_all([1; 4].map(|amount| owner.add(&id, amount))).await;
        totals.sort_unstable();
        assert_eq!(totals, [1, 2, 3, 4], "{id}");
    }
}
