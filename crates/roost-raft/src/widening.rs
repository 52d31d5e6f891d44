//! How a running cluster gets its wide shards: one node plans them, and each one's leader enlists it.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{ClusterMap, MapChange};
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use crate::{Shards, roster};

/// How long a planner waits for every node to answer. Nodes take turns of this length.
const TURN: Duration = Duration::from_secs(3);

/// After a plan has failed, since each one calls the whole cluster.
const REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Widening {
    turn_at: Option<Instant>,
    /// How many wide shards there were when the turns began.
    count: usize,
}

impl Widening {
    /// If not, there is no need to ask for a change until the map changes.
    pub fn is_due(map: &ClusterMap) -> bool {
        map.wide_shards().iter().any(|&shard| map.awaits_enlistment(shard))
            || map.plan_wide_shards(&lost(map)).is_some()
    }

    /// Called a few times a second. Returns a change to propose.
    pub fn next_change(&mut self, cx: &Context, shards: &mut Shards) -> Option<MapChange> {
        let (map, now) = (&*cx.map, cx.now.instant);
        let mut awaited = map.wide_shards().iter().copied().filter(|&it| map.awaits_enlistment(it));
        if let Some(founded) = awaited.find(|&it| shards.leads(it) && shards.is_served(it, now)) {
            return Some(MapChange::EnlistWideShard(founded));
        }
        if !map.has_too_few_wide_shards() {
            return None;
        }
        if std::mem::replace(&mut self.count, map.wide_shards().len()) != self.count {
            self.turn_at = None;
        }
        let serves = |&node: &NodeId| map.is_in_service(node) && roster::is_present(map, node);
        let nodes = Vec::from_iter(map.node_ids().filter(serves));
        let rank = nodes.iter().position(|&node| node == cx.me)?;
        let turn_at = *self.turn_at.get_or_insert(now + TURN * rank as u32);
        if now < turn_at {
            return None;
        }
        // A shard is founded only once all its founders run.
        let mut answers = |node| shards.hub.step(|it| it.answers(now, node));
        let absent =
            Vec::from_iter(nodes.iter().copied().filter(|&it| it != cx.me && !answers(it)));
        if !absent.is_empty() && now - turn_at < TURN {
            return None;
        }
        self.turn_at = Some(now + REST + TURN * nodes.len() as u32);
        // The anchors are chosen for good, so not by a node that sees only a part of the cluster.
        let sees_most = absent.len() * 3 < nodes.len();
        let plan = map.plan_wide_shards(&[absent, lost(map)].concat());
        plan.filter(|_| sees_most).map(MapChange::AddWideShards)
    }
}

/// They stay in service until they are removed.
fn lost(map: &ClusterMap) -> Vec<NodeId> {
    map.node_ids().filter(|&node| roster::is_lost(map, node)).collect()
}
