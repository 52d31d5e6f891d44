//! A leader's end of one stream: what one holder has of one shard, and the batches that it is sent.
//!
//! A batch on each beat has all that has changed, and one proof for all the holder's copies. The
//! proof names them by a digest, so it is worth nothing to a holder that has missed a batch.
//!
//! An object of which the holder has nothing more to hear *rests*: it keeps its part of the digest, and
//! nothing visits it until it is woken. So a beat costs in proportion to what has changed.

use std::sync::Arc;
use std::time::Duration;

use roost_objects::TenantRows;
use roost_storage::copier::Page;
use roost_types::Context;
use roost_types::collections::{Map, Set};
use roost_types::ids::{NodeId, ObjectKey, SiteId};
use roost_types::time::Instant;
use roost_types::wire::snapshot::{
    ClassHash, InventoryItem, News, ObjectNews, Position, Proof, Renewal, Seal, StreamBatch,
    StreamMessage, VersionDigest, may_hold,
};

use super::cursor::SubscriberCursor;
use super::demand::{SHARED_BYTES, push_interval};
use super::freshness::{Echo, next_beat};
use super::leads::ShardLeads;
use super::source::{PublishedObject, PublishedObjects};
use super::way::Way;

/// A proof must last until the next arrives. Of its 1,750 ms, up to 400 go on the round trip, 300
/// on the age of the stamp and 200 at the distributor.
const BEAT: Duration = Duration::from_millis(700);
/// For a holder that asks for objects by name, since it may pass its proofs on.
const QUICK_BEAT: Duration = Duration::from_millis(350);
/// A stream with more objects awake than this keeps to the slow one.
const MOST_ON_QUICK_BEAT: usize = 4096;

pub struct Outflow {
    holder: NodeId,
    site: SiteId,
    pub distributor: NodeId,
    way: Way,
    pub echo: Echo,
    /// Empty until an inventory has come, so that the holder is not sent what it already has.
    pub classes: Vec<ClassHash>,
    has_inventory: bool,
    has_room: bool,
    /// As of the last renewal. The map decides which objects are this holder's.
    map_version: u64,
    streamed_objects: Map<ObjectKey, StreamedObject>,
    /// Those that do not rest, and perhaps some that have left the stream.
    awake: Set<ObjectKey>,
    /// Includes all that have `asked_bytes`, each with whether it is wanted.
    asked: Map<ObjectKey, bool>,
    /// The sum of the objects' parts.
    digest: VersionDigest,
    pub beat_at: Instant,
    /// The pages of shared objects that it may be sent until the next beat.
    credit_bytes: usize,
}

/// One object of a stream.
#[derive(Default)]
struct StreamedObject {
    cursor: SubscriberCursor,
    /// As in [`InventoryItem::budget_bytes`].
    asked_bytes: Option<usize>,
    is_shared: bool,
    /// The source's revision when the holder was last told of it. Zero forces it to be told.
    revision: u64,
    pushed_at: Instant,
    /// As of the last proof.
    digest_part: VersionDigest,
    /// The source's, once it has rested.
    pin: Option<Arc<()>>,
}

impl StreamedObject {
    fn is_wanted(&self) -> bool {
        self.asked_bytes.is_some_and(|bytes| bytes > 0)
    }

    fn is_refused(&self) -> bool {
        self.asked_bytes == Some(0)
    }

    /// Whether the holder has yet to hear of the object, and is not waiting to.
    fn is_unopened(&self) -> bool {
        self.is_shared && self.asked_bytes.is_none() && self.cursor.position.is_none()
    }

    /// Whether it can have no news before its source changes or its holder renews.
    fn may_rest(&self, source: &PublishedObject, has_room: bool) -> bool {
        let Some(head) = source.settled_head() else { return false };
        let is_told = self.revision == source.revision && self.cursor.is_whole_at(head.version);
        let is_unsent = self.is_refused() || (self.is_unopened() && !has_room);
        (self.is_shared || self.is_wanted()) && (is_told || is_unsent)
    }

