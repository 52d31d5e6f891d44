//! Reads from the shards that this node is a member of, which need no copy.
//!
//! One proof covers a whole shard. A follower asks for the next only while it is being read, so an
//! idle shard costs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_objects::{Presence, TenantRows, has_overdue_work, predates_restore};
use roost_raft::Shards;
use roost_storage::Space;
use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use roost_types::request::Location;
use roost_types::time::Instant;
use roost_types::wire::snapshot::{Origin, SnapshotMessage, Stamp};
use roost_types::wire::{Address, Message};

use super::freshness::{Echo, FRESH_FOR, is_fresh, next_renewal, own_proof, stamp_now};
use super::turns::ServableState;
use crate::outbox::Outbox;
use crate::route::Router;

/// Proofs are renewed for this long after a read.
const KEEP_WARM: Duration = Duration::from_secs(5);

/// With each renewal, the leader is told of this many objects that were read here.
const MAX_REPORTED: usize = 128;

#[derive(Default)]
pub struct Members {
    warm: Map<ShardId, FollowerProofs>,
}

#[derive(Default)]
struct FollowerProofs {
    read_at: Instant,
    renew_at: Instant,
    /// Since the last renewal. The leader sees no other sign that these are used here.
    read: BTreeSet<ObjectKey>,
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
    ) -> Option<ServableState> {
        let applied = shards.applied(shard)?;
        let is_proved = if shards.leads(shard) {
            cx.now.instant < own_proof(cx, shards, shard)
        } else {
            let warm = self.warm.entry(shard).or_default();
            warm.read_at = cx.now.instant;
            if warm.read.len() < MAX_REPORTED {
                warm.read.insert(object.clone());
            }
            warm.proofs.iter().any(|&(index, until)| index <= applied && is_fresh(cx, until))
        };
        let committed = |space: &Space| shards.storage().committed(shard, space);
        let rows = is_proved.then(|| committed(&object.into()))?;
        let Presence::Here(header) = Presence::of(&rows) else { return None };
        if has_overdue_work(cx, (object, &header), &rows, FRESH_FOR) {
            return None;
        }
        (!header.importing && !predates_restore(&header, committed)).then(|| ServableState {
            version: header.version,
            schema: header.schema,
            origin: Origin {
                owner: router.leading_site(cx, shards, shard),
                location: Location { shard, move_number: header.move_number, via: None },
            },
            rows: Arc::new(TenantRows(rows)),
        })
    }

    pub fn on_question(
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        shard: ShardId,
        from: NodeId,
        stamp: Stamp,
    ) {
        let proof = Echo { stamp, heard_at: cx.now.instant }.proof(own_proof(cx, shards, shard));
        if let Some(index) = shards.committed(shard).filter(|_| !proof.fresh_for.is_zero()) {
            let message = SnapshotMessage::Committed { shard, index, proof };
            out.post(Address::Node(from), Message::Snapshot(message));
        }
    }

    pub fn on_answer(&mut self, cx: &Context, shard: ShardId, index: LogIndex, until: Instant) {
        if let Some(warm) = self.warm.get_mut(&shard) {
            warm.proofs.retain(|&(_, until)| cx.now.instant < until);
            warm.proofs.push((index, until));
        }
    }

    pub fn flush(&mut self, cx: &Context, out: &mut Outbox) {
        let now = cx.now.instant;
        self.warm.retain(|&shard, warm| {
            let is_warm = now - warm.read_at < KEEP_WARM;
            if is_warm && warm.renew_at <= now {
                warm.renew_at = next_renewal(cx, shard, false);
                let (stamp, read) = (stamp_now(cx), Vec::from_iter(std::mem::take(&mut warm.read)));
                let message = SnapshotMessage::AskCommitted { from: cx.me, stamp, read };
                out.post(Address::Shard(shard), Message::Snapshot(message));
            }
            is_warm
        });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.warm.values().map(|warm| warm.renew_at).min()
    }
}
