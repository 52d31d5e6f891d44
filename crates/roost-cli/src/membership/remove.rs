//! Nodes leaving for good: in order with `roost remove`, or by force with `roost declare-lost`.
//! Either way they end up fenced, and no peer accepts their certificates again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use roost_client::{Method, Target};
use roost_config::{ClusterConfig, ConfigChange};
use roost_core::cluster::{MapChange, MembershipError};
use roost_core::ids::{NodeId, ShardId};

use super::fence::{Caution, Refusal, fence};
use super::revocation::{Revoked, revoke_silent};
use super::stall::Stall;
use crate::doubts::Doubts;
use crate::remote::Remote;
use crate::status::{FenceCheck, Survey, confinements_in_the_way, has_five_sites_without};

/// How long a replacement is given that has only just been started.
const JOINS_WITHIN: Duration = Duration::from_secs(30);

/// Shards that have not served for this long wait for an operator, so a removal does not wait for them.
const LONGEST_STOP: Duration = Duration::from_secs(20);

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
    // Off by default, since a fence cannot be undone. It gains no speed. Give it only when the other
    // shards matter more than those that it may end. See journal/fences.md.
    /// Go on even if some shard could then never recover, or that cannot be ruled out
    #[arg(long)]
    force: bool,
}

/// Can be interrupted and run again: the shards do the work, and this only watches.
pub async fn remove(args: RemoveArgs, doubts: &Doubts) -> Result<()> {
    let (remote, nodes) =
        replace_and_fence(args).await.map_err(|why| match why.is::<Revoked>() {
            true => why,
            false => why.context(
                "the removal is not finished, and until it is, their certificates stay good",
            ),
        })?;
    super::update_listing(&remote).await?;
    doubt_exposure(&remote, &nodes, doubts).await?;
    doubts.settle()?;
    println!(
        "Removed {}. They hold nothing now, and their folders can be deleted.",
        remote.names(&nodes)
    );
    Ok(())
}

async fn replace_and_fence(args: RemoveArgs) -> Result<(Remote, Vec<NodeId>)> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    let mut nodes = named(&remote, &args.nodes)?;
    let map = remote.config.map.clone();
    for site in &args.site {
        let site = remote.site_named(site)?;
        nodes.extend(map.node_ids().filter(|&node| map.node(node).site == site));
    }
    until_five_sites_would_stay(&mut remote, &nodes).await?;
    // Before anything is retired, since that cannot be undone.
    require_room(&remote, &Survey::take(&remote).await, &nodes).await?;
    if map.shards.iter().any(|shard| nodes.contains(&shard.anchor)) {
        remote.propose(ConfigChange::Map(MapChange::Retire(nodes.clone()))).await?;
    }
    for &node in &nodes {
        if let Some(change) = remote.config.voiding(node) {
            remote.propose(change).await?;
        }
    }
    let unconcerned = until_replaced(&mut remote, &nodes).await?;
    if !unconcerned.is_empty() {
        take_landmarks_of(&mut remote, &nodes).await?;
    }
    // A node that does not answer is serving no clients, so fencing it is enough.
    let running = nodes.iter().filter(|&&node| remote.config.admits(node));
    join_all(running.map(|&node| stop(&remote, node))).await;
    fence(&mut remote, &nodes, Caution::Checked(&unconcerned)).await?;
    Ok((remote, nodes))
}

async fn doubt_exposure(remote: &Remote, fenced: &[NodeId], doubts: &Doubts) -> Result<()> {
    let unaware = remote.spread_news().await?;
    let reason = format!(
        "the fence of {} is recorded, but their certificates stay good at these nodes, which have \
         yet to hear of it: {}. Run this again once those are back or removed",
        remote.names(fenced),
        remote.names(&unaware)
    );
    doubts.raise_if_a_quorum(&unaware, reason);
    Ok(())
}

