//! A node's interest in one object: its copy, where that comes from, and whom it feeds in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use super::copy::LocalCopy;
use super::demand::Demand;
use super::feed::{Feed, Offer};
use super::freshness::unless_paused;
use super::letter::{News, Rank, SnapshotLetter, Stamp, Subscribe, Update, may_hold};
use super::relays::{Need, Relays};
use crate::cluster::Slot;
use crate::context::Context;
use crate::ids::{NodeId, ObjectKey, ShardId, SiteId};
use crate::io::{Address, ClientId, Letter, Output};
use crate::request::Location;
use crate::shard::Shards;
use crate::storage::DiskTask;
use crate::time::Instant;

/// A relay or hub answers every renewal at once. This allows for an ocean and a slow link.
const RELAY_SILENCE: Duration = Duration::from_millis(550);

/// A stale copy is kept this long, so that it can go on from its version after a failover.
const KEEP_STALE: Duration = Duration::from_secs(10);

/// An object that a shard has not seen by this many answers is not merely on its way there.
const MISSES_TO_GIVE_UP: u8 = 2;

/// Pointers may be stale enough to form a circle, so only this many are followed at once.
const MAX_HOPS: u8 = 4;

/// A copy that was too costly may have been so only in a burst of changes, so each review forgets
/// this part of what it needed. Half is gone after two minutes.
const NEEDS_FADE: usize = 400;

/// Freeing more than this is left to another thread.
const LARGE_COPY_BYTES: usize = 64 << 10;

pub struct Subscription {
    pub object: ObjectKey,
    pub copy: Option<LocalCopy>,
    pub demand: Demand,
    pub watchers: BTreeSet<ClientId>,
    /// Those for whom this node is the relay or the hub.
    pub feed: Feed,
    /// With `None`, the registrar is asked.
    location: Option<Location>,
    confined_to: Vec<SiteId>,
    /// The shard that had no room for this node.
    referred_by: Option<ShardId>,
    /// The relay or hub, and since when it has owed an answer.
    unanswered: Option<(NodeId, Instant)>,
    /// How many of the latest answers were [`News::Unknown`].
    misses: u8,
    /// Since the last review.
    hops: u8,
    /// The object's registrar has promised to say when it is born.
    pub awaits_birth: bool,
    /// The copy is not getting the object's changes.
    is_lost: bool,
    /// A copy proved too costly for its readers, and is not tried again with a smaller budget.
    needs_bytes: usize,
}

