//! Where a watch begins, and what its first answer says of whether it has.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::{Cluster, SITES, eventually};
use crate::links::set_faults;
use crate::streams::Socket;

/// Only ends a test that would otherwise hang.
const AT_LAST: Duration = Duration::from_secs(60);

async fn watch(socket: &mut Socket, member: &str, version: u64) {
    let mut command =
        json!({ "id": 1, "op": "watch", "class": "counter", "object": "c@a", "method": "total" });
    command[member] = version.into();
    socket.send_text(&command.to_string()).await;
}

/// Returns the version, once a watch of it has begun at the last node, which others then share.
async fn watched_version(cluster: &Cluster) -> (Socket, u64) {
    cluster.client(0).add("c@a", 1).await;
    let mut socket = Socket::open(&cluster.client(4), "").await;
    socket.send(1, "watch", "total", Value::Null).await;
    loop {
        let update = socket.next().await;
        if update["result"] == 1 {
            return (socket, update["version"].as_u64().unwrap());
        }
    }
}

#[tokio::test]
async fn a_resumed_socket_watch_whose_first_answer_is_a_stall_has_ended() {
    let cluster = Cluster::start().await;
    let ((_first, version), gateway) = (watched_version(&cluster).await, cluster.client(4));
    let watchers = async || gateway.metric("roost_watchers").await;
    let mut resumed = Socket::open(&gateway, "").await;
    watch(&mut resumed, "after", version + 1).await;
    eventually("it has begun", async || watchers().await == 2.0).await;

    set_faults(&cluster, 0..5, json!({ "partition": { "from": ["e"], "to": &SITES[..4] } })).await;
    assert_eq!(timeout(AT_LAST, resumed.next()).await.unwrap()["error"]["code"], "unavailable");
    eventually("only the first is left", async || watchers().await == 1.0).await;
}

#[tokio::test]
async fn a_socket_watch_shows_nothing_below_its_min_version() {
    let cluster = Cluster::start().await;
    let ((_first, version), gateway) = (watched_version(&cluster).await, cluster.client(4));
    let mut socket = Socket::open(&gateway, "").await;
    watch(&mut socket, "min_version", version + 1).await;
    eventually("it has begun", async || gateway.metric("roost_watchers").await == 2.0).await;
    cluster.client(0).add("c@a", 1).await;
    assert_eq!(socket.next().await["result"], 2);
}

#[tokio::test]
async fn a_resumed_socket_watch_gets_the_present_answer_once() {
    let cluster = Cluster::start().await;
    let (_first, version) = watched_version(&cluster).await;
    let mut resumed = Socket::open(&cluster.client(4), "").await;
    watch(&mut resumed, "after", version).await;
    assert_eq!(timeout(AT_LAST, resumed.next()).await.unwrap()["version"], version);
    cluster.client(0).add("c@a", 1).await;
    assert_eq!(resumed.next().await["result"], 2);
}
