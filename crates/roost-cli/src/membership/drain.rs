//! `roost drain`: has a node hand over all that it leads, so that stopping it delays no request.
//! It fails if stopping the node would stop a shard, and then leaves the node as it found it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use roost_client::{Method, Target};
use roost_core::ids::NodeId;
use roost_node::admin::addressed_to;
use roost_node::control::NodeReport;

use crate::remote::Remote;
use crate::status::Survey;

const PATH: &str = "/v1/admin/drain";
const PATIENCE: Duration = Duration::from_secs(60);
const REQUEST_PATIENCE: Duration = Duration::from_secs(5);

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
    ensure!(remote.config.admits(node), "{} was removed or declared lost", args.node);
    require_dispensable(&mut remote, node).await?;
    let run = fastrand::u64(..);
    let outcome = async {
        hand_over(&remote, node, run).await?;
        // Another node may have failed meanwhile. And of two drains at once, one now sees the other.
        require_dispensable(&mut remote, node).await
    };
    if let Err(why) = outcome.await {
        if undrain(&remote, node, run).await.is_err() {
            return Err(why.context(format!("{} may be drained, but do not stop it", args.node)));
        }
        return Err(why);
    }
    println!("{} leads nothing, and may be stopped.", args.node);
    Ok(())
}

async fn require_dispensable(remote: &mut Remote, node: NodeId) -> Result<()> {
    let began = Instant::now();
    loop {
        let survey = Survey::take_afresh(remote).await;
        // If two drains block each other, that of the node with the higher id gives up first.
        let is_under_way = drained(&survey).any(|it| it == node);
        let rivals = drained(&survey).filter(|&it| is_under_way && it > node).count() as u32;
        match objection(remote, &survey, node) {
            None => return Ok(()),
            Some(why) if began.elapsed() >= SETTLING * (1 + 2 * rivals) => bail!(why),
            Some(_) => tokio::time::sleep(SETTLING / 20).await,
        }
    }
}

fn drained(survey: &Survey) -> impl Iterator<Item = NodeId> {
    let reports = survey.reports.iter();
    reports.filter(|(_, it)| it.as_ref().is_ok_and(|it| it.status.draining)).map(|&(node, _)| node)
}

/// Why the node must not stop. Nodes that are already drained count as stopped, since their
/// operator was told that they may be.
fn objection(remote: &Remote, survey: &Survey, node: NodeId) -> Option<String> {
    let stopped: Vec<_> = drained(survey).chain([node]).collect();
    let mut shards = survey.shards.iter().filter(|(_, view)| view.members.contains(&node));
    let (shard, view) = shards.find(|(_, view)| !view.serves_without(&stopped))?;
    let name = remote.name(node);
    if !view.serving {
        let is_silent = |it: &&NodeId| survey.answers().all(|(other, _)| other != **it);
        let mut silent: Vec<_> = view.members.iter().filter(is_silent).collect();
        silent.sort();
        let absence = match silent.is_empty() {
            true => String::new(),
            false => format!(", with no answer from {}", remote.names(silent)),
        };
        return Some(format!(
            "shard {shard} does not serve{absence}, and needs {name} to recover; `roost status` says more"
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

/// The node stays drained if another run has asked for that too.
async fn undrain(remote: &Remote, node: NodeId, run: u64) -> Result<NodeReport> {
    let client = remote.client_of(node).patience(REQUEST_PATIENCE).build()?;
    Ok(client.request(Method::DELETE, &addressed_to(node, PATH), &run).await?)
}

/// Returns once the node leads nothing, and no request passes through it.
pub async fn hand_over(remote: &Remote, node: NodeId, run: u64) -> Result<()> {
    let name = remote.name(node);
    let client = remote.client_of(node).patience(REQUEST_PATIENCE).build()?;
    let began = Instant::now();
    loop {
        let report =
            client.request::<NodeReport>(Method::PUT, &addressed_to(node, PATH), &run).await;
        let report = report.with_context(|| format!("cannot drain {name}"))?;
        // Whether it can be spared is for the caller's survey, which sees more and can say why.
        if report.has_handed_over || report.drained {
            return Ok(());
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "{name} still leads shards that no other member can take; `roost status` says why"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
