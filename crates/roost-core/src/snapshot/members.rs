//! Reads from the shards that this node is a member of, which need no copy.
//!
//! One proof covers a whole shard. A follower asks for the next only while it is being read, so an
//! idle shard costs nothing.

use std::sync::Arc;
use std::time::Duration;

use super::freshness::{is_fresh, next_renewal, own_proof};
use super::letter::{SnapshotLetter, Stamp};
use super::turns::State;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use crate::io::{Address, Letter};
use crate::owner::{Presence, TenantRows, predates_restore};
use crate::route::Router;
use crate::shard::Shards;
use crate::storage::Space;
use crate::time::Instant;

/// Proofs are renewed for this long after a read.
const KEEP_WARM: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Members {
    warm: Map<ShardId, Warm>,
}

#[derive(Default)]
struct Warm {
    read_at: Instant,
    renew_at: Instant,
    /// A member that has applied the index may answer until the instant. The older proofs serve
    /// while it has yet to apply the newest.
    proofs: Vec<(LogIndex, Instant)>,
}

impl Members {
    /// The object's committed state, if it is in `shard` and this member is provably fresh.
    pub fn state(
        &mut self,
        cx: &Context,
        shards: &Shards,
        router: &Router,
        shard: ShardId,
        object: &ObjectKey,
    ) -> Option<State> {
        let applied = shards.applied(shard)?;
        let is_proved = if shards.leads(shard) {
            cx.now.instant < own_proof(cx, shards, shard)
        } else {
            let warm = self.warm.entry(shard).or_default();
            warm.read_at = cx.now.instant;
            warm.proofs.iter().any(|&(index, until)| index <= applied && is_fresh(cx, until))
        };
        let committed = |space: &Space| shards.storage().committed(shard, space);
        let rows = is_proved.then(|| committed(&object.into()))?;
        let Presence::Here(header) = Presence::of(&rows) else { return None };
        (!header.importing && !predates_restore(&header, committed)).then(|| State {
            version: header.version,
            schema: header.schema,
            owner: router.leading_site(cx, shards, shard),
            rows: Arc::new(TenantRows(rows)),
        })
    }

    pub fn on_question(
        cx: &mut Context,
        shards: &mut Shards,
        shard: ShardId,
        from: NodeId,
        stamp: Stamp,
    ) {
        let fresh_for = own_proof(cx, shards, shard) - cx.now.instant;
        if let Some(leader) = shards.leader(shard).filter(|_| !fresh_for.is_zero()) {
            let letter =
                SnapshotLetter::Committed { shard, stamp, index: leader.committed(), fresh_for };
            cx.post(Address::Node(from), Letter::Snapshot(letter));
        }
    }

    pub fn on_answer(&mut self, cx: &Context, shard: ShardId, index: LogIndex, until: Instant) {
        if let Some(warm) = self.warm.get_mut(&shard) {
            warm.proofs.retain(|&(_, until)| cx.now.instant < until);
            warm.proofs.push((index, until));
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        self.warm.retain(|&shard, warm| {
            let is_warm = now - warm.read_at < KEEP_WARM;
            if is_warm && warm.renew_at <= now {
                warm.renew_at = next_renewal(cx, shard, false);
                let letter = SnapshotLetter::AskCommitted { from: cx.me, stamp: Stamp::now(cx) };
                cx.post(Address::Shard(shard), Letter::Snapshot(letter));
            }
            is_warm
        });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.warm.values().map(|warm| warm.renew_at).min()
    }
}
