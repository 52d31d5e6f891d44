//! All of a node's subscriptions: where each is fed from, when it ends, and the memory they share.
//!
//! A node that holds an object for its region is fed by the leader's stream. Any other that reads
//! or watches it enough subscribes to that holder. A node with subscribers always turns to the
//! leader, so no two can feed each other. So does one with very many subscriptions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::DeployNumber;
use roost_storage::copier::RoundRobin;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::cluster::Regions;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::Location;
use roost_types::time::{Instant, pop_due};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{
    ClassHash, InventoryItem, News, ObjectNews, Renewal, Seal, SnapshotMessage, StreamBatch,
    StreamMessage, Subscribe, VersionDigest, may_hold,
};

use super::demand::{Candidates, ChangeLoad};
use super::freshness::{is_fresh, next_beat, next_renewal, proof_ends, stamp_now};
use super::inflow::{DueRenewal, Inflow, Inflows};
use super::leads::ShardLeads;
use super::pace::UpkeepPace;
use super::published::PublishedViews;
use super::sharing::Interest;
use super::subscription::Subscription;
use crate::outbox::Outbox;

/// Each subscription to a holder costs both nodes a message at every renewal. A stream has one proof for
/// all its objects.
const MOST_FROM_HOLDERS: usize = 4096;
/// Of one beyond those, while its copy is live. Its watches cannot stall for twice as long.
const REVIEW_DIRECT_EVERY: Duration = Duration::from_millis(1200);

/// Of reviewing and renewing one subscription. At this pace 100,000 fit between two renewals.
const RENEWAL_COST: Duration = Duration::from_micros(4);
/// Of passing one member of a stream.
const MEMBER_COST: Duration = Duration::from_micros(4);

pub struct Subscriptions {
    views: Arc<PublishedViews>,
    by_object: Map<ObjectKey, Subscription>,
    /// One for each subscription that `is_named` and does not rest. The others are reviewed with their stream.
    reviews: BTreeSet<(Instant, ObjectKey)>,
    /// To renew at once.
    urgent: BTreeSet<ObjectKey>,
    /// One for each kind of work, so that none starves another.
    review_pace: UpkeepPace,
    urgent_pace: UpkeepPace,
    stream_pace: UpkeepPace,
    candidates: Candidates,
    interest: Interest,
    inflows: Inflows,
    pages: RoundRobin<ObjectKey>,
    /// The sum over `by_object`.
    held_bytes: usize,
    /// As of the last [`Self::withdraw_outdated`].
    known_deploy: DeployNumber,
    change_load: ChangeLoad,
}

/// What a subscription needs of the rest of the node, to choose its source and send to it.
pub struct NodeParts<'a> {
    pub shards: &'a ShardLeads,
    pub unresponsive: &'a [NodeId],
    pub regions: &'a Regions,
    pub streamed: &'a mut Vec<(NodeId, StreamMessage)>,
    pub doubted: &'a mut Vec<ShardId>,
}

impl Subscriptions {
    pub fn new(views: Arc<PublishedViews>) -> Self {
        Self {
            views,
            by_object: Map::default(),
            reviews: BTreeSet::new(),
            urgent: BTreeSet::new(),
            review_pace: UpkeepPace::default(),
            urgent_pace: UpkeepPace::default(),
            stream_pace: UpkeepPace::default(),
            candidates: Candidates::default(),
            interest: Interest::default(),
            inflows: Inflows::default(),
            pages: RoundRobin::default(),
            held_bytes: 0,
            known_deploy: DeployNumber::default(),
            change_load: ChangeLoad::default(),
        }
    }

    pub fn get(&mut self, object: &ObjectKey) -> Option<&mut Subscription> {
        self.by_object.get_mut(object)
    }

