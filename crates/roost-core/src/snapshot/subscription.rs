//! A node's interest in one object: its copy, where that comes from, and whom it feeds in turn.

use std::sync::Arc;
use std::time::Duration;

use roost_types::cluster::Slot;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId, Version};
use roost_types::request::Location;
use roost_types::time::Instant;
use roost_types::wire::snapshot::{Delta, InventoryItem, News, Update, VersionDigest, may_hold};
use roost_types::{Code, Context};

use super::copy::LocalCopy;
use super::demand::{ChangePrice, CopyCost, ReadDemand, SHARED_BYTES, push_interval};
use super::feed::{Feed, Offer};
use super::freshness::{stamp_now, unless_paused};
use super::inflow::Inflows;
use super::published::{PublishedCopy, PublishedViews, ShownCopy};
use super::servable::ServableState;
use crate::io::{Served, ServedCopy};
use crate::outbox::Outbox;
use crate::proof::{CopyProof, VersionProver};

/// A stale copy is kept this long, so that it can go on from its version after a failover.
const KEEP_STALE: Duration = Duration::from_secs(10);

/// An object that a shard has not seen by this many answers is not merely on its way there.
const MISSES_TO_GIVE_UP: u8 = 2;

/// Pointers may be stale enough to form a circle, so only this many are followed at once.
const MAX_HOPS: u8 = 4;

/// A copy that was too costly may have been so only in a burst of changes, so each review keeps
/// only this part of what it needed. Half is gone after 280 reviews.
const NEEDS_FADE: f64 = 0.9975;

/// Freeing more than this is left to another thread.
const LARGE_COPY_BYTES: usize = 64 << 10;

/// An update of up to this size is applied in place, while the copy's readers wait. Otherwise they keep the
/// old rows, and each node of the tree that changes is copied, which takes far longer than a few rows do.
const MOST_BYTES_IN_PLACE: usize = 4 << 10;

pub struct Subscription {
    pub object: ObjectKey,
    pub copy: Option<LocalCopy>,
    /// While the copy is whole.
    published: Option<PublishedCopy>,
    /// What its stream's digest has of it.
    pub digest_part: VersionDigest,
    pub demand: ReadDemand,
    pub is_watched: bool,
    /// Its watches need no word of it until its copy changes or goes stale.
    pub may_rest: bool,
    /// It has no review, and is left out of its stream's renewals.
    pub is_resting: bool,
    /// Of the version that its watches were last told of, while that is the copy's current one.
    prover: Option<VersionProver>,
    /// What the copy has taken since its watches were last told.
    untold: Vec<Arc<Delta>>,
    /// Those for whom this node is the holder.
    pub feed: Feed,
    /// The shard whose stream feeds it. With `None`, a holder does.
    pub stream: Option<ShardId>,
    /// The node *asks for it by name*: it subscribes to this one object, since that is watched or
    /// often read. Otherwise it only takes what its leader sends unasked.
    pub is_named: bool,
    /// It was named when the node had too many to renew one by one, so it is never fed by a holder.
    pub is_direct: bool,
    /// Its leader sends it unasked.
    pub is_shared: bool,
    /// With `None`, the registrar is asked.
    pub location: Option<Location>,
    pub confined_to: Vec<SiteId>,
    /// How many of the latest answers were [`News::Unknown`].
    misses: u8,
    /// Since the last review.
    hops: u8,
    /// The object's registrar has promised to say when it is born.
    pub awaits_birth: bool,
    /// The copy is not getting the object's changes.
    pub is_lost: bool,
    /// Whoever feeds it next may lack the changes that it has missed.
    owes_outline: bool,
    /// A copy proved too costly for its readers, and is not tried again with a smaller budget.
    needs: CopyCost,
    /// A holder has said what a copy would take, since one was last found too costly.
    has_quote: bool,
    /// The node's, as of the last review.
    node_price: ChangePrice,
    /// The budget of the last [`Self::item`].
    pub asked_bytes: Option<usize>,
}

