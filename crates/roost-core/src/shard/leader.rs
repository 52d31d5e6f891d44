//! A shard as the owner of its objects sees it.

use super::leadership::Leadership;
use super::ledger::Ledger;
use super::log::Payload;
use super::peers::Peers;
use super::roster;
use super::shortcut::Condition;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, SiteId, Term};
use crate::storage::{Patch, Space, SpaceView, Storage};
use crate::time::Instant;

/// The most that may be written and not yet committed, give or take a turn.
const UNCOMMITTED_BYTES: u64 = 2 << 20;

pub struct Leader<'a> {
    pub(super) ledger: &'a Ledger,
    pub(super) leadership: &'a mut Leadership,
    pub(super) storage: &'a mut Storage,
    pub(super) peers: &'a Peers,
    pub(super) is_confirmed: bool,
}

impl Leader<'_> {
    pub fn term(&self) -> Term {
        self.ledger.term()
    }

    /// With uncommitted writes.
    pub fn space(&self, space: &Space) -> SpaceView {
        self.storage.latest(self.ledger.shard, space)
    }

    /// Adds to the open entry and returns its index. Visible in [`Self::space`] at once.
    pub fn write(&mut self, space: &Space, patch: Patch) -> LogIndex {
        self.leadership.stir();
        *self.leadership.open_bytes.get_or_insert(0) += (space.0.len() + patch.size()) as u64;
        let index = self.ledger.log().last_index().next();
        self.storage.stage(self.ledger.shard, index, space, patch);
        index
    }

    /// Once this is committed, all that [`Self::space`] shows now is durable.
    pub fn last_write(&self, space: &Space) -> LogIndex {
        self.storage.staged_index(self.ledger.shard, space).unwrap_or(self.committed())
    }

    /// A gateway may know of later commits, so rows that go by this need [a date](super::Shards::current_at).
    pub fn committed(&self) -> LogIndex {
        self.ledger.commit()
    }

    /// The leader's own copy is synced through here.
    pub fn synced(&self) -> LogIndex {
        self.ledger.durable()
    }

    /// Has followers tell the gateway when they have synced the entry, if that would save time.
    pub fn try_shortcut(&mut self, cx: &Context, index: LogIndex, gateway: NodeId) -> bool {
        self.leadership.stir();
        self.leadership.try_shortcut(cx, self.peers, self.ledger, index, gateway)
    }

    /// Counts a request that came in at `site`, for who should lead, and on how short a promise.
    pub fn count_request(&mut self, cx: &Context, site: SiteId, writes: bool) {
        self.leadership.renewals.demand.on_request(cx.now.instant);
        let home = cx.map.shard_site(self.ledger.shard);
        self.leadership.needs_review |= self.leadership.siting.on_request(cx, home, site, writes);
    }

    /// `Some` if a reply that rests on the entry may go to the gateway now, as a provisional one.
    /// The gateway is then told when the entry commits.
    pub fn condition(&self, me: NodeId, index: LogIndex, gateway: NodeId) -> Option<Condition> {
        self.leadership.condition(me, self.ledger, index, gateway).filter(|_| self.is_confirmed)
    }

    /// Whether no other leader can have committed anything by `now`.
    pub fn holds_lease(&self, now: Instant) -> bool {
        self.leadership.holds_lease(now)
    }

    /// False while too much is uncommitted, while the lead is about to be handed over, and while a
    /// member must catch up. The owner then starts no turns, so that the log drains.
    pub fn has_room(&self) -> bool {
        let log = self.ledger.log();
        let sealed = log.bytes_between(self.committed(), log.last_index());
        sealed + self.leadership.open_bytes.unwrap_or(0) < UNCOMMITTED_BYTES
            && self.leadership.handover.is_none()
            && self.leadership.slowed_until.is_none()
            && self.leadership.open_bytes.unwrap_or(0) <= self.leadership.headroom_bytes
            && !self.storage.is_behind()
    }

    /// Has all members keep the log after this entry, up to a backlog of it. Volatile.
    pub fn keep_log_after(&mut self, index: Option<LogIndex>) {
        self.leadership.kept_after = index;
    }

    /// What each sealed entry after `index` did to the space, if the log reaches back so far.
    pub fn changes_after(&self, index: LogIndex, space: &Space) -> Option<Vec<Patch>> {
        let log = self.ledger.log();
        log.position(index)?;
        let entries = log.entries_after(index, u64::MAX).into_iter();
        let patches = entries.filter_map(|entry| match entry.payload {
            Payload::Writes(writes) => writes.patch_of(space),
            Payload::Members(_) => None,
        });
        Some(patches.collect())
    }

    /// The size of what has been written to the open entry.
    pub fn open_bytes(&self) -> usize {
        self.leadership.open_bytes.unwrap_or(0) as usize
    }

    /// The sites of all members, learners included. A member that the map lacks is given a site
    /// that the map lacks too, which no confinement allows.
    pub fn member_sites(&self, cx: &Context) -> Vec<SiteId> {
        let members = self.ledger.log().membership().nodes();
        members.map(|node| roster::site(&cx.map, node).unwrap_or(SiteId(u16::MAX))).collect()
    }

    /// Keeps repair from adding a member outside `sites`. `None` allows any. Volatile: the owner
    /// sets it when it starts to lead, before the next tick, and when confined objects come or go.
    pub fn confine(&mut self, sites: Option<Vec<SiteId>>) {
        self.leadership.confined_to = sites;
        let last = self.ledger.log().last_index();
        let is_open = self.leadership.open_bytes.is_some();
        self.leadership.confined_by = if is_open { last.next() } else { last };
    }
}
