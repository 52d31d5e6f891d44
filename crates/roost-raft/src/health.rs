//! Whether a node can take part in its shards. One that cannot falls silent, and they treat it as
//! dead. One that can is also healthy while it keeps up with its shards and they can commit.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::ids::ShardId;
use roost_types::time::Instant;

use crate::lending::Loan;
use crate::member::Member;
use crate::replica::Replica;
use crate::replication::Follower;
use crate::roster;
use crate::timing::{CHECKPOINT_TIMEOUT, DISK_TIMEOUT, HEARTBEAT, LONGEST_CHECKPOINT_STALL};

/// A handover leaves a shard without a leader for a few round trips, and fails no request. It must
/// not make a load balancer drop all five members at once.
const HANDOVER_GRACE: Duration = HEARTBEAT.saturating_mul(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unhealthy {
    #[error("this node takes no part in its shards, because {0}")]
    Failed(Fault),
    #[error("this node is not yet confirmed and caught up in all its shards")]
    CatchingUp,
    #[error("this node hears the leader of one of its shards, but is not heard")]
    Mute,
    #[error("a shard of this node cannot commit; `roost status` says why")]
    ShardStopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("its disk is hung: a write to the log has not finished in {DISK_TIMEOUT:?}")]
    Log,
    #[error("its disk is hung: a read has not finished in {DISK_TIMEOUT:?}")]
    Read,
    #[error("its disk is hung: a checkpoint has held up writes for {CHECKPOINT_TIMEOUT:?}")]
    Backlog,
    #[error("its disk is hung: a checkpoint has made no progress in {LONGEST_CHECKPOINT_STALL:?}")]
    Checkpoint,
    #[error("its disk is too slow: others write far more than its checkpoints can store")]
    Outrun,
    #[error("it has been declared lost or removed, and is fenced for good")]
    Fenced,
    #[error("it is stopping")]
    Stopping,
}

/// All of a node's replicas.
#[derive(Clone, Copy)]
pub struct Replicas<'a> {
    pub own: &'a BTreeMap<ShardId, Replica>,
    pub lent: &'a BTreeMap<ShardId, Loan>,
}

#[derive(Default)]
pub struct Health {
    fault: Option<Fault>,
    /// A disk that was empty does not know its shards until their leaders have had time to call.
    knows_shards_at: Instant,
    /// Since when checkpoints have been behind.
    behind_since: Option<Instant>,
    /// The last heartbeat at which the node was caught up in all its shards, and they served.
    shards_well_at: Option<Instant>,
}

impl Health {
    pub fn new(knows_shards_at: Instant) -> Self {
        Self { knows_shards_at, ..Self::default() }
    }

    pub fn fault(&self) -> Option<Fault> {
        self.fault
    }

    /// The node falls silent for good. Returns whether it had no fault until now.
    pub fn on_stop(&mut self) -> bool {
        self.fault.replace(Fault::Stopping).is_none()
    }

    /// Brings `fault` up to date.
    pub fn has_just_failed(&mut self, cx: &Context, storage: &Storage) -> bool {
        if self.fault == Some(Fault::Stopping) {
            return false;
        }
        let now = cx.now.instant;
        self.behind_since = storage.is_behind().then(|| self.behind_since.unwrap_or(now));
        let has_lasted = |since: Option<Instant>, span| since.is_some_and(|it| now - it >= span);
        let fault = if roster::is_lost(&cx.map, cx.me) {
            Some(Fault::Fenced)
        } else if has_lasted(storage.syncing_since(), DISK_TIMEOUT) {
            Some(Fault::Log)
        } else if has_lasted(storage.reading_since(), DISK_TIMEOUT) {
            Some(Fault::Read)
        } else if has_lasted(storage.checkpoint_advanced_at(), LONGEST_CHECKPOINT_STALL) {
            Some(Fault::Checkpoint)
        } else if !self.holds_up_writes(now) {
            None
        } else if has_lasted(storage.checkpoint_advanced_at(), CHECKPOINT_TIMEOUT) {
            Some(Fault::Backlog)
        } else {
            // A follower cannot refuse entries, so only silence bounds its memory.
            storage.is_outrun().then_some(Fault::Outrun)
        };
        let was_well = std::mem::replace(&mut self.fault, fault).is_none();
        match fault {
            Some(fault) if was_well => tracing::error!("this node stands aside, because {fault}"),
            None if !was_well => tracing::info!("the disk works again"),
            _ => {}
        }
        was_well && fault.is_some()
    }