    /// Asks for the object by name at the end of the batch, if it is wanted by then.
    pub fn open(
        &mut self,
        now: Instant,
        object: &ObjectKey,
        location: Option<Location>,
    ) -> &mut Subscription {
        self.wake(now, object);
        let new = || Subscription::new(now, object.clone(), location);
        let subscription = self.by_object.entry(object.clone()).or_insert_with(new);
        if !std::mem::replace(&mut subscription.is_named, true) {
            subscription.is_direct = self.reviews.len() >= MOST_FROM_HOLDERS;
            self.reviews.insert((now, object.clone()));
        }
        subscription
    }

    /// Must come before any use or change of a subscription that may be resting.
    pub fn wake(&mut self, now: Instant, object: &ObjectKey) {
        let Some(subscription) = self.by_object.get_mut(object).filter(|it| it.is_resting) else {
            return;
        };
        self.inflows.update(subscription.stream.expect("it rests in one"), |inflow| {
            inflow.resting.remove(object);
            inflow.resting_shared.remove(object);
            inflow.members.insert(subscription.object.clone());
        });
        subscription.is_resting = false;
        self.reviews.extend(subscription.is_named.then(|| (now, object.clone())));
    }

    /// Takes their copies from the watches that a deploy has outdated, since one that rests would not ask.
    pub fn withdraw_outdated(&mut self, cx: &Context, out: &mut Outbox) {
        let known = cx.known_deploy.get();
        if std::mem::replace(&mut self.known_deploy, known) == known
            || cx.classes.latest_deploy() >= known
        {
            return;
        }
        let outdated = self.by_object.values().filter(|it| it.is_watched && it.is_outdated(cx));
        for object in Vec::from_iter(outdated.map(|it| it.object.clone())) {
            self.open(cx.now.instant, &object, None).tell_watches(cx, out);
        }
    }

    /// Returns whether it now rests.
    fn rest(&mut self, cx: &Context, object: &ObjectKey) -> bool {
        let Some(subscription) = self.by_object.get_mut(object) else { return false };
        let may_rest = !subscription.is_named || subscription.may_rest;
        let Some(shard) = subscription.stream.filter(|_| may_rest) else { return false };
        self.inflows.update(shard, |inflow| {
            let until = inflow.proof.until();
            let rests = is_fresh(cx, until) && subscription.rest(cx, until);
            let resting = if subscription.is_named {
                &mut inflow.resting
            } else {
                &mut inflow.resting_shared
            };
            resting.extend(rests.then(|| inflow.members.take(object)).flatten());
            rests
        })
    }

    pub fn resting(&self) -> usize {
        self.inflows.resting()
    }

    /// Counts a read as demand for a copy on this node.
    pub fn on_read(&mut self, now: Instant, object: &ObjectKey, location: Option<Location>) {
        if let Some(named) = self.get(object).filter(|subscription| subscription.is_named) {
            named.demand.reads.add(1);
            self.wake(now, object);
        } else if self.candidates.count(now, object) {
            self.open(now, object, location).demand.credit_first_reads();
        }
    }

    /// Counts a read that came to this node as its region's holder.
    pub fn on_regional_read(&mut self, cx: &Context, regions: &Regions, object: &ObjectKey) {
        let is_new = self.interest.note(cx.now.instant, ClassHash::of(object));
        if is_new || !self.inflows.covers_the_map(cx) {
            self.inflows.widen(cx, regions);
        }
    }

    /// Takes on a subscriber as its holder, or lets one go.
    pub fn on_subscribe(&mut self, cx: &Context, out: &mut Outbox, request: Subscribe) {
        let (object, from) = (request.item.object.clone(), request.from);
        if request.item.budget_bytes == Some(0) {
            let cost = self.get(&object).map(|it| it.quote_for(cx.now.instant, from));
            let quote = SnapshotMessage::news(object, cost.unwrap_or_default().quote());
            return out.post_snapshot(cx, Address::Node(from), quote);
        }
        let subscription = self.open(cx.now.instant, &object, request.location);
        let offer = subscription.offer(cx);
        subscription.feed.subscribe(cx, out, request, &offer);
        let subscription = &self.by_object[&object];
        subscription.feed.enlist(&mut self.pages, &object);
        if subscription.stream.is_none() {
            self.urgent.insert(object);
        }
    }