    fn update_budget(&mut self) {
        let shared_bytes = if self.is_shared && !self.is_refused() { SHARED_BYTES } else { 0 };
        self.cursor.budget_bytes = self.asked_bytes.unwrap_or(0).saturating_add(shared_bytes);
    }
}

/// What a renewal calls for.
pub struct Renewed {
    pub needs_answer: bool,
    /// Its share of the shared objects may have changed.
    pub needs_review: bool,
    /// Objects that the holder knew to be shared, and this leader did not.
    pub newly_shared: Vec<ObjectKey>,
}

/// A batch that is being filled.
struct OpenBatch {
    entries: Vec<ObjectNews>,
    proof: Proof,
    /// For pages.
    spare_bytes: usize,
    is_urgent: bool,
}

impl Outflow {
    pub fn new(cx: &Context, renewal: &Renewal) -> Self {
        Self {
            holder: renewal.holder,
            site: cx.map.node(renewal.holder).site,
            distributor: renewal.distributor,
            way: Way::default(),
            echo: Echo { stamp: renewal.stamp, heard_at: cx.now.instant },
            classes: Vec::new(),
            has_inventory: false,
            has_room: false,
            map_version: cx.map.version,
            streamed_objects: Map::default(),
            awake: Set::default(),
            asked: Map::default(),
            digest: VersionDigest::default(),
            beat_at: cx.now.instant,
            credit_bytes: 0,
        }
    }

    pub fn renew(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
        renewal: Renewal,
        is_amendment: bool,
    ) -> Renewed {
        let Renewal { distributor, stamp, classes, has_room, items, is_inventory, .. } = renewal;
        if has_room && !self.has_room {
            let unopened = self.streamed_objects.iter().filter(|(_, it)| it.is_unopened());
            self.awake.extend(unopened.map(|(object, _)| object.clone()));
        }
        (self.distributor, self.has_room) = (distributor, has_room);
        self.echo = Echo { stamp, heard_at: cx.now.instant };
        if !is_amendment {
            for (object, _) in self.asked.drain() {
                self.streamed_objects.entry(object.clone()).and_modify(|it| it.asked_bytes = None);
                self.awake.insert(object);
            }
        }
        if is_inventory {
            (self.has_inventory, self.digest) = (true, VersionDigest::default());
            self.streamed_objects.clear();
        }
        let has_new_map =
            std::mem::replace(&mut self.map_version, cx.map.version) != cx.map.version;
        let needs_review = is_inventory || has_new_map || self.classes != classes;
        if self.has_inventory {
            self.classes = classes;
        }
        let needs_answer =
            !self.has_inventory || items.iter().any(|item| item.is_lost || is_inventory);
        let mut newly_shared = Vec::new();
        for item in items {
            let source = sources.current(cx, shards, &item.object);
            if item.is_shared && source.shared_until == Instant::default() {
                source.share(cx.now.instant);
                newly_shared.push(item.object.clone());
            }
            self.take_item(source, item);
        }
        self.awake.retain(|object| {
            let Some(streamed) = self.streamed_objects.get_mut(object) else { return false };
            streamed.update_budget();
            let stays =
                streamed.is_shared || streamed.asked_bytes.is_some() || streamed.revision == 0;
            if !stays {
                self.digest = self.digest.without(streamed.digest_part);
                self.streamed_objects.remove(object);
            }
            stays
        });
        Renewed { needs_answer, needs_review, newly_shared }
    }

    fn take_item(&mut self, source: &mut PublishedObject, item: InventoryItem) {
        self.wake(&item.object);
        match item.budget_bytes {
            Some(bytes) => self.asked.insert(item.object.clone(), bytes > 0),
            None => self.asked.remove(&item.object),
        };
        let is_new = !self.streamed_objects.contains_key(&item.object);
        let streamed = self.streamed_objects.entry(item.object).or_default();
        streamed.asked_bytes = item.budget_bytes;
        if is_new || item.is_lost {
            (streamed.cursor.position, streamed.revision) = (item.position, 0);
            streamed.is_shared |= item.is_shared;
        }
        if streamed.is_refused() {
            streamed.cursor.position = None;
        }
        if streamed.is_wanted() {
            source.wanted_by.insert(self.holder);
        }
    }