    /// Whether its checkpoints have long been behind, so that another node had better lead. While
    /// they advance, that is no fault: what slows one member's often slows all the others' too.
    pub fn holds_up_writes(&self, now: Instant) -> bool {
        self.behind_since.is_some_and(|since| now - since >= CHECKPOINT_TIMEOUT)
    }

    pub fn is_confirmed(&self, cx: &Context, replicas: Replicas<'_>) -> bool {
        self.fault.is_none()
            && cx.now.instant >= self.knows_shards_at
            && counted(cx, replicas).all(|replica| replica.member().is_readable())
            && counted_loans(cx, replicas).all(|loan| loan.summary.is_readable)
    }

    pub fn check(&self, cx: &Context, replicas: Replicas<'_>) -> Result<(), Unhealthy> {
        if let Some(fault) = self.fault {
            Err(Unhealthy::Failed(fault))
        } else if !self.is_confirmed(cx, replicas) {
            Err(Unhealthy::CatchingUp)
        } else if counted(cx, replicas).filter_map(Replica::follower).any(Follower::has_turned_mute)
        {
            Err(Unhealthy::Mute)
        } else if self.shards_well_at.is_some_and(|at| cx.now.instant - at < HANDOVER_GRACE) {
            Ok(())
        } else {
            check_shards(cx, replicas)
        }
    }

    /// Called at each heartbeat.
    pub fn sample(&mut self, cx: &Context, replicas: Replicas<'_>) {
        if check_shards(cx, replicas).is_ok() {
            self.shards_well_at = Some(cx.now.instant);
        }
    }
}

fn check_shards(cx: &Context, replicas: Replicas<'_>) -> Result<(), Unhealthy> {
    let now = cx.now.instant;
    // One that has been replaced in all of them would find nothing wrong, even if it were cut off.
    if counted(cx, replicas).next().is_none() && counted_loans(cx, replicas).next().is_none() {
        return Err(Unhealthy::CatchingUp);
    }
    let commits = |loan: &Loan| loan.leading().is_some_and(|it| it.can_commit(now));
    if counted(cx, replicas).filter_map(Replica::follower).any(Follower::is_mute) {
        Err(Unhealthy::Mute)
    } else if !counted(cx, replicas).all(|replica| replica.is_caught_up(now))
        || !counted_loans(cx, replicas).all(|loan| loan.summary.is_readable)
    {
        Err(Unhealthy::CatchingUp)
    } else if !counted(cx, replicas).all(|replica| replica.is_served(now))
        || !counted_loans(cx, replicas).all(commits)
    {
        Err(Unhealthy::ShardStopped)
    } else {
        Ok(())
    }
}

/// The shards that count towards the node's health. One that waits for another node to join does
/// not, or a node that is added and never started would make its neighbours look ill.
fn counted<'a>(cx: &Context, replicas: Replicas<'a>) -> impl Iterator<Item = &'a Replica> {
    let counts = |it: &Member| !it.awaits_its_anchor(cx);
    replicas.own.values().filter(move |replica| replica.is_member() && counts(replica.member()))
}

fn counted_loans<'a>(cx: &Context, replicas: Replicas<'a>) -> impl Iterator<Item = &'a Loan> {
    let counted = replicas.lent.iter().filter(|&(&shard, _)| !roster::awaits_anchor(cx, shard));
    counted.map(|(_, loan)| loan)
}
