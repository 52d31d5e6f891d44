//! Changes a tenant's app, with no more rights than its deployer has.

use std::time::{Duration, Instant};

use anyhow::Result;
use roost_client::Method;
use roost_config::AppChange;
use roost_core::ids::NodeId;
use roost_node::admin::apps;
use roost_node::exec::releases::ReleaseReport;

use crate::remote::Remote;

const SWITCHES_WITHIN: Duration = Duration::from_secs(20);

/// Records the change, and waits for every node that answers. Returns those that do not serve it yet.
pub async fn make(remote: &mut Remote, tenant: &str, change: AppChange) -> Result<Vec<NodeId>> {
    record(remote, tenant, change).await?;
    Ok(nodes_behind(remote, tenant, remote.config.nodes().collect()).await)
}

pub async fn record(remote: &mut Remote, tenant: &str, change: AppChange) -> Result<()> {
    // A node knows a late copy by the same change among those that have followed this one.
    let after = remote.config.apps.get(tenant).map(|it| it.deploy).unwrap_or_default();
    let action = match change {
        AppChange::Retire(_) | AppChange::Import(_) => format!("change?{}{}", apps::AFTER, after.0),
        _ => "change".to_owned(),
    };
    let app = super::ask(remote, tenant, &action, &change).await?;
    remote.config.apps.insert(tenant.into(), app);
    Ok(())
}

/// Waits for the given nodes to serve the app's last change. Returns all of the cluster's that are not known to.
pub async fn nodes_behind(remote: &Remote, tenant: &str, mut waiting: Vec<NodeId>) -> Vec<NodeId> {
    let deploy = remote.config.apps.get(tenant).map(|it| it.deploy).unwrap_or_default();
    let (path, began) = (apps::path(tenant, "report"), Instant::now());
    let mut behind = Vec::from_iter(remote.config.nodes());
    while !waiting.is_empty() && began.elapsed() < SWITCHES_WITHIN {
        let asked = std::mem::take(&mut waiting);
        for (node, report) in
            remote.call_each::<ReleaseReport>(asked, Method::PUT, &path, &deploy).await
        {
            match report {
                Ok(report) if report.deploy >= deploy => behind.retain(|&it| it != node),
                Ok(_) => waiting.push(node),
                Err(_) => {}
            }
        }
    }
    behind
}
