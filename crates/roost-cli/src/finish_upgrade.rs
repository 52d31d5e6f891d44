//! `roost finish-upgrade`: puts in force the newest wire version that every node speaks.

use anyhow::{Context, Result};
use roost_client::Target;
use roost_config::ConfigChange;
use roost_core::cluster::MapChange;

use crate::output;
use crate::remote::Remote;
use crate::status::Survey;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    let mut newest = Vec::new();
    for (node, report) in remote.reports_of(remote.config.nodes()).await {
        // One that is down may come back with the earlier release, and would be shut out.
        let name = remote.name(node);
        let report = report.with_context(|| format!("{name} must answer, or be removed"))?;
        newest.push((node, report.wire.context("that release has no rolling upgrades")?.newest));
    }
    let common = newest.iter().map(|&(_, version)| version).min().context("there is no node")?;
    // One at a time, so that the ledger shows under which version each earlier change was made.
    for version in remote.config.map.wire_version + 1..=common {
        remote.propose(ConfigChange::Map(MapChange::RaiseWireVersion(version))).await?;
    }
    // Fences from before 0.2.0 came without landmarks.
    let landmarks = Survey::take(&remote).await.landmarks();
    remote.config.raise_landmarks(&landmarks);
    remote.spread_news().await?;
    let in_force = remote.config.map.wire_version;
    let (ahead, behind): (Vec<_>, Vec<_>) = newest.iter().partition(|it| it.1 > in_force);
    anyhow::ensure!(
        ahead.is_empty(),
        "wire version {in_force} stays in force until these nodes are upgraded: {}",
        remote.names(behind.iter().map(|(node, _)| node))
    );
    require_all_speak(&remote, in_force).await?;
    output::print(&format_args!("Wire version {in_force} is in force.\n"))
}

/// A node may have been rolled back since it first answered.
async fn require_all_speak(remote: &Remote, version: u16) -> Result<()> {
    let mut reports = remote.reports_of(remote.config.nodes()).await;
    reports.retain(|(_, report)| {
        report.as_ref().ok().and_then(|it| it.wire).is_none_or(|wire| wire.newest < version)
    });
    anyhow::ensure!(
        reports.is_empty(),
        "wire version {version} is in force, but these nodes have stopped or been rolled back \
         meanwhile, and on the earlier release are shut out: {}. Start them on the new one, and run this again",
        remote.names(reports.iter().map(|(node, _)| node))
    );
    Ok(())
}