impl Subscription {
    pub fn new(now: Instant, object: ObjectKey, location: Option<Location>) -> Self {
        Self {
            object,
            copy: None,
            demand: Demand::new(now),
            watchers: BTreeSet::new(),
            feed: Feed::default(),
            location,
            confined_to: Vec::new(),
            referred_by: None,
            unanswered: None,
            misses: 0,
            hops: 0,
            awaits_birth: false,
            is_lost: true,
            needs_bytes: 0,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.demand.is_read() || !self.watchers.is_empty() || !self.feed.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.copy.as_ref().map_or(0, LocalCopy::memory_bytes)
    }

    pub fn usable_copy(&self, cx: &Context) -> Option<&LocalCopy> {
        self.copy.as_ref().filter(|copy| copy.may_answer(cx))
    }

    /// A usable copy that will also hear of the next change.
    pub fn live_copy(&self, cx: &Context) -> Option<&LocalCopy> {
        self.usable_copy(cx).filter(|_| !self.is_lost)
    }

    pub fn offer(&self, cx: &Context) -> Offer {
        match self.copy.as_ref().filter(|copy| copy.is_whole()) {
            _ if self.awaits_birth => Offer::Only(News::Unborn),
            _ if !may_hold(&self.confined_to, cx.site()) => {
                Offer::Only(News::Confined(self.confined_to.clone()))
            }
            Some(LocalCopy { head, rows, fresh_until, .. }) => {
                let fresh_until = unless_paused(cx, *fresh_until);
                Offer::Rows { head: head.clone(), rows: rows.clone(), fresh_until }
            }
            None => Offer::Only(News::Waiting),
        }
    }

    /// Drops what is no longer worth keeping. The copy may have at most `room_bytes`.
    pub fn review(&mut self, cx: &mut Context, room_bytes: usize) {
        let now = cx.now.instant;
        self.needs_bytes -= self.needs_bytes / NEEDS_FADE;
        self.hops = 0;
        self.demand.sample(now);
        self.feed.expire(now);
        let Some(copy) = &self.copy else { return };
        let cost = self.demand.cost_bytes(copy.bytes);
        // What is already here has been paid for, so it takes more to drop a copy than to deny one.
        let limit = self.budget_bytes().saturating_mul(if copy.is_whole() { 4 } else { 1 });
        if cost >= limit || copy.memory_bytes() > room_bytes {
            self.needs_bytes = cost.saturating_mul(2);
            self.drop_copy(cx);
        } else if copy.is_whole() && now - copy.fresh_until > KEEP_STALE {
            self.drop_copy(cx);
        }
    }

    pub fn renew(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        relays: &mut Relays,
        room_bytes: usize,
    ) {
        let budget_bytes = self.budget_bytes().min(room_bytes);
        if self.copy.is_none() && budget_bytes < self.needs_bytes {
            return;
        }
        let (upstream, rank) = self.upstream(cx, shards, relays);
        let request = Subscribe {
            object: self.object.clone(),
            from: cx.me,
            rank,
            stamp: Stamp::now(cx),
            position: self.copy.as_ref().map(LocalCopy::position),
            is_lost: self.is_lost,
            budget_bytes,
            location: self.location,
        };
        cx.post(upstream, Letter::Snapshot(SnapshotLetter::Subscribe(Box::new(request))));
    }

    /// Where the object is thought to be.
    pub fn shard(&self, cx: &Context) -> ShardId {
        let known = self.location.map(|at| at.shard).filter(|&shard| cx.map.has_shard(shard));
        known.unwrap_or_else(|| cx.map.registrar(Slot::of(&self.object)))
    }

    fn upstream(&mut self, cx: &Context, shards: &Shards, relays: &mut Relays) -> (Address, Rank) {
        let now = cx.now.instant;
        if let Some((relay, _)) = self.unanswered.take_if(|(_, since)| now - *since > RELAY_SILENCE)
        {
            relays.shun(now, relay);
        }
        let shard = self.shard(cx);
        let need = Need {
            object: &self.object,
            owner: cx.map.shard_site(shard),
            confined_to: &self.confined_to,
            rank: if shards.leads(shard) { Rank::Hub } else { self.feed.rank() },
            is_referred: self.referred_by == Some(shard),
        };
        let (relay, rank) = relays.choose(cx, &need);
        let waiting = self.unanswered.filter(|&(node, _)| Some(node) == relay);
        self.unanswered = waiting.or(relay.map(|relay| (relay, now)));
        (relay.map_or(Address::Shard(shard), Address::Node), rank)
    }

    /// Returns whether to renew at once.
    pub fn on_news(&mut self, cx: &mut Context, from: NodeId, news: News) -> bool {
        self.unanswered.take_if(|(relay, _)| *relay == from);
        let served = self.served();
        self.misses = if matches!(news, News::Unknown) { self.misses.saturating_add(1) } else { 0 };
        self.awaits_birth = matches!(news, News::Unborn);
        let was_lost = std::mem::replace(&mut self.is_lost, true);
        let is_urgent = match news {
            News::Rows(update) => {
                self.is_lost = !self.take_update(cx, *update);
                self.is_lost && !was_lost
            }
            News::Elsewhere(location) => {
                self.location = Some(location);
                // Another owner has other relays and another hub.
                self.feed.dismiss(cx, &self.object, news);
                self.hops = self.hops.saturating_add(1);
                self.hops <= MAX_HOPS
            }
            News::Crowded => {
                let shard = Some(self.shard(cx));
                std::mem::replace(&mut self.referred_by, shard) != shard
            }
            News::Unknown => self.misses >= MISSES_TO_GIVE_UP && self.location.take().is_some(),
            News::Confined(sites) => {
                self.confined_to = sites;
                self.drop_copy(cx);
                false
            }
            News::Unborn | News::Waiting => false,
        };
        // Two nodes may feed each other until a subscription lapses. If `Unborn` were pushed as well
        // as `Waiting`, each would undo the other for ever, so it is only ever an answer.
        if self.served() != served && !self.awaits_birth {
            let offer = self.offer(cx);
            self.feed.push(cx, &self.object, &offer);
        }
        is_urgent
    }

    /// Changes whenever subscribers or watchers need to hear of it.
    pub fn served(&self) -> impl PartialEq + use<> {
        let whole = self.copy.as_ref().filter(|copy| copy.is_whole());
        (whole.map(|copy| copy.head.version), self.awaits_birth, self.is_lost)
    }

    /// Returns false if an earlier update went missing.
    fn take_update(&mut self, cx: &mut Context, update: Update) -> bool {
        // A relay's copy may be from before a move that this node has heard of.
        let at = update.head.location;
        self.location =
            self.location.filter(|known| known.move_number > at.move_number).or(Some(at));
        self.confined_to.clone_from(&update.head.confined_to);
        if let Some(copy) = &mut self.copy {
            for step in update.steps.iter().filter(|step| copy.take_step(step)) {
                self.demand.changed_bytes.add(step.bytes);
                self.feed.record(cx.now.instant, step.clone());
            }
        }
        let starts_afresh = update.unread.as_ref().is_some_and(|key| key.is_empty());
        if starts_afresh
            && self.copy.as_ref().is_none_or(|copy| copy.head.version < update.head.version)
        {
            self.drop_copy(cx);
            self.copy = Some(LocalCopy::empty(update.head.clone()));
        }
        self.copy.as_mut().is_some_and(|copy| copy.catch_up(cx, update))
    }

    fn budget_bytes(&self) -> usize {
        self.demand.budget_bytes(!self.watchers.is_empty()).saturating_add(self.feed.budget_bytes())
    }

    pub fn drop_copy(&mut self, cx: &mut Context) {
        if let Some(large) = self.copy.take().filter(|copy| copy.bytes > LARGE_COPY_BYTES) {
            cx.outputs.push(Output::Disk(DiskTask::Discard(Box::new(large))));
        }
        self.is_lost = true;
        self.feed.forget_history();
    }
}