    /// From a holder.
    pub fn on_news(&mut self, cx: &Context, out: &mut Outbox, object: &ObjectKey, news: News) {
        if self.get(object).is_some_and(|subscription| subscription.stream.is_none()) {
            self.take_news(cx, out, object, news);
        }
    }

    pub fn on_batch(&mut self, cx: &Context, out: &mut Outbox, batch: StreamBatch) {
        let (StreamBatch { shard, entries, seal, .. }, now) = (batch, cx.now.instant);
        if self.inflows.get(shard).is_none() {
            return;
        }
        entries.into_iter().for_each(|entry| self.on_entry(cx, out, shard, entry));
        match seal {
            Seal::Nothing => {}
            Seal::SendInventory => self.inflows.update(shard, |it| it.send_inventory(now)),
            Seal::Proved { digest, proof, next_in } => self.inflows.update(shard, |inflow| {
                if inflow.digest == digest || Bug::UncheckedDigest.is_planted() {
                    inflow.proof.extend(proof_ends(cx, proof));
                    inflow.on_proved(now, next_in);
                } else {
                    inflow.on_mismatch(now, proof.stamp);
                }
            }),
        }
    }

    fn on_entry(&mut self, cx: &Context, out: &mut Outbox, shard: ShardId, entry: ObjectNews) {
        let (ObjectNews { object, news, is_shared }, now) = (entry, cx.now.instant);
        self.wake(now, &object);
        let known = self.by_object.get(&object);
        if known.is_none_or(|subscription| subscription.stream != Some(shard)) {
            // Only a shard that has the object may draw it into its stream, and not by old rows.
            let News::Rows(update) = &news else { return };
            let copy = known.and_then(|subscription| subscription.copy.as_ref());
            if !is_shared || copy.is_some_and(|copy| copy.head.version > update.head.version) {
                return;
            }
            let new = || Subscription::new(now, object.clone(), None);
            self.by_object.entry(object.clone()).or_insert_with(new);
            self.attach(cx, &object, Some(shard));
        }
        self.get(&object).expect("it is in the stream").is_shared = is_shared;
        self.take_news(cx, out, &object, news);
    }

    fn take_news(&mut self, cx: &Context, out: &mut Outbox, object: &ObjectKey, news: News) {
        self.change_load.add(cx.now.instant, news.changed_rows());
        let price = self.change_load.price();
        let is_urgent = self.change(cx, out, object, |cx, out, subscription, room_bytes| {
            let is_urgent = subscription.on_news(cx, out, news);
            if subscription.held_bytes() > room_bytes {
                subscription.review(cx, out, room_bytes, price);
            }
            is_urgent
        });
        if is_urgent {
            self.urgent.insert(object.clone());
        }
    }

    /// Changes a subscription, given the room for its copy. Tells those whom that concerns, and
    /// ends the subscription if it is no longer needed.
    fn change<T>(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        object: &ObjectKey,
        change: impl FnOnce(&Context, &mut Outbox, &mut Subscription, usize) -> T,
    ) -> T {
        let subscription = self.by_object.get_mut(object).expect("only a subscription is changed");
        assert!(!subscription.is_resting, "its stream would go on proving it as it was");
        let others_bytes = self.held_bytes - subscription.held_bytes();
        let room_bytes = cx.scheduler.limits.snapshot_bytes.saturating_sub(others_bytes);
        let served = subscription.served();
        let result = change(cx, out, subscription, room_bytes);
        subscription.publish(cx, &mut self.inflows, &self.views);
        if subscription.served() != served {
            subscription.tell_watches(cx, out);
            if !subscription.feed.is_empty() {
                let offer = subscription.offer(cx);
                subscription.feed.push(cx, out, object, &offer);
                subscription.feed.enlist(&mut self.pages, object);
            }
        }
        let is_needed = subscription.is_needed();
        if !is_needed {
            subscription.drop_copy(out);
        }
        self.held_bytes = others_bytes + subscription.held_bytes();
        if !is_needed {
            self.attach(cx, object, None);
            self.by_object.remove(object);
        }
        result
    }

