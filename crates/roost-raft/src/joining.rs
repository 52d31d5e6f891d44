//! When a joining node gives up on its shards, and asks for new ones.
//!
//! Founding needs every founder, and cannot tell an emptied disk from one that held data. But the
//! cluster's ledger can: nothing enters a shard before its node is enlisted. So shards that are
//! stuck are voided there, and others founded on nodes that run.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MapChange;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use crate::Shards;
use crate::timing::REPAIR_GRACE;

pub struct Joining {
    /// Founders that were silent. Any may have returned, so they are forgotten if too few are left.
    absent: BTreeSet<NodeId>,
    /// It doubles with each try, since shard ids are never reused.
    patience: Duration,
    since: Option<Instant>,
}

impl Default for Joining {
    fn default() -> Self {
        Self { absent: BTreeSet::new(), patience: REPAIR_GRACE, since: None }
    }
}

impl Joining {
    /// Called now and then until the node is enlisted. Returns a change to propose.
    pub fn refounding(&mut self, cx: &Context, shards: &Shards) -> Option<MapChange> {
        let now = cx.now.instant;
        if shards.anchored_serve(cx) || !cx.map.wire_5_in_force() {
            self.since = None;
            return None;
        }
        if now - *self.since.get_or_insert(now) < self.patience {
            return None;
        }
        let statuses = shards.status(cx).shards.into_iter();
        let own = statuses.filter(|it| cx.map.shard(it.shard).anchor == cx.me);
        self.absent.extend(own.flat_map(|it| it.waits_for));
        let fenced = cx.map.node_ids().filter(|&node| crate::roster::is_lost(&cx.map, node));
        let absent: Vec<_> = self.absent.iter().copied().chain(fenced).collect();
        if cx.map.running_founders(cx.me, &absent).is_none() {
            self.absent.clear();
            return None;
        }
        (self.since, self.patience) = (None, self.patience * 2);
        Some(MapChange::Refound { node: cx.me, absent })
    }
}
