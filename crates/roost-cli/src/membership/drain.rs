//! `roost drain`: has a node hand over all that it leads, so that stopping it delays no request.
//! It fails if stopping the node would stop a shard.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use roost_client::{Method, Target};
use roost_core::ids::NodeId;
use roost_node::admin::NodeReport;

use crate::remote::Remote;
use crate::status::Survey;

const PATIENCE: Duration = Duration::from_secs(60);

/// Long enough for an election or a handover to end, and for a node that just started to count.
const SETTLING: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// It stays drained until it next starts
    node: String,
}

pub async fn run(args: Args) -> Result<()> {
    let mut remote = Remote::connect(args.target).await?;
    let node = remote.node_named(&args.node)?;
    require_dispensable(&mut remote, node).await?;
    hand_over(&remote, node).await?;
    // Another node may have failed meanwhile. And of two drains at once, one now sees the other.
    let still_so = require_dispensable(&mut remote, node).await;
    still_so.with_context(|| format!("{} is drained, but do not stop it yet", args.node))?;
    println!("{} leads nothing, and may be stopped.", args.node);
    Ok(())
}

async fn require_dispensable(remote: &mut Remote, node: NodeId) -> Result<()> {
    let began = Instant::now();
    loop {
        let survey = Survey::take_afresh(remote).await;
        match objection(remote, &survey, node) {
            None => return Ok(()),
            Some(why) if began.elapsed() >= SETTLING => bail!(why),
            Some(_) => tokio::time::sleep(SETTLING / 20).await,
        }
    }
}

/// Why the node must not stop. Nodes that are already drained count as stopped, since their
/// operator was told that they may be.
fn objection(remote: &Remote, survey: &Survey, node: NodeId) -> Option<String> {
    let drained =
        survey.reports.iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| it.status.draining));
    let stopped: Vec<_> = drained.map(|&(drained, _)| drained).chain([node]).collect();
    let mut shards = survey.shards.iter().filter(|(_, view)| view.members.contains(&node));
    let (shard, view) = shards.find(|(_, view)| !view.serves_without(&stopped))?;
    let name = remote.name(node);
    if !view.serving {
        return Some(format!(
            "shard {shard} does not serve, and needs {name} to recover; `roost status` says more"
        ));
    }
    let is_out = |it: &&NodeId| **it != node && (stopped.contains(it) || !view.copies.contains(it));
    let mut out: Vec<_> = view.members.iter().filter(is_out).collect();
    out.sort();
    Some(format!(
        "stopping {name} would stop shard {shard}, since {} are down, behind or drained. Start or \
         restart those first, and wait until `roost status` shows them up",
        remote.names(out)
    ))
}

/// Returns once the node leads nothing, and no request passes through it.
pub async fn hand_over(remote: &Remote, node: NodeId) -> Result<()> {
    let name = remote.name(node);
    let client = remote.client_of(node).patience(Duration::from_secs(5)).build()?;
    let began = Instant::now();
    loop {
        let report = client.request::<NodeReport>(Method::PUT, "/v1/admin/drain", &()).await;
        if report.with_context(|| format!("cannot drain {name}"))?.drained {
            return Ok(());
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "{name} still leads shards that no other member can take; `roost status` says why"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