    /// Adds a shared object that is this holder's to hold, if its region reads the class.
    pub fn enrol(&mut self, object: &ObjectKey) {
        if self.classes.binary_search(&ClassHash::of(object)).is_ok() {
            self.wake(object);
            let streamed = self.streamed_objects.entry(object.clone()).or_default();
            if !std::mem::replace(&mut streamed.is_shared, true) {
                streamed.revision = 0;
                streamed.update_budget();
            }
        }
    }

    /// Gives it the shared objects that are its own to hold, and takes back any others.
    pub fn review(
        &mut self,
        now: Instant,
        sources: &PublishedObjects,
        is_its_own: impl Fn(&ObjectKey) -> bool,
    ) {
        for (object, streamed) in self.streamed_objects.iter_mut().filter(|(_, it)| it.is_shared) {
            self.awake.insert(object.clone());
            if !is_its_own(object) {
                (streamed.is_shared, streamed.revision) = (false, 0);
            }
        }
        sources.shared(now).filter(|it| is_its_own(it)).for_each(|it| self.enrol(it));
    }

    pub fn is_empty(&self) -> bool {
        self.streamed_objects.is_empty()
    }

    pub fn resting(&self) -> usize {
        self.streamed_objects.len().saturating_sub(self.awake.len())
    }

    /// Must be called when anything changes of a resting object, before the next proof.
    pub fn wake(&mut self, object: &ObjectKey) {
        self.awake.insert(object.clone());
    }

    fn awake(&self) -> impl Iterator<Item = (&ObjectKey, &StreamedObject)> {
        self.awake.iter().filter_map(|object| self.streamed_objects.get_key_value(object))
    }

    pub fn validate(&self) {
        let parts = self.streamed_objects.values().map(|streamed| streamed.digest_part);
        assert_eq!(self.digest, parts.fold(VersionDigest::default(), VersionDigest::with));
        for (object, streamed) in
            self.streamed_objects.iter().filter(|(_, it)| it.asked_bytes.is_some())
        {
            assert_eq!(self.asked.get(object), Some(&streamed.is_wanted()));
        }
    }

    /// Whether the holder must itself turn to the object's next owner: because it asks for the
    /// object by name, or has a copy that is worth mending. Any other is simply sent it again.
    pub fn must_follow(&self, cx: &Context, object: &ObjectKey) -> bool {
        let is_large = |it: &Position| it.held_bytes > cx.scheduler.limits.small_copy_bytes();
        self.streamed_objects.get(object).is_some_and(|streamed| {
            streamed.is_wanted() || streamed.cursor.position.as_ref().is_some_and(is_large)
        })
    }

    /// When a change may next be pushed, if the holder asks for the object by name.
    pub fn next_push(&self, object: &ObjectKey) -> Option<Instant> {
        let streamed = self.streamed_objects.get(object).filter(|streamed| streamed.is_wanted())?;
        Some(streamed.pushed_at + push_interval(streamed.asked_bytes?))
    }

    pub fn wants_pages(&self) -> bool {
        self.awake().any(|(_, streamed)| self.may_page(streamed))
    }

    fn may_page(&self, streamed: &StreamedObject) -> bool {
        let wants_one =
            streamed.cursor.wanted_page().is_some() || (streamed.is_unopened() && self.has_room);
        wants_one && (streamed.is_wanted() || self.credit_bytes > 0)
    }

    /// Sets the next beat, and gives the holder its share of pages until then. Every shard may be
    /// filling it at once, as after its restart, and together they keep to half of one node's pace.
    pub fn begin_beat(&mut self, cx: &Context) {
        let period = self.period();
        let region = cx.map.site(self.site).region;
        self.beat_at = next_beat(cx, period, region.0.into());
        let bytes_per_second = cx.scheduler.limits.bytes_per_second / 2 / cx.map.shards.len();
        self.credit_bytes = ((bytes_per_second as f64 * period.as_secs_f64()) as usize).max(1);
    }

