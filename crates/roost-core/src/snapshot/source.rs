//! A leader's feeds. They give only committed rows, and proofs only under the lease.
//!
//! However often an object is written and however many read it, its feed costs the leader at most
//! one update in each [`PUSH_EVERY`] for each region.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::feed::{Feed, Offer, PageTurns, SUBSCRIPTION};
use super::freshness::FRESH_FOR;
use super::letter::{Head, News, Step, Subscribe};
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{MoveNumber, ObjectKey, ShardId, Version};
use crate::owner::{DATA_PREFIX, Header, Standing, TenantRows};
use crate::request::Location;
use crate::shard::Shards;
use crate::storage::Space;
use crate::time::{Instant, pop_due};

/// A change to a quiet object goes out at once. Those that follow are merged for this long.
pub const PUSH_EVERY: Duration = Duration::from_millis(50);

type Key = (ShardId, ObjectKey);

#[derive(Default)]
pub struct Sources {
    sources: Map<Key, Source>,
    pushes: BTreeSet<(Instant, Key)>,
    /// One for each source.
    expiries: BTreeSet<(Instant, Key)>,
    pages: PageTurns<Key>,
}

#[derive(Default)]
struct Source {
    feed: Feed,
    /// Where the tracked changes begin. `None` while the object is not here.
    tracked_from: Option<(Version, MoveNumber)>,
    next_push_at: Instant,
}

impl Sources {
    pub fn on_subscribe(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        shard: ShardId,
        request: Subscribe,
    ) {
        let key = (shard, request.object.clone());
        let source = self.sources.entry(key.clone()).or_insert_with(|| {
            shards.storage_mut().tracker().track(shard, Space::from(&key.1), DATA_PREFIX);
            self.expiries.insert((cx.now.instant + SUBSCRIPTION, key.clone()));
            Source::default()
        });
        if let Some(offer) = source.offer(cx, shards, &key) {
            source.feed.subscribe(cx, request, &offer);
            self.pages.enlist(&key, &source.feed);
        }
    }

    /// Plans a push for each object that has changed.
    pub fn note_changes(&mut self, shards: &mut Shards) {
        for (shard, space) in shards.storage_mut().tracker().take_touched() {
            let Ok(object) = ObjectKey::try_from(space.0) else { continue };
            let key = (shard, object);
            if let Some(source) = self.sources.get(&key) {
                self.pushes.insert((source.next_push_at, key));
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Context, shards: &mut Shards) {
        let now = cx.now.instant;
        while let Some(key) = pop_due(&mut self.expiries, now) {
            let source = self.sources.get_mut(&key).expect("a source has one expiry");
            source.feed.expire(now);
            if source.feed.is_empty() {
                self.sources.remove(&key);
                shards.storage_mut().tracker().untrack(key.0, &Space::from(&key.1));
            } else {
                self.expiries.insert((now + SUBSCRIPTION, key));
            }
        }
        while let Some(key) = pop_due(&mut self.pushes, now) {
            if let Some(source) = self.sources.get_mut(&key)
                && let Some(offer) = source.offer(cx, shards, &key)
            {
                source.next_push_at = now + PUSH_EVERY;
                source.feed.push(cx, &key.1, &offer);
                self.pages.enlist(&key, &source.feed);
            }
        }
        self.pages.run(now, |key| {
            let source = self.sources.get_mut(key)?;
            let offer = source.offer(cx, shards, key)?;
            source.feed.send_page(cx, &key.1, &offer)
        });
    }

    pub fn subscribers(&self) -> usize {
        self.sources.values().map(|source| source.feed.len()).sum()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let timers = [self.pushes.first(), self.expiries.first()].into_iter().flatten();
        timers.map(|&(at, _)| at).chain(self.pages.wake_at()).min()
    }
}

impl Source {
    /// Brings the feed's history up to the committed state, and offers that. `None` if this node no
    /// longer leads.
    fn offer(&mut self, cx: &Context, shards: &mut Shards, (shard, object): &Key) -> Option<Offer> {
        let (shard, now, space) = (*shard, cx.now.instant, Space::from(object));
        if !shards.leads(shard) {
            return None;
        }
        let changes = shards.storage_mut().tracker().take_changes(shard, &space);
        let committed = |space: &Space| shards.storage().committed(shard, space);
        let header = match Standing::of(object, shard, &cx.map, committed) {
            Standing::Here(header) if header.importing => return self.without_rows(News::Waiting),
            Standing::Here(header) => header,
            Standing::Absent(_) => return self.without_rows(News::Unborn),
            Standing::Elsewhere(location) => return self.without_rows(News::Elsewhere(location)),
            Standing::Unknown => return self.without_rows(News::Unknown),
        };
        let Header { version, move_number, schema, confined_to, .. } = header;
        match self.tracked_from.replace((version, move_number)) {
            Some(same) if same == (version, move_number) => {}
            Some((from, stay)) if stay == move_number => {
                let step = Step { from, to: version, bytes: changes.size(), changes };
                self.feed.record(now, Arc::new(step));
            }
            // It has been away, and what was written to it there is unknown here.
            _ => self.feed.forget_history(),
        }
        let location = Location { shard, move_number, via: None };
        let head = Head { version, schema, confined_to, location, owner: cx.site() };
        let fresh_until =
            if shards.holds_lease(shard, now) { now + FRESH_FOR } else { Instant::default() };
        Some(Offer::Rows { head, rows: Arc::new(TenantRows(committed(&space))), fresh_until })
    }

    fn without_rows(&mut self, news: News) -> Option<Offer> {
        self.tracked_from = None;
        Some(Offer::Only(news))
    }
}
