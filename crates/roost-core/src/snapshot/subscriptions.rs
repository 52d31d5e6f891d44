//! All of a node's subscriptions: when they begin, renew and end, and the memory that they share.

use std::collections::BTreeSet;

use super::demand::Candidates;
use super::freshness::next_renewal;
use super::letter::{News, Subscribe};
use super::relays::Relays;
use super::subscription::Subscription;
use super::watches::Watches;
use crate::collections::Map;
use crate::context::Context;
use crate::copier::RoundRobin;
use crate::ids::{NodeId, ObjectKey};
use crate::request::Location;
use crate::shard::Shards;
use crate::time::{Instant, pop_due};

/// For all copies together.
const MAX_HELD_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Subscriptions {
    by_object: Map<ObjectKey, Subscription>,
    /// One for each subscription.
    renewals: BTreeSet<(Instant, ObjectKey)>,
    candidates: Candidates,
    relays: Relays,
    pages: RoundRobin<ObjectKey>,
    /// The sum over `by_object`.
    held_bytes: usize,
}

impl Subscriptions {
    pub fn get(&mut self, object: &ObjectKey) -> Option<&mut Subscription> {
        self.by_object.get_mut(object)
    }

    /// A new subscription is sent at the end of the batch, and ends there unless it is wanted.
    pub fn open(
        &mut self,
        now: Instant,
        object: &ObjectKey,
        location: Option<Location>,
    ) -> &mut Subscription {
        self.by_object.entry(object.clone()).or_insert_with(|| {
            self.renewals.insert((now, object.clone()));
            Subscription::new(now, object.clone(), location)
        })
    }

    /// Counts a read that nothing on this node could answer.
    pub fn on_miss(&mut self, now: Instant, object: &ObjectKey, location: Option<Location>) {
        if let Some(subscription) = self.get(object) {
            subscription.demand.reads.add(1);
        } else if self.candidates.count(now, object) {
            self.open(now, object, location).demand.credit_first_reads();
        }
    }

    /// Takes on a subscriber as its relay or hub.
    pub fn on_subscribe(&mut self, cx: &mut Context, shards: &Shards, request: Subscribe) {
        let object = request.object.clone();
        let rank = self.get(&object).map(|subscription| subscription.feed.rank());
        let subscription = self.open(cx.now.instant, &object, request.location);
        let offer = subscription.offer(cx);
        subscription.feed.subscribe(cx, request, &offer);
        let subscription = self.by_object.get_mut(&object).expect("it was just opened");
        // Its upstream may be the very node that it now feeds.
        if rank.is_some_and(|rank| rank < subscription.feed.rank()) {
            let others_bytes = self.held_bytes - subscription.held_bytes();
            subscription.renew(cx, shards, &mut self.relays, room_beside(others_bytes));
        }
        subscription.feed.enlist(&mut self.pages, &object);
    }

    pub fn on_news(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        watches: &mut Watches,
        object: &ObjectKey,
        from: NodeId,
        news: News,
    ) {
        self.relays.forgive(from);
        let Some(subscription) = self.by_object.get_mut(object) else { return };
        let others_bytes = self.held_bytes - subscription.held_bytes();
        let served = subscription.served();
        if subscription.on_news(cx, from, news) {
            subscription.renew(cx, shards, &mut self.relays, room_beside(others_bytes));
        }
        if subscription.served() != served {
            watches.recheck(&subscription.watchers);
            subscription.feed.enlist(&mut self.pages, object);
        }
        self.held_bytes = others_bytes + subscription.held_bytes();
    }

    pub fn flush(&mut self, cx: &mut Context, shards: &Shards, watches: &mut Watches) {
        let now = cx.now.instant;
        while let Some(object) = pop_due(&mut self.renewals, now) {
            let subscription = self.by_object.get_mut(&object).expect("each has one renewal");
            self.held_bytes -= subscription.held_bytes();
            subscription.review(cx, room_beside(self.held_bytes));
            if !subscription.is_wanted() {
                subscription.drop_copy(cx);
                self.by_object.remove(&object);
                continue;
            }
            subscription.renew(cx, shards, &mut self.relays, room_beside(self.held_bytes));
            self.held_bytes += subscription.held_bytes();
            let must_poll = !subscription.watchers.is_empty()
                && !subscription.awaits_birth
                && subscription.live_copy(cx).is_none();
            watches.recheck(&subscription.watchers);
            self.renewals.insert((next_renewal(cx, subscription.shard(cx), must_poll), object));
        }
        while let Some(object) = self.pages.begin_turn(now, &mut cx.pacer) {
            let cost = self.by_object.get_mut(&object).and_then(|subscription| {
                let offer = subscription.offer(cx);
                subscription.feed.send_page(cx, &object, &offer)
            });
            self.pages.end_turn(&mut cx.pacer, object, cost);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.renewals.first().map(|&(at, _)| at).into_iter().chain(self.pages.wake_at()).min()
    }

    /// How many whole copies there are, and the bytes of all copies.
    pub fn census(&self) -> (usize, usize) {
        let copies = self.by_object.values().filter_map(|subscription| subscription.copy.as_ref());
        (copies.filter(|copy| copy.is_whole()).count(), self.held_bytes)
    }
}

fn room_beside(others_bytes: usize) -> usize {
    MAX_HELD_BYTES.saturating_sub(others_bytes)
}
