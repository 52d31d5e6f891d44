//! A node that is rolled back while an upgrade is being finished.

use roost_config::{ConfigChange, Mode};
use roost_core::cluster::MapChange;
use roost_core::codec::WIRE_VERSION;

use crate::cluster::Cluster;
use crate::tokens::{Signer, apply, bearing};

// These are the steps of `roost finish-upgrade`, with the node stopped between them.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_no_version_is_raised_past_a_node_that_has_stopped_since_it_answered() {
    let (mut plan, signer) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![signer.public_key(None)];
    std::sync::Arc::make_mut(&mut plan.config.map).wire_version = WIRE_VERSION - 1;
    let mut cluster = plan.launch().await;
    let token = signer.sign("admin", "ada", "default", 600);
    let [admin, last] = [0, 4].map(|node| bearing(&cluster.client(node), &token));
    assert_eq!(last.get("/v1/admin/node").await.json["wire"]["newest"], WIRE_VERSION);
    cluster.stop(4).await;
    apply(&admin, ConfigChange::Map(MapChange::RaiseWireVersion(WIRE_VERSION))).await;
    let in_force = admin.get("/v1/admin/charter").await.json["map"]["wire_version"].as_u64();
    assert!(in_force.unwrap() < WIRE_VERSION.into(), "KNOWN BUG: its last release is now shut out");
}
