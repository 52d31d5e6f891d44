//! What is read is what the node holds.

use std::collections::BTreeMap;
use std::process::Command;

use roost_client::{Error, Method};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::scripted::{ENDLESS, Gateway, success};

fn nested(depth: usize) -> String {
    format!(r#"{}"]\"]"{}"#, r#"{"a":"#.repeat(depth), "}".repeat(depth))
}

fn reply_of(result: &str) -> String {
    format!(r#"{{"result":{result},"version":1}}"#)
}

/// Reading a double here would prove nothing, since other crates of the workspace turn the feature
/// on for all. So this asks what a program gets that depends on the client alone.
#[test]
fn doubles_are_exact_without_the_rest_of_the_workspace() {
    let arguments = "tree --offline --locked -p roost-client -e normal --prefix none -f {p}:{f}";
    let tree = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let serde_json = tree.lines().find(|line| line.starts_with("serde_json ")).unwrap();
    assert!(serde_json.contains("float_roundtrip"), "{serde_json}");
}

#[tokio::test]
async fn a_result_that_wraps_the_deepest_value_can_be_read() {
    for result in [nested(128), nested(255)] {
        let event = (ENDLESS, format!("data: {}\n\n", reply_of(&result)));
        let script = vec![(200, reply_of(&result)), (200, result.clone()), event];
        let client = Gateway::start(script).await.client();
        let log = client.object("log", "l");
        let read = log.read::<Value>("read", &()).await.unwrap().result;
        let requested = client.request::<Value>(Method::GET, "/log", &()).await.unwrap();
        let watched = log.watch::<Value>("read", &()).unwrap().next().await.unwrap().result;
        assert_eq!([read, requested, watched].map(|it| it.to_string()), [result.as_str(); 3]);
    }
}

#[tokio::test]
async fn a_result_too_deep_for_the_stack_is_an_error_unless_it_is_read_as_text() {
    let result = nested(100_000);
    let client = Gateway::start(vec![(200, reply_of(&result))]).await.client();
    let log = client.object("log", "l");
    assert!(matches!(log.read::<Value>("read", &()).await, Err(Error::BadReply(_))));
    assert_eq!(log.read::<Box<RawValue>>("read", &()).await.unwrap().result.get(), result);
}

#[tokio::test]
async fn a_write_whose_result_is_of_another_type_still_counts_in_the_session() {
    let gateway = Gateway::start(vec![success(9)]).await;
    let client = gateway.client();
    client.object("cart", "c").call::<u64>("add", &()).await.unwrap_err();
    client.object("cart", "c").snapshot::<()>("items", &()).await.unwrap();
    assert_eq!(gateway.headers("roost-min-version"), ["", "9"]);
}

#[tokio::test]
async fn a_number_that_json_would_turn_into_null_is_refused_unsent() {
    let gateway = Gateway::start(vec![success(1)]).await;
    let client = gateway.client();
    for (value, is_sent) in [(Some(f64::NAN), false), (Some(f64::INFINITY), false), (None, true)] {
        let args = BTreeMap::from([("value", value)]);
        assert_eq!(client.object("register", "r").call::<()>("put", &args).await.is_ok(), is_sent);
    }
    assert_eq!(gateway.writes().len(), 1);
}

async fn read_as<R: DeserializeOwned>(result: &str) -> Result<R, Error> {
    let client = Gateway::start(vec![(200, reply_of(result))]).await.client();
    Ok(client.object("register", "r").read("get", &()).await?.result)
}

#[derive(Debug, Deserialize)]
enum Entry {
    Priced { total: u128, rate: f64, note: Option<Value> },
}

#[tokio::test]
async fn a_value_refuses_a_number_that_it_would_round() {
    for number in ["0.1234567890123456789012", "18446744073709551617", "-1e-400"] {
        let result = format!(r#"{{"a\\":["\"",{number}]}}"#);
        assert!(matches!(read_as::<Value>(&result).await, Err(Error::BadReply(_))), "{number}");
        assert_eq!(read_as::<Box<RawValue>>(&result).await.unwrap().get(), result);
        let entry = format!(r#"{{"Priced":{{"total":1,"rate":1,"note":{number}}}}}"#);
        assert!(matches!(read_as::<Entry>(&entry).await, Err(Error::BadReply(_))), "{number}");
    }
}

#[tokio::test]
async fn long_numbers_are_read_wherever_they_are_kept_or_a_double_is_asked_for() {
    let note = r#"[0.30000000000000004,0.500000000000000000000,1E2,"0.50000000000000000000001"]"#;
    let members = r#""total":18446744073709551617,"rate":0.250000000000000000000001"#;
    let entry = format!(r#"{{"Priced":{{{members},"note":{note}}}}}"#);
    let Entry::Priced { total, rate, note: read } = read_as(&entry).await.unwrap();
    assert_eq!((total, rate.to_string().as_str()), ((1 << 64) + 1, "0.25"));
    assert_eq!(read, note.parse().ok());
}
