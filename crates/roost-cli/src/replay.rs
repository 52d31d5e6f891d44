//! Replays the log of a node that is not running, so that a command can read its rows.

use std::sync::Arc;

use anyhow::Result;
use roost_config::ClusterConfig;
use roost_core::ids::{ClusterId, Incarnation, NodeId};
use roost_core::storage::Disk;
use roost_core::{Node, Start};
use roost_sdk::App;

/// Nothing that the node would send or write is taken from it.
pub fn replay(config: &ClusterConfig, me: NodeId, disk: Disk, app: Arc<App>) -> Result<Node> {
    Ok(Node::start(Start {
        cluster: ClusterId::of(&config.id),
        me,
        incarnation: Incarnation(0),
        map: Arc::clone(&config.map),
        classes: app,
        disk,
        now: Default::default(),
    })?)
}
