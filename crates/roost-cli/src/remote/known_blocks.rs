//! Reads the blocks from every node, and tells every node of a change.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use roost_client::{Error, Method};
use roost_core::ids::NodeId;
use roost_node::control::NodeReport;
use roost_node::exec::blocks::{Block, BlockList};

use super::Remote;
use crate::doubts::Doubts;

/// What the nodes that answer know of blocks.
#[derive(Default)]
pub struct KnownBlocks {
    pub list: BlockList,
    pub nodes: Vec<NodeId>,
    builds: BTreeSet<String>,
    /// Those whose release knows nothing of blocks.
    old_nodes: Vec<NodeId>,
}

impl KnownBlocks {
    pub fn of(reports: &[(NodeId, Result<NodeReport, Error>)]) -> Self {
        let mut known = Self::default();
        for (node, report) in reports {
            match report {
                Ok(NodeReport { blocks: Some(list), build, .. }) => {
                    known.list.merge(list.clone());
                    known.nodes.push(*node);
                    known.builds.insert(build.clone());
                }
                Ok(_) => known.old_nodes.push(*node),
                Err(_) => {}
            }
        }
        known
    }

    pub async fn ask(remote: &Remote) -> Result<Self> {
        let known = Self::of(&remote.reports_of(remote.config.nodes()).await);
        ensure!(!known.nodes.is_empty(), "no node that answers has a release that can block");
        Ok(known)
    }

    /// Those that any of the nodes applies.
    pub fn in_force(&self) -> Vec<Block> {
        let blocks = self.builds.iter().flat_map(|build| self.list.in_force(build));
        BTreeMap::from_iter(blocks.map(|block| (block.scope.clone(), block)))
            .into_values()
            .collect()
    }

    pub async fn tell(&self, remote: &Remote, doubts: &Doubts) -> Result<()> {
        let nodes = remote.config.nodes().filter(|node| !self.old_nodes.contains(node));
        let answers = remote.call_each::<()>(nodes, Method::PUT, "/v1/admin/blocks", &self.list);
        let (told, missed): (Vec<_>, Vec<_>) =
            answers.await.into_iter().partition(|it| it.1.is_ok());
        if let ([], [(_, Err(why)), ..]) = (&told[..], &missed[..]) {
            bail!("no node has confirmed the change: {why}");
        }
        let missed = Vec::from_iter(missed.into_iter().map(|(node, _)| node));
        let names = remote.names(&missed);
        let reason = format!("these nodes will hear of it only from their peers: {names}");
        doubts.raise_if_a_quorum(&missed, reason);
        if !self.old_nodes.is_empty() {
            let names = remote.names(&self.old_nodes);
            eprintln!("These nodes ignore blocks until they are upgraded: {names}");
        }
        Ok(())
    }
}