    /// Brings a quick beat forward to now if it is due `within` that long, so that it saves a push
    /// its packet. The beats after it keep their times. Returns whether it did.
    pub fn begin_beat_early(&mut self, cx: &Context, within: Duration) -> bool {
        let is_soon = self.beat_at > cx.now.instant && self.beat_at - cx.now.instant <= within;
        let is_early = is_soon && self.period() == QUICK_BEAT;
        if is_early {
            self.begin_beat(cx);
            self.beat_at = self.beat_at + QUICK_BEAT;
        }
        is_early
    }

    fn period(&self) -> Duration {
        let is_small = self.awake.len() <= MOST_ON_QUICK_BEAT;
        if is_small && self.asked.values().any(|&is_wanted| is_wanted) { QUICK_BEAT } else { BEAT }
    }

    /// All the news, with a proof.
    pub fn sealed_batch(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
        is_urgent: bool,
    ) -> StreamBatch {
        let mut draft =
            self.draft(shards, sources, cx.scheduler.limits.small_copy_bytes(), is_urgent);
        let mut streamed_objects = std::mem::take(&mut self.streamed_objects);
        for object in std::mem::take(&mut self.awake) {
            let Some(streamed) = streamed_objects.get_mut(&object) else { continue };
            self.digest = self.digest.without(std::mem::take(&mut streamed.digest_part));
            if !self.add_news(cx, shards, sources, &mut draft, &object, streamed) {
                streamed_objects.remove(&object);
                self.asked.remove(&object);
                continue;
            }
            let source = sources.get(&object).expect("it has just been read");
            if let Ok(head) = &source.head
                && streamed.cursor.is_whole_at(head.version)
            {
                streamed.digest_part.add(self.echo.stamp, &object, head.version);
                self.digest = self.digest.with(streamed.digest_part);
            }
            if streamed.may_rest(source, self.has_room) {
                streamed.pin = Some(sources.let_rest(&object, self.holder));
            } else {
                self.awake.insert(object);
            }
        }
        self.streamed_objects = streamed_objects;
        let seal = match self.has_inventory {
            true => Seal::Proved {
                digest: self.digest,
                proof: draft.proof,
                next_in: self.beat_at - cx.now.instant,
            },
            false => Seal::SendInventory,
        };
        self.batch(sources, draft.entries, seal, draft.is_urgent)
    }

    /// The news of a few objects, if there is any.
    pub fn push(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
        objects: &[ObjectKey],
    ) -> Option<StreamBatch> {
        self.partial_batch(cx, shards, sources, objects, 0).map(|(batch, _)| batch)
    }

    /// About one page's worth of rows, and their cost.
    pub fn pages(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
    ) -> Option<(StreamBatch, usize)> {
        let mut filling: Vec<_> =
            self.awake().filter(|(_, streamed)| self.may_page(streamed)).collect();
        filling.sort_by_key(|(_, streamed)| {
            (!streamed.is_wanted(), streamed.cursor.position.is_none())
        });
        let objects: Vec<_> = filling.into_iter().map(|(object, _)| object.clone()).collect();
        self.partial_batch(cx, shards, sources, &objects, cx.scheduler.limits.page_bytes)
    }

    fn partial_batch(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
        objects: &[ObjectKey],
        page_bytes: usize,
    ) -> Option<(StreamBatch, usize)> {
        let mut draft = self.draft(shards, sources, page_bytes, true);
        for object in objects {
            if page_bytes > 0 && draft.spare_bytes == 0 {
                break;
            }
            if self.awake.contains(object)
                && let Some(mut streamed) = self.streamed_objects.remove(object)
            {
                if self.add_news(cx, shards, sources, &mut draft, object, &mut streamed) {
                    self.streamed_objects.insert(object.clone(), streamed);
                } else {
                    self.digest = self.digest.without(streamed.digest_part);
                    self.asked.remove(object);
                }
            }
        }
        let cost = page_bytes - draft.spare_bytes;
        (!draft.entries.is_empty())
            .then(|| (self.batch(sources, draft.entries, Seal::Nothing, true), cost))
    }

