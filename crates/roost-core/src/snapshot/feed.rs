//! A holder's feed of one object to the nodes of its region that keep copies of their own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::Rows;
use roost_storage::copier::{Page, RoundRobin};
use roost_types::Context;
use roost_types::ids::{NodeId, ObjectKey, SiteId, Version};
use roost_types::time::Instant;
use roost_types::wire::Address;
use roost_types::wire::snapshot::{Delta, Head, News, SnapshotMessage, Subscribe, may_hold};

use super::cursor::{History, SubscriberCursor};
use super::freshness::Echo;
use crate::outbox::Outbox;

/// A subscription outlasts two lost renewals.
const SUBSCRIPTION: Duration = Duration::from_millis(1500);

/// What a feed has to give at the moment.
pub enum Offer {
    Rows { head: Head, rows: Arc<dyn Rows>, fresh_until: Instant },
    Only(News),
}

#[derive(Default)]
pub struct Feed {
    subscribers: VecDeque<Subscriber>,
    /// Kept only while there are subscribers.
    history: History,
}

struct Subscriber {
    node: NodeId,
    site: SiteId,
    echo: Echo,
    cursor: SubscriberCursor,
}

impl Feed {
    pub fn is_empty(&self) -> bool {
        self.subscribers.is_empty()
    }

    pub fn budget_bytes(&self) -> usize {
        self.subscribers.iter().map(|it| it.cursor.budget_bytes).fold(0, usize::saturating_add)
    }

    pub fn expire(&mut self, now: Instant) {
        self.subscribers.retain(|subscriber| now - subscriber.echo.heard_at < SUBSCRIPTION);
        self.history.trim(now);
    }

    pub fn record(&mut self, now: Instant, delta: &Arc<Delta>) {
        if self.is_empty() {
            self.forget_history();
        } else {
            self.history.record(now, delta.clone());
        }
    }

    pub fn validate(&self, offered: Option<Version>) {
        self.history.validate(offered);
    }

    /// For when the version on offer changes other than by a delta.
    pub fn forget_history(&mut self) {
        self.history = History::default();
    }

    /// Begins or renews a subscription, and answers it.
    pub fn subscribe(&mut self, cx: &Context, out: &mut Outbox, request: Subscribe, offer: &Offer) {
        let Subscribe { from: node, stamp, item, .. } = request;
        let Some(site) = cx.map.find_node(node).map(|node| node.site) else { return };
        let known = self.subscribers.iter().position(|subscriber| subscriber.node == node);
        let known = known.and_then(|known| self.subscribers.remove(known));
        let sent = known.filter(|known| !item.is_lost && known.echo.stamp.start == stamp.start);
        let position = sent.and_then(|known| known.cursor.position).or(item.position);
        let cursor = SubscriberCursor { position, budget_bytes: item.budget_bytes.unwrap_or(0) };
        let echo = Echo { stamp, heard_at: cx.now.instant };
        self.subscribers.push_back(Subscriber { node, site, echo, cursor });
        self.send(cx, out, &item.object, offer, None, |subscriber| subscriber.node == node);
    }

    pub fn unsubscribe(&mut self, node: NodeId) {
        self.subscribers.retain(|subscriber| subscriber.node != node);
    }

    /// Tells every subscriber of the offer.
    pub fn push(&mut self, cx: &Context, out: &mut Outbox, object: &ObjectKey, offer: &Offer) {
        self.send(cx, out, object, offer, None, |_| true);
    }

    /// Gets in line, if it has pages to send.
    pub fn enlist(&self, line: &mut RoundRobin<ObjectKey>, object: &ObjectKey) {
        if self.subscribers.iter().any(|subscriber| subscriber.cursor.wanted_page().is_some()) {
            line.enlist(object);
        }
    }

    /// Sends one page to all who want it next. Returns its cost, or `None` if there is no page to
    /// send.
    pub fn send_page(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        object: &ObjectKey,
        offer: &Offer,
    ) -> Option<usize> {
        let Offer::Rows { rows, .. } = offer else { return None };
        let mut wanted = self.subscribers.iter().map(|it| it.cursor.wanted_page()).enumerate();
        let (turn, start) = wanted.find_map(|(turn, start)| Some((turn, start?.clone())))?;
        self.subscribers.rotate_left(turn + 1);
        let wants_it = |subscriber: &Subscriber| subscriber.cursor.wanted_page() == Some(&start);
        let page = Arc::new(Page::read(&**rows, &start, cx.scheduler.limits.page_bytes));
        let receivers = self.subscribers.iter().filter(|each| wants_it(each)).count();
        self.send(cx, out, object, offer, Some((&start, &page)), wants_it);
        Some(page.cost + page.bytes * (receivers - 1))
    }

    /// A page comes with the key at which it begins.
    fn send(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        object: &ObjectKey,
        offer: &Offer,
        page: Option<(&[u8], &Arc<Page>)>,
        chosen: impl Fn(&Subscriber) -> bool,
    ) {
        for subscriber in self.subscribers.iter_mut().filter(|subscriber| chosen(subscriber)) {
            let Subscriber { node, site, echo, cursor } = subscriber;
            let news = match offer {
                Offer::Only(news) => news.clone(),
                Offer::Rows { head, .. } if !may_hold(&head.confined_to, *site) => {
                    cursor.position = None;
                    News::Confined(head.confined_to.clone())
                }
                Offer::Rows { head, fresh_until, .. } => cursor.advance(
                    cx.scheduler.limits,
                    &self.history,
                    head,
                    echo.proof(*fresh_until),
                    |wanted| {
                        page.filter(|(start, _)| wanted == start).map(|(_, page)| page.clone())
                    },
                ),
            };
            let message = SnapshotMessage::news(object.clone(), news);
            out.post_snapshot(cx, Address::Node(*node), message);
        }
    }
}
