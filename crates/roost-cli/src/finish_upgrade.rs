//! `roost finish-upgrade`: puts in force the newest wire version that every node speaks.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roost_client::Target;
use roost_config::ConfigChange;
use roost_core::cluster::MapChange;

use crate::output;
use crate::remote::Remote;
use crate::status::Survey;

/// A large shard takes longer, and goes on while the command is run again.
const SEARCH_WAITED_FOR: Duration = Duration::from_secs(60);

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
        newest.push((node, report.wire.newest));
    }
    let common = newest.iter().map(|&(_, version)| version).min().context("there is no node")?;
    if remote.config.map.has_skipped_0_5() {
        wait_for_old_asks(&remote).await?;
    }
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

/// An asker knows of an ask that release 0.4.0 sent only once the receiver's shard has found it.
async fn wait_for_old_asks(remote: &Remote) -> Result<()> {
    let (began, mut all, mut searched) = (Instant::now(), BTreeSet::new(), BTreeSet::new());
    loop {
        let reports = remote.reports_of(remote.config.nodes()).await;
        for report in reports.into_iter().filter_map(|(_, report)| report.ok()) {
            let founded = report.status.shards.iter().filter(|it| it.last.0 > 0);
            all.extend(founded.map(|it| it.shard));
            searched.extend(report.shards_with_no_old_asks);
        }
        let left = all.difference(&searched).count();
        if left == 0 && !all.is_empty() {
            return Ok(());
        }
        anyhow::ensure!(
            began.elapsed() < SEARCH_WAITED_FOR,
            "nothing was changed, since {left} shards are stopped or have yet to find the asks that an \
             earlier release sent. See `roost status`, and run this again"
        );
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// A node may have been rolled back since it first answered.
async fn require_all_speak(remote: &Remote, version: u16) -> Result<()> {
    let mut reports = remote.reports_of(remote.config.nodes()).await;
    reports.retain(|(_, report)| report.as_ref().ok().is_none_or(|it| it.wire.newest < version));
    anyhow::ensure!(
        reports.is_empty(),
        "wire version {version} is in force, but these nodes have stopped or been rolled back \
         meanwhile, and on the earlier release are shut out: {}. Start them on the new one, and run this again",
        remote.names(reports.iter().map(|(node, _)| node))
    );
    Ok(())
}
