//! HTTP/1.1 drops the padding of a header, so a key must mean the same without it.

use roost_core::cluster::MapChange;
use roost_node::config::{ConfigChange, Mode};
use serde_json::{Value, json};

use crate::cluster::{Cluster, eventually};
use crate::streams::Socket;
use crate::tokens::apply;

async fn add_under(socket: &mut Socket, key: &str) -> Value {
    let call = json!({
        "id": 1, "op": "call", "class": "counter", "object": "c@a", "method": "add",
        "args": {"amount": 1}, "key": key,
    });
    socket.send_text(&call.to_string()).await;
    socket.next().await
}

#[tokio::test]
async fn a_key_is_one_key_with_or_without_padding() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let mut socket = Socket::open(&client, "").await;
    for key in ["order-7  ", "\torder-7", " \"order-7\" "] {
        assert_eq!(add_under(&mut socket, key).await["result"], 1);
    }
    assert_eq!(client.with("idempotency-key", "order-7").add("c@a", 1).await, 1);
    assert_eq!(add_under(&mut socket, "\"order-7 \"").await["result"], 2, "quotes keep a space");
    assert_eq!(add_under(&mut socket, " ").await["error"]["code"], "bad_key");
}

#[tokio::test]
async fn a_padded_key_from_before_the_upgrade_still_applies_once() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    let mut map = (*plan.config.map).clone();
    map.wire_version = 4;
    plan.config.map = map.into();
    let cluster = plan.launch().await;
    let client = cluster.client(0);
    let mut socket = Socket::open(&client, "").await;
    assert_eq!(add_under(&mut socket, "old ").await["result"], 1);

    apply(&client, ConfigChange::Map(MapChange::RaiseWireVersion(5))).await;
    let mut probes = 0;
    eventually("the owner trims keys", async || {
        probes += 1;
        let padded = add_under(&mut socket, &format!("{probes} ")).await;
        padded["result"] == add_under(&mut socket, &probes.to_string()).await["result"]
    })
    .await;
    assert_eq!(add_under(&mut socket, "old ").await["result"], 1);
}
