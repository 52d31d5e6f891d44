//! The idempotency keys that release 0.1.0 stored still know their repeats.

use serde_json::value::RawValue;

use crate::harness::{Cluster, read};

/// Its export after one append to each of two logs, with the keys and arguments below.
const EXPORT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/keys-of-0.1.0.jsonl");

#[tokio::test]
async fn a_quoted_key_and_a_long_number_from_before_the_upgrade_apply_once() {
    let cluster = Cluster::dev().await;
    cluster.roost(&["import", EXPORT, "--accept", "torn-cut"]).await.ok();
    cluster.resume().await;
    let client = cluster.client("nyc1-0");
    for (id, key, args) in [
        ("quoted", r#""k1""#, r#"{"value":"a"}"#),
        ("long", "k1", r#"{"value":100000000000000000001}"#),
    ] {
        let args: &RawValue = serde_json::from_str(args).unwrap();
        let repeat = client.object("log", id).call_once::<u64>(key, "append", &args).await;
        assert_eq!(repeat.unwrap().result, 0);
        assert_eq!(read::<u64>(&client, "log", id, "length").await, 1);
    }
}