    /// Moves a subscription to a shard's stream, or out of any.
    fn attach(&mut self, cx: &Context, object: &ObjectKey, stream: Option<ShardId>) {
        let subscription = self.by_object.get_mut(object).expect("only a subscription is attached");
        let (now, old) = (cx.now.instant, subscription.stream);
        if old == stream {
            return;
        }
        // Its leader would go on counting a copy that it was asked for by name.
        let was_lost = std::mem::replace(&mut subscription.is_lost, true);
        subscription.publish(cx, &mut self.inflows, &self.views);
        subscription.stream = stream;
        let was_counted = !was_lost && !subscription.is_shared;
        let was_named = subscription.asked_bytes.is_some();
        if let Some(old) = old {
            self.inflows.update(old, |inflow| {
                inflow.members.remove(object);
                inflow.left.extend(was_named.then(|| object.clone()));
                if was_counted {
                    inflow.hurry(now);
                }
            });
        }
        if let Some(new) = stream {
            self.inflows.update(new, |inflow| inflow.admit(now, object.clone()));
        }
    }

    pub fn flush(&mut self, cx: &mut Context, out: &mut Outbox, parts: &mut NodeParts) {
        let now = cx.now.instant;
        self.follow_leaders(cx, parts);
        while self.review_pace.allows(now)
            && let Some(&(due, _)) = self.reviews.first()
            && let Some(object) = pop_due(&mut self.reviews, now)
        {
            self.review_pace.charge(now, due, RENEWAL_COST);
            self.review_named(cx, out, parts, object);
        }
        while self.urgent_pace.allows(now)
            && let Some(object) = self.urgent.pop_first()
        {
            self.urgent_pace.charge(now, now, RENEWAL_COST);
            self.renew(cx, out, parts, &object);
        }
        while self.stream_pace.allows(now)
            && let Some(at) = self.inflows.wake_at()
            && let Some(due) = self.inflows.pop_due(now)
        {
            let members = self.inflows.get(due.shard).map_or(0, |it| it.members.len());
            self.stream_pace.charge(now, at, MEMBER_COST * members as u32);
            self.renew_stream(cx, out, parts, &due);
        }
        while let Some(object) = self.pages.begin_turn(now, &mut cx.scheduler) {
            let cost = self.by_object.get_mut(&object).and_then(|subscription| {
                let offer = subscription.offer(cx);
                subscription.feed.send_page(cx, out, &object, &offer)
            });
            self.pages.end_turn(&mut cx.scheduler, object, cost);
        }
    }

    pub fn on_new_leader(&mut self, cx: &Context, shard: ShardId) {
        self.inflows.on_new_leader(cx, shard);
    }

    /// Only a stream with objects that are asked for by name is worth a question. A region's holders
    /// have a stream from every shard, and would all ask at once.
    fn follow_leaders(&mut self, cx: &Context, parts: &mut NodeParts) {
        let now = cx.now.instant;
        while let Some((shard, inflow)) = self.inflows.pop_doubted(now) {
            let is_named = |object| self.by_object[object].is_named;
            if !inflow.resting.is_empty() || inflow.members.iter().any(is_named) {
                parts.doubted.push(shard);
            }
        }
    }

    fn review_named(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        parts: &mut NodeParts,
        object: ObjectKey,
    ) {
        let (stream, price) = (self.by_object[&object].stream, self.change_load.price());
        self.change(cx, out, &object, |cx, out, subscription, room_bytes| {
            subscription.review(cx, out, room_bytes, price);
            subscription.is_named = subscription.is_wanted();
        });
        let Some(named) = self.by_object.get_mut(&object).filter(|it| it.is_named) else {
            stream.inspect(|&shard| self.inflows.update(shard, |it| it.hurry(cx.now.instant)));
            return;
        };
        let (shard, is_live) = (named.shard(cx), named.live_copy(cx).is_some());
        let must_poll = named.is_watched && !named.awaits_birth && !is_live;
        let next = match named.is_direct {
            true if is_live => next_beat(cx, REVIEW_DIRECT_EVERY, shard.0.into()),
            is_direct => next_renewal(cx, shard, must_poll && !is_direct),
        };
        named.tell_watches(cx, out);
        self.renew(cx, out, parts, &object);
        if !self.rest(cx, &object) {
            self.reviews.insert((next, object));
        }
    }

