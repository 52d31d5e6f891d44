//! Reads from the shards that this node is a member of, which need no copy.
//!
//! One proof covers a whole shard. A member gets the next only while it is being read, so an idle
//! shard costs nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_raft::Shards;
use roost_storage::RowsProof;
use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::time::Instant;
use roost_types::wire::Address;
use roost_types::wire::snapshot::{SnapshotMessage, Stamp};

use super::freshness::{Echo, next_renewal, own_proof, stamp_now};
use crate::outbox::Outbox;

/// Proofs are renewed for this long after a read.
const KEEP_WARM: Duration = Duration::from_secs(5);

/// With each renewal, the leader is told of this many objects that were read here.
const MAX_REPORTED: usize = 128;

#[derive(Default)]
pub struct Members {
    warm: Map<ShardId, ReadShard>,
}

#[derive(Default)]
struct ReadShard {
    read_at: Instant,
    renew_at: Instant,
    /// Since the last renewal. The leader sees no other sign that these are used here.
    read: BTreeSet<ObjectKey>,
}

impl Members {
    /// Keeps the shard's proofs coming.
    pub fn on_read(&mut self, now: Instant, shards: &Shards, shard: ShardId, object: &ObjectKey) {
        let warm = self.warm.entry(shard).or_default();
        warm.read_at = now;
        if warm.read.len() < MAX_REPORTED && !shards.leads(shard) {
            warm.read.insert(object.clone());
        }
    }

    /// A leader needs to ask nobody.
    pub fn prove_if_led(cx: &Context, shards: &Shards, shard: ShardId) {
        let (now, until) = (cx.now.instant, own_proof(cx, shards, shard));
        if let Some(index) = shards.applied(shard).filter(|_| now < until) {
            shards.storage().prove(shard, now, RowsProof { index, until, leader: Some(cx.site()) });
        }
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
            out.post_snapshot(cx, Address::Node(from), message);
        }
    }

    pub fn on_answer(&self, cx: &Context, shards: &Shards, shard: ShardId, proof: RowsProof) {
        if self.warm.contains_key(&shard) {
            shards.storage().prove(shard, cx.now.instant, proof);
        }
    }

    pub fn flush(&mut self, cx: &Context, out: &mut Outbox, shards: &Shards) {
        let now = cx.now.instant;
        self.warm.retain(|&shard, warm| {
            let is_warm = now - warm.read_at < KEEP_WARM;
            if is_warm && warm.renew_at <= now {
                warm.renew_at = next_renewal(cx, shard, false);
                let (stamp, read) = (stamp_now(cx), Vec::from_iter(std::mem::take(&mut warm.read)));
                if shards.leads(shard) {
                    Self::prove_if_led(cx, shards, shard);
                } else {
                    let message = SnapshotMessage::AskCommitted { from: cx.me, stamp, read };
                    out.post_snapshot(cx, Address::Shard(shard), message);
                }
            }
            is_warm
        });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.warm.values().map(|warm| warm.renew_at).min()
    }
}
