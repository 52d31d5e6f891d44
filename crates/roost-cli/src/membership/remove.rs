//! Nodes leaving for good: in order with `roost remove`, or by force with `roost declare-lost`.
//! Either way they end up fenced, and no peer accepts their certificates again.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use roost_client::{Method, Target};
use roost_core::cluster::{MEMBERS, MapChange, MembershipError};
use roost_core::ids::NodeId;
use roost_node::config::{ClusterConfig, ConfigChange};

use crate::remote::Remote;
use crate::status::Survey;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct RemoveArgs {
    #[command(flatten)]
    target: Target,
    /// Nodes, as `roost status` names them
    #[arg(value_name = "NODE", group = "what")]
    nodes: Vec<String>,
    /// Every node of a site. Ids that end in its name keep working
    #[arg(long, group = "what")]
    site: Vec<String>,
}

#[derive(clap::Args)]
pub struct DeclareLostArgs {
    #[command(flatten)]
    target: Target,
    /// Nodes, as `roost status` names them. This cannot be undone
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
    /// Go on even if some shard could then never recover
    #[arg(long)]
    force: bool,
}

/// Can be interrupted and run again: the shards do the work, and this only watches.
pub async fn remove(args: RemoveArgs) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    let mut nodes = named(&remote, &args.nodes)?;
    let map = remote.config.map.clone();
    for site in &args.site {
        let site = remote.site_named(site)?;
        nodes.extend(map.node_ids().filter(|&node| map.node(node).site == site));
    }
    require_five_sites_without(&remote.config, &nodes)?;
    // The shards of a node that never ran wait for it, and only a fence lets them be founded.
    let joiners =
        remote.reports_of(nodes.iter().copied().filter(|&node| map.is_joining(node))).await;
    let no_shows: Vec<_> = joiners.into_iter().filter(|it| it.1.is_err()).map(|it| it.0).collect();
    if !no_shows.is_empty() {
        fence(&mut remote, &no_shows).await?;
    }
    if map.shards.iter().any(|shard| nodes.contains(&shard.anchor)) {
        remote.propose(ConfigChange::Map(MapChange::Retire(nodes.clone()))).await?;
    }
    until_replaced(&remote, &nodes).await;
    // A node that does not answer is serving no clients, so fencing it is enough.
    join_all(nodes.iter().map(|&node| stop(&remote, node))).await;
    fence(&mut remote, &nodes).await?;
    super::update_listing(&remote).await?;
    println!(
        "Removed {}. They hold nothing now, and their folders can be deleted.",
        remote.names(&nodes)
    );
    Ok(())
}

/// The map counts sites too, but must not ask which are lost, since fences come in no order.
fn require_five_sites_without(config: &ClusterConfig, nodes: &[NodeId]) -> Result<()> {
    let sites_without = |leaving: &[NodeId]| {
        let stays = |node: &NodeId| config.admits(*node) && !leaving.contains(node);
        config.map.sites.iter().filter(|site| site.nodes.iter().any(stays)).count()
    };
    ensure!(sites_without(nodes) >= MEMBERS.min(sites_without(&[])), MembershipError::TooFewSites);
    Ok(())
}

async fn until_replaced(remote: &Remote, nodes: &[NodeId]) {
    let mut reported = 0;
    loop {
        let shards = Survey::take(remote).await.shards.into_values();
        // Only a shard that serves is sure of its members.
        let is_leaving = |member: &NodeId| nodes.contains(member);
        let left = shards.filter(|it| !it.serving || it.members.iter().any(is_leaving)).count();
        if left == 0 {
            return;
        }
        if left != reported {
            eprintln!("{left} shards have yet to replace them. If that stays, see `roost status`.");
            reported = left;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Fenced while it ran, a node would leave its clients' requests waiting until they timed out.
async fn stop(remote: &Remote, node: NodeId) -> Result<()> {
    const GRACE: Duration = Duration::from_secs(1);

    super::drain::hand_over(remote, node, fastrand::u64(..)).await?;
    let () = remote.call(node, Method::PUT, "/v1/admin/leave", &()).await?;
    tokio::time::sleep(GRACE).await;
    Ok(())
}

/// Needs no shard to serve, since that is when it is needed.
pub async fn declare_lost(args: DeclareLostArgs) -> Result<()> {
    /// A write is on three of five disks, so two can be lost.
    const MAX_LOST: usize = MEMBERS / 2;

    let mut remote = Remote::connect(args.target).await?;
    let survey = Survey::take_afresh(&mut remote).await;
    let nodes = named(&remote, &args.nodes)?;
    if !args.force {
        for (shard, view) in survey.shards {
            let lost = view.lost_voters(|it| nodes.contains(&it) || !remote.config.admits(it));
            if lost.len() > MAX_LOST {
                bail!(
                    "shard {shard} would have lost {}, more than two of its members, and could \
                     never recover. Bring one back if you can; --force fences them all the same",
                    remote.names(&lost)
                );
            }
        }
    }
    fence(&mut remote, &nodes).await?;
    println!("Fenced {} for good. Their shards recover without them.", remote.names(&nodes));
    Ok(())
}

async fn fence(remote: &mut Remote, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| remote.config.declare_lost(node))?;
    let absent = remote.spread_news().await?;
    ensure!(absent.len() < remote.config.nodes().count(), "no remaining node could be told");
    Ok(())
}

fn named(remote: &Remote, names: &[String]) -> Result<Vec<NodeId>> {
    names.iter().map(|name| remote.node_named(name)).collect()
}
