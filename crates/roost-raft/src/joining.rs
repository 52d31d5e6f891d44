//! When a joining node gives up on its shards, and asks for new ones.
//!
//! Founding needs every founder, and cannot tell an emptied disk from one that held data. But the
//! cluster's ledger can: nothing enters a shard before its node is enlisted. So shards that are
//! stuck are voided there, and others founded on nodes that run.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MapChange;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use crate::host::Hub;
use crate::timing::REPAIR_GRACE;
use crate::{Shards, roster};

/// It pings no further than this many silent nodes, so that it does not call the whole cluster.
const MOST_SILENT: usize = 32;

pub struct Joining {
    /// It doubles with each try, since shard ids are never reused.
    patience: Duration,
    since: Option<Instant>,
}

impl Default for Joining {
    fn default() -> Self {
        Self { patience: REPAIR_GRACE, since: None }
    }
}

impl Joining {
    /// Called a few times a second until the node is enlisted. Returns a change to propose, once
    /// every founder that it would name answers.
    pub fn refounding(&mut self, cx: &Context, shards: &mut Shards) -> Option<MapChange> {
        let now = cx.now.instant;
        if shards.anchored_serve(cx) {
            self.since = None;
            return None;
        }
        let since = *self.since.get_or_insert(now);
        if now - since < self.patience {
            return None;
        }
        let hub = &mut shards.hub;
        let lost = Vec::from_iter(cx.map.node_ids().filter(|&node| roster::is_lost(&cx.map, node)));
        let failing = cx.map.node_ids().filter(|&node| hub.peers.keeps_failing(now, node));
        let doubtful: Vec<_> = lost.iter().copied().chain(failing).collect();
        // Others may only be slow to answer their first ping, so it takes its time to settle for less.
        let is_desperate = now - since >= self.patience + REPAIR_GRACE;
        let absent = passing_over(cx, hub, doubtful)
            .or_else(|| is_desperate.then(|| passing_over(cx, hub, lost))?)?;
        (self.since, self.patience) = (None, self.patience * 2);
        Some(MapChange::Refound { node: cx.me, absent })
    }
}

/// Adds to the `absent` nodes until all the founders that are left answer.
fn passing_over(cx: &Context, hub: &mut Hub, mut absent: Vec<NodeId>) -> Option<Vec<NodeId>> {
    for _ in 0..MOST_SILENT {
        let mut others = cx.map.running_founders(cx.me, &absent)?.into_iter().skip(1);
        match others.find(|&node| !hub.step(|host| host.answers(cx.now.instant, node))) {
            Some(silent) => absent.push(silent),
            None => return Some(absent),
        }
    }
    None
}
