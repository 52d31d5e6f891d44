//! Replacing the authority beside another run of the command, or a node that is down.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Cluster, NYC, put};

/// Two runs of `certs new-authority` overlap, which they do in most rounds.
#[tokio::test]
async fn the_operators_file_trusts_the_authority_that_will_renew() {
    let cluster = Cluster::production().await;
    let read = |file| fs::read_to_string(cluster.dir().join("operator").join(file)).unwrap();
    let run = async || cluster.roost(&["certs", "new-authority"]).await.failure();
    for _ in 0..60 {
        let failures = tokio::join!(run(), run());
        assert!(failures.0.is_none() || failures.1.is_none(), "{failures:?}");
        let is_trusted = read("trusted.pem").contains(&read("authority.crt"));
        assert!(is_trusted, "`certs renew` would now lock every client out");
    }
}

#[tokio::test]
async fn renew_refuses_an_authority_that_clients_were_never_given() {
    let cluster = Cluster::production().await;
    let file = cluster.dir().join("operator/trusted.pem");
    let old = fs::read(&file).unwrap();
    let client = cluster.client("nyc1-0");
    cluster.roost(&["certs", "new-authority"]).await.ok();
    fs::write(&file, old).unwrap();

    let refusal = cluster.roost(&["certs", "renew"]).await.error();
    assert!(refusal.contains("give it to the cluster's clients"), "{refusal}");
    put(&client, "r", 1).await;
    cluster.roost(&["certs", "renew"]).await.ok();
    put(&cluster.client("nyc1-0"), "r", 2).await;
}

#[tokio::test]
async fn a_node_that_missed_new_authorities_gets_a_certificate_and_rejoins() {
    let mut cluster = Cluster::production().await;
    cluster.end(&["nyc5-0"], Signal::TERM).await;
    for _ in 0..2 {
        cluster.roost(&["certs", "new-authority"]).await.ok();
    }
    assert!(cluster.roost(&["certs", "renew"]).await.error().contains("nyc5-0"));

    let folder = cluster.dir().join("nyc5-0");
    fs::remove_file(folder.join("node.crt")).unwrap();
    cluster.roost(&["certs", "reissue", folder.to_str().unwrap()]).await.ok();
    cluster.start(&["nyc5-0"]);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["certs", "renew"]).await.ok();
    put(&cluster.client("nyc5-0"), "r", 1).await;
    assert!(!cluster.dir().join("operator/earlier-authorities").exists());
}
