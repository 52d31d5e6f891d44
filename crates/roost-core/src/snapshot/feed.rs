//! The sending side of subscriptions to one object, at its shard's leader and at a relay alike.
//!
//! Updates are pushed, and nothing acknowledges them. A subscriber that misses one says so when it
//! renews, and the feed goes back to where that subscriber stands.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::Rows;

use super::freshness::FRESH_FOR;
use super::letter::{
    Head, News, Position, Rank, SnapshotLetter, Stamp, Step, Subscribe, Update, may_hold,
};
use crate::context::Context;
use crate::copier::{Page, RoundRobin};
use crate::ids::{NodeId, ObjectKey, SiteId, Version};
use crate::io::{Address, Letter};
use crate::time::Instant;

/// A subscription outlasts two lost renewals.
pub const SUBSCRIPTION: Duration = Duration::from_millis(1500);

/// A subscriber that is further behind than this starts afresh.
const HISTORY_AGE: Duration = Duration::from_secs(3);
const HISTORY_BYTES: usize = 4 << 20;

/// What a feed has to give at the moment.
pub enum Offer {
    Rows { head: Head, rows: Arc<dyn Rows>, fresh_until: Instant },
    Only(News),
}

#[derive(Default)]
pub struct Feed {
    subscribers: VecDeque<Subscriber>,
    /// Without gaps, and ending at the version on offer.
    history: VecDeque<(Instant, Arc<Step>)>,
    history_bytes: usize,
}

struct Subscriber {
    node: NodeId,
    site: SiteId,
    rank: Rank,
    stamp: Stamp,
    /// When `stamp` arrived.
    heard_at: Instant,
    budget_bytes: usize,
    /// What it has if every update so far arrives.
    position: Option<Position>,
}

impl Feed {
    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.subscribers.is_empty()
    }

    pub fn feeds(&self, node: NodeId) -> bool {
        self.subscribers.iter().any(|subscriber| subscriber.node == node)
    }

    /// The rank that its subscribers give this node.
    pub fn rank(&self) -> Rank {
        match self.subscribers.iter().map(|subscriber| subscriber.rank).max() {
            None => Rank::Leaf,
            Some(Rank::Leaf) => Rank::Relay,
            Some(Rank::Relay | Rank::Hub) => Rank::Hub,
        }
    }

    pub fn budget_bytes(&self) -> usize {
        self.subscribers.iter().map(|each| each.budget_bytes).fold(0, usize::saturating_add)
    }

    pub fn expire(&mut self, now: Instant) {
        self.subscribers.retain(|subscriber| now - subscriber.heard_at < SUBSCRIPTION);
        self.trim_history(now);
    }

    pub fn record(&mut self, now: Instant, step: Arc<Step>) {
        self.trim_history(now);
        self.history_bytes += step.bytes;
        self.history.push_back((now, step));
    }

    /// For when the version on offer changes other than by a step.
    pub fn forget_history(&mut self) {
        (self.history, self.history_bytes) = Default::default();
    }

    fn trim_history(&mut self, now: Instant) {
        while let Some((at, step)) = self.history.front()
            && (now - *at > HISTORY_AGE || self.history_bytes > HISTORY_BYTES)
        {
            self.history_bytes -= step.bytes;
            self.history.pop_front();
        }
    }

    /// Begins or renews a subscription, and answers it.
    pub fn subscribe(&mut self, cx: &mut Context, request: Subscribe, offer: &Offer) {
        let Subscribe { object, from: node, rank, stamp, position, is_lost, budget_bytes, .. } =
            request;
        let Some(site) = cx.map.find_node(node).map(|node| node.site) else { return };
        let known = self.subscribers.iter().position(|subscriber| subscriber.node == node);
        let known = known.and_then(|known| self.subscribers.remove(known));
        let sent = known.filter(|known| !is_lost && known.stamp.start == stamp.start);
        let position = sent.and_then(|known| known.position).or(position);
        let heard_at = cx.now.instant;
        self.subscribers.push_back(Subscriber {
            node,
            site,
            rank,
            stamp,
            heard_at,
            budget_bytes,
            position,
        });
        self.send(cx, &object, offer, None, |subscriber| subscriber.node == node);
    }

    /// Tells of the offer, except to those who have its version.
    pub fn push(&mut self, cx: &mut Context, object: &ObjectKey, offer: &Offer) {
        self.send(cx, object, offer, None, |subscriber| match (offer, &subscriber.position) {
            (Offer::Rows { head, .. }, Some(position)) => position.version < head.version,
            _ => true,
        });
    }

    /// Ends every subscription with this news.
    pub fn dismiss(&mut self, cx: &mut Context, object: &ObjectKey, news: News) {
        self.push(cx, object, &Offer::Only(news));
        self.subscribers.clear();
    }

    /// Gets in line under `key`, if it has pages to send.
    pub fn enlist<K: PartialEq + Clone>(&self, line: &mut RoundRobin<K>, key: &K) {
        if self.subscribers.iter().any(|subscriber| subscriber.wanted_page().is_some()) {
            line.enlist(key);
        }
    }

    /// Sends one page to all who want it next. Returns its cost, or `None` if there is no page to
    /// send.
    pub fn send_page(
        &mut self,
        cx: &mut Context,
        object: &ObjectKey,
        offer: &Offer,
    ) -> Option<usize> {
        let Offer::Rows { rows, .. } = offer else { return None };
        self.push(cx, object, offer);
        let mut wanted = self.subscribers.iter().map(Subscriber::wanted_page).enumerate();
        let (turn, start) = wanted.find_map(|(turn, start)| Some((turn, start?.clone())))?;
        self.subscribers.rotate_left(turn + 1);
        let wants_it = |subscriber: &Subscriber| subscriber.wanted_page() == Some(&start);
        let page = Arc::new(Page::read(&**rows, &start, cx.pacer.limits.page_bytes));
        let receivers = self.subscribers.iter().filter(|each| wants_it(each)).count();
        self.send(cx, object, offer, Some(&page), wants_it);
        Some(page.cost + page.bytes * (receivers - 1))
    }

    fn send(
        &mut self,
        cx: &mut Context,
        object: &ObjectKey,
        offer: &Offer,
        page: Option<&Arc<Page>>,
        chosen: impl Fn(&Subscriber) -> bool,
    ) {
        for subscriber in self.subscribers.iter_mut().filter(|subscriber| chosen(subscriber)) {
            let news = match offer {
                Offer::Only(news) => news.clone(),
                Offer::Rows { head, .. } if !may_hold(&head.confined_to, subscriber.site) => {
                    subscriber.position = None;
                    News::Confined(head.confined_to.clone())
                }
                Offer::Rows { head, fresh_until, .. } => {
                    let update = subscriber.advance(&self.history, head, *fresh_until, page);
                    News::Rows(Box::new(update))
                }
            };
            tell(cx, subscriber.node, object, news);
        }
    }
}