    pub fn batch(
        &self,
        sources: &PublishedObjects,
        entries: Vec<ObjectNews>,
        seal: Seal,
        is_urgent: bool,
    ) -> StreamBatch {
        StreamBatch { shard: sources.shard, holder: self.holder, entries, seal, is_urgent }
    }

    /// Gives the batch with the node that it goes to first.
    pub fn address(&mut self, cx: &Context, batch: StreamBatch) -> (NodeId, StreamMessage) {
        let message = batch.pack();
        let is_direct = self.way.is_direct(cx.now.instant, message.bytes(), message.is_urgent());
        (if is_direct { self.holder } else { self.distributor }, message)
    }

    fn draft(
        &self,
        shards: &ShardLeads,
        sources: &PublishedObjects,
        page_bytes: usize,
        is_urgent: bool,
    ) -> OpenBatch {
        let proof = self.echo.proof(shards.fresh_until(sources.shard));
        OpenBatch { entries: Vec::new(), proof, spare_bytes: page_bytes, is_urgent }
    }

    /// Adds whatever the holder has yet to hear of the object. Returns whether the object stays.
    fn add_news(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        sources: &mut PublishedObjects,
        draft: &mut OpenBatch,
        object: &ObjectKey,
        streamed: &mut StreamedObject,
    ) -> bool {
        let (now, wants_rows) = (cx.now.instant, draft.spare_bytes > 0 && self.may_page(streamed));
        let (source, rows) = sources.current_and_rows(cx, shards, object, wants_rows);
        source.used_at = now;
        // An amendment would not bring it back to a source that was swept while no beat came.
        source.wanted_by.extend(streamed.is_wanted().then_some(self.holder));
        let is_unopened = streamed.is_unopened();
        if streamed.is_shared && source.head.is_ok() && !self.still_shares(now, source, object) {
            (streamed.is_shared, streamed.revision) = (false, 0);
        }
        let may_page = draft.spare_bytes > 0 && self.may_page(streamed);
        let is_fed = streamed.is_shared || streamed.is_wanted();
        let has_news = streamed.revision != source.revision || (may_page && source.head.is_ok());
        if !has_news || (is_fed && streamed.is_refused() && source.head.is_ok()) {
            return true;
        }
        let news = match &source.head {
            Err(_) if is_unopened => return false,
            Err(news) => news.clone(),
            Ok(head) if !may_hold(&head.confined_to, self.site) => {
                streamed.cursor.position = None;
                News::Confined(head.confined_to.clone())
            }
            Ok(_) if !is_fed => News::Waiting,
            Ok(_) if is_unopened && !may_page => return true,
            Ok(head) => {
                // A distributor may be outside the confinement, so it must not keep these rows.
                draft.is_urgent |= !head.confined_to.is_empty();
                let is_paced = !streamed.is_wanted();
                streamed.cursor.advance(
                    cx.scheduler.limits,
                    &source.history,
                    head,
                    draft.proof,
                    |start| {
                        let limit = if is_paced { self.credit_bytes } else { usize::MAX };
                        let rows = TenantRows(rows.filter(|_| may_page)?);
                        let page = Page::read(&rows, start, draft.spare_bytes.min(limit));
                        draft.spare_bytes = draft.spare_bytes.saturating_sub(page.cost);
                        self.credit_bytes = self.credit_bytes.saturating_sub(page.cost);
                        Some(Arc::new(page))
                    },
                )
            }
        };
        let stays = match news {
            News::Elsewhere(_) => false,
            News::Confined(_) => streamed.is_wanted(),
            _ => is_fed,
        };
        (streamed.revision, streamed.pushed_at) = (source.revision, now);
        draft.entries.push(ObjectNews {
            object: object.clone(),
            news,
            is_shared: streamed.is_shared,
        });
        stays
    }

    fn still_shares(&self, now: Instant, source: &PublishedObject, object: &ObjectKey) -> bool {
        let is_read = || self.classes.binary_search(&ClassHash::of(object)).is_ok();
        now < source.shared_until && (!self.has_inventory || is_read())
    }
}