    /// Chooses who feeds the subscription, and lets them know whatever they need to.
    fn renew(&mut self, cx: &Context, out: &mut Outbox, parts: &mut NodeParts, object: &ObjectKey) {
        let subscription = self.by_object.get(object).filter(|it| !it.is_resting);
        let Some(subscription) = subscription else { return };
        let (now, shard) = (cx.now.instant, subscription.shard(cx));
        let room_bytes = self.room_beside(cx, subscription);
        let holder = choose_holder(cx, parts, subscription);
        self.attach(cx, object, holder.is_none().then_some(shard));
        let subscription = self.by_object.get_mut(object).expect("it was just attached");
        match holder {
            Some(_) if subscription.has_declined() => {}
            Some(holder) => {
                let (item, location) = (subscription.item(cx, room_bytes), subscription.location);
                let request = Subscribe { from: cx.me, stamp: stamp_now(cx), item, location };
                let message = SnapshotMessage::Subscribe(Box::new(request));
                out.post_snapshot(cx, Address::Node(holder), message);
            }
            None if subscription.has_news_for_leader(cx, room_bytes) => {
                self.inflows.update(shard, |inflow| inflow.hurry_unless_silent(now));
            }
            None => {}
        }
    }

    fn renew_stream(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        parts: &mut NodeParts,
        due: &DueRenewal,
    ) {
        let &DueRenewal { shard, is_inventory, is_urgent, is_overdue } = due;
        let (woken, left) = self.inflows.update(shard, |inflow| {
            let wakes_all = is_inventory || !is_fresh(cx, inflow.proof.until());
            let resting = inflow.resting.iter().chain(&inflow.resting_shared).cloned();
            (wakes_all.then(|| Vec::from_iter(resting)), std::mem::take(&mut inflow.left))
        });
        woken.into_iter().flatten().for_each(|object| self.wake(cx.now.instant, &object));
        let inflow = self.inflows.get(shard).expect("it is due");
        let (members, is_amendment) = (inflow.members.clone(), !inflow.resting.is_empty());
        let mut items = Vec::from_iter(left.into_iter().filter(|_| is_amendment).map(unwanted));
        self.change_load.add(cx.now.instant, 0);
        let price = self.change_load.price();
        for object in members {
            self.change(cx, out, &object, |cx, out, subscription, room_bytes| {
                subscription.is_lost |= is_overdue;
                if !subscription.is_named && (is_overdue || !is_urgent) {
                    subscription.review(cx, out, room_bytes, price);
                }
                let is_listed = is_inventory || is_amendment && subscription.asked_bytes.is_some();
                let item = subscription.is_needed().then(|| subscription.item(cx, room_bytes));
                items
                    .extend(item.filter(|it| is_listed || it.is_lost || it.budget_bytes.is_some()));
            });
            match self.by_object.get(&object) {
                Some(moved) if moved.shard(cx) != shard => _ = self.urgent.insert(object),
                Some(reviewed) if !reviewed.is_named && !is_urgent => _ = self.rest(cx, &object),
                _ => {}
            }
        }
        let anchor = cx.map.shard(shard).anchor;
        let distributors: Vec<_> = parts.regions.distributors(&cx.map, cx.site(), anchor).collect();
        let is_fit = |node: &NodeId| !parts.unresponsive.contains(node);
        let distributor = distributors.into_iter().find(is_fit).filter(|_| !is_overdue);
        let (holder, classes) = (cx.me, self.interest.classes(cx.now.instant));
        self.inflows.on_renewed(cx, due, parts.regions, !classes.is_empty());
        let renewal = Renewal {
            shard,
            holder,
            distributor: distributor.unwrap_or(holder),
            stamp: stamp_now(cx),
            classes,
            // The last quarter is kept for objects that are asked for by name, and for growth.
            has_room: self.held_bytes < cx.scheduler.limits.snapshot_bytes / 4 * 3
                && self.change_load.has_room(),
            items,
            is_inventory,
            is_urgent,
        };
        let message = if is_amendment { StreamMessage::Amendment } else { StreamMessage::Renewal };
        parts.streamed.push((renewal.distributor, message(renewal)));
    }

