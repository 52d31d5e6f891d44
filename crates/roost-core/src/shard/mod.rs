//! The replicated logs and leases of the shards that a node is a member of.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId, SiteId, Term};
use crate::io::Priority;
use crate::storage::{Damage, Disk, DiskEvent, Patch, Space, SpaceView, Storage};
use crate::time::Instant;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardMessage {}

impl ShardMessage {
    pub fn priority(&self) -> Priority {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardEvent {
    /// This node leads, and has applied its term's first entry.
    Leading { shard: ShardId, term: Term },
    /// It no longer does. Entries of its term up to `committed` are known to be committed.
    SteppedDown { shard: ShardId, committed: LogIndex },
}

pub struct Shards;

impl Shards {
    pub fn open(_cx: &mut Context, _disk: Disk) -> Result<Self, Damage> {
        todo!()
    }

    pub fn on_message(&mut self, _cx: &mut Context, _from: NodeId, _message: ShardMessage) {
        todo!()
    }

    pub fn on_disk(&mut self, _cx: &mut Context, _event: DiskEvent) {
        todo!()
    }

    pub fn on_link_down(&mut self, _cx: &mut Context, _peer: NodeId) {
        todo!()
    }

    /// `cx.map` has changed.
    pub fn on_map(&mut self, _cx: &mut Context) {
        todo!()
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, _cx: &mut Context) {
        todo!()
    }

    /// Seals each open entry, sends it, and starts the group commit. Nothing else seals, so all
    /// writes to a shard between two flushes are one atomic entry.
    pub fn flush(&mut self, _cx: &mut Context) {
        todo!()
    }

    pub fn wake_at(&self) -> Instant {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<ShardEvent> {
        todo!()
    }

    /// `Some` from [`ShardEvent::Leading`] until [`ShardEvent::SteppedDown`].
    pub fn leader(&mut self, _shard: ShardId) -> Option<Leader<'_>> {
        todo!()
    }

    /// Whether [`Self::leader`] would be `Some`.
    pub fn leads(&self, _shard: ShardId) -> bool {
        todo!()
    }

    /// Who leads, or is being handed the lead, as far as this node knows as a member.
    pub fn leader_hint(&self, _shard: ShardId) -> Option<NodeId> {
        todo!()
    }

    /// The shards in which this node is a confirmed member with whole, if lagging, state.
    pub fn readable(&self) -> impl Iterator<Item = ShardId> {
        std::iter::empty()
    }

    pub fn storage(&self) -> &Storage {
        todo!()
    }
}

/// A shard as its leader sees it.
pub struct Leader<'a>(std::marker::PhantomData<&'a ()>);

impl Leader<'_> {
    pub fn term(&self) -> Term {
        todo!()
    }

    /// With uncommitted writes.
    pub fn space(&self, _space: &Space) -> SpaceView {
        todo!()
    }

    /// Adds to the open entry and returns its index. Visible in [`Self::space`] at once.
    pub fn write(&mut self, _space: &Space, _patch: Patch) -> LogIndex {
        todo!()
    }

    /// Once this is committed, all that [`Self::space`] shows now is durable.
    pub fn last_write(&self, _space: &Space) -> LogIndex {
        todo!()
    }

    pub fn committed(&self) -> LogIndex {
        todo!()
    }

    /// Whether no other leader can have committed anything by `now`.
    pub fn holds_lease(&self, _now: Instant) -> bool {
        todo!()
    }

    /// False while too much is uncommitted, and while the lead is about to be handed over.
    /// The owner then starts no turns, so that the log drains.
    pub fn has_room(&self) -> bool {
        todo!()
    }

    /// The sites of all members, learners included.
    pub fn member_sites(&self, _cx: &Context) -> Vec<SiteId> {
        todo!()
    }

    /// Keeps repair from adding a member outside `sites`. `None` allows any. Volatile: the owner
    /// sets it when it starts to lead, before the next tick, and when confined objects come or go.
    pub fn confine(&mut self, _sites: Option<Vec<SiteId>>) {
        todo!()
    }
}
