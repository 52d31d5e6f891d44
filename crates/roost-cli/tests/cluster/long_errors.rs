//! The whole errors that releases before 0.2.0 kept of failed effects stop no export from being imported.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use roost_core::codec;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, get, put};

/// Imports a register whose last eight effects failed, each with an error of this length.
async fn import_errors(length: usize) -> Cluster {
    let cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "r", 7).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    cluster.client("nyc1-0").object("register", "r").delete().await.unwrap();
    let [header, record, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let (effect, task) = (("fetch", "", 1_u32, None::<()>), (0_u64, 0_u64));
    let failed = vec![(effect, "key", 1_u32, Some("x".repeat(length)), task); 8];
    let row = json!([STANDARD.encode("f"), STANDARD.encode(codec::encode(&failed))]);
    let mut record: Value = serde_json::from_str(record).unwrap();
    record["id"] = json!("failing");
    record["rows"].as_array_mut().unwrap().push(row);
    let file = cluster.dir().join("file").display().to_string();
    std::fs::write(&file, sealed(header, &[&record.to_string()])).unwrap();
    cluster.roost(&["import", &file]).await.ok();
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
