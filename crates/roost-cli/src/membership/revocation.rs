//! Shuts out nodes that cannot be fenced yet, since stopped shards may need their disks.
//!
//! A fence is for good. This only revokes their keys, so `roost certs reissue` can bring a disk back.

use std::fmt;
use std::time::SystemTime;

use anyhow::{Context, Result};
use roost_config::ConfigChange;
use roost_core::ids::NodeId;
use roost_core::time::Timestamp;

use crate::remote::Remote;
use crate::status::Survey;

#[derive(Debug)]
pub struct Revoked {
    names: String,
    unaware: String,
}

impl fmt::Display for Revoked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { names, unaware } = self;
        write!(f, "the removal is not finished, but the certificates of {names} are revoked")?;
        if !unaware.is_empty() {
            write!(f, ", except at these nodes until they hear of it: {unaware}")?;
        }
        write!(f, ". To start one again, first run `roost certs reissue` on its folder")
    }
}

/// A node that answers is still in the operator's hands, and keeps its place until it can be fenced.
pub async fn revoke_silent(
    remote: &mut Remote,
    survey: &Survey,
    nodes: &[NodeId],
) -> Result<Option<Revoked>> {
    let is_silent = |node: &NodeId| survey.answers().all(|(other, _)| other != *node);
    let nodes = Vec::from_iter(nodes.iter().copied().filter(is_silent));
    if nodes.is_empty() {
        return Ok(None);
    }
    // Certificates are dated by the operator's clock too, and not by the cluster's.
    let before = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed()?;
    let revocation = ConfigChange::VoidCertificates { nodes: nodes.clone(), before };
    remote.propose(revocation).await.context("they could not be revoked")?;
    let mut unaware = remote.spread_news().await?;
    unaware.retain(|node| !nodes.contains(node));
    Ok(Some(Revoked { names: remote.names(&nodes), unaware: remote.names(&unaware) }))
}
