//! What the Rust client is given as arguments is what a read-only method gets.

use roost_client::{Client, Error, Object, Protocol};
use serde_json::{Value, json};

use crate::cluster::Cluster;

fn clients(cluster: &Cluster) -> [Client; 3] {
    let builder = Client::builder([format!("http://{}", cluster.settings[0].listen)]);
    [Protocol::Http1, Protocol::Http2, Protocol::WebSocket]
        .map(|protocol| builder.clone().protocol(protocol).build().unwrap())
}

/// The answers to a read, a snapshot read and a watch.
async fn read(object: Object<'_>, method: &str, args: &Value) -> [Result<Value, Error>; 3] {
    let watched = async { object.watch(method, args)?.next().await };
    [object.read(method, args).await, object.snapshot(method, args).await, watched.await]
        .map(|reply| Ok(reply?.result))
}

fn long_text() -> String {
    "é ".repeat(50_000)
}

#[tokio::test]
async fn any_arguments_reach_a_read_only_method_as_they_were_given() {
    let cluster = Cluster::start().await;
    let texts = ["123", "null", "true", "[1]", "\"quoted\"", "", " 1", "a&b=c+d%20#\n"];
    let texts = texts.map(String::from).into_iter().chain([long_text()]);
    let others = [json!(null), json!(u64::MAX), json!(0.1 + 0.2), json!({"a": [null, "1"]})];
    let values: Vec<_> = texts.map(Value::from).chain(others).collect();
    for client in clients(&cluster) {
        for (value, access_token) in values.iter().zip([None, Some(7)].iter().cycle()) {
            let args = json!({"any": value, "text": value.as_str(), "access_token": access_token});
            for echo in read(client.object("counter", "c"), "echo", &args).await {
                assert_eq!(echo.unwrap(), args);
            }
        }
    }
}

#[tokio::test]
async fn a_read_is_refused_if_it_is_mistyped_or_would_write() {
    let cluster = Cluster::start().await;
    let calls = [
        ("echo", json!({"any": 1, "text": 1}), "bad_arguments"),
        ("echo", json!({"any": 1, "access_token": "1"}), "bad_arguments"),
        ("echo", json!({"any": 1, "unknown": null}), "bad_arguments"),
        ("write_note", json!({"note": 1}), "not_read_only"),
        ("write_note", json!({"note": long_text()}), "not_read_only"),
    ];
    for client in clients(&cluster) {
        for (method, args, code) in &calls {
            for answer in read(client.object("counter", "c"), method, args).await {
                assert_eq!(answer.unwrap_err().problem().unwrap().code, *code);
            }
        }
    }
}
