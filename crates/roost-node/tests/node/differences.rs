//! Clients that ask are sent only what has changed in a large answer.

use roost_client::Protocol;
use serde_json::{Value, json};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::streams::{Events, Socket};

/// Returns the version.
async fn write(client: &Client, note: &Value) -> u64 {
    let reply = client.call("c@a/write_note", json!({ "note": note }).to_string()).await;
    reply.json["version"].as_u64().unwrap()
}

#[tokio::test]
async fn only_those_who_ask_get_differences() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let chart = |seat| format!("{}h{}", ".".repeat(seat), ".".repeat(9_999 - seat));
    write(&client, &chart(0).into()).await;
    let mut plain = Events::open(&client, "c@a/note").await;
    let mut events = Events::accepting(&client, "c@a/note", "; differences=on").await;
    let mut sockets =
        [Socket::open(&client, "").await, Socket::open(&client, "?differences=on").await];
    for socket in &mut sockets {
        socket.send(1, "watch", "note", Value::Null).await;
        assert_eq!(socket.next().await["result"], chart(0));
    }
    assert_eq!(plain.next().await, events.next().await);

    let version = write(&client, &chart(5_000).into()).await;
    let edits = r#"[[1,-1,".",4999,-1,"h"]]"#;
    let data = format!(r#"{{"edits":{edits},"version":{version}}}"#);
    let event = format!("id: {version}\nevent: difference\ndata: {data}\n\n");
    assert_eq!(events.next_block().await, Some(event));
    let edits: Value = serde_json::from_str(edits).unwrap();
    assert_eq!(sockets[1].next().await, json!({ "id": 1, "edits": edits, "version": version }));
    assert_eq!(sockets[0].next().await["result"], chart(5_000));
    assert_eq!(plain.next().await.unwrap()["result"], chart(5_000));
}

#[tokio::test]
async fn rust_watches_make_each_answer_whole_again() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let item = |nth: u64| json!({ "number": u64::MAX - nth, "text": format!("\"é{nth}💺\n") });
    let mut items = Vec::from_iter((0..40).map(item));
    let mut written = std::collections::BTreeMap::from([(0, Value::Null)]);
    let mut watches = [Protocol::Http1, Protocol::Http2, Protocol::WebSocket].map(|protocol| {
        let gateway = cluster.config.addresses[1].url.clone();
        let client = roost_client::Client::builder([gateway]).protocol(protocol).build().unwrap();
        client.object("counter", "c@a").watch::<Value>("note", &()).unwrap()
    });
    let mut random = fastrand::Rng::with_seed(7);
    for round in 40..70 {
        match round % 10 {
            0 => items.reverse(),
            1..4 => drop(items.remove(random.usize(..items.len()))),
            _ => items.insert(random.usize(..items.len()), item(round)),
        }
        let version = write(&client, &json!(items)).await;
        written.insert(version, json!(items));
        for watch in &mut watches {
            loop {
                let reply = watch.next().await.unwrap();
                assert_eq!(reply.result, *written.range(..=reply.version).next_back().unwrap().1);
                if reply.version == version {
                    break;
                }
            }
        }
    }
    assert!(watches.iter().all(|watch| watch.reconnects() == 0), "a difference did not fit");
}
