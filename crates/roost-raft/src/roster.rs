//! What follows for a shard from the cluster map. A shard's log may name nodes that this node's
//! map does not have yet, so nothing here assumes that it does.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{ClusterMap, NodeState};
use roost_types::ids::{NodeId, ShardId, SiteId};
use roost_types::wire::raft::LogPosition;

/// Successors within this much of the nearest one are as good as it.
const NEAR_MARGIN: Duration = Duration::from_millis(5);

/// Assumed of a node that the map lacks.
const UNKNOWN_RTT: Duration = Duration::from_millis(100);

fn state(map: &ClusterMap, node: NodeId) -> Option<NodeState> {
    map.find_node(node).map(|info| info.state)
}

/// Whether messages may pass to and from the node.
pub fn is_present(map: &ClusterMap, node: NodeId) -> bool {
    state(map, node).is_some_and(|state| state != NodeState::Gone)
}

pub fn is_active(map: &ClusterMap, node: NodeId) -> bool {
    state(map, node) == Some(NodeState::Active)
}

pub fn is_lost(map: &ClusterMap, node: NodeId) -> bool {
    state(map, node) == Some(NodeState::Gone)
}

/// An entry that is known to be committed, whatever the disks say.
pub fn landmark(map: &ClusterMap, shard: ShardId) -> LogPosition {
    let (term, index) = map.landmarks().get(&shard).copied().unwrap_or_default();
    LogPosition { term, index }
}

pub fn site(map: &ClusterMap, node: NodeId) -> Option<SiteId> {
    map.find_node(node).map(|info| info.site)
}

pub fn name(map: &ClusterMap, node: NodeId) -> String {
    map.find_node(node).map_or_else(|| format!("#{node}"), |info| info.name.clone())
}

pub fn rtt(map: &ClusterMap, from: NodeId, to: NodeId) -> Duration {
    site(map, from).zip(site(map, to)).map_or(UNKNOWN_RTT, |(from, to)| map.rtt(from, to))
}

/// The most that a vote takes while links work, since a relay that is planned may be down.
pub fn direct_rtt(map: &ClusterMap, from: NodeId, to: NodeId) -> Duration {
    site(map, from).zip(site(map, to)).map_or(UNKNOWN_RTT, |(from, to)| map.direct_rtt(from, to))
}

/// The voters in the order in which they should lead: the anchor's site, then the near sites, then
/// the far ones, and last the nodes that are leaving. Each of a node's shards starts with a
/// different near site, so they spread out when it fails.
pub fn succession(map: &ClusterMap, shard: ShardId, voters: &[NodeId]) -> Vec<NodeId> {
    let anchor = map.shard(shard).anchor;
    let distance = |node| rtt(map, anchor, node);
    let is_home = |node| site(map, node) == site(map, anchor);

    let mut order = voters.to_vec();
    order.sort_by_key(|&node| (!is_active(map, node), !is_home(node), distance(node), node));
    let active = order.partition_point(|&node| is_active(map, node));
    let home = order[..active].partition_point(|&node| is_home(node));
    let away = &mut order[home..active];
    if let Some(nearest) = away.first().map(|&node| distance(node)) {
        let near = away.partition_point(|&node| distance(node) <= nearest + NEAR_MARGIN);
        away[..near].rotate_left(ordinal(map, shard) % near);
    }
    order
}

/// The shard's position among those of its anchor.
fn ordinal(map: &ClusterMap, shard: ShardId) -> usize {
    let anchor = map.shard(shard).anchor;
    let in_site = map.site(map.shard_site(shard)).shards.iter();
    let mut siblings = in_site.filter(|&&other| map.shard(other).anchor == anchor);
    siblings.position(|&other| other == shard).unwrap_or(shard.0 as usize)
}

/// Whether the shard is of another node that has been added, and cannot begin until that node runs.
/// A wide shard that has yet to be enlisted counts for as little.
pub fn awaits_anchor(cx: &Context, shard: ShardId) -> bool {
    let map = &cx.map;
    map.has_shard(shard)
        && map.awaits_enlistment(shard)
        && (map.is_wide(shard) || map.shard(shard).anchor != cx.me)
}
