//! Where a secret is kept, and where it is not.

use std::process::Command;

use crate::deployment::Cluster;

const VALUE: &str = "sk-7Qx2Lm9Vt4Zr8Bn";

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_restore_brings_secrets_back() {
    let (cluster, restored) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let file = cluster.path("export").display().to_string();
    cluster.set_secret("default", "CARD_KEY", VALUE).await;
    assert!(cluster.run(&["secret", "list"]).await.unwrap().contains("CARD_KEY"));
    cluster.run(&["export", &file]).await.unwrap();
    restored.run(&["import", &file]).await.unwrap();
    let listed = restored.run(&["secret", "list"]).await.unwrap();
    tokio::join!(cluster.stop(), restored.stop());
    assert!(listed.contains("CARD_KEY"), "KNOWN BUG: it must be set again");
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_no_disk_has_a_secret_in_plain_text() {
    let cluster = Cluster::start(&[]).await;
    cluster.set_secret("default", "CARD_KEY", VALUE).await;
    let folders = cluster.nodes.iter().map(|node| cluster.path(&node.name));
    let found = Command::new("grep").args(["-rqF", VALUE]).args(folders).status().unwrap();
    cluster.stop().await;
    assert!(!found.success(), "KNOWN BUG: a node's folder has it");
}
