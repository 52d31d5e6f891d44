//! `cluster.json`: the list of nodes by which `--dir` finds a cluster.

use std::path::Path;

use anyhow::Result;
use roost_client::{Node, Target};
use roost_config::{ClusterConfig, files};

pub const FILE: &str = "cluster.json";

/// The nodes that are not gone.
pub fn of(config: &ClusterConfig) -> Vec<Node> {
    let entry = |node| Node {
        name: config.map.node(node).name.clone(),
        site: config.map.site_of(node).name.clone(),
        url: config.addresses_of(node).url.clone(),
        process: None,
    };
    config.nodes().map(entry).collect()
}

pub fn write(dir: &Path, nodes: &[Node]) -> Result<()> {
    let listing = serde_json::to_string_pretty(&serde_json::json!({ "nodes": nodes }))?;
    files::write(&dir.join(FILE), listing + "\n")
}

/// Brings it in line with the configuration, keeping what it says of processes.
pub async fn update(dir: &Path, config: &ClusterConfig) -> Result<()> {
    let old = Target::dev(dir).discover().await?.nodes;
    let mut nodes = of(config);
    for node in &mut nodes {
        node.process = old.iter().find(|it| it.name == node.name).and_then(|it| it.process.clone());
    }
    write(dir, &nodes)
}
