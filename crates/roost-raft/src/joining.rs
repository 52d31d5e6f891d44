//! When a joining node gives up on its shards, and asks for new ones.
//!
//! Founding needs every founder, and cannot tell an emptied disk from one that held data. But the
//! cluster's ledger can: nothing enters a shard before its node is enlisted. So shards that are
//! stuck are voided there, and others founded on nodes that run.

use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MapChange;
use roost_types::time::Instant;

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
        if shards.anchored_serve(cx) || !cx.map.wire_5_in_force() {
            self.since = None;
            return None;
        }
        if now - *self.since.get_or_insert(now) < self.patience {
            return None;
        }
        let host = &mut shards.host;
        let mut absent: Vec<_> =
            cx.map.node_ids().filter(|&node| roster::is_lost(&cx.map, node)).collect();
        for _ in 0..MOST_SILENT {
            let mut others = cx.map.running_founders(cx.me, &absent)?.into_iter().skip(1);
            match others.find(|&node| !host.peers.answers(now, &mut host.outbox, node)) {
                Some(silent) => absent.push(silent),
                None => {
                    (self.since, self.patience) = (None, self.patience * 2);
                    return Some(MapChange::Refound { node: cx.me, absent });
                }
            }
        }
        None
    }
}
