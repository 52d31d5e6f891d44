//! Reads from the shards that this node is a member of, which need no copy.
//!
//! One proof covers a whole shard. A member gets the next only while it is being read, so an idle
//! shard costs nothing.
//!
//! A session that has just written is ahead of a follower until the next entry brings the commit. In a
//! *busy* shard such a read waits for that, since a hot object's owner could not answer them all.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_raft::Shards;
use roost_storage::RowsProof;
use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use roost_types::time::{Instant, earliest};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{SnapshotMessage, Stamp};

use super::freshness::{Echo, next_renewal, own_proof, stamp_now};
use super::published::PublishedViews;
use super::reads::Read;
use crate::outbox::Outbox;

/// Proofs are renewed for this long after a read.
const KEEP_WARM: Duration = Duration::from_secs(5);

/// With each renewal, the leader is told of this many objects that were read here.
const MAX_REPORTED: usize = 128;

/// A shard is busy as soon as its rows have advanced this often since a renewal: every 8 ms, so that a wait
/// takes about as long as the owner would. It also is if twice as many reads are ahead, since a leader
/// that has slowed down under them must not be sent them again.
const BUSY_FROM: u32 = 50;

/// How long the core keeps a read that is ahead of a busy shard.
const LONGEST_WAIT_FOR_ENTRY: Duration = Duration::from_millis(25);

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
    /// As of the last flush.
    applied: Option<LogIndex>,
    /// Since the last renewal: the flushes at which `applied` had changed, and the reads that were ahead.
    advances: u32,
    reads_ahead: u32,
    is_busy: bool,
    /// Until `applied` changes. Each has its `wait_until`.
    held: Vec<Read>,
    held_until: Option<Instant>,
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

    /// Counts a read that has waited on a client thread.
    pub fn on_read_ahead(&mut self, shard: ShardId) {
        self.warm.entry(shard).and_modify(|warm| warm.reads_ahead += 1);
    }

    /// Keeps a read that is ahead of the shard's rows until they advance. Hands it back if it should go
    /// to the owner.
    pub fn hold(&mut self, now: Instant, shard: ShardId, mut read: Read) -> Option<Read> {
        let Some(warm) = self.warm.get_mut(&shard) else { return Some(read) };
        warm.reads_ahead += u32::from(read.wait_until.is_none());
        let wait = if warm.is_busy { LONGEST_WAIT_FOR_ENTRY } else { Duration::ZERO };
        let until = *read.wait_until.get_or_insert(now + wait);
        if until <= now {
            return Some(read);
        }
        warm.held.push(read);
        warm.held_until = earliest(warm.held_until, until);
        None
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

    pub fn flush(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        views: &PublishedViews,
        ready: &mut VecDeque<Read>,
    ) {
        let now = cx.now.instant;
        self.warm.retain(|&shard, warm| {
            let is_warm = now - warm.read_at < KEEP_WARM;
            let applied = shards.applied(shard);
            let has_advanced = std::mem::replace(&mut warm.applied, applied) != applied;
            warm.advances += u32::from(has_advanced);
            let was_busy = warm.is_busy;
            let has_been_busy =
                warm.advances.max(warm.reads_ahead / 2) >= BUSY_FROM && warm.advances > 0;
            warm.is_busy |= has_been_busy;
            if warm.is_busy && !was_busy {
                views.set_busy(shard, true);
            }
            if has_advanced && warm.is_busy {
                views.on_advance();
            }
            if warm.held_until.take_if(|until| has_advanced || *until <= now).is_some() {
                ready.extend(warm.held.drain(..));
            }
            if !is_warm {
                views.set_busy(shard, false);
            } else if warm.renew_at <= now {
                warm.is_busy = has_been_busy;
                (warm.advances, warm.reads_ahead) = (0, 0);
                views.set_busy(shard, warm.is_busy);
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
        self.warm.values().filter_map(|warm| earliest(warm.held_until, warm.renew_at)).min()
    }
}
