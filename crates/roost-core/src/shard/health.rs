//! Whether a node is fit to take part in its shards. One that is not falls silent, and they treat
//! it as dead. A fit node is also healthy while it keeps up with its shards and they can commit.

use std::time::Duration;

use super::replica::Replica;
use super::timing::{BEAT, CHECKPOINT_TIMEOUT, DISK_TIMEOUT, LONGEST_CHECKPOINT};
use super::{Shards, roster};
use crate::context::Context;
use crate::storage::Storage;
use crate::time::Instant;

/// A handover leaves a shard without a leader for a few round trips, and fails no request. It must
/// not make a load balancer drop all five members at once.
const HANDOVER_GRACE: Duration = BEAT.saturating_mul(3);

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
    #[error("its disk is hung: a checkpoint has held up writes for {CHECKPOINT_TIMEOUT:?}")]
    Backlog,
    #[error("its disk is hung: a checkpoint has not finished in {LONGEST_CHECKPOINT:?}")]
    Checkpoint,
    #[error("it has been declared lost or removed, and is fenced for good")]
    Fenced,
    #[error("it is stopping")]
    Stopping,
}

#[derive(Default)]
pub struct Health {
    pub fault: Option<Fault>,
    /// Since when checkpoints have been behind.
    behind_since: Option<Instant>,
    /// The last heartbeat at which the node was caught up in all its shards, and they served.
    shards_well_at: Option<Instant>,
}

impl Health {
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
        } else if has_lasted(storage.checkpointing_since(), LONGEST_CHECKPOINT) {
            Some(Fault::Checkpoint)
        } else {
            has_lasted(self.behind_since, CHECKPOINT_TIMEOUT).then_some(Fault::Backlog)
        };
        let was_well = std::mem::replace(&mut self.fault, fault).is_none();
        match fault {
            Some(fault) if was_well => tracing::error!("this node stands aside, because {fault}"),
            None if !was_well => tracing::info!("the disk works again"),
            _ => {}
        }
        was_well && fault.is_some()
    }
}

impl Shards {
    /// Whether the node's votes and acks count in all its shards. Its disk is then known to be good.
    pub fn is_confirmed(&self, cx: &Context) -> bool {
        self.health.fault.is_none()
            && cx.now.instant >= self.knows_shards_at
            && self.begun(cx).all(Replica::is_readable)
    }

    /// `Ok` while the node is confirmed and caught up in all its shards, and they can commit.
    pub fn check_health(&self, cx: &Context) -> Result<(), Unhealthy> {
        if let Some(fault) = self.health.fault {
            Err(Unhealthy::Failed(fault))
        } else if !self.is_confirmed(cx) {
            Err(Unhealthy::CatchingUp)
        } else if self.health.shards_well_at.is_some_and(|at| cx.now.instant - at < HANDOVER_GRACE)
        {
            Ok(())
        } else {
            self.check_shards(cx)
        }
    }

    /// Whether most of the node's leaders find that it keeps them waiting again and again.
    pub fn limps(&self) -> bool {
        self.host.peers.say_it_limps()
    }

    pub fn healthy(&self, cx: &Context) -> bool {
        self.check_health(cx).is_ok()
    }

    /// Called at each heartbeat.
    pub(super) fn sample_health(&mut self, cx: &Context) {
        self.host.peers.review(cx.now.instant);
        if self.check_shards(cx).is_ok() {
            self.health.shards_well_at = Some(cx.now.instant);
        }
    }

    fn check_shards(&self, cx: &Context) -> Result<(), Unhealthy> {
        if self.begun(cx).any(Replica::is_mute) {
            Err(Unhealthy::Mute)
        } else if !self.begun(cx).all(|replica| replica.is_caught_up(cx.now.instant)) {
            Err(Unhealthy::CatchingUp)
        } else if !self.begun(cx).all(|replica| replica.is_served(cx.now.instant)) {
            Err(Unhealthy::ShardStopped)
        } else {
            Ok(())
        }
    }

    /// The node's shards, but for those that wait for another node to join: one that is added and
    /// never started must not make its neighbours look ill. Nor must standing in for a sibling, whose
    /// clients have nowhere else to go in the site.
    fn begun(&self, cx: &Context) -> impl Iterator<Item = &Replica> {
        self.members().filter(|replica| !replica.awaits_its_anchor(cx) && !replica.stands_in())
    }
}