    fn room_beside(&self, cx: &Context, subscription: &Subscription) -> usize {
        cx.scheduler
            .limits
            .snapshot_bytes
            .saturating_sub(self.held_bytes - subscription.held_bytes())
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let review = self.reviews.first().map(|&(at, _)| self.review_pace.wake_at(at));
        let urgent = self.urgent.first().map(|_| self.urgent_pace.wake_at(Instant::default()));
        let stream = self.inflows.wake_at().map(|at| self.stream_pace.wake_at(at));
        [review, urgent, stream, self.inflows.doubt_at(), self.pages.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn validate(&self) {
        let held_bytes: usize = self.by_object.values().map(Subscription::held_bytes).sum();
        assert_eq!(self.held_bytes, held_bytes);
        let named = self.by_object.values().filter(|it| it.is_named && !it.is_resting).count();
        assert_eq!(self.reviews.len(), named, "each rests or has one review");
        let mut digests = Map::<ShardId, VersionDigest>::default();
        for (object, subscription) in &self.by_object {
            let inflow = subscription.stream.map(|shard| self.inflows.get(shard));
            let lists = |it: &Inflow| match subscription.is_resting {
                true if subscription.is_named => it.resting.contains(object),
                true => it.resting_shared.contains(object),
                false => it.members.contains(object),
            };
            let is_listed = inflow.map(|it| it.is_some_and(lists));
            assert!(is_listed.unwrap_or(subscription.is_named), "nothing reviews {object:?}");
            subscription.copy.iter().for_each(|copy| copy.validate());
            subscription.feed.validate(subscription.copy.as_ref().map(|copy| copy.head.version));
            let is_counted = subscription.stream.and(subscription.current_version()).is_some();
            assert_eq!(is_counted, subscription.digest_part != VersionDigest::default());
            if let Some(digest) = subscription.stream.map(|it| digests.entry(it).or_default()) {
                *digest = digest.with(subscription.digest_part);
            }
        }
        for (shard, digest) in digests {
            assert_eq!(self.inflows.get(shard).map(|inflow| inflow.digest), Some(digest));
        }
        let streamed = self.by_object.values().filter(|it| it.stream.is_some()).count();
        assert_eq!(self.inflows.validate(), streamed, "each member has a subscription");
    }

    /// How many whole copies there are, and the bytes of all copies.
    pub fn stats(&self) -> (usize, usize) {
        (self.views.copy_count(), self.held_bytes)
    }
}

/// Tells a leader by an amendment that the object is no longer asked for.
fn unwanted(object: ObjectKey) -> InventoryItem {
    InventoryItem { object, budget_bytes: None, is_shared: false, position: None, is_lost: false }
}

/// The node to subscribe to, or `None` to be fed by the leader. The owner's own site is spared
/// feeding a region.
fn choose_holder(
    cx: &Context,
    parts: &mut NodeParts,
    subscription: &Subscription,
) -> Option<NodeId> {
    let shard = subscription.shard(cx);
    let is_streamed = subscription.is_shared || subscription.is_direct;
    if is_streamed || !subscription.feed.is_empty() || parts.shards.leads(shard) {
        return None;
    }
    let will_do = |node| {
        let site = cx.map.node(node).site;
        site != cx.map.shard_site(shard)
            && may_hold(&subscription.confined_to, site)
            && !parts.unresponsive.contains(&node)
    };
    let holder = parts.regions.holder_among(&cx.map, cx.site(), &subscription.object, will_do);
    holder.filter(|&node| node != cx.me)
}
