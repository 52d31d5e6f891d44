//! Nodes that are known by names.

use std::fs;

use roost_node::config::Settings;

use crate::harness::Cluster;

/// The nodes are known by names, which may have only IPv6 addresses. None is looked up or started.
#[tokio::test]
async fn a_node_that_is_known_by_a_name_listens_on_ipv6_too() {
    let (mut lists, mut cluster) = (Cluster::empty(), Cluster::empty());
    lists.init().await;
    let nodes = lists.dir().join("nodes.txt");
    let named = fs::read_to_string(&nodes).unwrap().replace("127.0.0.1", "roost.test");
    fs::write(nodes, named).unwrap();
    cluster.init_from(lists.dir()).await;
    let address = Settings::load(&cluster.dir().join("nyc1-0")).unwrap().peer_listen;
    assert!(address.is_ipv6(), "it listens only on {address}");
}
