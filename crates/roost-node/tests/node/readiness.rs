//! `/readyz` tells a load balancer whether to send a node clients.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::client::Client;
use crate::cluster::{Cluster, SITES, eventually};
use crate::links::set_faults;

async fn until_it_says(client: &Client, status: u16) {
    eventually("/readyz changes", async || client.get("/readyz").await.status == status).await;
}

#[tokio::test]
async fn a_drained_node_is_not_ready_until_the_drain_is_taken_back_or_it_restarts() {
    let mut cluster = Cluster::start().await;
    let client = cluster.client(0);
    for restarts in [false, true] {
        until_it_says(&client, 200).await;
        assert_eq!(client.send("PUT", "/v1/admin/drain", "7").await.status, 200);
        assert_eq!(client.get("/readyz").await.refusal(), (503, "draining"));
        if restarts {
            assert!(cluster.stop(0).await);
            cluster.spawn(0);
            cluster.until_listening(0).await;
        } else {
            client.send("DELETE", "/v1/admin/drain", "7").await;
        }
    }
    until_it_says(&client, 200).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_is_not_ready_and_its_peers_are() {
    let cluster = Cluster::start().await;
    set_faults(&cluster, 0..5, json!({ "partition": { "from": ["e"], "to": &SITES[..4] } })).await;
    until_it_says(&cluster.client(4), 503).await;
    until_it_says(&cluster.client(0), 200).await;
}

#[tokio::test]
async fn a_node_that_keeps_pausing_serves_but_is_not_ready_and_names_its_neighbours() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let pauses = async {
        loop {
            for (signal, millis) in [(Signal::STOP, 80), (Signal::CONT, 120)] {
                cluster.signal(0, signal);
                tokio::time::sleep(Duration::from_millis(millis)).await;
            }
        }
    };
    let writes = async {
        loop {
            cluster.client(1).call("c@a/add", r#"{"amount": 1}"#).await;
        }
    };
    let is_sent_on = async || {
        let (ready, time) = (client.get("/readyz").await, client.get("/v1/time").await);
        let names = |node: usize| {
            let named = time.headers.get("roost-elsewhere").map_or("", |it| it.to_str().unwrap());
            named.split(' ').any(|url| url == cluster.config.addresses[node].url)
        };
        ready.json["code"] == "limping" && time.status == 200 && (1..5).any(names) && !names(0)
    };
    tokio::select! {
        () = eventually("it sends its clients on", is_sent_on) => {}
        () = pauses => {}
        () = writes => {}
    }
    cluster.signal(0, Signal::CONT);
}