/// A replacement counts once it is in service, which is a moment after it calls itself healthy.
async fn until_five_sites_would_stay(remote: &mut Remote, nodes: &[NodeId]) -> Result<()> {
    let (deadline, mut has_told) = (Instant::now() + JOINS_WITHIN, false);
    while !has_five_sites_without(&remote.config, nodes) {
        let config = &remote.config;
        let is_coming = |node: &NodeId| config.map.is_joining(*node) && !nodes.contains(node);
        let coming = Vec::from_iter(config.nodes().filter(is_coming));
        ensure!(!coming.is_empty(), MembershipError::TooFewSites);
        let names = remote.names(&coming);
        ensure!(
            Instant::now() < deadline,
            "fewer than five sites would be left, since {names} has yet to join; see `roost status`"
        );
        if !std::mem::replace(&mut has_told, true) {
            eprintln!("Waiting for {names} to join.");
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
        remote.config = remote.agreed_config().await?;
    }
    Ok(())
}

async fn require_room(remote: &Remote, survey: &Survey, nodes: &[NodeId]) -> Result<()> {
    if let Some(why) = confinements_in_the_way(remote, survey, nodes).await {
        bail!("cannot remove {}. {why} Then run this again.", remote.names(nodes));
    }
    Ok(())
}

/// A former member may be the only node in reach that knows how far a stopped shard had come.
async fn take_landmarks_of(remote: &mut Remote, nodes: &[NodeId]) -> Result<()> {
    let config = &remote.config;
    let may_know = |&node: &NodeId| config.admits(node) && !config.map.has_never_held_data(node);
    let running = Vec::from_iter(nodes.iter().copied().filter(may_know));
    for (node, theirs) in remote.call_each(running, Method::GET, "/v1/admin/charter", &()).await {
        let theirs: ClusterConfig =
            theirs.with_context(|| format!("{} has stopped answering", remote.name(node)))?;
        remote.config.raise_landmarks(theirs.map.landmarks());
    }
    Ok(())
}

/// Returns the shards that it has not waited for, since they are stopped and do not need the nodes.
async fn until_replaced(remote: &mut Remote, nodes: &[NodeId]) -> Result<Vec<ShardId>> {
    let mut moving_at = Instant::now();
    let (mut reported, mut stall) = (String::new(), Stall::new());
    loop {
        let survey = Survey::take_afresh(remote).await;
        let unconcerned = FenceCheck::of(&remote.config.map, &survey).stopped_without(nodes);
        let Some(hindrance) = hindrance(remote, &survey, nodes, &unconcerned) else {
            return Ok(unconcerned);
        };
        let awaited = awaited(&survey, nodes, &unconcerned);
        if awaited.is_empty() || awaited.iter().any(|shard| survey.shards[shard].serving) {
            moving_at = Instant::now();
        }
        if moving_at.elapsed() >= LONGEST_STOP {
            let stopped = anyhow!(
                "every shard that serves has replaced {}, but {} that are stopped may still need them. \
                 Keep their disks, see `roost status`, and run this again once those serve",
                remote.names(nodes),
                awaited.len()
            );
            return Err(match revoke_silent(remote, &survey, nodes).await {
                Ok(Some(revoked)) => stopped.context(revoked),
                Ok(None) => stopped,
                Err(why) => stopped.context(format!("{why:#}")),
            });
        }
        // An object may have been confined since the first check, or its shard not have answered.
        require_room(remote, &survey, nodes).await?;
        if let Some(change) = refounding(&remote.config, &survey, nodes) {
            // The node may have joined meanwhile, and its shards then replace them as any do.
            if remote.propose(change).await.is_ok() {
                continue;
            }
        }
        if let Some(founders) = founders_to_fence_first(remote, &survey, nodes) {
            fence(remote, &founders, Caution::Checked(&[])).await?;
            continue;
        }
        if hindrance != reported {
            eprintln!("{hindrance}");
            reported = hindrance;
            stall.on_progress();
        }
        stall.explain(remote, &survey, nodes).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Gives a joining node new shards, if its own have yet to be founded and would need these nodes.
fn refounding(config: &ClusterConfig, survey: &Survey, nodes: &[NodeId]) -> Option<ConfigChange> {
    let map = &config.map;
    let is_down = |node: &NodeId| survey.answers().all(|(other, _)| other != *node);
    let absent: Vec<_> = map.node_ids().filter(is_down).collect();
    let unfounded = map.live_shards().filter(|shard| !survey.shards.contains_key(shard));
    let held = unfounded.map(|shard| map.shard(shard));
    let mut anchors = held.filter(|it| it.founders.iter().any(|node| nodes.contains(node)));
    let node = anchors.find(|it| map.running_founders(it.anchor, &absent).is_some())?.anchor;
    map.may_void(node).then_some(ConfigChange::Map(MapChange::Refound { node, absent }))
}

/// Those of the nodes that are down, and that only unfounded shards still need. Such a shard can
/// replace none of the nodes until it is founded, and it is not founded until these are fenced.
fn founders_to_fence_first(
    remote: &Remote,
    survey: &Survey,
    nodes: &[NodeId],
) -> Option<Vec<NodeId>> {
    let map = &remote.config.map;
    let check = FenceCheck::of(map, survey);
    let awaited: Vec<_> = map.live_shards().flat_map(|it| check.awaited_founders(it)).collect();
    let founders: Vec<_> = nodes.iter().copied().filter(|it| awaited.contains(it)).collect();
    let mut founded = survey.shards.iter().filter(|(shard, _)| !check.has_no_entries(**shard));
    let are_replaced =
        founded.all(|(_, it)| it.serving && !founders.iter().any(|&node| it.needs(node)));
    (!founders.is_empty() && are_replaced && check.objection(&founders).is_none())
        .then_some(founders)
}

/// The shards that may have yet to replace the nodes. Only one that serves is sure of its members.
fn awaited(survey: &Survey, nodes: &[NodeId], unconcerned: &[ShardId]) -> Vec<ShardId> {
    let shards = survey.shards.iter().filter(|(shard, _)| !unconcerned.contains(shard));
    let left = shards.filter(|(_, it)| !it.serving || nodes.iter().any(|&node| it.needs(node)));
    left.map(|(&shard, _)| shard).collect()
}

/// Why the nodes cannot be stopped yet.
fn hindrance(
    remote: &Remote,
    survey: &Survey,
    nodes: &[NodeId],
    unconcerned: &[ShardId],
) -> Option<String> {
    let map = &remote.config.map;
    let left = awaited(survey, nodes, unconcerned).len();
    if left > 0 {
        return Some(format!(
            "{left} shards have yet to replace them. If that stays, see `roost status`."
        ));
    }
    // A joining node's shards may be founded on these nodes, and take writes, at any moment. A
    // founder that is down only keeps that from happening, until it is fenced.
    let leaving = survey.answers().filter(|(node, _)| nodes.contains(node));
    let held = leaving.flat_map(|(_, report)| &report.status.shards).map(|status| status.shard);
    let mut unfounded = held.filter(|&it| map.is_live(it) && !survey.shards.contains_key(&it));
    let check = FenceCheck::of(map, survey).but_for(unconcerned);
    if let Some(shard) = unfounded.next() {
        let anchor = map.shard(shard).anchor;
        let name = remote.name(anchor);
        let advice = match check.hears(anchor) {
            true => "If that stays, see `roost status`".to_owned(),
            false => format!("Start it, or `roost remove {name}`"),
        };
        return Some(format!(
            "The shards of {name}, which has yet to join, need them until it has. {advice}."
        ));
    }
    check.objection(nodes).map(|why| format!("They must stay: {why}."))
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
pub async fn declare_lost(args: DeclareLostArgs, doubts: &Doubts) -> Result<()> {
    let mut remote = Remote::connect(args.target).await?;
    let nodes = named_anywhere(&mut remote, &args.nodes).await?;
    let caution = if args.force { Caution::Forced } else { Caution::Checked(&[]) };
    fence(&mut remote, &nodes, caution).await.map_err(|error| match error.is::<Refusal>() {
        true => anyhow!("{error:#}; --force fences them all the same"),
        false => error,
    })?;
    doubt_exposure(&remote, &nodes, doubts).await?;
    let outlook = match caution {
        Caution::Checked(_) | Caution::Waiving(_) => "Their shards recover without them.",
        Caution::Forced => "`roost status` says whether their shards recover.",
    };
    println!("Fenced {} for good. {outlook}", remote.names(&nodes));
    Ok(())
}

/// The first node to answer may not have heard of one that was added.
pub(super) async fn named_anywhere(remote: &mut Remote, names: &[String]) -> Result<Vec<NodeId>> {
    if named(remote, names).is_err() {
        Survey::take_afresh(remote).await;
    }
    named(remote, names)
}

fn named(remote: &Remote, names: &[String]) -> Result<Vec<NodeId>> {
    names.iter().map(|name| remote.node_named(name)).collect()
}
