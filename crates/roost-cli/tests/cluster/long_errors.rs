//! The whole errors that releases before 0.2.0 kept of failed effects stop no export from being imported.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use roost_core::codec;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, get, put};

/// Imports a register whose last eight effects failed, each with an error of this length.
async fn import_errors(length: usize) -> Cluster {
    let (effect, task) = (("fetch", "", 1_u32, None::<()>), (0_u64, 0_u64));
    let failed = vec![(effect, "key", 1_u32, Some("x".repeat(length)), task); 8];
    import_row(b"f", &codec::encode(&failed)).await
}

async fn import_row(row: &[u8], value: &[u8]) -> Cluster {
    let cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "r", 7).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    cluster.client("nyc1-0").object("register", "r").delete().await.unwrap();
    let [header, record, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let row = json!([STANDARD.encode(row), STANDARD.encode(value)]);
    let mut record: Value = serde_json::from_str(record).unwrap();
    record["id"] = json!("failing");
    record["rows"].as_array_mut().unwrap().push(row);
    let file = cluster.dir().join("file").display().to_string();
    std::fs::write(&file, sealed(header, &[&record.to_string()])).unwrap();
    cluster.roost(&["import", &file]).await.ok();
    cluster.resume().await;
    cluster
}

#[tokio::test]
async fn an_export_shortens_them() {
    let export = import_errors(20_000).await.roost(&["export", "-"]).await.ok();
    let record = export.lines().find(|line| line.contains("failing")).unwrap();
    assert!((8_000..20_000).contains(&record.len()), "{}", record.len());
}

#[tokio::test]
async fn so_does_the_import_of_a_file_that_has_them_whole() {
    let cluster = import_errors(2_000_000).await;
    assert_eq!(get(&cluster.client("nyc1-0"), "failing").await, 7);
    let report = cluster.roost(&["inspect", "register", "failing", "--json"]).await.json();
    assert_eq!(report["effects"].as_array().unwrap().len(), 8);
}

#[tokio::test]
async fn a_callback_keeps_its_context_and_the_start_of_its_error() {
    let outcome = Err::<(), _>(roost_sdk::Failure::effect_failed("x".repeat(14 << 20)));
    let args = json!({"order": 4711, "outcome": outcome}).to_string();
    let callback = (0_u8, None::<()>, ("on_fetched", args), 0_u32, None::<()>);
    let in_the_far_future = [&b"a"[..], &(1_u64 << 45).to_be_bytes(), &[0; 8]].concat();
    let cluster = import_row(&in_the_far_future, &codec::encode(&callback)).await;

    let export = cluster.roost(&["export", "-"]).await.ok();
    let record = export.lines().find(|line| line.contains("failing")).unwrap();
    let record: Value = serde_json::from_str(record).unwrap();
    let task = STANDARD.decode(record["rows"][0][1].as_str().unwrap()).unwrap();
    assert!(String::from_utf8_lossy(&task).contains(r#"{"order":4711,"outcome":{"Err":"#));
    assert!((60_000..70_000).contains(&task.len()), "{}", task.len());
}