impl Subscription {
    pub fn new(now: Instant, object: ObjectKey, location: Option<Location>) -> Self {
        Self {
            object,
            copy: None,
            published: None,
            digest_part: VersionDigest::default(),
            demand: ReadDemand::new(now),
            is_watched: false,
            may_rest: false,
            is_resting: false,
            prover: None,
            untold: Vec::new(),
            feed: Feed::default(),
            stream: None,
            is_named: false,
            is_direct: false,
            is_shared: false,
            location,
            confined_to: Vec::new(),
            misses: 0,
            hops: 0,
            awaits_birth: false,
            is_lost: true,
            owes_outline: false,
            needs: CopyCost::default(),
            has_quote: false,
            node_price: ChangePrice::PLAIN,
            asked_bytes: None,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.demand.is_read() || self.is_watched || !self.feed.is_empty()
    }

    /// A subscription with no copy is kept if it refuses a shared object, or the leader would send
    /// that again.
    pub fn is_needed(&self) -> bool {
        self.is_named || (self.is_shared && (self.copy.is_some() || self.is_refusing()))
    }

    /// Begins to rest if nobody but settled watches wants it, and its copy is as fresh as its stream.
    /// Returns whether it does.
    pub fn rest(&mut self, cx: &Context, stream_fresh_until: Instant) -> bool {
        let is_only_watched = !self.demand.is_read() && !self.is_shared && self.feed.is_empty();
        let is_settled = match self.asked_bytes {
            Some(bytes) => bytes > 0 && self.is_watched && self.may_rest && is_only_watched,
            None => !self.is_named,
        };
        let is_proved = |copy: &LocalCopy| copy.proof.until() >= stream_fresh_until;
        self.is_resting = is_settled && self.live_copy(cx).is_some_and(is_proved);
        self.is_resting
    }

    pub fn is_refusing(&self) -> bool {
        self.copy.is_none() && self.budget_bytes() < self.needs.bytes_at(self.change_price())
    }

    fn change_price(&self) -> ChangePrice {
        match self.stream {
            // A watch with no copy would poll, which costs more.
            _ if self.is_watched || !self.feed.is_empty() => ChangePrice::PLAIN,
            Some(_) => self.node_price,
            None => ChangePrice::BESIDE_A_HOLDER,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.copy.as_ref().map_or(0, LocalCopy::memory_bytes)
    }

    fn usable_copy(&self, cx: &Context) -> Option<&LocalCopy> {
        self.copy.as_ref().filter(|copy| copy.may_answer(cx))
    }

    /// Must follow any change, before the stream's next proof. Brings the stream's digest up to date, and
    /// shows readers the copy as it is now.
    pub fn publish(&mut self, cx: &Context, inflows: &mut Inflows, views: &Arc<PublishedViews>) {
        let (version, old) = (self.current_version(), std::mem::take(&mut self.digest_part));
        let stream = self.stream.map(|shard| {
            version.inspect(|&it| self.digest_part.add(stamp_now(cx), &self.object, it));
            inflows.recount(shard, old, self.digest_part)
        });
        match (&mut self.copy, version.and(stream)) {
            (Some(copy), Some(stream)) => copy.proof.join(stream),
            (Some(copy), None) => copy.proof.leave(),
            (None, _) => {}
        }
        self.prover.take_if(|prover| Some(prover.version) != version);
        if let Some((prover, copy)) = self.prover.as_ref().zip(self.copy.as_ref()) {
            prover.follow(&copy.proof);
        }
        let Some(shown) = self.shown(cx) else { return self.published = None };
        self.published.get_or_insert_with(|| PublishedCopy::new(views, &self.object)).set(shown);
    }

    fn shown(&self, cx: &Context) -> Option<(ShownCopy, CopyProof)> {
        let copy = self.copy.as_ref().filter(|copy| copy.is_whole())?;
        let mut state = ServableState::from(copy);
        // Threads that read it have no map, and this node's may lack the owner's site as yet.
        state.origin.owner.take_if(|site| !cx.map.has_site(*site));
        let push_interval = self.is_named.then(|| push_interval(self.demanded_bytes()));
        Some((ShownCopy { state, is_live: !self.is_lost, push_interval }, copy.proof.clone()))
    }

    /// A usable copy that will also hear of the next change.
    pub fn live_copy(&self, cx: &Context) -> Option<&LocalCopy> {
        self.usable_copy(cx).filter(|_| !self.is_lost)
    }

    /// The version of a whole copy that is getting the changes.
    pub fn current_version(&self) -> Option<Version> {
        let current = self.copy.as_ref().filter(|copy| copy.is_whole() && !self.is_lost);
        current.map(|copy| copy.head.version)
    }

    pub fn offer(&self, cx: &Context) -> Offer {
        match self.copy.as_ref().filter(|_| self.current_version().is_some()) {
            _ if self.awaits_birth => Offer::Only(News::Unborn),
            _ if !may_hold(&self.confined_to, cx.site()) => {
                Offer::Only(News::Confined(self.confined_to.clone()))
            }
            Some(LocalCopy { head, rows, proof, .. }) => {
                let fresh_until = unless_paused(cx, proof.until());
                Offer::Rows { head: head.clone(), rows: rows.clone(), fresh_until }
            }
            None => Offer::Only(News::Waiting),
        }
    }

    /// Drops what is no longer worth keeping. The copy may have at most `room_bytes`.
    pub fn review(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        room_bytes: usize,
        price: ChangePrice,
    ) {
        let now = cx.now.instant;
        (self.needs, self.node_price) = (self.needs.times(NEEDS_FADE), price);
        self.hops = 0;
        self.demand.sample(now);
        self.feed.expire(now);
        self.has_quote &= !self.is_refusing();
        let Some(copy) = &self.copy else { return };
        let cost = self.demand.cost(copy.bytes);
        // A whole copy has already been transferred, so it is kept up to a higher cost.
        let limit = self.budget_bytes().saturating_mul(if copy.is_whole() { 4 } else { 1 });
        if cost.bytes_at(self.change_price()) >= limit || copy.memory_bytes() > room_bytes {
            self.needs = cost.times(2.0);
            self.drop_copy(out);
        } else if (copy.is_whole() || self.is_lost) && now - copy.proof.until() > KEEP_STALE {
            self.drop_copy(out);
        }
    }

    /// Where the object is thought to be.
    pub fn shard(&self, cx: &Context) -> ShardId {
        let known = self.location.map(|at| at.shard).filter(|&shard| cx.map.has_shard(shard));
        known.unwrap_or_else(|| cx.map.registrar(Slot::of(&self.object)))
    }

    /// What to tell whoever feeds it.
    pub fn item(&mut self, cx: &Context, room_bytes: usize) -> InventoryItem {
        self.asked_bytes = if self.awaits_quote() { Some(0) } else { self.ask(room_bytes) };
        let owes_outline = std::mem::take(&mut self.owes_outline);
        let position = self.copy.as_ref().map(|copy| {
            let outline = owes_outline.then(|| copy.outline(cx.scheduler.limits.page_bytes));
            copy.position(outline.unwrap_or_default())
        });
        InventoryItem {
            object: self.object.clone(),
            budget_bytes: self.asked_bytes,
            is_shared: self.is_shared,
            position,
            is_lost: self.is_lost && self.asked_bytes != Some(0),
        }
    }

    /// A copy that would only save the way to its holder is not begun until its cost is known.
    fn awaits_quote(&self) -> bool {
        let is_for_reads = self.stream.is_none() && !self.is_watched;
        is_for_reads && self.copy.is_none() && !self.has_quote
    }

    /// As a holder, for a node that wants no rows.
    pub fn quote_for(&mut self, now: Instant, node: NodeId) -> CopyCost {
        self.feed.unsubscribe(node);
        self.demand.sample(now);
        self.copy.as_ref().map(|copy| self.demand.cost(copy.bytes)).unwrap_or_default()
    }

    /// Whether its holder has nothing to hear.
    pub fn has_declined(&self) -> bool {
        self.is_refusing() && self.asked_bytes == Some(0)
    }

    fn ask(&self, room_bytes: usize) -> Option<usize> {
        let named = self.is_named.then(|| self.demanded_bytes().min(room_bytes).max(1));
        if self.is_refusing() { Some(0) } else { named }
    }

    /// Whether its leader should hear from it before the stream's next renewal.
    pub fn has_news_for_leader(&self, cx: &Context, room_bytes: usize) -> bool {
        // The owner that a small shared object has moved to sends it unasked.
        let is_coming = self.hops > 0 && !self.is_named && !self.owes_outline;
        let is_waiting = is_coming || self.awaits_birth || !may_hold(&self.confined_to, cx.site());
        match (self.asked_bytes, self.ask(room_bytes)) {
            (told, Some(0)) => told != Some(0),
            _ if self.is_lost && !is_waiting => true,
            (Some(told), Some(now)) => now / 2 > told,
            (told, now) => told.is_some() != now.is_some(),
        }
    }

    /// Returns whether to renew at once.
    pub fn on_news(&mut self, cx: &Context, out: &mut Outbox, news: News) -> bool {
        self.misses = if matches!(news, News::Unknown) { self.misses.saturating_add(1) } else { 0 };
        self.awaits_birth = matches!(news, News::Unborn);
        let was_lost = std::mem::replace(&mut self.is_lost, true);
        match news {
            News::Rows(update) => {
                let clears = update.deltas.iter().any(|delta| delta.changes.clears_any());
                let is_small =
                    update.bytes() <= MOST_BYTES_IN_PLACE && update.page.is_none() && !clears;
                if let Some(published) = self.published.take_if(|_| is_small) {
                    published.replace_with(|| {
                        self.is_lost = !self.take_update(cx, *update);
                        self.shown(cx)
                    });
                    self.published = Some(published);
                } else {
                    self.is_lost = !self.take_update(cx, *update);
                }
                self.is_lost && !was_lost
            }
            News::Elsewhere(location) => {
                let is_large = |it: &LocalCopy| it.bytes > cx.scheduler.limits.small_copy_bytes();
                self.location = Some(location);
                self.owes_outline = self.copy.as_ref().is_some_and(is_large);
                self.hops = self.hops.saturating_add(1);
                self.hops <= MAX_HOPS
            }
            News::SendOutline => !std::mem::replace(&mut self.owes_outline, true),
            News::Unknown => self.misses >= MISSES_TO_GIVE_UP && self.location.take().is_some(),
            News::Confined(sites) => {
                self.confined_to = sites;
                self.drop_copy(out);
                false
            }
            News::Quote { held_bytes, changed_bytes_per_second } => {
                self.is_lost = was_lost;
                self.needs.raise_to(held_bytes, changed_bytes_per_second);
                !std::mem::replace(&mut self.has_quote, true)
            }
            News::Unborn | News::Waiting => false,
        }
    }

    /// Changes whenever subscribers or watchers need to hear of it.
    pub fn served(&self) -> impl PartialEq + use<> {
        (self.current_version(), self.awaits_birth)
    }

    /// Whether the node has yet to load the code that runs the object.
    pub fn is_outdated(&self, cx: &Context) -> bool {
        cx.known_deploy.outdates(&Code::of(&*cx.classes, &self.object))
    }

    pub fn tell_watches(&mut self, cx: &Context, out: &mut Outbox) {
        let deltas = std::mem::take(&mut self.untold);
        let prover = self.prover.take();
        if !self.is_watched {
            return;
        }
        let copy = self.live_copy(cx).filter(|_| !self.is_outdated(cx));
        let told = copy.map(|LocalCopy { head, rows, proof, .. }| {
            let prover = prover.filter(|prover| prover.version == head.version);
            let prover = prover.unwrap_or_else(|| VersionProver::new(head.version));
            let copy = ServedCopy {
                version: head.version,
                schema: head.schema,
                moves: head.location.move_number,
                rows: rows.clone(),
                proof: prover.follow(proof).clone(),
            };
            (copy, prover)
        });
        let copy;
        (copy, self.prover) = told.unzip();
        let (object, shard, awaits_birth) =
            (self.object.clone(), self.shard(cx), self.awaits_birth);
        let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
        out.serve(Served { object, shard, round_trip, awaits_birth, copy, deltas });
    }

    /// Returns false if an earlier update went missing.
    fn take_update(&mut self, cx: &Context, update: Update) -> bool {
        // A holder's copy may be from before a move that this node has heard of.
        let at = update.head.location;
        let is_older = self.stream.is_none();
        self.location = self
            .location
            .filter(|known| is_older && known.move_number > at.move_number)
            .or(Some(at));
        self.confined_to.clone_from(&update.head.confined_to);
        let starts_afresh = update.unread.as_ref().is_some_and(|key| key.is_empty());
        if starts_afresh && self.copy.is_none() && !self.is_refusing() {
            self.copy = Some(LocalCopy::empty(update.head.clone()));
        }
        let Some(copy) = &mut self.copy else { return false };
        for delta in update.deltas.iter().filter(|delta| copy.take_delta(delta)) {
            self.demand.on_delta(delta.bytes);
            self.feed.record(cx.now.instant, delta);
            self.untold.extend(self.is_watched.then(|| delta.clone()));
        }
        if starts_afresh && copy.head.version < update.head.version {
            copy.restart(update.head.clone());
            self.feed.forget_history();
        }
        copy.catch_up(cx, update)
    }

    /// What its readers, watchers and subscribers pay for.
    fn demanded_bytes(&self) -> usize {
        self.demand.budget_bytes(self.is_watched).saturating_add(self.feed.budget_bytes())
    }

    fn budget_bytes(&self) -> usize {
        self.demanded_bytes().saturating_add(if self.is_shared { SHARED_BYTES } else { 0 })
    }

    pub fn drop_copy(&mut self, out: &mut Outbox) {
        self.published = None;
        if let Some(large) = self.copy.take().filter(|copy| copy.bytes > LARGE_COPY_BYTES) {
            out.discard(large);
        }
        self.is_lost = true;
        self.feed.forget_history();
    }
}