pub fn tell(cx: &mut Context, node: NodeId, object: &ObjectKey, news: News) {
    let letter = SnapshotLetter::News { object: object.clone(), from: cx.me, news };
    cx.post(Address::Node(node), Letter::Snapshot(letter));
}

impl Subscriber {
    fn wanted_page(&self) -> Option<&Bytes> {
        let position = self.position.as_ref()?;
        position.unread.as_ref().filter(|_| position.held_bytes < self.budget_bytes)
    }

    /// The update that brings it to `head`.
    fn advance(
        &mut self,
        history: &VecDeque<(Instant, Arc<Step>)>,
        head: &Head,
        fresh_until: Instant,
        page: Option<&Arc<Page>>,
    ) -> Update {
        let oldest = history.front().map_or(head.version, |(_, step)| step.from);
        let afresh =
            || Position { version: head.version, unread: Some(Bytes::new()), held_bytes: 0 };
        self.position.take_if(|position| position.version < oldest);
        let position = self.position.get_or_insert_with(afresh);
        let steps = steps_after(history, position.version);
        position.version = position.version.max(head.version);
        let unread = position.unread.clone();
        if let Some(page) = page {
            position.unread = page.next.clone();
            position.held_bytes = position.held_bytes.saturating_add(page.bytes);
        }
        let fresh_for = (fresh_until - self.heard_at).min(FRESH_FOR);
        Update {
            head: head.clone(),
            steps,
            unread,
            page: page.cloned(),
            stamp: self.stamp,
            fresh_for,
        }
    }
}

fn steps_after(history: &VecDeque<(Instant, Arc<Step>)>, version: Version) -> Vec<Arc<Step>> {
    let first = history.partition_point(|(_, step)| step.to <= version);
    history.range(first..).map(|(_, step)| step.clone()).collect()
}
