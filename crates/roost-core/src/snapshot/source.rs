//! A leader's feeds. They give only committed rows, and proofs only under the lease.
//!
//! However often an object is written and however many read it, its feed costs the leader at most
//! one update in each [`PUSH_EVERY`] for each of [`MAX_DIRECT`] nodes and its hub.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::feed::{Feed, Offer, SUBSCRIPTION, tell};
use super::freshness::own_proof;
use super::letter::{Head, News, Rank, Step, Subscribe};
use crate::collections::Map;
use crate::context::Context;
use crate::copier::RoundRobin;
use crate::ids::{MoveNumber, ObjectKey, ShardId, Version};
use crate::owner::{DATA_PREFIX, Header, Standing, TenantRows, predates_restore};
use crate::request::Location;
use crate::shard::Shards;
use crate::storage::Space;
use crate::time::{Instant, pop_due};

/// A change on a quiet node goes out at once. Those that follow, to any of its objects, are merged
/// for this long and share packets.
pub const PUSH_EVERY: Duration = Duration::from_millis(50);

/// With this many subscribers, a feed refers any more to its hub.
const MAX_DIRECT: usize = 2;

type Key = (ShardId, ObjectKey);

#[derive(Default)]
pub struct Sources {
    sources: Map<Key, Source>,
    changed: BTreeSet<Key>,
    next_push_at: Instant,
    /// One for each source.
    expiries: BTreeSet<(Instant, Key)>,
    pages: RoundRobin<Key>,
}

#[derive(Default)]
struct Source {
    feed: Feed,
    /// Where the tracked changes begin. `None` while the object is not here.
    tracked_from: Option<(Version, MoveNumber)>,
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
        let Some(offer) = source.offer(cx, shards, &key) else { return };
        if source.has_room_for(&request) {
            source.feed.subscribe(cx, request, &offer);
            source.feed.enlist(&mut self.pages, &key);
        } else {
            // A pointer is as short an answer, and spares the subscriber the wrong hub.
            let news = match offer {
                Offer::Only(pointer @ News::Elsewhere(_)) => pointer,
                _ => News::Crowded,
            };
            tell(cx, request.from, &key.1, news);
        }
    }

    /// Plans a push for each object that has changed.
    pub fn note_changes(&mut self, shards: &mut Shards) {
        for (shard, space) in shards.storage_mut().tracker().take_touched() {
            let Ok(object) = ObjectKey::try_from(space.0) else { continue };
            let key = (shard, object);
            if self.sources.contains_key(&key) {
                self.changed.insert(key);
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
        if self.push_at().is_some_and(|at| at <= now) {
            self.push(cx, shards);
        }
        while let Some(key) = self.pages.begin_turn(now, &mut cx.pacer) {
            let cost = self.sources.get_mut(&key).and_then(|source| {
                let offer = source.offer(cx, shards, &key)?;
                source.feed.send_page(cx, &key.1, &offer)
            });
            self.pages.end_turn(&mut cx.pacer, key, cost);
        }
    }

    fn push_at(&self) -> Option<Instant> {
        (!self.changed.is_empty()).then_some(self.next_push_at)
    }

    fn push(&mut self, cx: &mut Context, shards: &mut Shards) {
        self.next_push_at = cx.now.instant + PUSH_EVERY;
        for key in std::mem::take(&mut self.changed) {
            if let Some(source) = self.sources.get_mut(&key)
                && let Some(offer) = source.offer(cx, shards, &key)
            {
                source.feed.push(cx, &key.1, &offer);
                source.feed.enlist(&mut self.pages, &key);
            }
        }
    }

    pub fn subscribers(&self) -> usize {
        self.sources.values().map(|source| source.feed.len()).sum()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let expiry = self.expiries.first().map(|&(at, _)| at);
        [self.push_at(), expiry, self.pages.wake_at()].into_iter().flatten().min()
    }
}

impl Source {
    fn has_room_for(&self, request: &Subscribe) -> bool {
        request.rank == Rank::Hub || self.feed.len() < MAX_DIRECT || self.feed.feeds(request.from)
    }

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
            Standing::Here(header) if predates_restore(&header, committed) => {
                return self.without_rows(News::Unborn);
            }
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
        let fresh_until = own_proof(cx, shards, shard);
        Some(Offer::Rows { head, rows: Arc::new(TenantRows(committed(&space))), fresh_until })
    }

    fn without_rows(&mut self, news: News) -> Option<Offer> {
        self.tracked_from = None;
        Some(Offer::Only(news))
    }
}
