//! HTTP/1.1 drops the padding of a header, so a key must mean the same without it.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::streams::Socket;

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
